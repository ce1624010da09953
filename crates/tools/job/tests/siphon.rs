//! Input is never lost, and no error passes for its end.

use std::fs::{self, File};
use std::io::{Write, pipe};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::time::Duration;

use spanvm_job::{SiphonError, read_input, siphon};
use tempfile::{NamedTempFile, tempfile};

const INPUT: &[u8] = b"ACGT\n";

/// A source of each kind that holds [`INPUT`].
fn sources() -> [OwnedFd; 4] {
    let (file, (piped, mut writer)) = (NamedTempFile::new().unwrap(), pipe().unwrap());
    let ((stream, mut peer), (datagrams, sender)) =
        (UnixStream::pair().unwrap(), UnixDatagram::pair().unwrap());
    fs::write(&file, INPUT).and(writer.write_all(INPUT)).and(peer.write_all(INPUT)).unwrap();
    sender.send(INPUT).unwrap();
    [file.reopen().unwrap().into(), piped.into(), stream.into(), datagrams.into()]
}

#[test]
fn source_keeps_what_the_spool_cannot_take() {
    for source in sources() {
        let full = File::options().write(true).open("/dev/full").unwrap();
        assert!(matches!(siphon(source.as_fd(), &full, 0), Err(SiphonError::Spool(_))));
        let spool = NamedTempFile::new().unwrap();
        assert_eq!(siphon(source.as_fd(), spool.as_file(), 0).unwrap(), INPUT.len());
        assert_eq!(fs::read(&spool).unwrap(), INPUT);
    }
}

#[test]
fn source_that_fails_has_not_ended() {
    // A peer that closes with unread bytes resets the connection.
    let (mut reset, peer) = UnixStream::pair().unwrap();
    reset.write_all(b"?").unwrap();
    drop(peer);
    let file = NamedTempFile::new().unwrap();
    let (write_only, folder) = (File::create(&file).unwrap(), File::open("/").unwrap());
    for source in [reset.as_fd(), write_only.as_fd(), folder.as_fd()] {
        assert!(matches!(siphon(source, &tempfile().unwrap(), 0), Err(SiphonError::Source(_))));
    }
    assert!(read_input(folder.as_fd(), &mut [0]).is_err());
}

#[test]
fn stdin_that_nohup_gives_is_empty() {
    let null = File::options().write(true).open("/dev/null").unwrap();
    assert_eq!(siphon(null.as_fd(), &tempfile().unwrap(), 0).unwrap(), 0);
}

#[test]
fn source_that_does_not_block_is_waited_for() {
    let (source, peer) = UnixStream::pair().unwrap();
    source.set_nonblocking(true).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(50));
        (&peer).write_all(b"?")
    });
    assert_eq!(read_input(source.as_fd(), &mut [0; 8]).unwrap(), 1);
}
