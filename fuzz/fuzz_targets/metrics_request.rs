//! Whatever a caller of `spanvm metrics` says, only so much is read, and the answer is one of two that repeat none of it.

#![no_main]

use std::io::{self, Read};

use spanvm_watch::metrics::respond;

const PAGE: &str = "spanvm_view 1\n";

libfuzzer_sys::fuzz_target!(|input: (Option<u8>, &[u8])| {
    let (endless, request) = input;
    let more = io::repeat(endless.unwrap_or(0)).take(if endless.is_some() { u64::MAX } else { 0 });
    let Ok(response) = respond(request.chain(more), PAGE) else { return };
    let [found, not_found] = ["GET /metrics\n\n", "\n"].map(|sound| respond(sound.as_bytes(), PAGE).unwrap());
    assert!(response == not_found || response == found && request.starts_with(b"GET /metric"));
});
