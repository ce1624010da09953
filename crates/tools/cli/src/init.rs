//! `spanvm init`: a new cluster's file and keys, in one folder that is then copied to every server.
//!
//! Names are looked up once, here, so that every server reads the same addresses. It never replaces a file.

use std::fs::File;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use spanvm_client::Size;
use spanvm_control::folder::create_private;

/// Returns the path of the cluster file.
pub fn init(folder: &Path, addresses: &[SocketAddr], node_memory: Option<Size>) -> Result<PathBuf> {
    let (path, addresses) = (folder.join("cluster.toml"), as_others_see_them(addresses)?);
    refuse_repeats(&addresses)?;
    // Whoever can write in the folder can put other keys, or another file, in the place of these.
    create_private(folder).with_context(|| format!("cannot keep a cluster in {}", folder.display()))?;
    if path.try_exists().with_context(|| format!("cannot use {}", path.display()))? {
        bail!("{} exists already: edit it, or name another folder", path.display());
    }
    spanvm_client::keygen(&folder.join("keys"))?;
    crate::write_file(&path, 0o600, &text(&addresses, node_memory))?;
    for written in [&path, folder] {
        let synced = File::open(written).and_then(|it| it.sync_all());
        synced.with_context(|| format!("cannot sync {}", written.display()))?;
    }
    Ok(path)
}

/// A node that is named twice would count as two.
pub fn refuse_repeats(addresses: &[impl PartialEq + std::fmt::Display]) -> Result<()> {
    if let Some((_, twice)) = addresses.iter().enumerate().find(|&(at, it)| addresses[..at].contains(it)) {
        bail!("--cluster names the node at {twice} twice: name each node once");
    }
    Ok(())
}

/// Debian gives a server's own name a loopback address, which is of no use to the others. In its place goes the
/// address that this server would reach them from. Connecting a UDP socket finds that, and sends nothing.
fn as_others_see_them(addresses: &[SocketAddr]) -> Result<Vec<SocketAddr>> {
    let Some(&other) = addresses.iter().find(|address| !address.ip().is_loopback()) else {
        return Ok(addresses.to_vec());
    };
    let outward = || -> std::io::Result<IpAddr> {
        let socket = UdpSocket::bind(if other.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
        socket.connect(other)?;
        Ok(socket.local_addr()?.ip())
    };
    let for_others = |&address: &SocketAddr| match address.ip().is_loopback() {
        true => outward().map(|ip| SocketAddr::new(ip, address.port())),
        false => Ok(address),
    };
    addresses.iter().map(for_others).collect::<Result<_, _>>().with_context(|| format!("no route to {other}"))
}

fn text(addresses: &[SocketAddr], node_memory: Option<Size>) -> String {
    let cluster: String = addresses.iter().map(|address| format!("    \"{address}\",\n")).collect();
    let node_memory = match node_memory {
        Some(size) => format!("node-memory = \"{size}\""),
        None => "# node-memory = \"174G\"".into(),
    };
    format!(
        r#"# A spanvm cluster. Give this file to any command with --config.
#
# Each setting has the name of a flag, and a flag on the command line wins. Settings at the top are for every
# command that has them, and a table is for the command of its name. Paths start at this file's folder.

cluster = [
{cluster}]
keys = "keys"

[node]
{node_memory}
# state = "/var/lib/spanvm"

[run]
# cpus = 384
# memory = "1.5T"
# image = "image"
"#
    )
}
