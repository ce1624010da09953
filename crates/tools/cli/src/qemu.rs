//! QEMU's names for flags, turned into ours before the command line is parsed.
//!
//! Only a word that stands where a flag could is touched: never another flag's value, and nothing after `--`.

use std::ffi::OsString;

/// Takes the program's words, its name first. A name is translated only for a command that has our flag.
pub fn translate(words: impl IntoIterator<Item = OsString>, program: &clap::Command) -> Vec<OsString> {
    let mut words = words.into_iter();
    let (mut translated, mut command) = (Vec::from_iter(words.next()), None);
    while let Some(word) = words.next() {
        let text = word.to_str().unwrap_or_default();
        command = command.or_else(|| program.find_subcommand(text));
        let has = |flag| command.is_some_and(|it| it.get_arguments().any(|arg| arg.get_long() == Some(flag)));
        match our_name(text).filter(|&flag| has(flag)) {
            Some(flag) => translated.push(with_value(flag, words.next())),
            // There is never a display.
            None if text == "-nographic" && has("kernel") => {}
            None if text == "--" => translated.extend([word].into_iter().chain(words.by_ref())),
            None => translated.push(word),
        }
    }
    translated
}

fn our_name(theirs: &str) -> Option<&'static str> {
    Some(match theirs {
        "-m" => "memory",
        "-smp" | "--smp" => "cpus",
        "-kernel" => "kernel",
        "-initrd" => "initrd",
        "-append" => "append",
        "-hda" => "disk",
        _ => return None,
    })
}

fn with_value(flag: &str, value: Option<OsString>) -> OsString {
    let Some(value) = value else { return format!("--{flag}").into() };
    let mut word = OsString::from(format!("--{flag}="));
    match (flag, value.to_str()) {
        ("cpus", Some(count)) => word.push(count.trim_start_matches("cpus=")),
        ("memory", Some(size)) => {
            word.push(size.trim_start_matches("size="));
            // QEMU counts in mebibytes unless it is told otherwise.
            word.push(if size.ends_with(|last: char| last.is_ascii_digit()) { "M" } else { "" });
        }
        _ => word.push(value),
    }
    word
}
