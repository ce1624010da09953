//! `spanvm top`: the terminal, and its keys.
//!
//! However it ends, short of SIGKILL, the terminal is left as it was found.

use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyEvent, KeyModifiers};
use signal_hook::consts::{SIGINT, SIGTERM};
use spanvm_symbols::{Sources, Symbols};
use spanvm_watch::{Findings, Top};

use super::monitor::Monitor;
use super::profile::PIECE;
use super::rooms::Rooms;
use crate::{Error, Subject};

const ROWS: usize = 40;
const KEY_PATIENCE: Duration = Duration::from_millis(200);

struct Viewer {
    monitor: Monitor,
    rooms: Rooms,
    symbols: Symbols,
}

/// Shows a guest until the user has seen enough. If stdout is not a terminal, it prints one screen.
pub fn top(subject: Subject) -> Result<(), Error> {
    let sources = match &subject {
        Subject::State(state) => state.run()?.sources,
        Subject::Cluster { .. } => Sources::default(),
    };
    let mut viewer = Viewer {
        symbols: Symbols::load(&sources),
        monitor: Monitor::start(subject.clone(), true)?,
        rooms: Rooms::start(subject),
    };
    if !io::stdout().is_terminal() {
        viewer.rooms.await_first();
        return match io::stdout().write_all(viewer.look(0).to_text().as_bytes()) {
            // A reader that has gone has seen enough.
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            printed => printed.map_err(Error::host("print the screen")),
        };
    }
    let outcome =
        listen_for_signals().and_then(|is_told_to_end| viewer.run(ratatui::try_init()?, &is_told_to_end));
    outcome.and(ratatui::try_restore()).map_err(Error::host("use the terminal"))
}

fn listen_for_signals() -> io::Result<Arc<AtomicBool>> {
    let heard = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, heard.clone())?;
    }
    Ok(heard)
}

impl Viewer {
    fn run(&mut self, mut terminal: DefaultTerminal, is_told_to_end: &AtomicBool) -> io::Result<()> {
        let (mut top, mut looked_at) = (self.look(0), Instant::now());
        while !is_told_to_end.load(Ordering::Relaxed) {
            if looked_at.elapsed() >= PIECE {
                (top, looked_at) = (self.look(top.scroll), Instant::now());
            }
            top.scroll = top.scroll.min(top.report.nodes.len().saturating_sub(1));
            terminal.draw(|frame| frame.render_widget(&top, frame.area()))?;
            let event = event::poll(KEY_PATIENCE)?.then(event::read).transpose()?;
            let Some(Event::Key(KeyEvent { code, modifiers, .. })) = event else { continue };
            match code {
                KeyCode::Char('q') | KeyCode::Esc => break,
                KeyCode::Char('c') if modifiers == KeyModifiers::CONTROL => break,
                KeyCode::Down => top.scroll += 1,
                KeyCode::Up => top.scroll = top.scroll.saturating_sub(1),
                KeyCode::PageDown => top.scroll += ROWS / 2,
                KeyCode::PageUp => top.scroll = top.scroll.saturating_sub(ROWS / 2),
                _ => {}
            }
        }
        Ok(())
    }

    fn look(&mut self, scroll: usize) -> Top {
        let report = self.rooms.add_to(self.monitor.look());
        let (nodes, profile) = self.monitor.profiles(&report);
        Top { findings: Findings::new(nodes, &profile, &mut self.symbols, ROWS), report, scroll }
    }
}
