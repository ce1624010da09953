//! The server, asked as a guest's kernel would never ask it, and by one server after another.

use std::collections::BTreeSet;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::{fs, io};

use fuse_backend_rs::abi::fuse_abi::Opcode;
use spanvm_hostfs::{HostFiles, Witness};
use spanvm_job::Place;
use tempfile::{TempDir, tempdir};

const TOP: u64 = 1;
const ENTRY_BYTES: usize = 128;

struct Deaf;

impl Witness for Deaf {
    fn handle_link_leading_out(&self, _: &Path, _: &Path) {}
    fn handle_failed_read(&self, _: &Path, _: &io::Error) {}
}

struct Guest(HostFiles);

impl Guest {
    /// Shares the folder `shared` and the file `single`.
    fn new(root: &TempDir) -> Self {
        let places =
            ["shared", "single"].map(|name| Place::parse("--share", &root.path().join(name)).unwrap());
        let hidden = [root.path().join("shared/state")];
        Self(HostFiles::new(places.into(), &hidden, &root.path().join("names"), Deaf).unwrap())
    }

    fn ask(&self, opcode: Opcode, node: u64, body: &[u8]) -> Result<Vec<u8>, i32> {
        let start = [40 + body.len() as u32, opcode as u32, 7, 0].map(u32::to_le_bytes);
        let reply =
            self.0.answer(&[start.as_flattened(), &node.to_le_bytes(), &[0; 16], body].concat(), 8192);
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
        self.ask(opcode, node, [0, offset, 4096, 0, 0].map(u64::to_le_bytes).as_flattened())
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
        let guest = Guest(HostFiles::new(places, &[], &at("names"), Deaf).unwrap());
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
