//! Every replica hits a real file-size limit. The limit is the process's, so this test has a process to itself.

mod common;

use common::{Cluster, RUN};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use spanvm_board::{DiskError, DiskOp};
use spanvm_disk::{Health, Unchecked, recover};
use tempfile::tempdir;

#[test]
fn failure_under_every_replica_is_the_guests_error_and_stops_no_node() {
    let (a, b) = (tempdir().unwrap(), tempdir().unwrap());
    let mut cluster = Cluster::boot(a.path(), b.path());
    cluster.write(0, b"confirmed").unwrap();
    let target = a.path().join("disk.img");
    std::fs::write(&target, "old").unwrap();

    let usual = getrlimit(Resource::Fsize);
    setrlimit(Resource::Fsize, Rlimit { current: Some(1 << 20), ..usual }).unwrap();
    assert_eq!(cluster.write(2 << 20, b"too far"), Err(DiskError));
    cluster.run_until(|cluster| cluster.nodes[&1].health() != Health::Good);
    let health = cluster.nodes[&1].health();
    assert!(matches!(&health, Health::Degraded(why) if why.contains("0.img: File too large")), "{health:?}");
    assert_eq!(cluster.nodes[&2].health(), Health::Good);
    assert_eq!(cluster.read(0, 9), b"confirmed");
    cluster.run(DiskOp::Flush).unwrap();
    assert!(recover(&[&a, &b], Some(RUN), Default::default(), "data", &target, Unchecked::Refuse).is_err());
    assert_eq!(std::fs::read(&target).unwrap(), b"old");

    setrlimit(Resource::Fsize, usual).unwrap();
    cluster.write(2 << 20, b"fits now").unwrap();
    recover(&[&a, &b], Some(RUN), Default::default(), "data", &target, Unchecked::Refuse).unwrap();
    assert!(std::fs::read(&target).unwrap().starts_with(b"confirmed"));
}
