//! Translating an address by the TLB's [leaves](spanvm_cpu::assist::Leaves), within a stub.
//!
//! Each of these has the virtual address in `rdx`, and may use `rax` and `rcx`.

use dynasmrt::{DynasmApi, DynasmLabelApi};
use spanvm_cpu::assist::layout;
use spanvm_units::{LINE_BYTES, PAGE_BYTES, PAGE_LINES};

use crate::assembler::Ops;
use crate::context::at;

const PAGE_BITS: u32 = PAGE_BYTES.ilog2();

/// Turns the address into the number of a physical line, or else jumps on to the label `absent`.
pub(crate) fn translate(ops: &mut Ops, writes: bool) {
    find_in_superpage(ops, writes);
    x64!(ops; jmp >translated; no_superpage:);
    place(ops, PAGE_BITS, layout::PAGE_LEAF_COUNT, layout::PAGE_LEAF_BYTES, at::LEAVES);
    compare_key(ops, PAGE_BITS);
    x64!(ops; jne >absent; mov eax, [rcx + 8]; mov ecx, [rcx + 12]);
    compare_flags(ops, writes);
    x64!(ops
        ; jne >absent
        ; translated:
        ; shl rcx, PAGE_LINES.ilog2() as i8
        ; and edx, PAGE_BYTES as i32 - 1
        ; shr edx, LINE_BYTES.ilog2() as i8
        ; add rdx, rcx
    );
}

/// Puts the number of the physical page in `rcx`, or else jumps on to the label `no_superpage`. It keeps `rdx`.
///
/// The item's address does not depend on the row's key, so an access waits for one load.
pub(crate) fn find_in_superpage(ops: &mut Ops, writes: bool) {
    place(ops, layout::LEAF_ROW_BITS, layout::LEAF_ROW_COUNT, layout::LEAF_ROW_BYTES, at::LEAF_ROWS);
    compare_key(ops, layout::LEAF_ROW_BITS);
    x64!(ops; jne >no_superpage);
    place(ops, layout::SUPERPAGE_BITS, layout::SUPERPAGE_COUNT, size_of::<u32>(), at::SUPERPAGES);
    x64!(ops; mov eax, [rcx]; mov ecx, eax);
    compare_flags(ops, writes);
    x64!(ops
        ; jne >no_superpage
        ; and ecx, layout::SUPERPAGE_FIRST_PAGE as i32
        ; rorx eax, edx, PAGE_BITS as i8
        ; and eax, !layout::SUPERPAGE_FIRST_PAGE as i32
        ; or ecx, eax
    );
}

/// Points `rcx` to the only item of an array that can have the address.
fn place(ops: &mut Ops, span_bits: u32, count: usize, item_bytes: usize, array: i32) {
    x64!(ops
        ; rorx rcx, rdx, (span_bits - item_bytes.ilog2()) as i8
        ; and ecx, ((count - 1) * item_bytes) as i32
        ; add rcx, [rbp + array]
    );
}

/// Sets the zero flag if the key at `rcx` is the address's.
fn compare_key(ops: &mut Ops, span_bits: u32) {
    x64!(ops; mov rax, rdx; and rax, -1 << span_bits; or rax, [rbp + at::LEAF_STAMP]; cmp rax, [rcx]);
}

/// Sets the zero flag if the flags in `eax` let the access pass.
fn compare_flags(ops: &mut Ops, writes: bool) {
    let check = at::LEAF_CHECKS + i32::from(writes) * size_of::<[u32; 2]>() as i32;
    x64!(ops; and eax, [rbp + check]; cmp eax, [rbp + check + 4]);
}
