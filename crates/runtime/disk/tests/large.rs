//! Many writes at once, and long runs of zeros.

mod common;

use common::{Cluster, DISK_BYTES, RUN};
use spanvm_board::DiskOp;
use spanvm_disk::{Holdings, Source};
use tempfile::tempdir;

const MIB: usize = 1 << 20;

#[test]
fn burst_of_writes_reaches_the_replicas_in_bounded_messages() {
    let folders = [(); 2].map(|()| tempdir().unwrap());
    let mut cluster = Cluster::boot(folders[0].path(), folders[1].path());
    let write = |n: u8| DiskOp::Write { offset: u64::from(n) << 20, data: vec![n; MIB].into() };
    for op in Vec::from_iter((1..48).map(write)) {
        cluster.submit(op);
    }
    cluster.run_until(|cluster| cluster.pending.is_empty());
    assert!(cluster.longest_message_bytes < 9 * MIB, "{}", cluster.longest_message_bytes);
    assert!((1..48).all(|n| cluster.read(u64::from(n) << 20, MIB) == vec![n; MIB]));
}

#[test]
fn reader_of_a_copy_hears_of_every_mebibyte_of_written_zeros() {
    let folder = tempdir().unwrap();
    common::import(folder.path(), 1, RUN, &vec![0; 8 * MIB]);
    let holdings = Holdings::of(folder.path(), RUN).unwrap();
    let mut heard = Vec::new();
    let sink = &mut |piece: spanvm_disk::Piece| {
        heard.push((piece.extent().offset >> 20, piece.extent().data.len()));
        Ok(())
    };
    folder.path().to_owned().read(&holdings.copies[0].seal, "data", 0..DISK_BYTES, sink).unwrap();
    assert!((0..8).all(|mebibyte| heard.contains(&(mebibyte, 0))), "{heard:?}");
}
