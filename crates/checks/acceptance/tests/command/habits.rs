//! What a user of other command-line tools expects of this one.

use std::fs;
use std::process::Command;

use spanvm_acceptance::{Sandbox, guest};

use crate::{LIMIT, refused, script, spanvm, succeed};

#[test]
fn help_of_every_command_has_an_example_of_it() {
    let sandbox = Sandbox::new();
    let help = succeed(&sandbox, &mut spanvm("--help")).stdout;
    let list = help.lines().skip_while(|&line| line != "Commands:").skip(1);
    let verbs: Vec<_> = list.map_while(|line| line.split_whitespace().next()).collect();
    assert!(verbs.contains(&"run"), "{help}");
    for verb in verbs.into_iter().filter(|&verb| verb != "help") {
        let help = succeed(&sandbox, &mut spanvm(&format!("{verb} --help"))).stdout;
        let examples = help.split_once("Example").map_or("", |(_, examples)| examples);
        assert!(examples.contains(&format!("spanvm {verb} ")), "{help}");
    }
}

#[test]
fn bash_completes_commands_and_flags() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.path("script"), succeed(&sandbox, &mut spanvm("completions bash")).stdout).unwrap();
    let complete = r#". ./script; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1))
        _spanvm spanvm "${COMP_WORDS[-1]}" "${COMP_WORDS[-2]}"; echo "${COMPREPLY[@]}""#;
    for (typed, whole) in [("spanvm reco", "recover-disk"), ("spanvm run --node-m", "--node-memory")] {
        let mut bash = Command::new("bash");
        assert_eq!(
            succeed(&sandbox, bash.args(["-c", complete, "-"]).args(typed.split(' '))).last_line(),
            whole
        );
    }
}

#[test]
fn qemus_flags_mean_what_they_mean_to_qemu() {
    let sandbox = Sandbox::new();
    let mut run = sandbox.spanvm("run");
    run.args(["-nographic", "-m", "64", "-smp", "cpus=3", "-append", "test=hello", "-kernel"]);
    assert_eq!(succeed(&sandbox, run.arg(guest("toy.elf"))).last_line(), "ok hello cpus=3");
    refused(&sandbox, sandbox.spanvm("run").arg("-m"), "--memory");
}

#[test]
fn commands_own_flags_are_left_alone_and_a_kill_for_memory_is_137() {
    let sandbox = Sandbox::new();
    let mut run = script(&sandbox, "-m 64M", r#"echo "$@"; exec tail /dev/zero"#);
    let finished = sandbox.start(run.args(["-", "-m", "5", "-nographic", "--config"])).finish(LIMIT);
    assert_eq!((finished.code, finished.last_line()), (Some(137), "-m 5 -nographic --config"), "{finished}");
    assert_eq!(sandbox.processes(), [0; 0]);
}
