//! Unfinished input goes on only from the same pipe or file, unless the user says otherwise.

use std::process::Command;

use spanvm_acceptance::Sandbox;

use crate::{script, succeed};

/// `begin` starts a job that reads nothing before `finish`, so its client cannot have taken all of `input`.
const PRELUDE: &str = r#"spanvm=$1 run=("$@"); seq 1200000 >input
    begin() { "${run[@]}" <&0 >>sum 2>said & until grep -qs ready said; do sleep .05; done; }
    kill_client() { kill -9 $!; wait $! || :; }
    refused() { if "$spanvm" $1 --state state 2>why; then false; else [ $? = 125 ]; grep -e --new-stdin why; fi; }
    finish() {
        "$spanvm" "$@" --state state <&0 >>sum & let_go
    }
    let_go() {
        until "$spanvm" exec --state state -- touch go </dev/null || ! kill -0 $!; do sleep .05; done
        wait $!
    }
"#;

fn check(steps: &str) {
    let sandbox = Sandbox::new();
    let job = "echo ready >&2; until [ -e go ]; do sleep .1; done; md5sum";
    let run = script(&sandbox, "--nodes 3 --cpus 1 --memory 128M", job);
    let mut shell = Command::new("bash");
    shell.args(["-ec", &format!("{PRELUDE}{steps}"), "steps"]).arg(run.get_program()).args(run.get_args());
    succeed(&sandbox, &mut shell);
}

#[test]
fn same_file_goes_on_at_its_offset_though_the_copy_of_it_is_damaged() {
    check(
        "begin <input; kill_client; cp input other
        refused attach </dev/null; refused attach <other; echo | refused attach
        touch -r input other; touch -d yesterday input; refused attach <input; touch -r other input
        spool=state/streams/job/stdin; size=$(stat -c %s $spool); : >$spool; truncate -s $size $spool
        finish attach <input; md5sum <input | cmp - sum",
    );
}

#[test]
fn resume_refuses_another_input_before_it_wakes_the_guest() {
    check(
        r#"begin <input; "$spanvm" suspend --state state; wait $! || [ $? = 75 ]
        refused resume </dev/null; grep Suspended state/run.json
        finish resume <input; md5sum <input | cmp - sum"#,
    );
}

#[test]
fn named_pipe_that_all_have_closed_is_another_pipe() {
    check(
        "mkfifo gate; begin <>gate; kill_client; refused attach <>gate
        echo rest >rest; finish attach --new-stdin <rest; md5sum <rest | cmp - sum",
    );
}

#[test]
fn same_pipe_is_refused_with_a_restored_folder() {
    check(
        "mkfifo gate; exec 3<>gate; begin <&3; kill_client; cp -a state/streams backup; cp -a backup/. state/streams
        refused attach <&3; refused attach <&3
        finish attach --new-stdin </dev/null; md5sum </dev/null | cmp - sum",
    );
}

#[test]
fn pipe_that_gave_nothing_gives_way_to_one_that_is_not_empty() {
    check(
        "mkfifo gate; begin <>gate; kill_client; refused attach </dev/null; : | { refused attach; refused attach; }
        echo all | finish attach; echo all | md5sum | cmp - sum",
    );
}

#[test]
fn file_that_a_shell_has_emptied_is_taken_although_resume_has_spoken_in_it() {
    check(
        r#"begin </dev/null; "$spanvm" add-node --state state; until grep -q spanvm: said; do sleep .05; done
        kill_client; "$spanvm" suspend --state state
        for share in state/node0/disks/*/share; do truncate -s -4096 $share; done
        "$spanvm" resume --state state </dev/null >>sum 2>said & let_go; grep 'goes on without' said; md5sum </dev/null | cmp - sum"#,
    );
}

#[test]
fn file_with_other_bytes_is_refused_although_its_size_and_time_are_put_back() {
    check(
        "begin <input; kill_client; cp -p input copy
        printf 7 1<>input; touch -r copy input; refused attach <input",
    );
}
