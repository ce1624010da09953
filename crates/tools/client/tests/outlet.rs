//! A file that takes a stream ends up exact, or is refused and left as it is. Dropping an outlet stands for a kill.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::thread;
use std::time::UNIX_EPOCH;

use spanvm_client::outlet::{Kind, Outlet};
use tempfile::TempDir;

const STREAM: &str = "first line\nsecond line\nthird line\n";
const SECOND: usize = 11;
const THIRD: usize = 23;

struct Scene(TempDir);

impl Scene {
    fn new() -> Self {
        let scene = Self(tempfile::tempdir().unwrap());
        fs::create_dir(scene.path("state")).unwrap();
        scene
    }

    /// A client has written the first line to `log`, and was killed.
    fn killed() -> Self {
        let scene = Self::new();
        scene.write("log", SECOND);
        scene
    }

    /// The folder is from then, and a client has written the second line since.
    fn restored() -> Self {
        let scene = Self::killed();
        let paths = fs::read_dir(scene.path("state")).unwrap().map(|it| it.unwrap().path());
        let backup = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
        scene.write("log", THIRD);
        backup.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        scene
    }

    /// Format version 1 has synced the first line of `log`, and entered so many more bytes in its ledger.
    fn of_version_1(log: &str, unsynced: usize) -> Self {
        let scene = Self::new();
        scene.add(log);
        let path = scene.path("log").canonicalize().unwrap().into_os_string().into_encoded_bytes();
        let about = scene.path("log").metadata().unwrap();
        let name = path.iter().fold(0u64, |sum, &byte| sum.wrapping_mul(257).wrapping_add(byte.into()));
        let birth =
            about.created().map_or(name, |it| it.duration_since(UNIX_EPOCH).unwrap().as_nanos() as u64);
        let words = [about.ino(), birth, 0, 1, SECOND as u64, SECOND as u64, unsynced as u64];
        let mut sector = words.map(u64::to_ne_bytes).concat();
        sector.resize(512, 0);
        fs::write(scene.path("state/out.ledger"), [sector, path, vec![0; 17]].concat()).unwrap();
        scene
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn append_to(&self, name: &str) -> File {
        File::options().create(true).append(true).open(self.path(name)).unwrap()
    }

    fn add(&self, text: &str) {
        self.append_to("log").write_all(text.as_bytes()).unwrap();
    }

    fn open(&self, target: File, kind: Kind) -> io::Result<Outlet> {
        Ok(Outlet::open(vec![(target, self.path("state/out"))], kind)?.remove(0))
    }

    fn write(&self, name: &str, end: usize) -> Outlet {
        let mut outlet = self.open(self.append_to(name), Kind::Job).unwrap();
        outlet.pass(0, &STREAM.as_bytes()[..end]).unwrap();
        outlet
    }

    /// Gives the next client what it asks for and the guest has not `forgotten`, and returns what its file then holds.
    fn attach(&self, name: &str, forgotten: usize) -> io::Result<String> {
        let mut outlet = self.open(self.append_to(name), Kind::Job)?;
        let offset = outlet.offset().max(forgotten as u64);
        outlet.pass(outlet.offset(), &[])?;
        outlet.pass(offset, &STREAM.as_bytes()[offset as usize..]).map(|()| self.read(name))
    }

    /// Trying again changes nothing, and another file gets the stream from the offset that was named.
    #[track_caller]
    fn assert_refused(&self, forgotten: usize, offset: usize) {
        let before = self.read("log");
        for _ in 0..2 {
            let error = self.attach("log", forgotten).unwrap_err().to_string();
            assert!(error.contains(&format!("the first {offset} bytes")), "{error}");
        }
        assert_eq!(self.attach("rest", forgotten).unwrap(), STREAM[offset..]);
        assert_eq!(self.read("log"), before);
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_default()
    }
}

#[test]
fn another_writers_line_after_a_kill_is_no_obstacle() {
    let scene = Scene::killed();
    scene.add("second try\n");
    assert_eq!(scene.attach("log", 0).unwrap(), "first line\nsecond try\nsecond line\nthird line\n");
}

#[test]
fn clean_end_goes_on_whatever_has_become_of_the_file() {
    for left in ["", "\0\0", "first line\nsecond line\n"] {
        let scene = Scene::new();
        scene.write("log", SECOND).close().unwrap();
        fs::write(scene.path("log"), left).unwrap();
        assert_eq!(scene.attach("log", 0).unwrap(), [left, &STREAM[SECOND..]].concat());
    }
}

#[test]
fn file_that_does_not_end_as_recorded_is_refused_after_a_kill() {
    for left in ["", "first", "first\0\0\0\0\0\0", "stale stale stale", "first line\n\0\0"] {
        let scene = Scene::killed();
        fs::write(scene.path("log"), left).unwrap();
        scene.assert_refused(0, SECOND);
    }
}

#[test]
fn file_that_a_shell_has_emptied_takes_the_rest() {
    let scene = Scene::killed();
    scene
        .open(File::create(scene.path("log")).unwrap(), Kind::Job)
        .unwrap()
        .pass(0, STREAM.as_bytes())
        .unwrap();
    assert_eq!(scene.read("log"), STREAM[SECOND..]);
}

#[test]
fn nothing_is_written_over_wherever_the_position_is() {
    let scene = Scene::killed();
    let at_start = File::options().write(true).open(scene.path("log")).unwrap();
    scene.open(at_start.try_clone().unwrap(), Kind::Job).unwrap().pass(0, STREAM.as_bytes()).unwrap();
    (&at_start).write_all(b"done").unwrap();
    assert_eq!(scene.read("log"), [STREAM, "done"].concat());
}

#[test]
fn stream_moves_between_files_and_pipes() {
    let (scene, (mut reader, writer), mut piped) = (Scene::killed(), io::pipe().unwrap(), String::new());
    let pipe = std::os::fd::OwnedFd::from(writer).into();
    scene.open(pipe, Kind::Job).unwrap().pass(0, &STREAM.as_bytes()[..THIRD]).unwrap();
    reader.read_to_string(&mut piped).unwrap();
    assert_eq!([piped, scene.attach("log", 0).unwrap()], ["second line\n", "first line\nthird line\n"]);
}

#[test]
fn torn_record_leaves_the_one_before_it() {
    for position in [20, 260] {
        let scene = Scene::new();
        scene.write("log", SECOND).pass(0, STREAM.as_bytes()).unwrap();
        scene.append_to("log").set_len(SECOND as u64).unwrap();
        let record = File::options().write(true).open(scene.path("state/out.write1")).unwrap();
        record.write_all_at(b"torn", position).unwrap();
        assert_eq!(scene.attach("log", 0).unwrap(), STREAM);
    }
}

#[test]
fn restored_folder_goes_on_if_the_file_ends_with_what_the_guest_has() {
    for forgotten in SECOND + 1..=THIRD {
        assert_eq!(Scene::restored().attach("log", forgotten).unwrap(), STREAM);
    }
}

#[test]
fn restored_folder_is_refused_beside_a_log_that_has_changed() {
    let changes: [fn(&Scene); 3] = [
        |scene| scene.append_to("log").set_len(0).unwrap(),
        |scene| {
            fs::write(scene.path("new"), "")
                .and_then(|()| fs::rename(scene.path("new"), scene.path("log")))
                .unwrap()
        },
        |scene| scene.add("again\n"),
    ];
    for (change, forgotten) in changes.into_iter().flat_map(|it| [(it, SECOND), (it, SECOND + 3)]) {
        let scene = Scene::restored();
        change(&scene);
        let before = scene.read("log");
        assert!(scene.attach("log", forgotten).is_err() && scene.attach("log", forgotten).is_err());
        assert_eq!(scene.read("log"), before);
    }
    let scene = Scene::restored();
    scene.add("again\n");
    scene.assert_refused(SECOND + 3, SECOND + 3);
}

#[test]
fn restored_folder_repeats_nothing_of_a_rotated_log() {
    for forgotten in SECOND..=THIRD {
        let scene = Scene::restored();
        fs::rename(scene.path("log"), scene.path("log.1")).unwrap();
        assert!(scene.attach("log", forgotten).ok().is_none_or(|rest| rest == STREAM[THIRD..]));
    }
}

#[test]
fn console_goes_on_after_output_that_the_guest_dropped() {
    let scene = Scene::killed();
    scene.open(scene.append_to("log"), Kind::Console).unwrap().pass(1000, b"later").unwrap();
    assert_eq!(scene.read("log"), "first line\nlater");
}

#[test]
fn log_of_a_detached_job_is_cut_without_asking() {
    let scene = Scene::killed();
    scene.add("\0\0\0");
    scene.open(scene.append_to("log"), Kind::OwnLog).unwrap().pass(0, STREAM.as_bytes()).unwrap();
    assert_eq!(scene.read("log"), STREAM);
}

#[test]
fn two_streams_that_read_alike_share_a_file_through_kills() {
    let (scene, stream) = (Scene::new(), b"a\0b");
    for end in 1..=2 * stream.len() {
        let streams = ["state/out", "state/err"].map(|record| (scene.append_to("log"), scene.path(record)));
        Outlet::open(streams.into(), Kind::Job).unwrap()[end % 2]
            .pass(0, &stream[..end.div_ceil(2)])
            .unwrap();
    }
    assert_eq!(scene.read("log"), "aa\0\0bb");
}

#[test]
fn nothing_is_repeated_beside_a_writer_that_shares_the_open_file() {
    let (scene, stream) = (Scene::new(), STREAM.repeat(10_000));
    let shared = File::create(scene.path("log")).unwrap();
    thread::scope(|scope| {
        let ours = scope.spawn(|| {
            for part in 1..=10 {
                let mut outlet = scene.open(shared.try_clone().unwrap(), Kind::Job).unwrap();
                outlet.pass(0, &stream.as_bytes()[..stream.len() / 10 * part]).unwrap();
            }
        });
        while !ours.is_finished() {
            (&shared).write_all(b"#").unwrap();
        }
    });
    assert!(scene.read("log").replace('#', "") == stream);
}

#[test]
fn folder_of_format_version_1_goes_on() {
    for made in SECOND..=THIRD {
        let scene = Scene::of_version_1(&STREAM[..made], THIRD - SECOND);
        scene.write("log", SECOND + 1).close().unwrap();
        assert_eq!(scene.attach("log", 0).unwrap(), STREAM);
        assert_eq!(scene.attach("log", 0).unwrap(), STREAM);
    }
    let idle = Scene::of_version_1("first line\nagain\n", 0);
    assert_eq!(idle.attach("log", 0).unwrap(), "first line\nagain\nsecond line\nthird line\n");
    Scene::of_version_1("first line\nsecond\0\0\0", THIRD - SECOND).assert_refused(0, SECOND);
}

#[test]
fn pipe_is_refused_after_a_loss_of_power_or_a_gap_and_another_gets_the_rest() {
    for (loses_power, forgotten) in [(true, 0), (true, 3), (false, THIRD)] {
        let (scene, (mut reader, writer), mut piped) = (Scene::new(), io::pipe().unwrap(), String::new());
        let open = |pipe: &io::PipeWriter| {
            scene.open(std::os::fd::OwnedFd::from(pipe.try_clone().unwrap()).into(), Kind::Job).unwrap()
        };
        let attach = |pipe: &_| open(pipe).pass(forgotten as u64, &STREAM.as_bytes()[forgotten..]);
        open(&writer).pass(0, &STREAM.as_bytes()[..SECOND]).unwrap();
        if loses_power {
            let record = File::options().write(true).open(scene.path("state/out")).unwrap();
            record.write_all_at(b"old boot", 8).unwrap();
        }
        assert!(attach(&writer).is_err() && attach(&writer).is_err());
        let (mut next_reader, next_writer) = io::pipe().unwrap();
        attach(&next_writer).unwrap();
        drop((writer, next_writer));
        reader.read_to_string(&mut piped).and_then(|_| next_reader.read_to_string(&mut piped)).unwrap();
        assert_eq!(piped, [&STREAM[..SECOND], &STREAM[forgotten..]].concat());
    }
}
