//! A damaged state folder is an error at worst, for the client that comes to it next.

#![no_main]

mod damage;

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use damage::{Edit, damaged};
use spanvm_client::outlet::{self, Outlet};
use spanvm_client::{StateFolder, Subject, status};
use spanvm_control::Roster;
use spanvm_control::folder::{NodeFolder, load_json};
use spanvm_job::record::{Kind, Record, VERSION};
use spanvm_job::{Job, Request, Stream};

const RUN: &str = r#"{"id":1,"stage":{"Ending":0},"began":{"secs_since_epoch":1,"nanos_since_epoch":0},
"nodes":{"Cluster":["127.0.0.1:1"]},"keys":"none","has_job":true,"disk":null,
"forwards":[{"host_port":1,"guest_port":2}],"summary":null,"temporary":false}"#;
const MEMBER: &str = r#"{"id":1,"address":"127.0.0.1:1","pid":1,"budget_pages":1}"#;

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit>)| {
    let (folder, (choice, edits)) = (tempfile::tempdir().unwrap(), input);
    match choice % 4 {
        0 => job(folder.path(), "request", &edits),
        1 => job(folder.path(), "progress", &edits),
        2 => outlet(folder.path(), &edits),
        _ => notes(folder.path(), &edits),
    }
});

fn job(folder: &Path, name: &str, edits: &[Edit]) {
    fs::write(folder.join("reads"), "ACGT").unwrap();
    let request =
        Request { command: vec!["true".into()], inputs: vec![folder.join("reads")], ..Request::default() };
    let ready = Record { mode: VERSION, ..Record::new(Kind::Ready) }.encode();
    Job::create(folder, &request).unwrap().handle_output(Stream::Job, 0, &ready, &mut Vec::new()).unwrap();
    let bytes = damaged(&fs::read(folder.join(name)).unwrap(), edits);
    // An `--out` that the fuzzer made up would be made, anywhere on this machine.
    if name == "request" && names_a_folder(&bytes) {
        return;
    }
    fs::write(folder.join(name), bytes).unwrap();
    let Ok(job) = Job::resume(folder) else { return };
    for stream in Stream::ALL {
        for offset in [0, 30, job.request_bytes().saturating_sub(1), job.request_bytes()] {
            let _ = job.input(stream, offset, &mut [0; 256]);
        }
        let _ = job.handle_output(stream, job.received(stream), &ready, &mut Vec::new());
    }
}

/// Reads a saved request as plain values, to see whether it has an `--out`.
fn names_a_folder(bytes: &[u8]) -> bool {
    type Piece = Result<Vec<u8>, (std::ffi::OsString, u64, (i64, i64))>;
    postcard::from_bytes::<(Vec<(u64, Piece)>, bool)>(bytes).is_ok_and(|(_, has_out)| has_out)
}

fn outlet(folder: &Path, edits: &[Edit]) {
    let open = || {
        let target = File::options().create(true).append(true).open(folder.join("stdout")).unwrap();
        Outlet::open(vec![(target, folder.join("record"))], outlet::Kind::Job)
    };
    open().unwrap()[0].pass(0, b"some").unwrap();
    // A ledger of format version 1, with one extent.
    let mut ledger =
        [folder.join("stdout").metadata().unwrap().ino(), 0, 0, 1, 0, 0, 4].map(u64::to_le_bytes).concat();
    ledger.resize(512, 0);
    let path = folder.join(["record", "record.write0", "record.ledger"][edits.len() % 3]);
    fs::write(&path, damaged(&fs::read(&path).unwrap_or(ledger), edits)).unwrap();
    if let Ok(mut outlets) = open() {
        let _ = outlets[0].pass(0, b"some output");
    }
}

fn notes(folder: &Path, edits: &[Edit]) {
    let view = format!(
        r#"{{"view":1,"protect":true,"assignments":[{{"member":{MEMBER},"vcpus":1}}],"devices":1,"replicas":[]}}"#
    );
    for (name, sample) in [("run.json", RUN), ("node.json", MEMBER), ("view.json", &view)] {
        fs::write(folder.join(name), damaged(sample.as_bytes(), edits)).unwrap();
    }
    let _ = (NodeFolder(folder.into()).last_member(), load_json::<Roster>(&folder.join("view.json")));
    // It finds no keys, and so calls none of the addresses.
    let _ = status(&Subject::State(StateFolder::find(Some(folder)).unwrap()));
}
