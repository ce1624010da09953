//! A replica survives any messages from its peers, and recovery any damage to the files that it leaves.

#![no_main]

mod damage;

use std::fs;
use std::path::Path;

use damage::{Edit, damaged};
use spanvm_board::DiskError;
use spanvm_disk::{Catalog, DiskSpec, Folder, Import, Message, Outside, Replication, RunId, ViewRecord};
use spanvm_membership::Replica;
use spanvm_units::{NodeId, ViewId};

const ME: NodeId = NodeId(1);

struct Nowhere;

impl Outside for Nowhere {
    fn send(&mut self, _: NodeId, _: Message) {}
    fn done(&mut self, _: ViewId, _: u64, _: Result<Vec<u8>, DiskError>) {}
}

libfuzzer_sys::fuzz_target!(|input: ([bool; 3], Vec<Edit>, Vec<&[u8]>)| {
    let ([is_primary, are_both_seeded, harms_seal], edits, messages) = input;
    let root = tempfile::tempdir().unwrap();
    let primary = if is_primary { ME } else { NodeId(2) };
    let replica = |node| Replica { node, seeded: node == primary || are_both_seeded };
    let members = vec![ME, NodeId(2), NodeId(3)];
    let view =
        ViewRecord { id: ViewId(1), primary, replicas: vec![replica(ME), replica(NodeId(2))], members, protect: true };

    let mut replication = Replication::new(ME, imported(root.path()));
    replication.enter_view(view, &mut Nowhere);
    for message in messages.into_iter().filter_map(|bytes| Message::decode(bytes).ok()) {
        replication.handle_message(NodeId(2), message, &mut Nowhere);
    }
    replication.handle_tick(&mut Nowhere);

    let path = root.path().join(format!("disks/run-{}", RunId(1)));
    let path = path.join(if harms_seal { "copy-0-1/seal.json" } else { "view-1.json" });
    if let Ok(sample) = fs::read(&path) {
        fs::write(&path, damaged(&sample, &edits)).unwrap();
    }
    let _ = spanvm_disk::recover(&[root.path()], None, Default::default(), "data", &root.path().join("recovered"), spanvm_disk::Unchecked::Take);
});

fn imported(path: &Path) -> Folder {
    let catalog = Catalog { run: RunId(1), disks: vec![DiskSpec { serial: "data".into(), bytes: 8192 }], ..Catalog::default() };
    Import::begin(path, ME, catalog).and_then(Import::finish).unwrap();
    let mut folder = Folder::new(path, ME);
    folder.open_import().unwrap();
    folder
}
