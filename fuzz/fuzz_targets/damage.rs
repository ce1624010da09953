//! Damage to a sound sample, which gets a fuzzer past the first checks of a parser.

use libfuzzer_sys::arbitrary::{self, Arbitrary};

#[derive(Arbitrary, Debug)]
pub enum Edit<'a> {
    /// This leaves every other field where it is, so the message mostly still parses.
    Set {
        at: u16,
        byte: u8,
    },
    Splice {
        at: u16,
        removed: u8,
        inserted: &'a [u8],
    },
}

pub fn damaged(sample: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut bytes = sample.to_vec();
    for edit in edits {
        let (at, removed, inserted) = match *edit {
            Edit::Set { at, ref byte } => (at, 1, std::slice::from_ref(byte)),
            Edit::Splice { at, removed, inserted } => (at, removed, inserted),
        };
        let start = usize::from(at) % (bytes.len() + 1);
        let end = bytes.len().min(start + usize::from(removed));
        bytes.splice(start..end, inserted.iter().copied());
    }
    bytes
}
