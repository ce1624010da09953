//! What a job has left in `/dev/shm`, which is kept whenever its root disk is.
//!
//! The nodes have set no room aside for it, and a write to a full replica waits for ever. So the client fetches it, and can fail.
//! The state folder keeps the runner's records as they came, and `spanvm cp` reads from those.

use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use spanvm_job::Results;
use spanvm_job::record::{Kind, MAX_RECORD_BYTES, Record};

use crate::cluster::target::Target;
use crate::cluster::visit::Visit;
use crate::{Error, StateFolder, Subject, say};

const PATH: &str = "/dev/shm";
/// The `mode` of a fetch that leaves out links to shared files, which the host has already.
const SPARES_SHARES: u32 = 1;

fn files(state: &StateFolder) -> [PathBuf; 2] {
    ["shm", "shm.partial"].map(|name| state.streams().join(name))
}

pub(crate) fn are_saved(state: &StateFolder) -> bool {
    files(state)[0].exists()
}

/// Fetches them from the guest, durably.
pub(crate) fn save(state: &StateFolder) -> Result<(), Error> {
    let [whole, partial] = files(state);
    let failed = Error::file("write", &partial);
    let fetch = || {
        let mut visit = Visit::open(&Target::find(&Subject::State(state.clone()))?, None)?;
        let mut file = BufWriter::new(File::create(&partial).map_err(&failed)?);
        visit.send(
            &Record { name: PATH.as_bytes(), mode: SPARES_SHARES, ..Record::new(Kind::Fetch) }.encode(),
        );
        loop {
            match visit.receive()? {
                Record { kind: Kind::Exit, .. } => break,
                record => file.write_all(&record.encode()).map_err(&failed)?,
            }
        }
        let synced = file.flush().and_then(|()| file.get_ref().sync_all());
        let named = synced.and_then(|()| fs::rename(&partial, &whole));
        named.and_then(|()| File::open(state.streams())?.sync_all()).map_err(&failed)
    };
    fetch().inspect_err(|_| discard(state))
}

pub(crate) fn discard(state: &StateFolder) {
    files(state).iter().for_each(|file| _ = fs::remove_file(file));
}

/// Copies the file at `origin`, or the contents of the folder there. Says whether that is among them.
pub(crate) fn fetch(state: &StateFolder, origin: &Path, results: &Results) -> Result<bool, Error> {
    let [path, _] = files(state);
    let (Ok(wanted), true) = (origin.strip_prefix(PATH), path.exists()) else { return Ok(false) };
    let (wanted, failed) = (PathBuf::from_iter(wanted), Error::file("read", &path));
    let (mut file, mut bytes) = (File::open(&path).map_err(&failed)?, Vec::new());
    let (mut is_found, mut is_folder) = (false, wanted.as_os_str().is_empty());
    while (&mut file).take(MAX_RECORD_BYTES as u64).read_to_end(&mut bytes).map_err(&failed)? > 0 {
        let mut used = 0;
        while let Some(record) = Record::decode(&bytes[used..])? {
            used += record.encoded_bytes();
            let Ok(below) = Path::new(std::ffi::OsStr::from_bytes(record.name)).strip_prefix(&wanted) else {
                continue;
            };
            (is_found, is_folder) = (true, is_folder || record.kind == Kind::Folder);
            let name = if is_folder { below.as_os_str() } else { wanted.file_name().unwrap_or_default() };
            if !name.is_empty() {
                results.apply(&Record { name: name.as_bytes(), ..record })?;
                results.take_remarks().into_iter().for_each(say);
            }
        }
        bytes.drain(..used);
    }
    if !bytes.is_empty() {
        return Err(failed(io::ErrorKind::UnexpectedEof.into()));
    }
    results.apply(&Record::new(Kind::Close))?;
    Ok(results.check_all_delivered().map(|()| is_found)?)
}
