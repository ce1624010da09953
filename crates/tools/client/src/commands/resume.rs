//! `spanvm resume`: making a guest of its snapshot and some idle nodes.

use std::net::SocketAddr;
use std::path::{self, PathBuf};

use spanvm_capacity::allow_many_files;
use spanvm_transport::RESUMABLE_VERSIONS;

use super::attach::attach;
use crate::driver::Driver;
use crate::folder::background::has_background_client;
use crate::lifecycle::Command;
use crate::streams::stdin::OtherStdin;
use crate::{Error, StateFolder};

/// Goes on from a guest's snapshot, unless the guest runs already, and then does what [`attach`] does.
///
/// `cluster` has the addresses of the nodes that have the folders now and the folder with their keys, if those have changed.
/// `was_moved` is the user's word that folders which are copies are the newest all the same.
pub fn resume(
    state: &StateFolder,
    cluster: Option<(Vec<SocketAddr>, PathBuf)>,
    other_stdin: OtherStdin,
    was_moved: bool,
) -> Result<u8, Error> {
    go_on(state, cluster, other_stdin, was_moved).and_then(|()| attach(state, other_stdin))
}

pub(super) fn go_on(
    state: &StateFolder,
    cluster: Option<(Vec<SocketAddr>, PathBuf)>,
    other_stdin: OtherStdin,
    was_moved: bool,
) -> Result<(), Error> {
    allow_many_files();
    let run = state.run()?;
    if !RESUMABLE_VERSIONS.contains(&run.version) {
        return Err(Error::SnapshotOfAnotherBuild);
    } else if !has_background_client(state) {
        let absolute = |keys: &PathBuf| path::absolute(keys).map_err(Error::file("use", keys));
        let cluster =
            cluster.map(|(addresses, keys)| absolute(&keys).map(|keys| (addresses, keys))).transpose()?;
        Driver::new(state, other_stdin).carry_out(Command::Resume { cluster, was_moved }, run)?;
    }
    Ok(())
}
