//! Builds what a runner would say.

use std::path::Path;

use spanvm_job::Request;
use spanvm_job::record::{Kind, Record, VERSION, digest};

pub fn request(root: &Path) -> Request {
    Request { command: vec!["true".into()], out: Some(root.join("out")), ..Request::default() }
}

pub fn started() -> Vec<u8> {
    [Record { mode: VERSION, ..Record::new(Kind::Ready) }.encode(), Record::new(Kind::Start).encode()]
        .concat()
}

pub fn entry(kind: Kind, name: &str, data: &[u8]) -> Vec<u8> {
    Record { mode: 0o6750, name: name.as_bytes(), data, ..Record::new(kind) }.encode()
}

pub fn closing(name: &str, contents: &[u8]) -> Vec<u8> {
    let number = digest(contents).unwrap();
    Record { mode: 0o6750, number, name: name.as_bytes(), ..Record::new(Kind::Close) }.encode()
}
