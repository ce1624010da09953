//! The stub that finds a line, for an access that the window does not show.
//!
//! It looks in the [memo](crate::memo) first. Then it translates the address by the TLB's [leaves](spanvm_cpu::assist::Leaves),
//! and looks the physical line up in the vCPU's [cache](spanvm_memory::LineCache). A runahead asks its store buffer instead.
//! If anything is amiss it fails, and the access becomes an errand.

use std::mem::offset_of;

use dynasmrt::{DynasmApi, DynasmLabelApi};
use spanvm_memory::{Geometry, tag};
use spanvm_units::{Access, Footprint, LINE_BYTES, Use, WORD_BYTES};

use crate::assembler::Ops;
use crate::context::{Context, NOT_FOUND, STOPPED, at};
use crate::leaves::translate;
use crate::memo::{self, Memo, Places};
use crate::stubs::{load_residents, store_residents};

/// One search in so many fails on purpose, so that the interpreter [tells the bus](spanvm_cpu::Bus::note_line_hit).
/// It is a prime, which no loop keeps step with.
pub(crate) const SAMPLED_ONE_IN: u32 = 509;

const LINE: i32 = LINE_BYTES as i32;
const LINE_BITS: i8 = LINE_BYTES.ilog2() as i8;
const WORD_SIZE: i32 = WORD_BYTES as i32;
const WORD_BITS: i8 = WORD_BYTES.ilog2() as i8;
/// In the red zone: where in its line the access ends.
const END: i32 = -8;

/// Is called with a guest address in `rax` and a [`Search`](crate::context::Search) in `ecx`, and keeps `rdx`. If the
/// bytes are all in one line that the hart may use so, it sets the zero flag, and `rcx` to what turns the address into
/// the host's.
///
/// Meanwhile the address is on top of the stack, with `rdx` below it.
pub(crate) fn find_line(ops: &mut Ops, usage: Use) {
    let writes = usage.access() == Access::Write;
    let Places { keys, covered, addends, records } = Memo::places(writes);
    // The others leave more than that the words were stored.
    let is_covered = matches!(usage, Use::Load | Use::Store | Use::Update);
    x64!(ops; push rdx; push rax; dec DWORD [rbp + at::UNTIL_SAMPLE]; jz >sample);
    choose_item(ops);
    x64!(ops; sub rax, [rbp + rdx * 8 + keys]; cmp rax, LINE; jae >search);
    if !is_covered {
        x64!(ops; cmp BYTE [rbp + at::IS_AHEAD], 0; je >uncovered);
    }
    x64!(ops
        ; shrx rax, [rbp + rdx * 8 + covered], rax
        ; not rax
        ; bzhi rax, rax, rcx
        ; jnz >uncovered
        ; mov rcx, [rbp + rdx * 8 + addends]
        ; pop rax
        ; pop rdx
        ; ret
        ; uncovered:
    );
    // A runahead's item fails only an access that leaves the line.
    find_end(ops);
    x64!(ops; mov rcx, [rbp + rdx * 8 + records]; jmp >check; search:);
    find_end(ops);
    x64!(ops; cmp QWORD [rbp + at::LEAVES], 0; je >no_leaves; mov rdx, [rsp]);
    translate(ops, writes);
    find_record(ops);
    list_record(ops);
    x64!(ops; mov rax, [rsp]);
    choose_item(ops);
    x64!(ops
        ; and rax, -LINE
        ; mov [rbp + rdx * 8 + keys], rax
        ; mov QWORD [rbp + rdx * 8 + covered], 0
        ; mov [rbp + rdx * 8 + records], rcx
        ; lea rax, [rcx + rcx]
        ; add rax, [rbp + at::LINE_CONTENT_BIAS]
        ; prefetcht0 [rax + Geometry::PREFETCHED_WAYS as i32 * LINE]
        ; prefetcht0 [rcx + (Geometry::PREFETCHED_WAYS * Geometry::RECORD_BYTES) as i32]
        ; sub rax, [rbp + rdx * 8 + keys]
        ; mov [rbp + rdx * 8 + addends], rax
        ; check:
    );
    mask_words(ops, WORD_BITS);
    check_rights(ops, writes);
    if writes {
        save_original(ops);
    }
    note_footprint(ops, usage);
    if is_covered {
        mask_words(ops, 0);
        x64!(ops; mov rcx, rdx);
    }
    x64!(ops; pop rax);
    choose_item(ops);
    if is_covered {
        x64!(ops; or [rbp + rdx * 8 + covered], rcx);
    }
    x64!(ops; mov rcx, [rbp + rdx * 8 + addends]);
    succeed(ops);
    check_split(ops, writes);
    x64!(ops; no_leaves: ; cmp BYTE [rbp + at::IS_AHEAD], 0; je >absent);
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

/// Puts the number of the memo's item for the address in `rax` in `rdx`.
fn choose_item(ops: &mut Ops) {
    x64!(ops; rorx edx, eax, LINE_BITS; and edx, memo::ITEMS as i32 - 1);
}

/// Fails an access that leaves its line. It uses only `rax`.
fn find_end(ops: &mut Ops) {
    x64!(ops; mov eax, [rsp]; and eax, LINE - 1; add al, cl; cmp al, LINE as i8; ja >absent; mov [rsp + END], eax);
}

/// Puts the words that the access touches in `rdx`, with a bit for each two to the power of so many bytes. It keeps `rcx`.
fn mask_words(ops: &mut Ops, unit_bits: i8) {
    let round = |ops: &mut Ops| match unit_bits {
        0 => x64!(ops; and eax, -WORD_SIZE),
        _ => x64!(ops; shr eax, unit_bits),
    };
    x64!(ops; mov eax, [rsp + END]; add eax, WORD_SIZE - 1);
    round(ops);
    x64!(ops; mov rdx, -1; bzhi rdx, rdx, rax; mov eax, [rsp]; and eax, LINE - 1);
    round(ops);
    x64!(ops; shrx rdx, rdx, rax; shlx rdx, rdx, rax);
}

/// Only `rdx` is left on the stack.
fn succeed(ops: &mut Ops) {
    x64!(ops; pop rdx; xor eax, eax; ret);
}

/// Has [`Context::find_ahead`] do the rest. A runahead comes to so many new lines that errands would be too slow.
fn find_ahead(ops: &mut Ops, writes: bool) {
    let function =
        if writes { Context::find_ahead::<true> as *const () } else { Context::find_ahead::<false> as _ };
    x64!(ops; push rcx);
    store_residents(ops);
    x64!(ops
        ; lea rdi, [rbp - at::ORIGIN]
        ; mov rsi, [rsp + 8]
        ; mov edx, ecx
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

/// Points `rcx` to the record of the line in `rdx`.
fn find_record(ops: &mut Ops) {
    x64!(ops
        ; mov rax, QWORD Geometry::SCATTER as i64
        ; imul rax, rdx
        ; mov rcx, [rbp + at::LINE_HASH_SHIFT]
        ; shrx rax, rax, rcx
        ; mov rcx, [rbp + at::LINE_HEADS]
        ; movzx eax, WORD [rcx + rax * 2]
        ; probe:
        ; shl eax, Geometry::RECORD_BYTES.ilog2() as i8
        ; jz >absent
        ; mov rcx, [rbp + at::LINE_RECORDS_BIAS]
        ; add rcx, rax
        ; mov rax, [rcx]
        ; xor rax, rdx
        ; shl rax, (u64::BITS - tag::LINE_BITS) as i8
        ; movzx eax, WORD [rcx + Geometry::NEXT as i32]
        ; jnz <probe
    );
}

/// Adds the record at `rcx` to the cache's list, unless it need not be.
fn list_record(ops: &mut Ops) {
    x64!(ops
        ; cmp BYTE [rcx + Geometry::IS_LISTED as i32], 0
        ; jne >listed
        ; mov BYTE [rcx + Geometry::IS_LISTED as i32], 1
        ; mov rdx, [rbp + at::LINES_LISTED]
        ; mov rax, [rdx]
        ; inc rax
        ; mov [rdx], rax
        ; mov [rdx + rax * 8], rcx
        ; listed:
    );
}

/// Sets the zero flag unless the tag at `rcx` has a bit.
fn test_tag(ops: &mut Ops, bit: u64) {
    x64!(ops; test BYTE [rcx + bit.ilog2() as i32 / 8], (1u8 << (bit.ilog2() % 8)) as i8);
}

/// Checks the rights of the record at `rcx` to the words in `edx`, and marks it. It keeps both.
fn check_rights(ops: &mut Ops, writes: bool) {
    let (right, mark) = if writes { (tag::WRITE, tag::WRITTEN) } else { (tag::READ, tag::USED) };
    test_tag(ops, right);
    x64!(ops; jz >split; allowed:);
    for mark in [tag::USED, tag::WRITTEN].into_iter().filter(|&each| each <= mark) {
        x64!(ops; mov BYTE [rcx + mark.ilog2() as i32 / 8], 1);
    }
}

/// Goes back to [`check_rights`] if the line is split, and each word of the access has the right.
fn check_split(ops: &mut Ops, writes: bool) {
    x64!(ops; split:);
    test_tag(ops, tag::SPLIT);
    x64!(ops
        ; jz >absent
        ; movzx eax, WORD [rcx + Geometry::SPLIT as i32 + 2 * i32::from(writes)]
        ; andn eax, eax, edx
        ; jz <allowed
        ; jmp >absent
    );
}

/// Copies the content of the record at `rcx` to its original, unless that need not be. It keeps `rcx` and `rdx`.
fn save_original(ops: &mut Ops) {
    x64!(ops
        ; cmp BYTE [rcx + Geometry::IS_SAVED as i32], 0
        ; jne >saved
        ; mov BYTE [rcx + Geometry::IS_SAVED as i32], 1
        ; lea rax, [rcx + rcx]
        ; add rax, [rbp + at::LINE_CONTENT_BIAS]
        ; vmovdqa xmm0, [rax]; vmovdqa xmm1, [rax + 16]; vmovdqa xmm2, [rax + 32]; vmovdqa xmm3, [rax + 48]
        ; add rax, [rbp + at::LINE_ORIGINAL_OFFSET]
        ; vmovdqa [rax], xmm0; vmovdqa [rax + 16], xmm1; vmovdqa [rax + 32], xmm2; vmovdqa [rax + 48], xmm3
        ; saved:
    );
}

/// Does [`Footprint::note`] for the record at `rcx` and the words in `edx`.
fn note_footprint(ops: &mut Ops, usage: Use) {
    const READ: i32 = (Geometry::FOOTPRINT + offset_of!(Footprint, read)) as i32;
    const STORED: i32 = (Geometry::FOOTPRINT + offset_of!(Footprint, stored)) as i32;
    const ADDED: i32 = (Geometry::FOOTPRINT + offset_of!(Footprint, added)) as i32;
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
        x64!(ops; shl rcx, 16; or rdx, rcx; mov rax, [rbp + at::LINE_LAST_LOCK]; mov [rax], rdx);
    }
}
