//! Reading the record of any release. It is converted here, and the next change saves it in today's format.

use serde_json::{Map, Value, json};

use super::run::Run;

/// The fields that came after format version 1, each with what its absence means. One that may be `null` needs no entry.
fn later_fields() -> [(&'static str, Value); 5] {
    [
        ("is_witnessed", json!(false)),
        ("inputs", json!([])),
        ("is_proven_over", json!(false)),
        ("reaches", json!([])),
        ("asked", json!({})),
    ]
}

pub(crate) fn decode(bytes: &[u8]) -> serde_json::Result<Run> {
    let mut fields: Map<String, Value> = serde_json::from_slice(bytes)?;
    for (name, absent) in later_fields() {
        fields.entry(name).or_insert(absent);
    }
    serde_json::from_value(fields.into())
}
