//! A file that takes a stream ends up exact, whatever it had lost, and other writers keep their bytes.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::thread;

use spanvm_client::outlet::Outlet;
use tempfile::TempDir;

const STREAM: &[u8] = b"synced, and not yet";
const SYNCED: usize = 7;

struct Scene(TempDir);

impl Scene {
    /// A client has written all of the stream to `log`, and synced its start.
    fn new() -> Self {
        let scene = Self(tempfile::tempdir().unwrap());
        let mut outlet = scene.open("out", "log");
        outlet.pass(0, &STREAM[..SYNCED]).and_then(|()| outlet.sync()).unwrap();
        outlet.pass(0, STREAM).unwrap();
        scene
    }

    fn append_to(&self, name: &str) -> File {
        File::options().create(true).append(true).open(self.0.path().join(name)).unwrap()
    }

    fn open(&self, record: &str, name: &str) -> Outlet {
        Outlet::open(self.append_to(name).into(), &self.0.path().join(record)).unwrap()
    }

    fn overwrite(&self, name: &str, position: u64, bytes: &[u8]) {
        File::options()
            .write(true)
            .open(self.0.path().join(name))
            .unwrap()
            .write_all_at(bytes, position)
            .unwrap();
    }

    /// Gives the next client what it asks for, and returns what its file then holds.
    fn attach(&self, name: &str) -> String {
        let mut outlet = self.open("out", name);
        outlet
            .pass(outlet.offset(), &STREAM[outlet.offset() as usize..])
            .and_then(|()| outlet.sync())
            .unwrap();
        self.read(name)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.0.path().join(name)).unwrap()
    }

    /// The ledger ends with the mount's number, and the offset from which that holds.
    fn remount(&self) {
        self.overwrite("out.ledger", self.append_to("out.ledger").metadata().unwrap().len() - 16, &[0; 8]);
    }

    /// The ledger has the file's size at a failed sync after the file's identity.
    fn fail_sync(&self) {
        self.overwrite("out.ledger", 16, &(STREAM.len() as u64).to_ne_bytes());
    }
}

#[test]
fn lost_end_and_holes_are_repaired_in_the_same_boot() {
    for size in SYNCED..=STREAM.len() {
        let scene = Scene::new();
        scene.overwrite("log", SYNCED as u64 + 2, &[0; 4]);
        scene.append_to("log").set_len(size as u64).unwrap();
        assert_eq!(scene.attach("log").as_bytes(), STREAM);
    }
}

#[test]
fn nothing_is_repeated_when_the_record_is_lost() {
    let scene = Scene::new();
    fs::remove_file(scene.0.path().join("out")).unwrap();
    assert_eq!(scene.attach("log").as_bytes(), STREAM);
}

#[test]
fn another_writer_keeps_its_bytes_in_the_place_of_lost_ones() {
    let scene = Scene::new();
    scene.append_to("log").set_len(11).and_then(|()| scene.append_to("log").write_all(b"[again]")).unwrap();
    assert_eq!(scene.attach("log"), "synced, and[again] not yet");
}

/// The ledger has the stamp at byte 28, and has none after a kill just before the first write.
#[test]
fn another_writer_keeps_bytes_of_just_the_lost_length() {
    let scene = Scene::new();
    let mut log = scene.append_to("log");
    scene.overwrite("out.ledger", 28, &[0; 4]);
    log.set_len(SYNCED as u64).and_then(|()| log.write_all(b"[other line]")).unwrap();
    assert_eq!(log.metadata().unwrap().len(), STREAM.len() as u64);
    assert_eq!(scene.attach("log"), "synced,[other line] and not yet");
}

#[test]
fn another_writers_bytes_are_not_taken_for_the_stream() {
    let scene = Scene::new();
    scene.append_to("log").write_all(b"!").unwrap();
    scene.open("out", "log").pass(0, &[STREAM, b"!"].concat()).unwrap();
    assert_eq!(scene.read("log"), "synced, and not yet!!");
}

#[test]
fn two_streams_in_one_file_are_both_repaired() {
    let (scene, mut expected) = (Scene(tempfile::tempdir().unwrap()), String::new());
    let mut outlets = [scene.open("out", "log"), scene.open("err", "log")];
    let streams = ["abcdefghijklmnopqrstuvwxyz", "ABCDEFGHIJKLMNOPQRSTUVWXYZ"];
    for offset in 0..26 {
        for (outlet, stream) in outlets.iter_mut().zip(streams) {
            outlet.pass(0, &stream.as_bytes()[..=offset]).unwrap();
            expected += &stream[offset..=offset];
        }
    }
    scene.overwrite("log", 43, &[0; 9]);
    for (mut outlet, stream) in [scene.open("out", "log"), scene.open("err", "log")].into_iter().zip(streams)
    {
        outlet.pass(0, stream.as_bytes()).unwrap();
    }
    assert_eq!(scene.read("log"), expected);
}

#[test]
fn whatever_a_failed_sync_has_left_is_overwritten() {
    let scene = Scene::new();
    scene.fail_sync();
    scene.overwrite("log", SYNCED as u64 + 2, b"stale");
    scene.append_to("log").write_all(b"[error]").unwrap();
    assert_eq!(scene.attach("log"), "synced, and not yet[error]");
}

/// A socket cannot be opened, and so stands for a file whose server has a fault.
#[test]
fn file_that_cannot_be_opened_does_not_count_as_synced() {
    let scene = Scene::new();
    fs::remove_file(scene.0.path().join("log")).unwrap();
    std::os::unix::net::UnixListener::bind(scene.0.path().join("log")).unwrap();
    assert_eq!(scene.attach("other").as_bytes(), &STREAM[SYNCED..]);
}

#[test]
fn old_blocks_are_overwritten_if_nobody_has_written_since() {
    let scene = Scene::new();
    let log = scene.append_to("log");
    let written = log.metadata().unwrap().modified().unwrap();
    scene.overwrite("log", SYNCED as u64 + 2, b"stale");
    log.set_modified(written).unwrap();
    assert_eq!(scene.attach("log").as_bytes(), STREAM);
}

#[test]
fn another_writer_keeps_its_bytes_although_the_first_attach_got_nowhere() {
    let scene = Scene(tempfile::tempdir().unwrap());
    scene.open("out", "log").pass(0, STREAM).unwrap();
    scene.append_to("log").set_len(0).and_then(|()| scene.append_to("log").write_all(b"[again]")).unwrap();
    scene.remount();
    drop(scene.open("out", "log"));
    assert_eq!(scene.attach("log"), "[again]synced, and not yet");
}

#[test]
fn short_write_that_begins_a_block_is_synced_at_once() {
    let scene = Scene(tempfile::tempdir().unwrap());
    let block_bytes = scene.append_to("log").metadata().unwrap().blksize();
    scene.append_to("log").set_len(block_bytes - 2).unwrap();
    scene.open("out", "log").pass(0, STREAM).unwrap();
    assert_eq!(scene.open("out", "log").offset(), STREAM.len() as u64);
}

#[test]
fn copy_of_the_folder_goes_on_beside_another_writer() {
    let (scene, stream) = (Scene(tempfile::tempdir().unwrap()), STREAM.repeat(1000));
    // Not every host can show that a mount has lost nothing, even to a client with the folder itself.
    scene.open("first", "trial").pass(0, STREAM).unwrap();
    fs::write(scene.0.path().join("trial"), [b'!'; 100]).unwrap();
    if scene.open("first", "trial").pass(0, STREAM).is_err() {
        return;
    }
    let mut outlet = scene.open("out", "log");
    fs::copy(scene.0.path().join("out.ledger"), scene.0.path().join("copy.ledger")).unwrap();
    outlet.pass(0, &stream[..10_000]).unwrap();
    scene.append_to("log").write_all(b"[again]").unwrap();
    scene.open("copy", "log").pass(SYNCED as u64, &stream[SYNCED..]).unwrap();
    assert_eq!(scene.read("log").as_bytes(), [&stream[..10_000], b"[again]", &stream[10_000..]].concat());
}

#[test]
fn another_writer_keeps_its_bytes_in_a_file_that_was_cut_under_the_stream() {
    let scene = Scene(tempfile::tempdir().unwrap());
    let mut outlet = scene.open("out", "log");
    outlet.pass(0, &STREAM[..SYNCED]).and_then(|()| outlet.sync()).unwrap();
    outlet.pass(0, &STREAM[..15]).unwrap();
    scene.append_to("log").set_len(8).and_then(|()| scene.append_to("log").write_all(b"[cut]")).unwrap();
    outlet.pass(0, STREAM).unwrap();
    drop(outlet);
    assert!(scene.attach("log").contains("[cut]"));
}

#[test]
fn another_file_gets_again_only_what_could_not_be_synced() {
    assert_eq!(Scene::new().attach("other"), "");
    let scene = Scene::new();
    scene.fail_sync();
    assert_eq!(scene.attach("other").as_bytes(), &STREAM[SYNCED..]);
}

#[test]
fn nothing_is_repeated_beside_a_writer_that_shares_the_open_file() {
    let (scene, stream) = (Scene(tempfile::tempdir().unwrap()), STREAM.repeat(50_000));
    for round in 0..10 {
        let (record, shared) = (format!("out{round}"), scene.append_to("log"));
        shared.set_len(0).unwrap();
        let mut outlet =
            Outlet::open(shared.try_clone().unwrap().into(), &scene.0.path().join(&record)).unwrap();
        thread::scope(|scope| {
            let ours = scope.spawn(|| {
                (1..=10).for_each(|part| outlet.pass(0, &stream[..stream.len() / 10 * part]).unwrap())
            });
            while !ours.is_finished() {
                (&shared).write_all(b"#").unwrap();
            }
        });
        scene.open(&record, "log").pass(0, &stream).unwrap();
        assert!(scene.read("log").replace('#', "").as_bytes() == stream);
    }
}
