//! Whatever a guest says on the job stream, nothing outside `--out` changes, by a path or by a link.

#![no_main]

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use spanvm_job::record::{Kind, Record, VERSION};
use spanvm_job::{Job, Request, Stream};

/// Names are mostly made of these, since a fuzzer seldom makes the same one twice by itself.
const PARTS: [&str; 8] = ["a", "b", "..", ".", "hard", "door", "outside", "precious"];

#[derive(Arbitrary, Debug)]
enum Saying<'a> {
    Bytes(&'a [u8]),
    Record { kind: u8, mode: u32, number: u8, name: Vec<u8>, data: Vec<u8> },
}

libfuzzer_sys::fuzz_target!(|sayings: Vec<Saying>| {
    let root = tempfile::tempdir().unwrap();
    let (out, outside) = (root.path().join("out"), root.path().join("outside"));
    [&out, &outside].into_iter().try_for_each(fs::create_dir).unwrap();
    fs::write(outside.join("precious"), "precious").unwrap();
    fs::hard_link(outside.join("precious"), out.join("hard")).unwrap();
    symlink(&outside, out.join("door")).unwrap();
    let request = Request { command: vec!["true".into()], out: Some(out), ..Request::default() };
    let job = Job::create(&root.path().join("job"), &request).unwrap();

    let before = survey(root.path());
    let opening = [Record { mode: VERSION, ..Record::new(Kind::Ready) }, Record::new(Kind::Start)];
    let mut pieces = opening.iter().map(Record::encode).chain(sayings.iter().map(encode));
    let _ = pieces.try_for_each(|piece| {
        job.handle_output(Stream::Job, job.received(Stream::Job), &piece, &mut std::io::sink())
    });
    assert_eq!(survey(root.path()), before);
});

fn encode(saying: &Saying) -> Vec<u8> {
    let path =
        |parts: &[u8]| Vec::from_iter(parts.iter().map(|&part| PARTS[usize::from(part % 8)])).join("/");
    match *saying {
        Saying::Bytes(bytes) => bytes.to_vec(),
        Saying::Record { kind, mode, number, ref name, ref data } => {
            let (kind, name, data) = (Kind::ALL[usize::from(kind) % Kind::ALL.len()], path(name), path(data));
            Record { kind, mode, number: number.into(), name: name.as_bytes(), data: data.as_bytes() }
                .encode()
        }
    }
}

fn survey(root: &Path) -> (Vec<u8>, [usize; 2], [u32; 3]) {
    let (outside, precious) = (root.join("outside"), root.join("outside/precious"));
    let entries = [root, &outside].map(|folder| fs::read_dir(folder).unwrap().count());
    let modes = [root, &outside, &precious].map(|path| fs::symlink_metadata(path).unwrap().mode());
    (fs::read(&precious).unwrap(), entries, modes)
}
