//! A vector of plain data, which travels as its bytes in the host's order, with no work for each item.
//!
//! This file is part of the wire format: see `make protocol`.

use bytemuck::Pod;
use serde::de::Error;
use serde::{Deserializer, Serializer};

/// For `#[serde(with)]`.
pub fn serialize<T: Pod, S: Serializer>(items: &[T], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytemuck::cast_slice(items))
}

/// For `#[serde(with)]`.
pub fn deserialize<'a, T: Pod, D: Deserializer<'a>>(from: D) -> Result<Vec<T>, D::Error> {
    let bytes: &[u8] = serde_bytes::deserialize(from)?;
    let items = bytes.chunks_exact(size_of::<T>());
    let is_whole = items.remainder().is_empty();
    is_whole
        .then(|| items.map(bytemuck::pod_read_unaligned).collect())
        .ok_or(D::Error::custom("a part of an item"))
}
