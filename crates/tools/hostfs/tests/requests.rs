//! The server, asked as a guest's kernel would never ask it, and by one server after another.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;
use std::{fs, io, thread};

use fuse_backend_rs::abi::fuse_abi::Opcode;
use spanvm_hostfs::{HostFiles, Witness};
use spanvm_job::Place;
use tempfile::{TempDir, tempdir};

const TOP: u64 = 1;
const ENTRY_BYTES: usize = 128;

thread_local! {
/// The number of the next request.
static UNIQUE: Cell<u32> = const { Cell::new(1) };
}

/// Counts the errors that a job would not be given.
#[derive(Clone, Default)]
struct Faults(Arc<AtomicU32>);

impl Witness for Faults {
    fn handle_link_leading_out(&self, _: &Path, _: &Path) {}

    fn passes_errors(&self) -> bool {
        false
    }

    fn handle_failed_read(&self, _: &Path, _: &io::Error) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }
}

struct Guest(HostFiles, Faults);

impl Guest {
    /// Shares the folder `shared` and the file `single`.
    fn new(root: &TempDir) -> Self {
        let places =
            ["shared", "single"].map(|name| Place::parse("--share", &root.path().join(name)).unwrap());
        let hidden = [root.path().join("shared/state")];
        let faults = Faults::default();
        Self(
            HostFiles::new(places.into(), Vec::new(), &hidden, &root.path().join("names"), faults.clone())
                .unwrap(),
            faults,
        )
    }

    fn mount(root: &TempDir) -> Self {
        let guest = Self::new(root);
        guest.ask(Opcode::Init, 0, [7, 31, 0, 0].map(u32::to_le_bytes).as_flattened()).unwrap();
        guest
    }

    fn roll_back_to(&self, unique: u32) {
        UNIQUE.set(unique);
        self.0.handle_break(None, unique.into());
    }

    fn faults(&self) -> u32 {
        self.1.0.load(Ordering::Relaxed)
    }

    fn open(&self, opcode: Opcode, node: u64) -> Result<u64, i32> {
        self.ask(opcode, node, &[0; 8]).map(|reply| word(&reply))
    }

    fn release(&self, node: u64, handle: u64) {
        self.ask(Opcode::Release, node, [handle, 0, 0].map(u64::to_le_bytes).as_flattened()).unwrap();
    }

    fn size(&self, node: u64) -> Result<u64, i32> {
        self.ask(Opcode::Getattr, node, &[0; 16]).map(|reply| word(&reply[24..]))
    }

    fn ask(&self, opcode: Opcode, node: u64, body: &[u8]) -> Result<Vec<u8>, i32> {
        let unique = UNIQUE.replace(UNIQUE.get() + 1);
        let start = [40 + body.len() as u32, opcode as u32, unique, 0].map(u32::to_le_bytes);
        let reply = self.0.answer(
            unique.into(),
            &[start.as_flattened(), &node.to_le_bytes(), &[0; 16], body].concat(),
            8192,
        );
        match -i32::from_le_bytes(reply[4..8].try_into().unwrap()) {
            0 => Ok(reply[16..].to_vec()),
            errno => Err(errno),
        }
    }

    fn look_up(&self, parent: u64, name: &str) -> Result<u64, i32> {
        self.ask(Opcode::Lookup, parent, &[name.as_bytes(), &[0]].concat()).map(|entry| word(&entry))
    }

    fn walk(&self, path: &str) -> Result<u64, i32> {
        path.split('/').try_fold(TOP, |node, name| self.look_up(node, name))
    }

    fn read(&self, opcode: Opcode, node: u64, offset: u64) -> Result<Vec<u8>, i32> {
        self.read_open(opcode, node, 0, offset)
    }

    fn read_open(&self, opcode: Opcode, node: u64, handle: u64, offset: u64) -> Result<Vec<u8>, i32> {
        self.ask(opcode, node, [handle, offset, 4096, 0, 0].map(u64::to_le_bytes).as_flattened())
    }
}

fn word(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().unwrap())
}

fn host() -> TempDir {
    let root = tempdir().unwrap();
    fs::create_dir_all(root.path().join("shared/state")).unwrap();
    for name in ["shared/reads", "shared/state/key", "single", "secret"] {
        fs::write(root.path().join(name), name).unwrap();
    }
    root
}

#[test]
fn no_name_and_no_link_leads_out() {
    let root = host();
    for (link, target) in [("up", ".."), ("out", "../secret"), ("round", "state")] {
        symlink(target, root.path().join("shared").join(link)).unwrap();
    }
    let guest = Guest::new(&root);
    let shared = guest.walk("0").unwrap();
    for name in ["..", ".", "", "../secret", "state/key", "state/", "/etc"] {
        assert_eq!(guest.look_up(shared, name), Err(libc::EINVAL), "{name}");
    }
    for path in ["0/up/secret", "0/round/key", "1/secret"] {
        assert_eq!(guest.walk(path), Err(libc::ENOTDIR), "{path}");
    }
    for path in ["2", "00", "0/state"] {
        assert_eq!(guest.walk(path), Err(libc::ENOENT), "{path}");
    }
    assert_eq!(guest.read(Opcode::Read, guest.walk("0/out").unwrap(), 0), Err(libc::EINVAL));
    assert_eq!(guest.read(Opcode::Read, guest.walk("1").unwrap(), 0).unwrap(), b"single");
    assert_eq!(guest.read(Opcode::Read, 12345, 0), Err(libc::ESTALE));
    assert_eq!(guest.ask(Opcode::Unlink, shared, b"reads\0"), Err(libc::EROFS));
}

#[test]
fn folder_that_becomes_a_link_leads_nowhere() {
    let root = host();
    fs::create_dir(root.path().join("shared/lane")).unwrap();
    fs::hard_link(root.path().join("secret"), root.path().join("shared/lane/secret")).unwrap();
    let guest = Guest::new(&root);
    let node = guest.walk("0/lane/secret").unwrap();
    fs::remove_dir_all(root.path().join("shared/lane")).unwrap();
    symlink("..", root.path().join("shared/lane")).unwrap();
    assert!(guest.read(Opcode::Read, node, 0).is_err());
}

#[test]
fn link_in_the_place_of_a_share_or_of_its_folder_is_not_followed() {
    for (share, swapped, target, path) in [
        ("lab/ref", "lab/ref", "../vault", "0/ref"),
        ("lab/ref", "lab", "vault", "0"),
        ("lab", "lab", "vault", "0/ref"),
    ] {
        let root = tempdir().unwrap();
        let at = |name: &str| root.path().join(name);
        for folder in ["lab", "vault"] {
            fs::create_dir(at(folder)).unwrap();
            fs::write(at(folder).join("ref"), folder).unwrap();
        }
        let places = vec![Place::parse("--share", &at(share)).unwrap()];
        fs::rename(at(swapped), at("moved")).unwrap();
        symlink(target, at(swapped)).unwrap();
        let guest = Guest(
            HostFiles::new(places, Vec::new(), &[], &at("names"), Faults::default()).unwrap(),
            Faults::default(),
        );
        assert!(guest.walk(path).is_err(), "{swapped} of {share}");
    }
}

#[test]
fn next_server_knows_a_node_however_much_of_the_log_is_left() {
    let root = host();
    let node = Guest::new(&root).walk("0/reads").unwrap();
    let log = fs::read(root.path().join("names")).unwrap();
    for length in 0..=log.len() {
        fs::write(root.path().join("names"), &log[..length]).unwrap();
        assert_eq!(Guest::new(&root).read(Opcode::Read, node, 7).unwrap(), b"reads");
    }
}

#[test]
fn listing_has_each_lasting_name_once_although_servers_and_other_names_change() {
    let root = host();
    let path = |name: &str| root.path().join("shared").join(name);
    let lasting = BTreeSet::from_iter((0..200).map(|number| format!("lasting{number}")));
    lasting.iter().for_each(|name| fs::write(path(name), "").unwrap());
    let (shared, mut offset, mut listed) = (Guest::new(&root).walk("0").unwrap(), 0, Vec::new());
    while let mut piece @ [_, ..] = &Guest::new(&root).read(Opcode::Readdirplus, shared, offset).unwrap()[..]
    {
        while let Some(entry) = piece.get(ENTRY_BYTES..) {
            let length = word(&entry[16..]) as u32 as usize;
            offset = word(&entry[8..]);
            listed.push(String::from_utf8(entry[24..][..length].to_vec()).unwrap());
            piece = &entry[24 + length.next_multiple_of(8)..];
        }
        fs::write(path(&format!("new{offset}")), "").unwrap();
    }
    listed.retain(|name| name.starts_with("lasting") || name == "state");
    listed.sort();
    assert_eq!(listed, Vec::from_iter(lasting));
}

/// Gives a file other bytes and keeps its time of modification, in place or by way of another file.
fn rewrite(path: &Path, bytes: &[u8], is_in_place: bool) {
    // A file's times may be as coarse as the kernel's tick.
    thread::sleep(Duration::from_millis(20));
    let modified = fs::metadata(path).unwrap().modified().unwrap();
    let written = if is_in_place { path.to_owned() } else { path.with_extension("next") };
    fs::write(&written, bytes).unwrap();
    fs::File::open(&written).unwrap().set_modified(modified).unwrap();
    fs::rename(written, path).unwrap();
}

#[test]
fn open_file_goes_on_only_with_the_bytes_that_it_has_had() {
    for is_in_place in [false, true] {
        let root = host();
        let (path, guest) = (root.path().join("shared/reads"), Guest::mount(&root));
        let node = guest.walk("0/reads").unwrap();
        guest.read(Opcode::Read, node, 3).unwrap();
        rewrite(&path, b"SHAred/reads", is_in_place);
        assert_eq!((guest.read(Opcode::Read, node, 7), guest.faults()), (Err(libc::ESTALE), 1));
        assert_eq!(guest.size(node), Ok(12));
        assert_ne!(guest.walk("0/reads"), Ok(node));
        rewrite(&path, b"shared/reads", is_in_place);
        assert_eq!(Guest::new(&root).read(Opcode::Read, node, 7).unwrap(), b"reads");
    }
}

#[test]
fn ledger_from_another_boot_vouches_for_a_copy_only_if_it_was_sealed() {
    for is_sealed in [false, true] {
        let root = host();
        let guest = Guest::mount(&root);
        let node = guest.walk("0/reads").unwrap();
        guest.read(Opcode::Read, node, 0).unwrap();
        is_sealed.then(|| guest.0.seal().unwrap());
        let mut ledger = fs::read(root.path().join("names.ledger")).unwrap();
        let within_boot_id = 5;
        ledger[within_boot_id] = b'x';
        fs::write(root.path().join("names.ledger"), ledger).unwrap();
        let guest = Guest::new(&root);
        assert!(guest.read(Opcode::Read, node, 0).is_ok());
        rewrite(&root.path().join("shared/reads"), b"shared/reads", false);
        assert_eq!(guest.read(Opcode::Read, node, 0).is_ok(), is_sealed);
    }
}

#[test]
fn share_by_itself_moves_on_once_nobody_has_it_open() {
    let root = host();
    let guest = Guest::mount(&root);
    let node = guest.walk("1").unwrap();
    let old = guest.open(Opcode::Open, node).unwrap();
    fs::write(root.path().join("single"), "a longer one").unwrap();
    let guest = Guest::new(&root);
    assert_eq!((guest.size(node), guest.open(Opcode::Open, node)), (Ok(12), Err(libc::ESTALE)));
    assert_eq!((guest.open(Opcode::Open, node), guest.faults()), (Err(libc::ESTALE), 1));
    guest.release(node, old);
    fs::write(root.path().join("single"), "less").unwrap();
    assert_eq!(guest.size(node), Ok(4));
    fs::write(root.path().join("single"), "a longer one").unwrap();
    assert_eq!(guest.size(node), Ok(12));
    let new = guest.open(Opcode::Open, node).unwrap();
    assert_eq!(guest.read_open(Opcode::Read, node, new, 0).unwrap(), b"a longer one");
    // As after a rollback to before its release.
    assert_eq!((guest.read_open(Opcode::Read, node, old, 0), guest.faults()), (Err(libc::ESTALE), 2));
}

#[test]
fn absent_name_is_an_answer_and_absent_folder_is_a_fault_for_a_thread_that_comes_back() {
    let root = host();
    fs::create_dir(root.path().join("shared/lane")).unwrap();
    let guest = Guest::mount(&root);
    let lane = guest.walk("0/lane").unwrap();
    assert_eq!(guest.look_up(lane, "reads"), Err(libc::ENOENT));
    fs::rename(root.path().join("shared/lane"), root.path().join("away")).unwrap();
    assert_eq!(guest.look_up(lane, "reads"), Err(libc::ESTALE));
    assert_eq!(guest.walk("0/lane"), Err(libc::ENOENT));
    assert_eq!((guest.look_up(lane, "reads"), guest.faults()), (Err(libc::ESTALE), 0));
    let guest = Guest::new(&root);
    assert!(guest.look_up(lane, "reads").is_err() && guest.faults() == 1);
}

#[test]
fn listing_does_not_go_on_without_its_folder_or_in_another_with_other_names() {
    let root = host();
    fs::create_dir_all(root.path().join("shared/lane/unseen")).unwrap();
    let guest = Guest::mount(&root);
    let lane = guest.walk("0/lane").unwrap();
    let handle = guest.open(Opcode::Opendir, lane).unwrap();
    fs::rename(root.path().join("shared/lane"), root.path().join("away")).unwrap();
    assert!(guest.read_open(Opcode::Readdirplus, lane, handle, 2).is_err() && guest.faults() == 1);
    fs::create_dir(root.path().join("shared/lane")).unwrap();
    assert!(guest.read_open(Opcode::Readdirplus, lane, handle, 2).is_err() && guest.faults() == 2);
    fs::create_dir(root.path().join("shared/lane/unseen")).unwrap();
    assert!(!Guest::new(&root).read_open(Opcode::Readdirplus, lane, handle, 2).unwrap().is_empty());
}

#[test]
fn link_on_the_way_does_not_hide_that_a_thread_has_come_back() {
    let root = host();
    symlink("../single", root.path().join("shared/link")).unwrap();
    let guest = Guest::mount(&root);
    let (link, node) = (guest.walk("0/link").unwrap(), guest.walk("1").unwrap());
    guest.open(Opcode::Open, node).unwrap();
    fs::write(root.path().join("single"), "a longer one").unwrap();
    for faults in [0, 1] {
        guest.ask(Opcode::Readlink, link, &[]).unwrap();
        assert_eq!((guest.open(Opcode::Open, node), guest.faults()), (Err(libc::ESTALE), faults));
    }
}

#[test]
fn share_that_was_removed_is_not_taken_for_an_empty_one() {
    let root = host();
    let guest = Guest::mount(&root);
    let shared = guest.walk("0").unwrap();
    fs::remove_dir_all(root.path().join("shared")).unwrap();
    for faults in [0, 1] {
        assert!(guest.look_up(shared, "reads").is_err() && guest.faults() == faults);
    }
    fs::create_dir(root.path().join("shared")).unwrap();
    fs::write(root.path().join("shared/reads"), "again").unwrap();
    assert_eq!(guest.read(Opcode::Read, guest.walk("0/reads").unwrap(), 0).unwrap(), b"again");
}

#[test]
fn secret_that_is_replaced_stays_hidden_and_hides_no_other_file() {
    let root = host();
    let guest = Guest::mount(&root);
    fs::remove_dir_all(root.path().join("shared/state")).unwrap();
    for name in ["lane", "state"] {
        fs::create_dir(root.path().join("shared").join(name)).unwrap();
    }
    assert_eq!((guest.walk("0/lane").err(), guest.walk("0/state").err()), (None, Some(libc::ENOENT)));
}

#[test]
fn ledger_that_has_missed_a_request_vouches_for_no_copy() {
    for (next_id, is_whole) in [(0, true), (1, true), (2, false)] {
        let root = host();
        let guest = Guest::mount(&root);
        let node = guest.walk("0/reads").unwrap();
        guest.0.count_request(0, 0);
        guest.read(Opcode::Read, node, 0).unwrap();
        Guest::new(&root).0.count_request(next_id, next_id);
        rewrite(&root.path().join("shared/reads"), b"shared/reads", false);
        assert_eq!(Guest::new(&root).read(Opcode::Read, node, 0).is_ok(), is_whole);
    }
}

#[test]
fn handle_that_a_rollback_brings_back_keeps_the_new_version_from_the_guests_cache() {
    for was_open in [false, true] {
        let root = host();
        let guest = Guest::mount(&root);
        let (node, before_opening) = (guest.walk("1").unwrap(), UNIQUE.get());
        let (old, while_open) = (guest.open(Opcode::Open, node).unwrap(), UNIQUE.get());
        guest.release(node, old);
        fs::write(root.path().join("single"), "a longer one").unwrap();
        assert_eq!(guest.size(node), Ok(12));
        guest.roll_back_to(if was_open { while_open } else { before_opening });
        let guest = Guest::new(&root);
        if was_open {
            assert!(
                guest.size(node).is_err() && guest.open(Opcode::Open, node).is_err() && guest.faults() == 2
            );
            guest.release(node, old);
        }
        assert!(guest.size(node) == Ok(12) && guest.open(Opcode::Open, node).is_ok());
    }
}

/// A new session repeats the requests that have no answer, and skips the others.
#[test]
fn closing_stands_although_an_earlier_request_is_repeated() {
    for is_skipped in [true, false] {
        let root = host();
        let guest = Guest::mount(&root);
        let node = guest.walk("1").unwrap();
        let (handle, slow) = (guest.open(Opcode::Open, node).unwrap(), UNIQUE.get());
        guest.size(node).unwrap();
        guest.release(node, handle);
        let next = UNIQUE.get();
        guest.roll_back_to(slow);
        guest.size(node).unwrap();
        if !is_skipped {
            // It was a rollback after all, and another request has taken the closing's id.
            guest.size(node).unwrap();
        }
        guest.0.handle_break(Some(UNIQUE.get().into()), u64::from(next) + 10);
        UNIQUE.set(next + 10);
        fs::write(root.path().join("single"), "a longer one").unwrap();
        assert_eq!(guest.size(node) == Ok(12) && guest.open(Opcode::Open, node).is_ok(), is_skipped);
    }
}

#[test]
fn folder_that_was_removed_has_no_names_for_a_thread_that_comes_back() {
    let root = host();
    fs::create_dir(root.path().join("shared/lane")).unwrap();
    let guest = Guest::mount(&root);
    let lane = guest.walk("0/lane").unwrap();
    fs::remove_dir(root.path().join("shared/lane")).unwrap();
    assert_eq!([(); 2].map(|()| guest.look_up(lane, "reads")), [Err(libc::ESTALE), Err(libc::ENOENT)]);
    assert_eq!(guest.faults(), 0);
    fs::remove_dir_all(root.path().join("shared")).unwrap();
    assert!((0..2).all(|_| guest.look_up(lane, "reads").is_err()) && guest.faults() == 1);
}

#[test]
fn file_that_is_longer_than_its_size_does_not_pass_for_an_empty_one() {
    let root = host();
    fs::write(root.path().join("single"), "").unwrap();
    let places = [root.path().join("single"), "/proc/version".into()];
    let (places, faults) = (places.map(|path| Place::parse("--share", &path).unwrap()), Faults::default());
    let files =
        HostFiles::new(places.into(), Vec::new(), &[], &root.path().join("names"), faults.clone()).unwrap();
    let guest = Guest(files, faults);
    assert!(guest.open(Opcode::Open, guest.walk("0").unwrap()).is_ok());
    assert_eq!((guest.open(Opcode::Open, guest.walk("1").unwrap()), guest.faults()), (Err(libc::EIO), 1));
}

#[test]
fn link_to_an_input_with_no_place_on_record_keeps_its_target() {
    let root = host();
    fs::write(root.path().join("input"), "").unwrap();
    for name in ["input", "secret"] {
        symlink(format!("../{name}"), root.path().join("shared").join(name)).unwrap();
    }
    let Guest(files, faults) = Guest::mount(&root);
    let guest =
        Guest(files.with_input_sources(vec![root.path().canonicalize().unwrap().join("input")]), faults);
    let target = |path| guest.ask(Opcode::Readlink, guest.walk(path).unwrap(), &[]).unwrap();
    assert_eq!(target("0/input"), b"../input");
    assert_eq!(target("0/secret"), b"/proc/not-shared/../secret");
}

#[test]
fn folder_that_the_ledger_does_not_know_may_lack_a_name_only_if_it_is_the_same() {
    for (is_same, has_all) in [(true, false), (false, true), (false, false)] {
        let root = host();
        let at = |name: &str| root.path().join(name);
        fs::write(at("shared/more"), "").unwrap();
        let guest = Guest::mount(&root);
        let shared = guest.walk("0").unwrap();
        ["reads", "more"].iter().for_each(|name| _ = guest.look_up(shared, name).unwrap());
        fs::remove_file(at("names.ledger")).unwrap();
        let swap =
            |away| fs::rename(at("shared"), at(away)).and_then(|()| fs::create_dir(at("shared"))).unwrap();
        if !is_same {
            swap("away");
            ["reads", "more"].iter().for_each(|name| fs::write(at("shared").join(name), "").unwrap());
        }
        (!has_all).then(|| fs::remove_file(at("shared/more")).unwrap());
        assert_eq!(Guest::new(&root).open(Opcode::Opendir, shared).is_ok(), is_same || has_all);
        swap("further");
        assert_eq!(Guest::new(&root).open(Opcode::Opendir, shared), Err(libc::ESTALE));
    }
}

/// A read with no opening leaves what format versions 1 and 2 do.
#[test]
fn file_with_no_identity_on_record_shows_its_growth() {
    let root = host();
    let guest = Guest::mount(&root);
    let node = guest.walk("0/reads").unwrap();
    guest.read(Opcode::Read, node, 0).unwrap();
    fs::write(root.path().join("shared/reads"), "shared/reads and more").unwrap();
    let guest = Guest::new(&root);
    assert_eq!((guest.size(node), guest.read(Opcode::Read, node, 12)), (Ok(21), Err(libc::ESTALE)));
}
