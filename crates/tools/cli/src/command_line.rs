//! From the program's words to its [`Arguments`]: QEMU's names become ours, and a cluster file fills the gaps.

use std::ffi::{OsStr, OsString};
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use clap::error::{ContextKind, ErrorKind};
use clap::parser::ValueSource;
use clap::{CommandFactory, Parser};
use spanvm_job::Place;

use crate::arguments::Arguments;
use crate::{cluster_file, qemu};

/// `None` if the words only ask for help or the version, which has then been printed.
pub fn parse(words: impl Iterator<Item = OsString>) -> Result<Option<Arguments>> {
    let mut words = qemu::translate(words, &Arguments::command());
    let (from_file, reserved) = read_cluster_file(&words)?;
    let hint = if from_file.is_empty() { "see --help" } else { "see --help, and the --config file" };
    let end_of_flags = words.iter().position(|word| word == "--").unwrap_or(words.len());
    words.splice(end_of_flags..end_of_flags, from_file);
    match Arguments::try_parse_from(&words) {
        Ok(arguments) => Ok(Some(Arguments { reserved, ..arguments })),
        Err(help) if !help.use_stderr() => Ok(help.print().map(|()| None)?),
        Err(misuse) if is_stray_word(&misuse) && words.iter().any(|word| word == "run" || word == "exec") => {
            Err(anyhow!("{}; a COMMAND for the guest goes after `--`", in_one_line(&misuse)))
        }
        Err(misuse) => Err(anyhow!("{}; {hint}", in_one_line(&misuse))),
    }
}

/// What the `--config` file says, less what the words replace; and its own path, with those in it.
fn read_cluster_file(words: &[OsString]) -> Result<(Vec<OsString>, Vec<PathBuf>)> {
    // The words may be incomplete without the file. Their mistakes are told when they are parsed again with it.
    let Ok(all) = Arguments::command().ignore_errors(true).try_get_matches_from(words) else {
        return Ok(Default::default());
    };
    let (Some(path), Some((verb, given))) = (all.get_one::<PathBuf>("config"), all.subcommand()) else {
        return Ok(Default::default());
    };
    let text = fs::read_to_string(path)
        .with_context(|| format!("cannot read {}, which `spanvm init` makes", path.display()))?;
    let folder = path.parent().unwrap_or(Path::new(""));
    let flags = cluster_file::flags(&text, folder, &Arguments::command(), verb)
        .with_context(|| path.display().to_string())?;
    let is_given = |id: &clap::Id| given.value_source(id.as_str()) == Some(ValueSource::CommandLine);
    let is_replaced = |id: &clap::Id, word: &OsString| {
        let value = word.as_bytes().splitn(2, |&byte| byte == b'=').last().unwrap_or_default();
        let mut own = given.get_raw(id.as_str()).into_iter().flatten();
        name_in_list(id, value)
            .is_none_or(|name| own.any(|it| name_in_list(id, it.as_bytes()).as_ref() == Some(&name)))
    };
    let flags =
        flags.into_iter().filter(|(id, word)| !(is_given(id) && is_replaced(id, word))).map(|(_, word)| word);
    Ok((flags.collect(), [vec![path.clone()], cluster_file::paths(&text, folder)].concat()))
}

/// For a flag that adds to the file's list, what one of its values sets: a variable, a path in the guest, or a server.
fn name_in_list(id: &clap::Id, value: &[u8]) -> Option<PathBuf> {
    match id.as_str() {
        "env" => value.split(|&byte| byte == b'=').next().map(|name| OsStr::from_bytes(name).into()),
        "shares" => Some(Place::guest_path_of(OsStr::from_bytes(value).as_ref())),
        "reach" => Some(OsStr::from_bytes(value).into()),
        _ => None,
    }
}

/// Whether the mistake is a word that is neither a flag nor a flag's value.
fn is_stray_word(misuse: &clap::Error) -> bool {
    misuse.kind() == ErrorKind::UnknownArgument
        && misuse.get(ContextKind::InvalidArg).is_some_and(|word| !word.to_string().starts_with('-'))
}

/// What clap has to say, less the usage that it adds.
fn in_one_line(misuse: &clap::Error) -> String {
    if matches!(
        misuse.kind(),
        ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand | ErrorKind::MissingSubcommand
    ) {
        return "name a command, such as `spanvm run` or `spanvm image build`".into();
    }
    let text = misuse.to_string();
    let lines = text.trim_start_matches("error: ").lines().map(str::trim);
    let lines =
        lines.take_while(|line| !line.starts_with("Usage:") && !line.starts_with("For more information"));
    let lines: Vec<_> = lines.filter(|line| !line.is_empty() && !line.starts_with("tip: to pass")).collect();
    lines.join(" ").replace(" tip:", ";")
}
