//! TLS 1.3 records (RFC 8446, section 5), once rustls has shaken hands.
//!
//! rustls hands over the traffic keys as it would to a kernel, and goes on running the key schedule. That
//! makes the two directions independent, and lets a record be sealed and opened in place, with no allocation.
//! A nonce is used once: a sealed record is either written or dies with its connection.

use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use parking_lot::Mutex;
use rustls::kernel::KernelConnection;
use rustls::{ConnectionTrafficSecrets, ExtractedSecrets};

use crate::ConnectionError;

/// The most that one record carries.
pub const MAX_CONTENT_BYTES: usize = 1 << 14;
/// The type, the legacy version and the length.
pub const HEADER_BYTES: usize = 5;
/// How much is read, or sealed and written, in one system call.
pub const BATCH_BYTES: usize = 64 << 10;

const MAX_BODY_BYTES: usize = MAX_CONTENT_BYTES + 256;
const TAG_BYTES: usize = 16;
const CHANGE_CIPHER_SPEC: u8 = 20;
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// A KeyUpdate that asks for none in return (section 4.6.3).
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
/// Section 5.5 allows 2^24.5. An update is cheap, and one that happens often cannot be broken unnoticed.
const RECORDS_PER_KEY: u64 = 1 << 16;

type Secret = (u64, ConnectionTrafficSecrets);

/// The source of each direction's next key. It hides which side of the handshake we were.
trait KeySchedule: Send {
    fn next_for_sealing(&mut self) -> Result<Secret, rustls::Error>;
    fn next_for_opening(&mut self) -> Result<Secret, rustls::Error>;
}

impl<Side: Send> KeySchedule for KernelConnection<Side> {
    fn next_for_sealing(&mut self) -> Result<Secret, rustls::Error> {
        self.update_tx_secret()
    }

    fn next_for_opening(&mut self) -> Result<Secret, rustls::Error> {
        self.update_rx_secret()
    }
}

/// One direction's key, and how many records have used it.
struct Cipher {
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    sequence: u64,
}

impl Cipher {
    fn new((sequence, secrets): Secret) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            unreachable!("only one cipher suite is offered")
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("the key fits its suite");
        let iv = iv.as_ref().try_into().expect("the IV fits its suite");
        Self { key: LessSafeKey::new(key), iv, sequence }
    }

    /// Section 5.3.
    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        for (byte, count) in nonce[NONCE_LEN - 8..].iter_mut().zip(self.sequence.to_be_bytes()) {
            *byte ^= count;
        }
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

/// Takes over both directions of a connection whose handshake is complete.
pub fn take_over<Side: Send + 'static>(
    (secrets, schedule): (ExtractedSecrets, KernelConnection<Side>),
) -> (RecordReader, RecordWriter) {
    let schedule: Arc<Mutex<dyn KeySchedule>> = Arc::new(Mutex::new(schedule));
    let reader = RecordReader {
        cipher: Cipher::new(secrets.rx),
        schedule: schedule.clone(),
        buffer: vec![0; 1024],
        unopened: 0..0,
    };
    (reader, RecordWriter { cipher: Cipher::new(secrets.tx), schedule, sealed: Vec::new(), written: 0 })
}

/// The length of the record that `bytes` start with, or just of its header until that has come.
pub fn wanted_bytes(bytes: &[u8]) -> Result<usize, ConnectionError> {
    let Some(&[kind, major, _, high, low]) = bytes.first_chunk() else { return Ok(HEADER_BYTES) };
    if !(CHANGE_CIPHER_SPEC..=APPLICATION_DATA).contains(&kind) || major != 3 {
        return Err(ConnectionError::Junk("something that is not TLS"));
    }
    match usize::from(u16::from_be_bytes([high, low])) {
        body @ ..=MAX_BODY_BYTES => Ok(HEADER_BYTES + body),
        _ => Err(ConnectionError::Junk("an oversized record")),
    }
}

/// The sending direction: records that are sealed and not yet written.
pub struct RecordWriter {
    cipher: Cipher,
    schedule: Arc<Mutex<dyn KeySchedule>>,
    sealed: Vec<u8>,
    written: usize,
}

impl RecordWriter {
    /// Seals what `fill` appends, at most [`MAX_CONTENT_BYTES`], as one record. False if it appends nothing.
    pub fn seal(&mut self, fill: impl FnOnce(&mut Vec<u8>)) -> bool {
        if self.cipher.sequence >= RECORDS_PER_KEY {
            self.seal_as(HANDSHAKE, |out| out.extend(KEY_UPDATE));
            self.cipher = Cipher::new(self.schedule.lock().next_for_sealing().expect("TLS 1.3 has updates"));
        }
        self.seal_as(APPLICATION_DATA, fill)
    }

    fn seal_as(&mut self, kind: u8, fill: impl FnOnce(&mut Vec<u8>)) -> bool {
        let start = self.sealed.len();
        self.sealed.extend([0; HEADER_BYTES]);
        fill(&mut self.sealed);
        let content_bytes = self.sealed.len() - start - HEADER_BYTES;
        assert!(content_bytes <= MAX_CONTENT_BYTES);
        if content_bytes == 0 {
            self.sealed.truncate(start);
            return false;
        }
        self.sealed.push(kind);
        let (header, body) = self.sealed[start..].split_at_mut(HEADER_BYTES);
        let [high, low] = ((body.len() + TAG_BYTES) as u16).to_be_bytes();
        header.copy_from_slice(&[APPLICATION_DATA, 3, 3, high, low]);
        let nonce = self.cipher.next_nonce();
        let tag = self.cipher.key.seal_in_place_separate_tag(nonce, Aad::from(header), body);
        self.sealed.extend_from_slice(tag.expect("a record is short enough for GCM").as_ref());
        true
    }

    /// Whether there is as much to write as one system call should take.
    pub fn has_batch(&self) -> bool {
        self.sealed.len() >= BATCH_BYTES
    }

    /// Writes everything that is sealed. After `WouldBlock`, the next call goes on where this one stopped.
    pub fn write_to(&mut self, mut socket: impl Write) -> io::Result<()> {
        while self.written < self.sealed.len() {
            match socket.write(&self.sealed[self.written..]) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(count) => self.written += count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        self.sealed.clear();
        self.written = 0;
        Ok(())
    }
}

/// The receiving direction: bytes that are read and not yet opened.
pub struct RecordReader {
    cipher: Cipher,
    schedule: Arc<Mutex<dyn KeySchedule>>,
    /// Starts small and grows when it fills, since most of a large cluster's connections carry little.
    buffer: Vec<u8>,
    unopened: Range<usize>,
}

impl RecordReader {
    /// Reads once, after [`Self::open`] has run dry. True if the socket may hold more.
    pub fn read_from(&mut self, socket: impl Read) -> Result<bool, ConnectionError> {
        self.read_up_to(socket, usize::MAX)
    }

    /// Reads once, and leaves everything after the next record in the socket.
    pub fn read_sparingly(&mut self, socket: impl Read) -> Result<bool, ConnectionError> {
        self.read_up_to(socket, wanted_bytes(&self.buffer[self.unopened.clone()])?)
    }

    fn read_up_to(&mut self, mut socket: impl Read, limit: usize) -> Result<bool, ConnectionError> {
        let (was_full, held) = (self.unopened.end == self.buffer.len(), self.unopened.len());
        self.buffer.copy_within(self.unopened.clone(), 0);
        self.unopened = 0..held;
        if was_full {
            self.buffer.resize(BATCH_BYTES.min(self.buffer.len() * 4), 0);
        }
        let end = limit.min(self.buffer.len());
        match socket.read(&mut self.buffer[held..end])? {
            0 if held == 0 => Err(ConnectionError::Closed),
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the last record is truncated").into()),
            count => {
                self.unopened.end += count;
                Ok(self.unopened.end == end)
            }
        }
    }

    /// Opens the next record of data, if all of it has come, and says where its [`Self::content`] is.
    pub fn open(&mut self) -> Result<Option<Range<usize>>, ConnectionError> {
        loop {
            let unopened = &mut self.buffer[self.unopened.clone()];
            let length = wanted_bytes(unopened)?;
            let Some(record) = unopened.get_mut(..length) else { return Ok(None) };
            let (header, body) = record.split_at_mut(HEADER_BYTES);
            let nonce = self.cipher.next_nonce();
            let forged = |_| ConnectionError::Junk("a damaged or forged record");
            let plain = self.cipher.key.open_in_place(nonce, Aad::from(header), body).map_err(forged)?;
            let start = self.unopened.start + HEADER_BYTES;
            self.unopened.start += length;
            // The type is the last byte before the padding (section 5.4).
            let content_bytes = plain.iter().rposition(|&byte| byte != 0).unwrap_or(0);
            match plain.split_at(content_bytes) {
                (_, [APPLICATION_DATA, ..]) => return Ok(Some(start..start + content_bytes)),
                (message, [HANDSHAKE, ..]) if message == KEY_UPDATE => {
                    self.cipher = Cipher::new(self.schedule.lock().next_for_opening()?);
                }
                (_, [ALERT, ..]) => return Err(ConnectionError::Closed),
                _ => return Err(ConnectionError::Junk("a record of an unknown type")),
            }
        }
    }

    /// What [`Self::open`] opened. It stays until the next read.
    pub fn content(&self, range: Range<usize>) -> &[u8] {
        &self.buffer[range]
    }
}
