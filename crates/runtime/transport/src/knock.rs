//! A sign, in a caller's very first record, that it holds the key.
//!
//! TLS proves that only after a round trip, and by then a flood may have turned the caller out. So its ClientHello offers,
//! as the name of a protocol (RFC 7301), a random number with a MAC. A knock only keeps a caller's place in the queue. It
//! travels in the clear, and to whoever has taken a node's port, so it does that only once, and TLS still decides who gets in.

use std::collections::HashSet;

use aws_lc_rs::{hmac, rand};
use rcgen::{KeyPair, SigningKey};

const MARK: &[u8] = b"knock/";
const NONCE_BYTES: usize = 16;
const TAG_BYTES: usize = 32;
/// At least so many of the latest knocks are remembered, and at most twice as many.
const REMEMBERED: usize = 100_000;

/// What tells one knock from another.
pub type Nonce = [u8; NONCE_BYTES];

pub struct Knocker(hmac::Key);

/// The knocks that have been used, by their first bytes, in two generations.
#[derive(Default)]
pub struct Used([HashSet<u64>; 2]);

impl Used {
    /// True if it is new.
    pub fn insert(&mut self, nonce: Nonce) -> bool {
        let (Self([older, newer]), start) = (self, u128::from_le_bytes(nonce) as u64);
        if newer.len() == REMEMBERED {
            *older = std::mem::take(newer);
        }
        !older.contains(&start) && newer.insert(start)
    }
}

impl Knocker {
    /// An Ed25519 signature is a function of the key and the text, however the key's file is laid out. TLS never signs this.
    pub fn new(pair: &KeyPair) -> Result<Self, rcgen::Error> {
        Ok(Self(hmac::Key::new(hmac::HMAC_SHA256, &pair.sign(b"the secret of spanvm's knocks")?)))
    }

    pub fn knock(&self) -> Vec<u8> {
        let mut nonce = Nonce::default();
        rand::fill(&mut nonce).expect("the host has randomness");
        [MARK, &nonce, hmac::sign(&self.0, &nonce).as_ref()].concat()
    }

    /// Only the first mark counts, so a record costs one MAC at most.
    pub fn find(&self, record: &[u8]) -> Option<Nonce> {
        let start = record.windows(MARK.len()).position(|window| window == MARK)? + MARK.len();
        let (nonce, rest) = record[start..].split_first_chunk()?;
        hmac::verify(&self.0, nonce, rest.get(..TAG_BYTES)?).ok().map(|()| *nonce)
    }
}
