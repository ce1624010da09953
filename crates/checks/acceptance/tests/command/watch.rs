//! What an operator watches: progress bars, `status`, `top`, the metrics, the event log and the summary.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::Value;
use spanvm_acceptance::{Sandbox, Signal, signal};

use crate::terminal::Terminal;
use crate::{ENDLESS, LIMIT, pid, protected_on, script, succeed, toy, wait_until, with_role};

fn events(sandbox: &Sandbox, kind: &str) -> Vec<Value> {
    let log = fs::read_to_string(sandbox.path("state/events.jsonl")).unwrap();
    let whole_lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    let all = whole_lines.map(|line| serde_json::from_str::<Value>(line).unwrap());
    all.inspect(|event| assert!(event["time"].is_string())).filter(|event| event["event"] == kind).collect()
}

pub fn get(address: &str, path: &str) -> String {
    let (mut server, mut page) = (TcpStream::connect(address).unwrap(), String::new());
    server.write_all(format!("GET {path} HTTP/1.1\r\nHost: {address}\r\n\r\n").as_bytes()).unwrap();
    server.read_to_string(&mut page).unwrap();
    page
}

#[test]
fn terminal_is_shown_a_boot_in_progress() {
    let (sandbox, mut terminal) = (Sandbox::new(), Terminal::new());
    let run = terminal.start_wholly(&sandbox, &script(&sandbox, "--append rootdelay=100000", "true"));
    terminal.expect("spanvm: booting");
    terminal.press("\x03");
    assert_eq!(run.finish(LIMIT).code, Some(130));
    assert_eq!(sandbox.processes(), [0; 0]);
}

#[test]
fn summary_follows_a_job_on_a_terminal_and_never_in_a_file() {
    let (sandbox, terminal) = (Sandbox::new(), Terminal::new());
    let job = || script(&sandbox, "--nodes 2 --summary summary.json", "echo $((6 * 7))nd >&2");
    assert_eq!(terminal.start_wholly(&sandbox, &job()).finish(LIMIT).code, Some(0));
    for text in
        ["42nd", "spanvm: the run took", "no failover", "spanvm: peak memory", "waited for remote memory"]
    {
        terminal.expect(text);
    }
    // Even though stdin and stdout are a terminal.
    assert_eq!(terminal.start(&sandbox, &job()).finish(LIMIT).stderr, "42nd\n");

    let summary: Value = serde_json::from_slice(&fs::read(sandbox.path("summary.json")).unwrap()).unwrap();
    for count in ["instructions", "misses", "owner_changes", "vcpu_messages", "pages_messages", "pages_bytes"]
    {
        assert!(summary["counts"][count].as_u64() > Some(0), "no {count}: {summary}");
    }
    assert_eq!([events(&sandbox, "job_started").len(), events(&sandbox, "ended").len()], [1, 1]);
}

#[test]
fn summary_does_not_go_on_a_line_that_the_job_began() {
    let (sandbox, terminal) = (Sandbox::new(), Terminal::new());
    let run = terminal.start_wholly(&sandbox, &script(&sandbox, "", "printf $((6 * 7))nd >&2"));
    assert_eq!(run.finish(LIMIT).code, Some(0));
    terminal.expect("42nd\r\n");
}

#[test]
fn client_says_when_a_loss_has_been_made_good() {
    let sandbox = Sandbox::new();
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 4", ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    signal(pid(&protected_on(&sandbox, 4)[3]), Signal::KILL);
    let story = wait_until("it is told", || Some(run.stderr()).filter(|it| it.contains("protected again")));
    assert!(story.find("was lost").is_some_and(|lost| Some(lost) < story.find("protected again")), "{story}");
}

#[test]
fn top_shows_every_node_and_gives_the_terminal_back() {
    let (sandbox, mut terminal) = (Sandbox::new(), Terminal::new());
    with_guest(&sandbox, |addresses| {
        wait_until("one screen has every node", || {
            let screen = succeed(&sandbox, &mut sandbox.spanvm("top")).stdout;
            assert!(!screen.contains('\x1b'));
            let has_all = addresses.iter().all(|address| screen.contains(address));
            (has_all && screen.contains("hottest pages") && !screen.contains("no answer")).then_some(())
        });
        let top = terminal.start_wholly(&sandbox, &sandbox.spanvm("top"));
        terminal.expect("hottest");
        assert!(terminal.is_raw());
        terminal.press("q");
        assert_eq!(top.finish(LIMIT).code, Some(0));
        assert!(!terminal.is_raw());
    });
}

#[test]
fn metrics_are_served_beside_silent_callers_and_outlive_the_guest() {
    let sandbox = Sandbox::new();
    let (_server, address) = with_guest(&sandbox, |nodes| {
        let server = sandbox.start(sandbox.spanvm("metrics").args(["--address", "127.0.0.1:0"]));
        let address = wait_until("it listens", || {
            Some(server.stderr().split_once("http://")?.1.split_once("/metrics")?.0.to_owned())
        });
        let _silent: Vec<_> = (0..100).map(|_| TcpStream::connect(&address).unwrap()).collect();
        let page = wait_until("both nodes are up", || {
            let page = get(&address, "/metrics");
            nodes
                .iter()
                .all(|node| page.contains(&format!("spanvm_node_up{{node=\"{node}\"}} 1")))
                .then_some(page)
        });
        assert!(page.starts_with("HTTP/1.1 200 OK") && page.ends_with("# EOF\n"), "{page}");
        assert!(
            page.contains("spanvm_node_vcpu_seconds_total{") && page.contains("spanvm_node_misses_total{")
        );
        assert!(get(&address, "/").starts_with("HTTP/1.1 404"));
        (server, address)
    });
    wait_until("it says so", || {
        get(&address, "/metrics").contains("spanvm_state{state=\"stopped\"} 1").then_some(())
    });
}

#[test]
fn event_log_has_a_freeze_that_silenced_the_devices_and_has_one_end() {
    let sandbox = Sandbox::new();
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 4", ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    let nodes = protected_on(&sandbox, 4);
    let devices = pid(with_role(&nodes, "devices"));
    let other = nodes.iter().map(pid).find(|&other| other != devices).unwrap();
    [devices, other].into_iter().for_each(|node| signal(node, Signal::STOP));
    wait_until("the freeze is logged", || {
        events(&sandbox, "state").pop().filter(|last| last["state"] == "frozen")
    });
    signal(run.id(), Signal::TERM);
    run.finish(LIMIT);
    succeed(&sandbox, &mut sandbox.spanvm("stop"));
    assert_eq!(events(&sandbox, "ended").len(), 1);
}

#[test]
fn event_log_has_a_failover_once_even_if_no_client_saw_it() {
    let sandbox = Sandbox::new();
    let mut run = sandbox.start(&mut toy(&sandbox, "--nodes 4", ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    let nodes = protected_on(&sandbox, 4);
    wait_until("the view is logged", || events(&sandbox, "view").pop());
    signal(run.id(), Signal::HUP);
    run.finish(LIMIT);
    signal(pid(&nodes[1]), Signal::KILL);
    protected_on(&sandbox, 3);
    assert!(sandbox.status()["failovers"].as_u64() >= Some(1));

    let loss = format!("node {} was lost", nodes[1]["id"]);
    let losses =
        || events(&sandbox, "news").iter().filter(|news| news["text"].to_string().contains(&loss)).count();
    for ending in [Signal::HUP, Signal::TERM] {
        let attach = sandbox.start(&mut sandbox.spanvm("attach"));
        wait_until("the loss is told and logged", || {
            (attach.stderr().contains(&loss) && losses() > 0).then_some(())
        });
        signal(attach.id(), ending);
        attach.finish(LIMIT);
    }
    assert_eq!(losses(), 1);
    let views = events(&sandbox, "view");
    assert!(views.is_sorted_by(|earlier, later| earlier["view"].as_u64() < later["view"].as_u64()));
    assert_eq!(["began", "detached", "attached"].map(|kind| events(&sandbox, kind).len()), [1, 2, 2]);
    assert_eq!(events(&sandbox, "ended")[0]["status"], 143);
}

/// Runs a guest on two nodes while `watch` does, which is given their addresses.
fn with_guest<R>(sandbox: &Sandbox, watch: impl FnOnce(&[String]) -> R) -> R {
    let mut run = sandbox.start(&mut toy(sandbox, "--nodes 2", ENDLESS));
    run.wait_for("progress 1 ", LIMIT);
    let status = sandbox.status();
    let nodes = status["nodes"].as_array().unwrap().iter();
    let result = watch(&nodes.map(|node| node["address"].as_str().unwrap().to_owned()).collect::<Vec<_>>());
    signal(run.id(), Signal::TERM);
    run.finish(LIMIT);
    result
}
