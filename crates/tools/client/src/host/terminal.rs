//! The user's terminal as the guest's console: raw mode, and the keys that are meant for spanvm.

use std::io::{self, IsTerminal};

use rustix::termios::{self, OptionalActions, OutputModes, Termios};

const CTRL_A: u8 = 0x01;

/// Keeps stdin raw until it is dropped.
pub struct RawTerminal {
    before: Termios,
}

impl RawTerminal {
    /// `None` if stdin is not a terminal.
    pub fn enter() -> io::Result<Option<Self>> {
        if !io::stdin().is_terminal() {
            return Ok(None);
        }
        let before = termios::tcgetattr(io::stdin())?;
        let mut raw = before.clone();
        raw.make_raw();
        // Our own messages, and guests that print a bare newline, still start each line at the left.
        raw.output_modes |= OutputModes::OPOST;
        termios::tcsetattr(io::stdin(), OptionalActions::Now, &raw)?;
        Ok(Some(Self { before }))
    }
}

impl Drop for RawTerminal {
    fn drop(&mut self) {
        // If this fails, the terminal has gone.
        let _ = termios::tcsetattr(io::stdin(), OptionalActions::Now, &self.before);
    }
}

/// The rows and columns of the terminal on stdin, if there is one and it knows them.
pub fn size() -> Option<(u16, u16)> {
    termios::tcgetwinsize(io::stdin())
        .ok()
        .map(|size| (size.ws_row, size.ws_col))
        .filter(|&(rows, _)| rows > 0)
}

/// What the user can ask for with Ctrl-A and a letter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Escape {
    /// `x`: stop the guest.
    Stop,
    /// `d`: leave it running.
    Detach,
}

/// Picks escapes out of what is typed.
#[derive(Default)]
pub struct Keyboard {
    after_ctrl_a: bool,
}

impl Keyboard {
    /// Returns the keys that are for the guest, and the escape that ended them, if one did.
    pub fn handle_keys(&mut self, keys: &[u8]) -> (Vec<u8>, Option<Escape>) {
        let mut for_guest = Vec::new();
        for &key in keys {
            match (std::mem::take(&mut self.after_ctrl_a), key) {
                (false, CTRL_A) => self.after_ctrl_a = true,
                (false, _) | (true, CTRL_A) => for_guest.push(key),
                (true, b'x') => return (for_guest, Some(Escape::Stop)),
                (true, b'd') => return (for_guest, Some(Escape::Detach)),
                (true, _) => for_guest.extend([CTRL_A, key]),
            }
        }
        (for_guest, None)
    }
}
