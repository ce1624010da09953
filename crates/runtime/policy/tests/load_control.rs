//! Whom a worker prefers while its cache thrashes.

use spanvm_policy::{Effort, LoadControl, Term};

/// Whether a vCPU that runs so many instructions for each miss is preferred, once the cache has been replaced four times.
fn stays_preferred(instructions: u64) -> bool {
    let (control, mut term) = (LoadControl::new(1024), Term::default());
    let slice = Effort { instructions, misses: 1 };
    (0..4096).fold(false, |is_preferred, _| {
        control.on_slice(&mut term, slice, is_preferred, true).unwrap_or(is_preferred)
    })
}

#[test]
fn no_vcpu_is_preferred_once_that_has_not_paid() {
    assert!(stays_preferred(50_000));
    assert!(!stays_preferred(100));
}
