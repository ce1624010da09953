//! Suspending a guest and resuming it, whatever crashes meanwhile and whatever becomes of the folders.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use spanvm_acceptance::{Finished, Process, Sandbox, Signal, program, signal};

use crate::cluster::Cluster;
use crate::members::{ENDLESS_WRITES, assert_flushed_writes_saved};
use crate::{LIMIT, assert_progress_is_whole, blank_disk, pid, protected_on, read, refused, script, start};
use crate::{PROTECTED, strike_devices, succeed, toy, wait_until, with_role};

/// It rewrites and checks all of its memory for ever, and prints numbered lines.
const BUSY: &str = "test=memory bytes=2M seconds=100000 progress=200";
/// On a busy host a guest's kernel would warn of a slow timer, and that is output, which spends a snapshot.
const NO_WARNINGS: &str = "echo 4 >/proc/sys/kernel/printk";
/// It fills some memory, does nothing until it is sent a line, and then checks that memory.
const QUIET: &str = "cd /dev/shm; head -c 24M /dev/urandom >noise; cksum noise >sum; sync; echo ready
    read; cksum noise | cmp - sum; echo intact";
const FOUR: &str = "--nodes 4 --cpus 4";

/// A guest, its client, and all that its earlier clients have printed.
struct Guest<'a> {
    sandbox: &'a Sandbox,
    client: Option<Process>,
    output: String,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Victim {
    /// `spanvm suspend`, or `spanvm resume`.
    Command,
    Client,
    Node,
    Everything,
}

impl<'a> Guest<'a> {
    fn start(sandbox: &'a Sandbox, flags: &str, program: &str) -> Self {
        let mut client = sandbox.start(&mut toy(sandbox, flags, program));
        client.wait_for("toy cpus", LIMIT);
        Self { sandbox, client: Some(client), output: String::new() }
    }

    fn start_quiet(sandbox: &'a Sandbox) -> Self {
        Self::start_without_warnings(sandbox, QUIET)
    }

    fn start_without_warnings(sandbox: &'a Sandbox, text: &str) -> Self {
        let client = start(sandbox, PROTECTED, &format!("{NO_WARNINGS}; {text}"));
        Self { sandbox, client: Some(client), output: String::new() }
    }

    fn client(&mut self) -> &mut Process {
        self.client.as_mut().unwrap()
    }

    fn collect(&mut self) -> Finished {
        let finished = self.client.take().unwrap().finish(LIMIT);
        self.output += &finished.stdout;
        finished
    }

    #[track_caller]
    fn suspend(&mut self) {
        succeed(self.sandbox, &mut self.sandbox.spanvm("suspend"));
        self.expect_suspension();
    }

    #[track_caller]
    fn expect_suspension(&mut self) {
        let finished = self.collect();
        assert_eq!(finished.code, Some(75), "{finished}");
        assert_eq!(self.sandbox.status()["suspended"], true);
    }

    fn resume(&mut self, flags: &str) {
        self.client = Some(self.sandbox.start(self.sandbox.spanvm("resume").args(flags.split_whitespace())));
    }

    /// Waits for some more lines.
    #[track_caller]
    fn go_on(&mut self) {
        let lines = self.output.lines().count() + self.client().stdout().lines().count();
        self.client().wait_for(&format!("progress {} ", lines + 20), LIMIT);
    }

    #[track_caller]
    fn end_busy(mut self) {
        self.go_on();
        signal(self.client().id(), Signal::TERM);
        self.collect();
        assert_progress_is_whole(&self.output);
    }

    #[track_caller]
    fn end_quiet(mut self) {
        self.client().send(b"\n");
        let finished = self.collect();
        assert_eq!((finished.code, self.output.as_str()), (Some(0), "ready\nintact\n"), "{finished}");
    }
}

/// Every file of this name under a folder, in order.
fn files(root: &Path, name: &str) -> Vec<PathBuf> {
    let entries =
        Vec::from_iter(fs::read_dir(root).into_iter().flatten().flatten().map(|entry| entry.path()));
    let below = entries.iter().filter(|path| path.is_dir()).flat_map(|folder| files(folder, name));
    let mut found = Vec::from_iter(below.chain(entries.iter().filter(|path| path.ends_with(name)).cloned()));
    found.sort();
    found
}

fn shares(sandbox: &Sandbox) -> Vec<PathBuf> {
    files(&sandbox.path(""), "share")
}

fn contents(sandbox: &Sandbox) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = shares(sandbox).into_iter().chain(files(&sandbox.path(""), "share.spent"));
    paths
        .chain([sandbox.path("state/run.json")])
        .map(|path| (path.clone(), fs::read(path).unwrap()))
        .collect()
}

#[track_caller]
fn assert_refused_and_left(sandbox: &Sandbox, words: &str) {
    let before = contents(sandbox);
    refused(sandbox, &mut sandbox.spanvm("resume"), words);
    assert!(before == contents(sandbox));
    assert_eq!(sandbox.processes(), [0; 0]);
}

fn flip_a_bit(share: &Path) {
    let file = fs::File::options().read(true).write(true).open(share).unwrap();
    let (middle, mut byte) = (file.metadata().unwrap().len() / 2, [0]);
    file.read_exact_at(&mut byte, middle).unwrap();
    file.write_all_at(&[byte[0] ^ 1], middle).unwrap();
}

fn copy(sandbox: &Sandbox, from: &str, to: &str) {
    let _ = fs::remove_dir_all(sandbox.path(to));
    succeed(sandbox, Command::new("cp").args(["-a", from, to]));
}

/// Stops every process before it kills any, so that none reacts to another's death.
fn cut_power(sandbox: &Sandbox) {
    sandbox.processes().into_iter().for_each(|id| signal(id, Signal::STOP));
    wait_until("all is dark", || {
        let processes = sandbox.processes();
        processes.iter().for_each(|&id| signal(id, Signal::KILL));
        processes.is_empty().then_some(())
    });
}

/// A stage lasts for milliseconds, so this does not sleep.
#[track_caller]
fn catch(stage: &str, has_come: impl Fn() -> bool) {
    let deadline = Instant::now() + LIMIT;
    while !has_come() {
        assert!(Instant::now() < deadline, "it never came about that {stage}");
        std::thread::sleep(Duration::from_micros(100));
    }
}

/// The process that now runs in a node's folder, or last did.
fn node_in(sandbox: &Sandbox, folder: usize) -> Option<u32> {
    let note = fs::read(sandbox.path(&format!("state/node{folder}/node.json"))).ok()?;
    Some(pid(&serde_json::from_slice(&note).ok()?))
}

#[test]
fn suspended_guest_goes_on_with_no_byte_lost_or_repeated() {
    let sandbox = Sandbox::new();
    let mut guest = Guest::start(&sandbox, FOUR, BUSY);
    for _ in 0..3 {
        guest.go_on();
        guest.suspend();
        assert_eq!((sandbox.processes(), shares(&sandbox).len()), (vec![], 4));
        succeed(&sandbox, &mut sandbox.spanvm("suspend"));
        refused(&sandbox, &mut sandbox.spanvm("attach"), "spanvm resume");
        refused(&sandbox, &mut toy(&sandbox, "", "test=hello"), "spanvm resume");
        // After a clean end the next client needs none of the files that earlier ones wrote to.
        let files = fs::read_dir(sandbox.path("")).unwrap().map(Result::unwrap);
        let outputs = files.filter(|it| it.file_name().to_string_lossy().starts_with(".tmp"));
        assert!(outputs.inspect(|it| fs::remove_file(it.path()).unwrap()).count() > 0);
        guest.resume("");
    }
    guest.go_on();
    signal(pid(with_role(&protected_on(&sandbox, 4), "devices")), Signal::KILL);
    protected_on(&sandbox, 3);
    guest.end_busy();
    assert_eq!(files(&sandbox.path(""), "share.spent"), [""; 0].map(PathBuf::from));
}

#[test]
fn failovers_are_counted_across_suspensions_and_told_once() {
    let sandbox = Sandbox::new();
    let mut guest = Guest::start(&sandbox, FOUR, BUSY);
    strike_devices(&sandbox, Signal::KILL);
    for (failovers, loses_share) in [(1, false), (2, true), (2, false)] {
        protected_on(&sandbox, 3);
        guest.suspend();
        if loses_share {
            flip_a_bit(&shares(&sandbox)[0]);
        }
        guest.resume("");
        guest.go_on();
        protected_on(&sandbox, 3);
        assert_eq!(sandbox.status()["failovers"], failovers);
        guest.go_on();
        let mut has_told = || guest.client().stderr().contains("protected again");
        wait_until("only a new loss is told of", || (has_told() == loses_share).then_some(()));
    }
    guest.end_busy();
}

/// With no client, nothing notes the suspension in the state folder.
#[test]
fn guest_that_its_nodes_have_saved_and_left_is_not_said_to_have_ended() {
    let sandbox = Sandbox::new();
    let cluster = Cluster::of_three(&sandbox);
    let client = start(&sandbox, &format!("{} --memory 128M", cluster.flags()), "echo ready; sleep 1000");
    let visitors = [cluster.flags(), "--state state".into()].map(|guest| {
        let mut exec = crate::spanvm(&format!("exec {guest} -- sh -c"));
        let mut visitor = sandbox.start(exec.arg("echo in; sleep 1000"));
        visitor.wait_for("in\n", LIMIT);
        visitor
    });
    signal(client.id(), Signal::KILL);
    client.finish(LIMIT);
    succeed(&sandbox, &mut crate::spanvm(&format!("suspend {}", cluster.flags())));
    for finished in visitors.map(|visitor| visitor.finish(LIMIT)) {
        assert!(finished.code == Some(125) && finished.stderr.contains("is suspended"), "{finished}");
    }
    refused(&sandbox, sandbox.spanvm("cp").args(["/etc/passwd", "copy"]), "is suspended");
    refused(&sandbox, sandbox.spanvm("drain").arg("0"), "is suspended");
    refused(&sandbox, &mut sandbox.spanvm("profile"), "is suspended");
}

#[test]
fn stopped_guest_is_not_said_to_be_suspended_because_its_old_snapshot_is_left() {
    let sandbox = Sandbox::new();
    let cluster = Cluster::of_three(&sandbox);
    let job = format!("{NO_WARNINGS}; echo ready; sleep 1000");
    let client = start(&sandbox, &format!("{} --memory 128M", cluster.flags()), &job);
    let mut guest = Guest { sandbox: &sandbox, client: Some(client), output: String::new() };
    guest.suspend();
    guest.resume("");
    protected_on(&sandbox, 3);
    signal(guest.client().id(), Signal::KILL);
    guest.collect();
    succeed(&sandbox, &mut crate::spanvm(&format!("stop --force {}", cluster.flags())));
    refused(&sandbox, &mut sandbox.spanvm("profile"), "is not running");
    refused(&sandbox, &mut sandbox.spanvm("suspend"), "has already ended");
    assert_eq!(sandbox.status()["suspended"], false);
}

#[test]
fn forced_stop_does_not_succeed_and_leave_the_guest_suspended() {
    let sandbox = Sandbox::new();
    let cluster = Cluster::of_three(&sandbox);
    let mut guest = Guest::start(&sandbox, &cluster.flags(), BUSY);
    protected_on(&sandbox, 3);
    signal(guest.client().id(), Signal::KILL);
    guest.collect();
    // A node that never answers draws out each of the command's looks.
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let flags =
        cluster.flags().replace("--cluster ", &format!("--cluster {},", silent.local_addr().unwrap()));
    let stop = sandbox.start(&mut crate::spanvm(&format!("stop --force {flags}")));
    let call = silent.accept().unwrap();
    std::thread::sleep(Duration::from_millis(150));
    signal(stop.id(), Signal::STOP);
    drop((call, silent));
    succeed(&sandbox, &mut crate::spanvm(&format!("suspend {}", cluster.flags())));
    signal(stop.id(), Signal::CONT);
    // If it was paused only after its second look, it gives the snapshot up.
    let finished = stop.finish(LIMIT);
    assert_eq!(sandbox.status()["suspended"], finished.code != Some(0), "{finished}");
}

#[test]
fn any_one_folder_may_be_gone_or_damaged() {
    let sandbox = Sandbox::new();
    let mut guest = Guest::start(&sandbox, "--nodes 3 --cpus 3", BUSY);
    let remove: fn(&Path) = |share| fs::remove_dir_all(share.ancestors().nth(3).unwrap()).unwrap();
    let cut_short: fn(&Path) =
        |share| fs::File::options().write(true).open(share).unwrap().set_len(100_000).unwrap();
    for (victim, harm) in [(0, remove), (0, flip_a_bit), (2, cut_short)] {
        guest.go_on();
        protected_on(&sandbox, 3);
        guest.suspend();
        harm(&shares(&sandbox)[victim]);
        guest.resume("");
    }
    guest.end_busy();
}

#[test]
fn snapshot_that_is_beyond_repair_is_refused_and_left_as_it_is() {
    let sandbox = Sandbox::new();
    let mut guest = Guest::start_quiet(&sandbox);
    guest.suspend();
    let shares = shares(&sandbox);
    shares[..2].iter().for_each(|share| flip_a_bit(share));
    assert_refused_and_left(&sandbox, "checksums");
    flip_a_bit(&shares[0]);
    fs::rename(sandbox.path("state/node3"), sandbox.path("away")).unwrap();
    assert_refused_and_left(&sandbox, "beyond repair");
    fs::rename(sandbox.path("away"), sandbox.path("state/node3")).unwrap();
    guest.resume("");
    guest.end_quiet();
}

#[test]
fn snapshot_that_is_older_than_output_is_refused_whichever_folders_are_put_back() {
    let sandbox = Sandbox::new();
    let mut guest = Guest::start(&sandbox, FOUR, BUSY);
    guest.suspend();
    copy(&sandbox, "state", "then");
    guest.resume("");
    guest.go_on();
    guest.go_on();
    cut_power(&sandbox);
    assert_refused_and_left(&sandbox, "older than output");

    copy(&sandbox, "state", "now");
    (0..4).for_each(|node| copy(&sandbox, &format!("then/node{node}"), &format!("state/node{node}")));
    assert_refused_and_left(&sandbox, "older than output");

    copy(&sandbox, "then", "state");
    (0..4).for_each(|node| copy(&sandbox, &format!("now/node{node}"), &format!("state/node{node}")));
    assert_refused_and_left(&sandbox, "older than output");
}

/// What `exec` sees passes neither through the client nor through the state folder.
#[test]
fn snapshot_that_only_a_visitor_has_seen_past_is_refused_without_any_one_folder() {
    let sandbox = Sandbox::new();
    let mut guest = Guest::start_quiet(&sandbox);
    guest.suspend();
    copy(&sandbox, "state", "then");
    guest.resume("");
    protected_on(&sandbox, 4);
    assert_eq!(succeed(&sandbox, sandbox.spanvm("exec").args(["--", "echo", "seen"])).stdout, "seen\n");
    cut_power(&sandbox);
    copy(&sandbox, "then/streams", "state/streams");
    for node in 0..4 {
        let folder = sandbox.path(&format!("state/node{node}"));
        fs::rename(&folder, sandbox.path("away")).unwrap();
        assert_refused_and_left(&sandbox, "older than output");
        fs::rename(sandbox.path("away"), &folder).unwrap();
    }
}

#[test]
fn node_that_came_after_a_snapshot_knows_that_it_is_stale() {
    let sandbox = Sandbox::new();
    let mut guest = Guest::start_quiet(&sandbox);
    guest.suspend();
    copy(&sandbox, "state", "then");
    guest.resume("");
    protected_on(&sandbox, 4);
    succeed(&sandbox, &mut sandbox.spanvm("add-node"));
    succeed(&sandbox, sandbox.spanvm("exec").args(["--", "true"]));
    wait_until("the new node has heard", || files(&sandbox.path("state/node4"), "spent.json").pop());
    cut_power(&sandbox);
    copy(&sandbox, "state/node4", "then/node4");
    copy(&sandbox, "then", "state");
    assert_refused_and_left(&sandbox, "older than output");
}

#[test]
fn disk_keeps_its_writes_on_other_addresses_and_without_its_first_replica() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::of_three(&sandbox);
    blank_disk(&sandbox);
    let mut guest = Guest::start(&sandbox, &format!("{} --disk data.img", cluster.flags()), ENDLESS_WRITES);
    for keeps_folders in [true, false] {
        let version = guest.output.lines().count() + 3;
        guest.client().wait_for(&format!("flushed version={version}\n"), LIMIT);
        succeed(&sandbox, &mut crate::spanvm(&format!("suspend {}", cluster.flags())));
        guest.expect_suspension();
        cluster = Cluster { nodes: Vec::new(), addresses: Vec::new() };
        if !keeps_folders {
            fs::remove_dir_all(sandbox.path("server0")).unwrap();
        }
        (0..3).for_each(|_| cluster.add(&sandbox, "127.0.0.2:0", "--node-memory 192M"));
        guest.resume(&cluster.flags());
    }
    let version = guest.output.lines().count() + 3;
    guest.client().wait_for(&format!("flushed version={version}\n"), LIMIT);
    signal(guest.client().id(), Signal::TERM);
    guest.collect();
    let versions =
        guest.output.lines().filter_map(|line| line.strip_prefix("flushed version=")?.parse::<usize>().ok());
    assert!(versions.take(version).eq(1..=version), "{}", guest.output);
    assert_flushed_writes_saved(&sandbox, &guest.output);
}

#[test]
fn node_that_cannot_save_its_share_leaves_the_guest_running() {
    let sandbox = Sandbox::new();
    let mut guest = Guest::start(&sandbox, FOUR, BUSY);
    guest.go_on();
    let node = Pid::from_raw(pid(&protected_on(&sandbox, 4)[3]) as i32);
    let limit = |current| prlimit(node, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    limit(Some(64 << 10));
    refused(&sandbox, &mut sandbox.spanvm("suspend"), "runs on");
    guest.go_on();
    limit(None);
    guest.suspend();
    guest.resume("");
    guest.end_busy();
}

#[test]
fn guest_without_protection_refuses_and_one_that_is_suspended_can_be_given_up() {
    let sandbox = Sandbox::new();
    let guest = Guest::start(&sandbox, "--nodes 2", BUSY);
    refused(&sandbox, &mut sandbox.spanvm("suspend"), "three nodes");
    guest.end_busy();

    blank_disk(&sandbox);
    let mut guest = Guest::start(&sandbox, "--nodes 3 --disk data.img", ENDLESS_WRITES);
    guest.client().wait_for("flushed version=3\n", LIMIT);
    guest.suspend();
    succeed(&sandbox, &mut sandbox.spanvm("stop"));
    assert_flushed_writes_saved(&sandbox, &guest.output);
    assert!(shares(&sandbox).is_empty());
    refused(&sandbox, &mut sandbox.spanvm("resume"), "ended");
}

/// The victim dies when so many nodes have begun their shares, and so many have finished them.
fn crash_in_suspend(victim: Victim, stages: &[(usize, usize)]) {
    for &(begun, finished) in stages {
        let sandbox = Sandbox::new();
        let mut guest = Guest::start(&sandbox, FOUR, BUSY);
        guest.go_on();
        let nodes = protected_on(&sandbox, 4);
        let command = sandbox.start(&mut sandbox.spanvm("suspend"));
        let count = |name| files(&sandbox.path("state"), name).len();
        catch("the shares are written", || {
            count("share.draft") + count("share") >= begun && count("share") >= finished
        });
        match victim {
            Victim::Command => drop(command),
            Victim::Everything => cut_power(&sandbox),
            Victim::Client | Victim::Node => {
                let id = if victim == Victim::Node {
                    pid(with_role(&nodes, "devices"))
                } else {
                    guest.client().id()
                };
                signal(id, Signal::KILL);
                let finished = command.finish(LIMIT);
                assert_eq!(finished.code, Some(0), "{finished}");
            }
        }
        let client = guest.collect();
        assert!(client.code == Some(75) || matches!(victim, Victim::Client | Victim::Everything), "{client}");
        if victim == Victim::Everything && shares(&sandbox).len() < 3 {
            // It is as if the power had failed under the running guest, and no part of a snapshot may pass for one.
            assert_refused_and_left(&sandbox, "snapshot");
            continue;
        }
        guest.resume("");
        guest.end_busy();
    }
}

#[test]
fn suspension_outlives_its_command() {
    crash_in_suspend(Victim::Command, &[(1, 0)]);
}

#[test]
fn suspension_outlives_the_client() {
    crash_in_suspend(Victim::Client, &[(0, 0), (4, 4)]);
}

#[test]
fn suspension_outlives_a_node_at_every_stage() {
    crash_in_suspend(Victim::Node, &[(0, 0), (1, 0), (4, 2), (4, 4)]);
}

#[test]
fn power_cut_in_a_suspension_leaves_a_whole_snapshot_or_none() {
    crash_in_suspend(Victim::Everything, &[(1, 0), (1, 1), (3, 3), (4, 4)]);
}

/// The guest is quiet, so nothing that it does makes its snapshot stale.
fn crash_in_resume(victim: Victim) {
    let sandbox = Sandbox::new();
    let mut guest = Guest::start_quiet(&sandbox);
    for stage in ["a node has started", "the disks are adopted", "the view is on record", "the guest runs"] {
        let member = pid(&protected_on(&sandbox, 4)[0]);
        let folder = (0..64).find(|&folder| node_in(&sandbox, folder) == Some(member)).unwrap();
        guest.suspend();
        let node = || node_in(&sandbox, folder);
        let seals = || files(&sandbox.path("state"), "seal.json").len();
        let view = || read(&sandbox, "state/view.json");
        let before = (node(), seals(), view());
        guest.resume("");
        catch(stage, || match stage {
            "a node has started" => node().is_some_and(|now| Some(now) != before.0),
            "the disks are adopted" => seals() > before.1,
            "the view is on record" => view() != before.2,
            _ => sandbox.status()["state"] == "running",
        });
        match victim {
            Victim::Node => signal(node().unwrap(), Signal::KILL),
            Victim::Everything => cut_power(&sandbox),
            Victim::Command | Victim::Client => signal(guest.client().id(), Signal::KILL),
        }
        if victim == Victim::Node {
            protected_on(&sandbox, 3);
            succeed(&sandbox, &mut sandbox.spanvm("add-node"));
        } else {
            guest.collect();
            guest.resume("");
        }
        protected_on(&sandbox, 4);
    }
    guest.end_quiet();
}

#[test]
fn resume_that_is_killed_at_any_stage_can_be_run_again() {
    crash_in_resume(Victim::Command);
}

#[test]
fn resume_outlives_a_node_at_every_stage() {
    crash_in_resume(Victim::Node);
}

#[test]
fn power_cut_at_any_stage_of_a_resume_leaves_the_snapshot() {
    crash_in_resume(Victim::Everything);
}

#[test]
fn filling_a_new_replica_leaves_the_snapshot_current_and_a_write_to_the_disks_does_not() {
    let sandbox = Sandbox::new();
    let text = "sync; echo ready; read; date >written; sync; sleep 1000";
    let mut guest = Guest::start_without_warnings(&sandbox, text);
    guest.suspend();
    copy(&sandbox, "state/streams", "then");
    fs::remove_dir_all(sandbox.path("state/node0")).unwrap();
    guest.resume("");
    protected_on(&sandbox, 4);
    cut_power(&sandbox);
    guest.collect();
    guest.resume("");
    guest.client().send(b"\n");
    wait_until("the guest writes", || files(&sandbox.path("state"), "share.spent").pop());
    cut_power(&sandbox);
    // Only the nodes are left to tell.
    copy(&sandbox, "then", "state/streams");
    assert_refused_and_left(&sandbox, "older than output");
}

#[test]
fn detached_job_keeps_its_files_and_its_log() {
    let sandbox = Sandbox::new();
    let text = "seq 100000 >out/numbers; echo ready; until [ -e go ]; do sleep 0.1; done; echo done; exit 3";
    succeed(&sandbox, &mut script(&sandbox, "--nodes 3 --cpus 2 --memory 256M --detach --out result", text));
    succeed(&sandbox, &mut sandbox.spanvm("suspend"));
    assert_eq!(sandbox.status()["suspended"], true);
    refused(&sandbox, sandbox.spanvm("exec").args(["--", "true"]), "spanvm resume");
    let client = sandbox.start(&mut sandbox.spanvm("resume"));
    protected_on(&sandbox, 3);
    // The end of the job may cut this short.
    sandbox.start(sandbox.spanvm("exec").args(["--", "touch", "go"])).finish(LIMIT);
    let finished = client.finish(LIMIT);
    assert_eq!((finished.code, finished.stdout.as_str()), (Some(3), "ready\ndone\n"), "{finished}");
    assert_eq!(read(&sandbox, "result/numbers").lines().count(), 100_000);
}

#[test]
fn assembly_that_was_suspended_halfway_gives_the_same_contigs() {
    let sandbox = Sandbox::new();
    let bench = |words: &str| succeed(&sandbox, Command::new(program("spanvm-bench")).args(words.split(' ')));
    bench("reads reads.fa --seed 1 --length 20000");
    // The second assembly is stopped in the middle, where it stays until it is resumed.
    let text = "assemble='idba_ud -r reads.fa --mink 31 --maxk 31 --num_threads 1 -o'
        began=${EPOCHREALTIME/./}; $assemble out/whole >/dev/null; half=$(((${EPOCHREALTIME/./} - began) / 2000))
        $assemble out/halved >/dev/null &
        sleep ${half}e-3; kill -STOP $!; [ ! -e out/halved/contig.fa ]; echo ready; read; kill -CONT $!; wait -f $!";
    let client = start(&sandbox, "--nodes 3 --cpus 2 --memory 512M --in reads.fa --out result", text);
    succeed(&sandbox, &mut sandbox.spanvm("suspend"));
    wait_until("the client has gone", || sandbox.processes().is_empty().then_some(()));
    assert_eq!(client.finish(LIMIT).code, Some(75));
    fs::remove_dir_all(sandbox.path("state/node0")).unwrap();
    let mut client = sandbox.start(&mut sandbox.spanvm("resume"));
    client.send(b"\n");
    let finished = client.finish(LIMIT);
    assert_eq!((finished.code, finished.stdout.as_str()), (Some(0), ""), "{finished}");
    assert!(read(&sandbox, "result/whole/contig.fa") == read(&sandbox, "result/halved/contig.fa"));
    bench("check result/halved/contig.fa --length 20000");
}

/// There is neither input nor output to do it, and some of the nodes keep no replica.
#[test]
fn write_to_a_disk_spends_the_snapshot_on_every_node() {
    let sandbox = Sandbox::new();
    blank_disk(&sandbox);
    let mut guest = Guest::start(
        &sandbox,
        "--nodes 5 --cpus 1 --disk data.img",
        "test=disk blocks=2 workers=1 rounds=1000000",
    );
    protected_on(&sandbox, 5);
    guest.suspend();
    copy(&sandbox, "state/streams", "then");
    guest.resume("");
    wait_until("the guest writes", || files(&sandbox.path("state"), "share.spent").pop());
    let deadline = Instant::now() + Duration::from_secs(30);
    while !shares(&sandbox).is_empty() {
        assert!(Instant::now() < deadline, "{:?} are still current", shares(&sandbox));
        std::thread::sleep(Duration::from_millis(50));
    }
    cut_power(&sandbox);
    assert_eq!(guest.collect().stdout, "");
    copy(&sandbox, "then", "state/streams");
    assert_refused_and_left(&sandbox, "older than output");
}

/// The client forgets input that is committed, so the snapshot could never be given it again.
#[test]
fn input_spends_the_snapshot_on_the_nodes_once_it_is_committed() {
    let sandbox = Sandbox::new();
    let mut guest = Guest::start_quiet(&sandbox);
    guest.suspend();
    copy(&sandbox, "state/streams", "then");
    guest.resume("");
    strike_devices(&sandbox, Signal::KILL);
    protected_on(&sandbox, 3);
    assert_eq!(files(&sandbox.path("state"), "share.spent"), [""; 0].map(PathBuf::from));
    guest.client().send(b"not a whole line");
    wait_until("two nodes know", || (files(&sandbox.path("state"), "share.spent").len() >= 2).then_some(()));
    cut_power(&sandbox);
    copy(&sandbox, "then", "state/streams");
    assert_refused_and_left(&sandbox, "older than output");
}

#[test]
fn snapshot_whose_nodes_are_mostly_away_is_neither_called_damaged_nor_thrown_away() {
    let sandbox = Sandbox::new();
    let mut cluster = Cluster::of_three(&sandbox);
    blank_disk(&sandbox);
    let mut guest = Guest::start(&sandbox, &format!("{} --disk data.img", cluster.flags()), BUSY);
    protected_on(&sandbox, 3);
    signal(guest.client().id(), Signal::KILL);
    guest.collect();
    succeed(&sandbox, &mut crate::spanvm(&format!("suspend {}", cluster.flags())));
    cluster.nodes.truncate(1);
    refused(&sandbox, &mut sandbox.spanvm("resume"), "try again");
    refused(&sandbox, &mut sandbox.spanvm("recover-disk"), "suspended");
    cluster
        .addresses
        .split_off(1)
        .iter()
        .for_each(|address| cluster.add(&sandbox, address, "--node-memory 128M"));
    guest.resume("");
    guest.end_busy();
}

#[test]
fn folder_from_before_a_resume_takes_over_the_guest_that_runs() {
    let sandbox = Sandbox::new();
    let cluster = Cluster::of_three(&sandbox);
    let mut guest = Guest::start(&sandbox, &cluster.flags(), BUSY);
    guest.suspend();
    copy(&sandbox, "state", "then");
    guest.resume("");
    guest.go_on();
    guest.go_on();
    let mut second = sandbox.start(&mut crate::spanvm("resume --state then"));
    second.wait_for("progress", LIMIT);
    assert_eq!(guest.collect().code, Some(125));
}

/// An address at which nobody speaks holds the copy up for 5 s, between its reading of the shares and its freeing of the nodes.
#[test]
fn resume_that_was_overtaken_by_one_from_a_copy_leaves_the_guest_running() {
    let sandbox = Sandbox::new();
    let cluster = Cluster::of_three(&sandbox);
    let mut guest = Guest::start(&sandbox, &cluster.flags(), BUSY);
    guest.suspend();
    copy(&sandbox, "state", "then");
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses = format!("{},{}", cluster.addresses.join(","), silent.local_addr().unwrap());
    let late =
        sandbox.start(&mut crate::spanvm(&format!("resume --state then --cluster {addresses} --keys keys")));
    std::thread::sleep(Duration::from_secs(4));
    guest.resume("");
    // On a slow machine either may win, or take the guest over.
    wait_until("the copy has acted", || {
        (!late.stderr().is_empty() || !late.stdout().is_empty()).then_some(())
    });
    let mut status = crate::spanvm(&format!("status {}", cluster.flags()));
    wait_until("the guest runs", || {
        succeed(&sandbox, &mut status).stdout.starts_with("running").then_some(())
    });
    if late.stderr().contains("gone on meanwhile") {
        guest.end_busy();
    }
}
