//! The stub that finds a line, for an access that the window does not show.
//!
//! It translates the address by the TLB's [leaves](spanvm_cpu::assist::Leaves), and looks the physical line up in the
//! node's [cache](spanvm_memory::LineCache). If anything is amiss it fails, and the access becomes an errand.

use dynasmrt::{DynasmApi, DynasmLabelApi};
use spanvm_cpu::assist::layout;
use spanvm_memory::{Geometry, tag};
use spanvm_units::{LINE_BYTES, PAGE_LINES};

use crate::assembler::Ops;
use crate::context::at;

const LINE: i32 = LINE_BYTES as i32;
const LINE_BITS: i8 = LINE_BYTES.ilog2() as i8;

/// Is called with a guest address in `rax` and a number of bytes in `ecx`, and keeps `rdx`. If the bytes are all in one
/// line that the hart may use so, it sets the zero flag, and `rcx` to what turns the address into the host's.
pub(crate) fn find_line(ops: &mut Ops, writes: bool) {
    x64!(ops
        ; push rdx
        ; push rax
        ; mov rdx, rax
        ; and eax, LINE - 1
        ; add eax, ecx
        ; cmp eax, LINE
        ; ja >absent
        ; cmp QWORD [rbp + at::LEAVES], 0
        ; je >absent
    );
    translate(ops, writes);
    find_way(ops);
    check_tag(ops, writes);
    x64!(ops
        ; pop rax
        ; pop rdx
        ; and rax, -LINE
        ; sub rcx, rax
        ; xor eax, eax
        ; ret
        ; absent:
        ; pop rax
        ; pop rdx
        ; or eax, 1
        ; ret
    );
}

/// Turns the virtual address in `rdx` into the number of a physical line.
fn translate(ops: &mut Ops, writes: bool) {
    let item_bits = layout::LEAF_BYTES.ilog2();
    for (array, span_bits) in layout::LEAF_SPAN_BITS.into_iter().enumerate() {
        x64!(ops
            ; rorx rcx, rdx, (span_bits - item_bits) as i8
            ; and ecx, ((layout::LEAF_COUNT - 1) * layout::LEAF_BYTES) as i32
            ; add rcx, [rbp + at::LEAVES]
        );
        if array > 0 {
            x64!(ops; add rcx, (array * layout::LEAF_COUNT * layout::LEAF_BYTES) as i32);
        }
        x64!(ops
            ; mov rax, rdx
            ; and rax, -1 << span_bits
            ; or rax, [rbp + at::LEAF_STAMP]
            ; cmp rax, [rcx]
            ; mov eax, (1 << span_bits) - 1
            ; je >leaf
        );
    }
    x64!(ops
        ; jmp >absent
        ; leaf:
        ; mov rcx, [rcx + 8]
        ; test [rbp + at::LEAF_PASSES + 4 * i32::from(writes)], ecx
        ; jz >absent
        ; shr rcx, layout::LEAF_PAGE_SHIFT as i8
        ; shl rcx, PAGE_LINES.ilog2() as i8
        ; and edx, eax
        ; shr edx, LINE_BITS
        ; add rdx, rcx
    );
}

/// Points `rcx` to the first tag whose low half is that of the line in `rdx`. Comparing all eight at once spares the
/// host a branch that it cannot predict.
fn find_way(ops: &mut Ops) {
    const LOW_HALVES: i8 = 0b1000_1000_u8 as i8;
    x64!(ops
        ; mov rax, QWORD Geometry::SCATTER as i64
        ; imul rax, rdx
        ; shr rax, 32
        ; imul rax, [rbp + at::LINE_SETS]
        ; shr rax, 32
        ; shl rax, LINE_BITS
        ; add rax, [rbp + at::LINE_TAGS]
        ; vmovd xmm0, edx
        ; vpshufd xmm0, xmm0, 0
        ; vmovaps xmm1, [rax]
        ; vmovaps xmm2, [rax + 32]
        ; vshufps xmm1, xmm1, [rax + 16], LOW_HALVES
        ; vshufps xmm2, xmm2, [rax + 48], LOW_HALVES
        ; vpcmpeqd xmm1, xmm1, xmm0
        ; vpcmpeqd xmm2, xmm2, xmm0
        ; vpackssdw xmm1, xmm1, xmm2
        ; pmovmskb ecx, xmm1
        ; tzcnt ecx, ecx
        ; jc >absent
        ; lea rcx, [rax + rcx * 4]
    );
}

/// Checks the whole tag at `rcx` by one atomic load, marks it, and points `rcx` to its content.
fn check_tag(ops: &mut Ops, writes: bool) {
    let (right, mark) = if writes { (tag::WRITE, tag::WRITTEN) } else { (tag::READ, tag::USED) };
    x64!(ops
        ; xor rdx, [rcx]
        ; ror rdx, tag::LINE_BITS as i8
        ; cmp rdx, 1 << (u64::BITS - tag::LINE_BITS)
        ; jae >absent
        ; test edx, (right >> tag::LINE_BITS) as i32
        ; jz >absent
        ; test edx, (mark >> tag::LINE_BITS) as i32
        ; jnz >marked
    );
    for mark in [tag::USED, tag::WRITTEN].into_iter().filter(|&each| each <= mark) {
        x64!(ops; mov BYTE [rcx + mark.ilog2() as i32 / 8], 1);
    }
    x64!(ops; marked: ; shl rcx, 3; add rcx, [rbp + at::LINE_CONTENT_BIAS]);
}
