//! The manual pages, which are made from the command line's help so that the two cannot differ.

use std::path::Path;
use std::{fs, io};

use clap::{Command, CommandFactory};
use clap_mangen::Man;

use crate::arguments::Arguments;

/// Writes one page for the program, and one for each command.
pub fn write(folder: &Path) -> io::Result<()> {
    let mut program = Arguments::command().disable_help_subcommand(true);
    program.build();
    write_pages(&program, folder)
}

fn write_pages(command: &Command, folder: &Path) -> io::Result<()> {
    command.get_subcommands().filter(|it| !it.is_hide_set()).try_for_each(|it| write_pages(it, folder))?;
    let (page, mut roff) = (Man::new(command.clone()).source("spanvm"), Vec::new());
    page.render(&mut roff)?;
    // The examples are laid out by hand, so their lines must not be filled.
    let roff = String::from_utf8_lossy(&roff).replace(".SH EXTRA\n", ".SH NOTES\n.nf\n");
    fs::write(folder.join(page.get_filename()), roff)
}
