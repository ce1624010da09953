//! No FUSE request harms the client, gets a longer reply than it has room for, or reads what is not shared.

#![no_main]

use std::os::unix::fs::symlink;
use std::{fs, io};

use spanvm_hostfs::{HostFiles, Witness};
use spanvm_job::Place;

const SECRET: &[u8] = b"nobody shared this";

struct Deaf;

impl Witness for Deaf {
    fn handle_link_leading_out(&self, _: &std::path::Path, _: &std::path::Path) {}
    fn passes_errors(&self) -> bool {
        false
    }

    fn handle_failed_read(&self, _: &std::path::Path, _: &io::Error) {}
}

libfuzzer_sys::fuzz_target!(|requests: Vec<(u8, u8, u16, Vec<u8>)>| {
    let root = tempfile::tempdir().unwrap();
    let shared = root.path().join("shared");
    fs::create_dir_all(shared.join("a")).unwrap();
    fs::write(shared.join("a/b"), "reads").unwrap();
    fs::write(root.path().join("c"), SECRET).unwrap();
    symlink("..", shared.join("b")).unwrap();
    symlink("../c", shared.join("c")).unwrap();
    let place = Place::parse("--share", &shared).unwrap();
    let files = HostFiles::new(vec![place], Vec::new(), &[], &root.path().join("names"), Deaf).unwrap();
    // Every number that a reply has begun with is tried as a node.
    let mut nodes = vec![1u64];
    for (opcode, node, room, body) in requests {
        let (length, node) = (40 + body.len() as u32, nodes[usize::from(node) % nodes.len()]);
        let header = [length.to_le_bytes(), u32::from(opcode).to_le_bytes(), [1; 4], [0; 4]].concat();
        let reply = files.answer(0, &[&header[..], &node.to_le_bytes(), &[0; 16], &body].concat(), room.into());
        assert!(reply.len() <= usize::from(room) && !reply.windows(SECRET.len()).any(|bytes| bytes == SECRET));
        nodes.extend(reply.get(16..24).map(|bytes| u64::from_le_bytes(bytes.try_into().unwrap())));
    }
});
