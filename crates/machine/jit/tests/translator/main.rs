//! The translator against the interpreter, which has been checked against QEMU.

mod blank;
mod chunks;
mod fences;
mod hostile;
mod lines;
mod links;
mod lockstep;
#[allow(dead_code, reason = "the interpreter's tests use the rest")]
#[path = "../../../cpu/tests/hart/machine.rs"]
mod machine;
mod planner;
mod program;
#[path = "../../../cpu/tests/hart/race.rs"]
mod race;
mod ram;
#[allow(dead_code, unused_imports, reason = "the interpreter's tests use the rest")]
#[path = "../../../cpu/tests/hart/random/mod.rs"]
mod random;
mod reservations;
mod runahead;
mod same_state;
mod superpages;
mod trial;
