//! The hart's tests. They need `riscv64-linux-gnu-gcc` and the QEMU that `make qemu` unpacks.

mod exits;
mod interrupts;
mod machine;
mod misses;
mod paging;
mod qemu;
mod race;
mod random;
mod tso;
