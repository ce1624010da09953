//! A name as it is shown. It comes from a file that anyone may have written, is made once for each instruction of a
//! profile, and goes to a terminal. So its length and the time that it takes are bounded.

use std::cell::Cell;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fmt, thread};

use cpp_demangle::{DemangleOptions, Symbol};

const MOST_SHOWN_CHARACTERS: usize = 1024;
const MOST_MANGLED_BYTES: usize = 8 << 10;
/// A mangled name refers to its own parts, so its plain form can be exponentially longer.
const MOST_DEMANGLED_BYTES: usize = 64 << 10;
const MOST_PATIENCE: Duration = Duration::from_secs(3);
/// A compiler's name takes far less.
const TIME_PER_NAME: Duration = Duration::from_millis(5);

thread_local! {
    /// How long the next name may take. Once one has overrun it, all stay mangled.
    static PATIENCE: Cell<Option<Duration>> = const { Cell::new(Some(MOST_PATIENCE)) };
}

/// A string that refuses to grow beyond [`MOST_DEMANGLED_BYTES`].
struct Bounded(String);

impl fmt::Write for Bounded {
    fn write_str(&mut self, more: &str) -> fmt::Result {
        if self.0.len() + more.len() > MOST_DEMANGLED_BYTES {
            Err(fmt::Error)
        } else {
            self.0.write_str(more)
        }
    }
}

pub(crate) fn plain(name: &str) -> String {
    let is_mangled = name.starts_with("_Z") && name.len() <= MOST_MANGLED_BYTES;
    printable(is_mangled.then(|| demangled_in_time(name)).flatten().as_deref().unwrap_or(name))
}

pub(crate) fn printable(name: &str) -> String {
    name.chars().take(MOST_SHOWN_CHARACTERS).map(|it| if it.is_control() { '?' } else { it }).collect()
}

/// The parser backtracks, for minutes on some short names, and cannot be interrupted. So it has a thread that can be left behind.
fn demangled_in_time(name: &str) -> Option<String> {
    let (patience, began) = (PATIENCE.take()?, Instant::now());
    let (name, (sender, answer)) = (name.to_owned(), mpsc::channel());
    thread::Builder::new().spawn(move || sender.send(demangled(&name))).ok()?;
    let answer = answer.recv_timeout(patience).ok()?;
    PATIENCE.set(Some(MOST_PATIENCE.min(patience.saturating_sub(began.elapsed()) + TIME_PER_NAME)));
    answer
}

/// Without parameters or the arguments of templates, which can fill a screen.
fn demangled(name: &str) -> Option<String> {
    let options = DemangleOptions::new().no_params().no_return_type();
    let mut symbol = Bounded(String::new());
    Symbol::new(name).ok()?.structured_demangle(&mut symbol, &options).ok()?;
    let (mut short, mut depth) = (String::new(), 0usize);
    for character in symbol.0.chars() {
        match character {
            '<' if !short.trim_end_matches('<').ends_with("operator") => depth += 1,
            '>' if depth > 0 => depth -= 1,
            _ if depth == 0 => short.push(character),
            _ => {}
        }
    }
    Some(short)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_that_doubles_at_each_step_stays_mangled() {
        let steps: String =
            "123456789ABCDEFGHIJ".chars().map(|last| format!("S0_IS{last}_S{last}_E")).collect();
        let name = format!("_Z1fI1aIiE{steps}Evv");
        assert_eq!(plain("_Z1fI1aIiES0_IS1_S1_EEvv"), "f");
        assert_eq!(plain(&name), name);
    }

    #[test]
    fn name_that_makes_the_parser_backtrack_is_given_up() {
        let (name, began) = (format!("_Z1aI{}", "LS_Ion".repeat(11)), Instant::now());
        for _ in 0..100 {
            assert_eq!(plain(&name), name);
            assert!(began.elapsed() < 10 * MOST_PATIENCE);
        }
    }
}
