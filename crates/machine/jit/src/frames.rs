//! The stub that finds a frame in the node's [table](spanvm_memory::FrameTable), for an access that the window does not show.

use dynasmrt::{DynasmApi, DynasmLabelApi};
use spanvm_memory::FrameTableShape;
use spanvm_planted::planted;
use spanvm_units::{Access, PAGE_BYTES};

use crate::assembler::Ops;
use crate::context::at;
use crate::leaves::find_in_superpage;

/// One search in so many fails on purpose, so that the interpreter can give a busy page a place in the window.
/// It is a prime, which no loop keeps step with.
pub(crate) const FRAMES_SAMPLED_ONE_IN: u32 = 127;

const PAGE: i32 = PAGE_BYTES as i32;
/// In the red zone.
const SAVED_RCX: i32 = -8;
const SAVED_RDX: i32 = -16;

/// Is called as [`find_line`](crate::lines::find_line) is, and returns as that does. If it finds no frame, it runs on into
/// the code that follows, with the registers as they were.
pub(crate) fn find_frame(ops: &mut Ops, access: Access) {
    let right =
        FrameTableShape::right(if planted("frame-table-ignores-rights") { Access::Read } else { access });
    x64!(ops
        ; cmp QWORD [rbp + at::FRAME_PAGES], 0
        ; je >no_table
        ; mov [rsp + SAVED_RCX], rcx
        ; mov [rsp + SAVED_RDX], rdx
        ; mov rdx, rax
        ; and eax, PAGE - 1
        ; movzx ecx, cl
        ; add eax, ecx
        ; cmp eax, PAGE
        ; ja >no_superpage
    );
    find_in_superpage(ops, access == Access::Write);
    x64!(ops
        ; cmp rcx, [rbp + at::FRAME_PAGES]
        ; jae >no_superpage
        ; mov rax, [rbp + at::FRAME_ENTRIES]
        ; mov ecx, [rax + rcx * 4]
        ; test cl, right as i8
        ; jz >no_superpage
        ; dec DWORD [rbp + at::UNTIL_FRAME_SAMPLE]
        ; jz >sample
        ; and ecx, FrameTableShape::DISTANCE as i32
        ; shl rcx, FrameTableShape::DISTANCE_SHIFT as i8
        ; and rdx, -PAGE
        ; sub rdx, [rbp + at::FRAME_ORIGIN]
        ; sub rcx, rdx
        ; mov rdx, [rsp + SAVED_RDX]
        ; xor eax, eax
        ; ret
        ; sample:
        ; mov DWORD [rbp + at::UNTIL_FRAME_SAMPLE], FRAMES_SAMPLED_ONE_IN as i32
        ; mov rdx, [rsp + SAVED_RDX]
        ; or eax, 1
        ; ret
        ; no_superpage:
        ; mov rax, rdx
        ; mov rcx, [rsp + SAVED_RCX]
        ; mov rdx, [rsp + SAVED_RDX]
        ; no_table:
    );
}
