//! A pipeline that dies around its client gives the job no end of input, and no output is dropped in silence.

use std::process::Command;

use spanvm_acceptance::{Sandbox, guest, program};

use crate::succeed;

const PRELUDE: &str = r#"spanvm=$0; run=("$0" run --state state --memory 128M); mkfifo pipe
    await() { until "$@"; do sleep .05; done; }
    exits() { local status=0; "${@:2}" || status=$?; [ $status = $1 ]; }
    gate='until [ -e go ]; do sleep .1; done'
    let_go() { "$spanvm" exec --state state -- touch go </dev/null || :; }
"#;

fn check(steps: &str) {
    let mut shell = Command::new("bash");
    shell.args(["-exc", &format!("{PRELUDE}{steps}")]).arg(program("spanvm"));
    succeed(&Sandbox::new(), shell.env("SPANVM_IMAGE", guest("linux")));
}

#[test]
fn end_that_the_job_has_had_is_in_doubt_if_a_hangup_soon_follows() {
    check(
        r#""${run[@]}" -- sh -c "echo ready; cat; echo ended; $gate" <pipe >log & exec 3>pipe
        echo part >&3; await grep -qs part log; exec 3>&-; await grep -q ended log; kill -HUP $!; exits 129 wait $!; let_go
        exits 125 "$spanvm" attach --state state </dev/null 2>why; grep 'cut short' why
        exits 125 "$spanvm" attach --state state --new-stdin <<<rest
        "$spanvm" attach --state state --new-stdin </dev/null"#,
    );
}

#[test]
fn input_that_was_whole_before_the_boot_is_never_in_doubt() {
    check(
        r#"exec 3< <(echo all); wait $!; "${run[@]}" -- sh -c "cat; echo ended; $gate" <&3 >log &
        await grep -qs ended log; kill -HUP $!; exits 129 wait $!; let_go; "$spanvm" attach --state state </dev/null"#,
    );
}

#[test]
fn output_that_one_client_dropped_is_no_success_for_the_next() {
    check(
        r#""${run[@]}" -- sh -c "trap 'echo told >&2' PIPE; echo one; read word; echo two; $gate" <>pipe > >(head -1; exec <&-; touch gone) 2>said &
        client=$!; await test -e gone; echo >pipe; await grep -q told said; kill -HUP $client; exits 129 wait $client; let_go
        exits 141 "$spanvm" attach --state state --new-stdin </dev/null >rest"#,
    );
}

#[test]
fn end_of_input_does_not_overtake_the_signal_of_an_exec() {
    check(
        r#""${run[@]}" --detach -- sleep infinity
        "$spanvm" exec --state state -- sh -c 'echo ready; while read line; do :; done; : >whole' <pipe >log & exec 3>pipe
        await grep -qs ready log; kill -TERM $!; exec 3>&-; exits 143 wait $!
        exits 1 "$spanvm" exec --state state -- test -e whole; "$spanvm" stop --force --state state"#,
    );
}

#[test]
fn file_is_left_where_the_command_stopped_reading_and_a_pipes_loss_is_told() {
    check(
        r#"seq 2000000 >list; { read skipped; "${run[@]}" -- sh -c 'read one; read two'; cat; } <list | cmp - <(seq 4 2000000)
        printf 'a\nbc\n' | "${run[@]}" -- sh -c 'read one' 2>said; grep '^spanvm: 3 bytes' said
        "${run[@]}" --detach -- sleep infinity
        { "$spanvm" exec --state state -- sh -c 'read one'; cat; } <list | cmp - <(seq 2 2000000)
        "$spanvm" stop --force --state state"#,
    );
}

#[test]
fn output_waits_in_the_guest_if_stdout_is_closed() {
    check(
        r#"exits 125 "${run[@]}" -- echo answer </dev/null >&-; [ "$("$spanvm" attach --state state)" = answer ]"#,
    );
}
