//! The stub that finds a line, for an access that the window does not show.
//!
//! It translates the address by the TLB's [leaves](spanvm_cpu::assist::Leaves), and looks the physical line up in the
//! vCPU's [cache](spanvm_memory::LineCache). For a runahead it looks in the [store buffer](spanvm_cpu::assist::Buffer)
//! instead. If anything is amiss it fails, and the access becomes an errand.

use std::mem::offset_of;

use dynasmrt::{DynasmApi, DynasmLabelApi};
use spanvm_cpu::assist::layout;
use spanvm_memory::{Geometry, tag};
use spanvm_units::{Access, Footprint, LINE_BYTES, Use, WORD_BYTES};

use crate::assembler::Ops;
use crate::context::{Context, NOT_FOUND, STOPPED, at};
use crate::leaves::translate;
use crate::stubs::{load_residents, store_residents};

/// One search in so many fails on purpose, so that the interpreter [tells the bus](spanvm_cpu::Bus::note_line_hit).
/// It is a prime, which no loop keeps step with.
pub(crate) const SAMPLED_ONE_IN: u32 = 509;

const LINE: i32 = LINE_BYTES as i32;
const LINE_BITS: i8 = LINE_BYTES.ilog2() as i8;
const WORD_BITS: i8 = WORD_BYTES.ilog2() as i8;
/// In the red zone: where in its line the access ends, and a spare place.
const END: i32 = -8;
const SPILL: i32 = -16;

const RECENT_ITEMS: usize = 32;

/// The lines that were found last, by their virtual addresses. A search takes some fifty cycles, and most lines are used several times.
///
/// Neither translations nor lines change while translated code runs, so an item holds until the interpreter next does.
#[derive(Default)]
#[repr(C)]
pub(crate) struct RecentLines {
    /// For loads, and for stores: a line's address plus the stamp, and the host's address of its tag.
    items: [[[u64; 2]; RECENT_ITEMS]; 2],
    /// Less than a line, and not zero once it is in use.
    stamp: u64,
}

impl RecentLines {
    pub fn forget(&mut self) {
        if self.stamp == LINE_BYTES as u64 - 1 {
            *self = Self::default();
        }
        self.stamp += 1;
    }
}

/// Is called with a guest address in `rax` and a [`Search`](crate::context::Search) in `ecx`, and keeps `rdx`. If the
/// bytes are all in one line that the hart may use so, it sets the zero flag, and `rcx` to what turns the address into
/// the host's.
pub(crate) fn find_line(ops: &mut Ops, usage: Use) {
    let writes = usage.access() == Access::Write;
    x64!(ops
        ; push rdx
        ; push rax
        ; mov rdx, rax
        ; and eax, LINE - 1
        ; add al, cl
        ; cmp al, LINE as i8
        ; ja >absent
        ; mov [rsp + END], eax
        ; cmp QWORD [rbp + at::LEAVES], 0
        ; je >no_leaves
        ; dec DWORD [rbp + at::UNTIL_SAMPLE]
        ; jz >sample
    );
    let item = place_recent(ops, writes);
    x64!(ops; cmp rax, [rbp + rdx + item]; jne >search; mov rcx, [rbp + rdx + item + 8]; found:);
    note_footprint(ops, usage);
    x64!(ops; shl rcx, 3; add rcx, [rbp + at::LINE_CONTENT_BIAS]);
    x64!(ops; pop rax; and rax, -LINE; sub rcx, rax);
    succeed(ops);
    x64!(ops; search: ; mov rdx, [rsp]);
    translate(ops, writes);
    find_way(ops);
    check_tag(ops, writes);
    x64!(ops; test edx, (tag::SPLIT >> tag::LINE_BITS) as i32; jnz <found; mov rdx, [rsp]);
    place_recent(ops, writes);
    x64!(ops; mov [rbp + rdx + item], rax; mov [rbp + rdx + item + 8], rcx; jmp <found);
    check_words(ops, writes);
    x64!(ops; no_leaves: ; cmp QWORD [rbp + at::BUFFER], 0; je >absent; push rcx);
    find_buffered(ops, writes);
    find_ahead(ops, writes);
    x64!(ops
        ; sample:
        ; mov DWORD [rbp + at::UNTIL_SAMPLE], SAMPLED_ONE_IN as i32
        ; absent:
        ; pop rax
        ; pop rdx
        ; or eax, 1
        ; ret
    );
}

/// Turns the virtual address in `rdx` into its key among the [`RecentLines`], in `rax`. Its item is at `rbp + rdx` plus what this returns.
fn place_recent(ops: &mut Ops, writes: bool) -> i32 {
    const ITEM: i32 = size_of::<[u64; 2]>() as i32;
    x64!(ops
        ; mov rax, rdx
        ; and rax, -LINE
        ; or rax, [rbp + at::RECENT_LINES + offset_of!(RecentLines, stamp) as i32]
        ; shr edx, LINE_BITS - ITEM.ilog2() as i8
        ; and edx, (RECENT_ITEMS as i32 - 1) * ITEM
    );
    at::RECENT_LINES + i32::from(writes) * RECENT_ITEMS as i32 * ITEM
}

/// Only `rdx` is left on the stack.
fn succeed(ops: &mut Ops) {
    x64!(ops; pop rdx; xor eax, eax; ret);
}

/// Returns from the stub if the store buffer has the line of the virtual address in `rdx`.
fn find_buffered(ops: &mut Ops, writes: bool) {
    const SLOT: i32 = layout::SLOT_BYTES as i32;
    x64!(ops
        ; mov rcx, [rbp + at::BUFFER]
        ; or rdx, LINE - 1
        ; mov rax, QWORD layout::SLOT_SCATTER as i64
        ; imul rax, rdx
        ; shr rax, (u64::BITS - layout::SLOT_COUNT.ilog2()) as i8
        ; shl eax, SLOT.ilog2() as i8
        ; probe:
        ; cmp rdx, [rcx + rax]
        ; jne >other
    );
    if writes {
        x64!(ops; mov edx, eax; shr edx, SLOT.ilog2() as i8; mov BYTE [rcx + rdx + layout::SLOTS_WRITTEN as i32], 1);
    }
    x64!(ops; mov rcx, [rcx + rax + layout::SLOT_ADDEND as i32]; pop rax; pop rax);
    succeed(ops);
    x64!(ops
        ; other:
        ; mov ecx, [rcx + rax]
        ; add eax, SLOT
        ; and eax, (layout::SLOT_COUNT as i32 - 1) * SLOT
        ; test ecx, ecx
        ; mov rcx, [rbp + at::BUFFER]
        ; jnz <probe
    );
}

/// Has [`Context::find_ahead`] do the rest. A runahead comes to so many new lines that errands would be too slow.
fn find_ahead(ops: &mut Ops, writes: bool) {
    let function =
        if writes { Context::find_ahead::<true> as *const () } else { Context::find_ahead::<false> as _ };
    store_residents(ops);
    x64!(ops
        ; lea rdi, [rbp - at::ORIGIN]
        ; mov rsi, [rsp + 8]
        ; mov edx, [rsp]
        ; mov rcx, r15
        ; mov rax, QWORD function as i64
        ; call rax
        ; cmp rax, STOPPED as i32
        ; je ->unwind
    );
    load_residents(ops);
    x64!(ops; pop rcx; cmp rax, NOT_FOUND as i32; je >absent; mov rcx, rax; pop rax; sub rcx, rax);
    succeed(ops);
}

/// Points `rcx` to the first tag whose low half is that of the line in `rdx`. Comparing all eight at once spares the
/// host a branch that it cannot predict.
fn find_way(ops: &mut Ops) {
    const LOW_HALVES: i32 = 0x5555;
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
        ; vpcmpeqd xmm1, xmm0, [rax]
        ; vpcmpeqd xmm2, xmm0, [rax + 16]
        ; vpackssdw xmm1, xmm1, xmm2
        ; vpcmpeqd xmm2, xmm0, [rax + 32]
        ; vpcmpeqd xmm0, xmm0, [rax + 48]
        ; vpackssdw xmm2, xmm2, xmm0
        ; vpacksswb xmm1, xmm1, xmm2
        ; pmovmskb ecx, xmm1
        ; and ecx, LOW_HALVES
        ; jz >absent
        ; tzcnt ecx, ecx
        ; lea rcx, [rax + rcx * 4]
    );
}

/// Checks the whole tag at `rcx` by one atomic load, and marks it.
fn check_tag(ops: &mut Ops, writes: bool) {
    let (right, mark) = if writes { (tag::WRITE, tag::WRITTEN) } else { (tag::READ, tag::USED) };
    x64!(ops
        ; xor rdx, [rcx]
        ; ror rdx, tag::LINE_BITS as i8
        ; cmp rdx, 1 << (u64::BITS - tag::LINE_BITS)
        ; jae >absent
        ; test edx, (right >> tag::LINE_BITS) as i32
        ; jz >split
        ; allowed:
        ; test edx, (mark >> tag::LINE_BITS) as i32
        ; jnz >marked
    );
    for mark in [tag::USED, tag::WRITTEN].into_iter().filter(|&each| each <= mark) {
        x64!(ops; mov BYTE [rcx + mark.ilog2() as i32 / 8], 1);
    }
    x64!(ops; marked:);
}

/// Does [`Footprint::note`] for the way whose tag is at `rcx`, which it keeps.
fn note_footprint(ops: &mut Ops, usage: Use) {
    const READ: i32 = offset_of!(Footprint, read) as i32;
    const STORED: i32 = offset_of!(Footprint, stored) as i32;
    const ADDED: i32 = offset_of!(Footprint, added) as i32;
    x64!(ops
        ; cmp QWORD [rbp + at::LINE_FOOTPRINTS_BIAS], 0
        ; je >noted
        ; add rcx, [rbp + at::LINE_FOOTPRINTS_BIAS]
        ; mov eax, [rsp + END]
        ; add eax, WORD_BYTES as i32 - 1
        ; shr eax, WORD_BITS
        ; mov edx, -1
        ; bzhi edx, edx, eax
        ; mov eax, [rsp]
        ; and eax, LINE - 1
        ; shr eax, WORD_BITS
        ; shrx edx, edx, eax
        ; shlx edx, edx, eax
    );
    if usage == Use::Store {
        x64!(ops; mov eax, [rsp + END]; or eax, [rsp]; test al, WORD_BYTES as i8 - 1; jz >whole_words);
    }
    match usage {
        Use::AddNarrow => x64!(ops; or [rcx + ADDED], dx),
        Use::AddWide => x64!(ops; or [rcx + ADDED + 2], dx),
        _ => x64!(ops; movzx eax, WORD [rcx + STORED]; andn eax, eax, edx; or [rcx + READ], ax),
    }
    if matches!(usage, Use::Store | Use::Update | Use::Lock) {
        x64!(ops; whole_words: ; or [rcx + STORED], dx);
    }
    if usage == Use::Lock {
        x64!(ops; mov rax, rcx; shl rax, 16; or rdx, rax; mov rax, [rbp + at::LINE_LAST_LOCK]; mov [rax], rdx);
    }
    x64!(ops; sub rcx, [rbp + at::LINE_FOOTPRINTS_BIAS]; noted:);
}

/// Goes back to [`check_tag`] if the line is split, and each word of the access has the right. It keeps `rcx` and `edx`.
fn check_words(ops: &mut Ops, writes: bool) {
    x64!(ops
        ; split:
        ; test edx, (tag::SPLIT >> tag::LINE_BITS) as i32
        ; jz >absent
        ; mov [rsp + SPILL], rcx
        ; shr rcx, 1
        ; add rcx, [rbp + at::LINE_SPLITS_BIAS]
        ; movzx ecx, WORD [rcx + 2 * i32::from(writes)]
        ; not ecx
        ; mov eax, [rsp + END]
        ; add eax, WORD_BYTES as i32 - 1
        ; shr eax, WORD_BITS
        ; bzhi ecx, ecx, eax
        ; mov eax, [rsp]
        ; and eax, LINE - 1
        ; shr eax, WORD_BITS
        ; shrx eax, ecx, eax
        ; mov rcx, [rsp + SPILL]
        ; test eax, eax
        ; jz <allowed
        ; jmp >absent
    );
}
