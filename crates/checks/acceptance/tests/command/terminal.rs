//! A pseudo-terminal, for commands that behave differently on one.

use std::fs::File;
use std::io::{Read, Write};
use std::process::Command;
use std::sync::{Arc, Mutex};

use rustix::pty::{OpenptFlags, grantpt, ioctl_tiocgptpeer, openpt, ptsname, unlockpt};
use rustix::termios::{LocalModes, Winsize, tcgetattr, tcsetwinsize};
use spanvm_acceptance::{Process, Sandbox};

use crate::wait_until;

/// The user's side of a pseudo-terminal.
pub struct Terminal {
    keyboard: File,
    /// Kept open, so that the terminal outlives the programs on it.
    device: File,
    screen: Arc<Mutex<String>>,
}

impl Terminal {
    pub fn new() -> Self {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let keyboard = File::from(openpt(flags).unwrap());
        grantpt(&keyboard).and_then(|()| unlockpt(&keyboard)).unwrap();
        let device = File::from(ioctl_tiocgptpeer(&keyboard, flags).unwrap());
        tcsetwinsize(&device, Winsize { ws_row: 30, ws_col: 100, ws_xpixel: 0, ws_ypixel: 0 }).unwrap();
        let screen = Arc::new(Mutex::new(String::new()));
        let (mut output, shown) = (keyboard.try_clone().unwrap(), screen.clone());
        std::thread::spawn(move || {
            let mut bytes = [0; 4096];
            while let Ok(count @ 1..) = output.read(&mut bytes) {
                shown.lock().unwrap().push_str(&String::from_utf8_lossy(&bytes[..count]));
            }
        });
        Self { keyboard, device, screen }
    }

    /// Starts a command as a login would, with this as its controlling terminal.
    pub fn start(&self, sandbox: &Sandbox, command: &Command) -> Process {
        self.start_with(sandbox, command, "")
    }

    /// The same, and its stderr is the terminal too.
    pub fn start_wholly(&self, sandbox: &Sandbox, command: &Command) -> Process {
        self.start_with(sandbox, command, "2>&0")
    }

    fn start_with(&self, sandbox: &Sandbox, command: &Command, redirection: &str) -> Process {
        let mut shell = Command::new("sh");
        shell.env("TERM", "xterm").arg("-c");
        shell.arg(format!(r#"exec setsid --ctty --wait "$@" <>"$0" >&0 {redirection}"#));
        shell.arg(ptsname(&self.keyboard, Vec::new()).unwrap().to_str().unwrap());
        sandbox.start(shell.arg(command.get_program()).args(command.get_args()))
    }

    pub fn resize(&self, rows: u16, columns: u16) {
        tcsetwinsize(&self.device, Winsize { ws_row: rows, ws_col: columns, ws_xpixel: 0, ws_ypixel: 0 })
            .unwrap();
    }

    pub fn press(&mut self, keys: &str) {
        self.keyboard.write_all(keys.as_bytes()).unwrap();
    }

    /// Waits for some text, and clears the screen up to its end.
    #[track_caller]
    pub fn expect(&self, text: &str) {
        wait_until(&format!("the screen shows {text:?}"), || {
            let mut screen = self.screen.lock().unwrap();
            screen.find(text).map(|start| drop(screen.drain(..start + text.len())))
        });
    }

    pub fn is_raw(&self) -> bool {
        !tcgetattr(&self.device).unwrap().local_modes.contains(LocalModes::ICANON)
    }
}
