# A container for RISC-V was called emulated

**Found by** a separate review of outside formats and the guards.

**How it showed.** The client warned of a slow job.

**Cause.** The emulator was unpacked before any container, since its handler could not be reached from there.

**Fix.** The kernel holds the handler open, and its child returns to the guest's root to unpack.

**Cost.** In a container too, the guest's first x86-64 program must now be run by root.

**Test.** `tests/defects/programs/riscv-container-called-emulated`.
