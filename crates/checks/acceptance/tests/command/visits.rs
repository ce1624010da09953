//! `spanvm exec` and `spanvm cp` reach into a running guest, whatever becomes of its nodes and its client.

use std::fs;
use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use spanvm_acceptance::{Sandbox, Signal, signal};

use crate::terminal::Terminal;
use crate::{
    ENDLESS, LIMIT, PROTECTED, linux, noise, read, refused, start, strike_devices, succeed, toy, wait_until,
};

const IDLE: &str = "echo ready; sleep infinity";

fn exec(sandbox: &Sandbox, flags: &str, script: &str) -> Command {
    let mut command = sandbox.spanvm("exec");
    command.args(flags.split_whitespace()).args(["--", "bash", "-ec", script]);
    command
}

#[test]
fn command_has_its_own_streams_status_and_environment_beside_the_job() {
    let sandbox = Sandbox::new();
    let mut run = start(&sandbox, "--env A=job --env B=job", "echo $A ready; cat");
    let mut command =
        exec(&sandbox, "-e B=own -e C -e UNSET", "echo $PWD $A $B $C ${UNSET-none}; tr a-z A-Z >&2; exit 7");
    let mut visit = sandbox.start(command.env("C", "host"));
    visit.send(b"quiet\n");
    let finished = visit.finish(LIMIT);
    assert_eq!(
        (finished.code, &*finished.stdout, &*finished.stderr),
        (Some(7), "/job job own host none\n", "QUIET\n")
    );
    assert_eq!(sandbox.start(sandbox.spanvm("exec").args(["--", "missing"])).finish(LIMIT).code, Some(127));

    let mut outlasting = sandbox.start(&mut exec(&sandbox, "", IDLE));
    outlasting.wait_for("ready", LIMIT);
    run.send(b"undisturbed\n");
    let finished = run.finish(LIMIT);
    assert_eq!((finished.code, &*finished.stdout), (Some(0), "job ready\nundisturbed\n"), "{finished}");
    assert_eq!(outlasting.finish(LIMIT).code, Some(125));
}

#[test]
fn two_commands_lose_and_repeat_nothing_with_no_client_while_the_devices_move() {
    for fault in [Signal::KILL, Signal::STOP] {
        let sandbox = Sandbox::new();
        signal(start(&sandbox, PROTECTED, IDLE).id(), Signal::KILL);
        let lines =
            |range: std::ops::Range<u32>| range.map(|number| format!("{number}\n")).collect::<String>();
        let mut visits = [(); 2].map(|()| sandbox.start(&mut exec(&sandbox, "", "cat")));
        visits.iter_mut().for_each(|visit| visit.send(lines(0..100_000).as_bytes()));
        strike_devices(&sandbox, fault);
        visits.iter_mut().for_each(|visit| visit.send(lines(100_000..200_000).as_bytes()));
        for finished in visits.map(|visit| visit.finish(LIMIT)) {
            assert!(finished.code == Some(0) && finished.stdout == lines(0..200_000), "{finished}");
        }
    }
}

#[test]
fn signal_reaches_a_command_that_does_not_read_its_input_and_spares_the_job() {
    let sandbox = Sandbox::new();
    let _run = start(&sandbox, "", IDLE);
    let visit = exec(&sandbox, "", "trap 'exit 5' TERM; echo ready; while :; do sleep 0.1 || :; done");
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"exec "$@" </dev/zero"#, "-"]).arg(visit.get_program()).args(visit.get_args());
    let mut visit = sandbox.start(&mut shell);
    visit.wait_for("ready", LIMIT);
    signal(visit.id(), Signal::TERM);
    assert_eq!(visit.finish(LIMIT).code, Some(5));
    succeed(&sandbox, &mut exec(&sandbox, "", "ps | grep -q '[s]leep infinity'"));
}

#[test]
fn shell_has_a_terminal_of_the_users_size() {
    let (sandbox, mut terminal) = (Sandbox::new(), Terminal::new());
    let _run = start(&sandbox, "", IDLE);
    let shell = terminal.start(&sandbox, &sandbox.spanvm("exec"));
    terminal.expect("/job# ");
    terminal.press("stty size; until [ \"$(stty size)\" = '40 120' ]; do sleep 0.1; done; sh -c 'echo $((6 * 7))nd; exec sleep 9999'\r");
    terminal.expect("30 100");
    terminal.resize(40, 120);
    terminal.expect("42nd");
    terminal.press("\x03");
    terminal.expect("/job# ");
    terminal.press("exit 4\r");
    assert_eq!(shell.finish(LIMIT).code, Some(4));
    assert!(!terminal.is_raw());
}

#[test]
fn console_has_the_size_of_the_users_terminal_and_keeps_up_while_a_node_is_lost() {
    let (sandbox, mut terminal) = (Sandbox::new(), Terminal::new());
    let _run = terminal.start(&sandbox, &linux(&sandbox, PROTECTED));
    terminal.expect("/job# ");
    terminal
        .press("stty size; until [ \"$(stty size)\" = '40 120' ]; do sleep 0.1; done; echo $((6 * 7))nd\r");
    terminal.expect("30 100");
    strike_devices(&sandbox, Signal::KILL);
    terminal.resize(40, 120);
    terminal.expect("42nd");
}

#[test]
fn partial_results_are_fetched_whole_while_the_devices_move() {
    let sandbox = Sandbox::new();
    let data = noise(8 << 20);
    fs::write(sandbox.path("data"), &data).unwrap();
    let _run = start(
        &sandbox,
        &format!("{PROTECTED} --in data"),
        &format!("mkdir out/k; mv data out/k; echo 31 >note; {IDLE}"),
    );
    crate::protected_on(&sandbox, 4);
    let copy = sandbox.start(sandbox.spanvm("cp").args(["out/", "so-far"]));
    wait_until("the copy has begun", || sandbox.path("so-far/k").exists().then_some(()));
    strike_devices(&sandbox, Signal::KILL);
    let finished = copy.finish(LIMIT);
    assert!(
        finished.code == Some(0) && fs::read(sandbox.path("so-far/k/data")).unwrap() == data,
        "{finished}"
    );

    succeed(&sandbox, sandbox.spanvm("cp").args(["/job/note", "so-far"]));
    assert_eq!(read(&sandbox, "so-far/note"), "31\n");
    refused(&sandbox, sandbox.spanvm("cp").args(["missing", "so-far"]), "No such file");
}

#[test]
fn neither_a_forwarded_port_nor_the_guest_itself_can_visit() {
    let sandbox = Sandbox::new();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let job = format!("for host in 127.0.0.1 10.0.2.15; do head -c1 </dev/tcp/$host/1; done; {IDLE}");
    let run = start(&sandbox, &format!("--forward {}:1", address.port()), &job);
    assert_eq!(run.stdout(), "ready\n");
    assert_eq!(TcpStream::connect(address).unwrap().read(&mut [0]).unwrap_or(0), 0);
}

#[test]
fn guest_with_no_runner_is_refused_at_once() {
    let sandbox = Sandbox::new();
    let mut run = sandbox.start(&mut toy(&sandbox, "", ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    refused(&sandbox, &mut exec(&sandbox, "", "true"), "--image");
}
