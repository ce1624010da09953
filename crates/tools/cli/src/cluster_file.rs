//! The cluster file: flags, written down once in TOML.
//!
//! A setting has the name of a flag. One at the top is for every command that has that flag, and one in a table
//! such as `[run]` is for that command alone. The command line beats the table, which beats the top. `plan`
//! is about the run and the nodes that the file describes, so it takes their tables too, after its own.
//!
//! The file has no schema but the command line's own: it is turned into flags, which are parsed with the rest.
//! So the two cannot drift apart. A relative path starts at the file's folder, wherever the command is run.

use std::any::TypeId;
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use clap::{Arg, Command, Id};
use toml::{Table, Value};

/// What is wrong with a cluster file.
#[derive(Debug, thiserror::Error)]
pub enum Mistake {
    #[error("line {line} is not TOML: {reason}")]
    Syntax { line: usize, reason: String },
    #[error("there is no command {0:?}, so there can be no table of that name")]
    NoCommand(String),
    #[error("{name:?} is not a flag of {of}")]
    NoFlag { name: String, of: String },
    #[error("{0:?} takes true or false")]
    NotASwitch(String),
    #[error("{0:?} takes text, a number, or a list of them")]
    NotAValue(String),
}

/// The flags that a file in `folder` gives to a command, each with its id. The whole file is checked.
pub fn flags(
    text: &str,
    folder: &Path,
    program: &Command,
    verb: &str,
) -> Result<Vec<(Id, OsString)>, Mistake> {
    let file: Table = text.parse().map_err(|error| syntax(text, &error))?;
    let (mut tables, top): (Vec<_>, Vec<_>) = file.iter().partition(|(_, value)| value.is_table());
    tables.sort_by_key(|(title, _)| *title == verb);
    let own_flag = |name: &str| program.find_subcommand(verb).and_then(|command| flag(command, name));
    let mut chosen = BTreeMap::new();
    for (name, value) in top {
        if program.get_subcommands().all(|command| flag(command, name).is_none()) {
            return Err(Mistake::NoFlag { name: name.clone(), of: "any command".into() });
        }
        // The file's sizes are those that a guest starts with.
        let is_first_size = verb == "resize" && ["memory", "cpus"].contains(&name.as_str());
        if let Some(flag) = own_flag(name).filter(|_| !is_first_size) {
            chosen.insert(flag.get_id(), words(flag, name, value, folder)?);
        }
    }
    for (title, table) in tables {
        let command = program.find_subcommand(title).ok_or_else(|| Mistake::NoCommand(title.clone()))?;
        for (name, value) in table.as_table().into_iter().flatten() {
            let unknown = || Mistake::NoFlag { name: name.clone(), of: format!("`spanvm {title}`") };
            let flag = flag(command, name).ok_or_else(unknown)?;
            let words = words(flag, name, value, folder)?;
            let applies = title == verb || verb == "plan" && ["run", "node"].contains(&title.as_str());
            chosen.extend(own_flag(name).filter(|_| applies).map(|flag| (flag.get_id(), words)));
        }
    }
    Ok(chosen.into_iter().flat_map(|(id, words)| words.into_iter().map(|word| (id.clone(), word))).collect())
}

/// The paths that a file in `folder` has any command read or replace.
pub fn paths(text: &str, folder: &Path) -> Vec<PathBuf> {
    const SETTINGS: [&str; 9] =
        ["keys", "state", "image", "kernel", "initrd", "disk", "summary", "in", "share"];
    let file: Table = text.parse().unwrap_or_default();
    let tables = file.values().filter_map(Value::as_table).chain([&file]);
    let values = tables.flat_map(|table| SETTINGS.iter().filter_map(|&name| table.get(name)));
    values.flat_map(items).filter_map(Value::as_str).map(|path| folder.join(path)).collect()
}

fn items(value: &Value) -> &[Value] {
    value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice)
}

fn flag<'a>(command: &'a Command, name: &str) -> Option<&'a Arg> {
    command
        .get_arguments()
        .find(|flag| flag.get_long_and_visible_aliases().is_some_and(|all| all.contains(&name)))
}

fn words(flag: &Arg, name: &str, value: &Value, folder: &Path) -> Result<Vec<OsString>, Mistake> {
    if !flag.get_action().takes_values() {
        let is_on = value.as_bool().ok_or_else(|| Mistake::NotASwitch(name.into()))?;
        return Ok(Vec::from_iter(is_on.then(|| format!("--{name}").into())));
    }
    let is_path = flag.get_value_parser().type_id() == TypeId::of::<PathBuf>();
    let word = |value: &Value| {
        let text = match value {
            Value::String(text) => text.clone(),
            Value::Integer(number) => number.to_string(),
            Value::Float(number) => number.to_string(),
            _ => return Err(Mistake::NotAValue(name.into())),
        };
        let mut word = OsString::from(format!("--{name}="));
        word.push(if is_path { folder.join(text) } else { text.into() });
        Ok(word)
    };
    items(value).iter().map(word).collect()
}

fn syntax(text: &str, error: &toml::de::Error) -> Mistake {
    let before = text.bytes().take(error.span().map_or(0, |span| span.start));
    let line = 1 + before.filter(|&byte| byte == b'\n').count();
    Mistake::Syntax { line, reason: error.message().replace('\n', "; ") }
}
