//! The ways into and out of translated code, which all of it shares.
//!
//! A guest's call is a host call, so that the host predicts its return. The guest's return address goes on
//! the host's stack too, and a return that does not match it is an ordinary jump. Leaving drops that stack.
//! Mappings change only outside translated code, so whatever is on it is still valid.

use dynasmrt::{DynasmApi, DynasmLabelApi};
use spanvm_cpu::assist::layout;
use spanvm_units::{PAGE_BYTES, Use};

use crate::arena::Arena;
use crate::assembler::{Ops, Place, RESIDENTS, Transfer};
use crate::context::{Context, QUANTUM_INSTRUCTIONS, at};
use crate::emit::{enter_page, find_jump, find_row};
use crate::frames::find_frame;
use crate::lines::find_line;

/// The depth of calls at which the stack is dropped. A quantum can add 16 bytes for each instruction.
const MOST_STACK_BYTES: i32 = 16 << 10;

/// Their addresses.
pub(crate) struct Stubs {
    /// A function of the context, the code and the budget.
    pub enter: usize,
    /// Ends the run, with `pc` at the page's address plus `rdx`.
    pub leave: usize,
    /// Jumps to the guest address in `rdx`, less its lowest bit.
    pub jump: usize,
    /// Is called to fill in the jump at `rcx` for the key in `rdx`. Keeps both, or else ends the run there.
    pub link: usize,
    /// Is called with an errand in `rax`. Keeps `rdx`, and returns only if the code may go on.
    pub errand: usize,
    /// Is called when a block has overdrawn the budget, with the block's offset in `dx` and its length above.
    pub refuel: usize,
    /// Finds a [frame](find_frame) or else a [line](find_line), for each [`Use`].
    pub find_line: [usize; Use::ALL.len()],
}

impl Stubs {
    pub fn install(arena: &mut Arena) -> Self {
        let origin = arena.next_code();
        let mut ops = Ops::new(origin);
        let mut add = |emit: &dyn Fn(&mut Ops)| {
            let address = origin + ops.offset().0;
            emit(&mut ops);
            address
        };
        let leave = add(&leave);
        let (jump, link) = (add(&jump), add(&link));
        let find_line = Use::ALL.map(|usage| {
            let start = add(&|ops| find_frame(ops, usage.access()));
            add(&|ops| find_line(ops, usage));
            start
        });
        let stubs = Self {
            leave,
            jump,
            link,
            enter: add(&enter),
            errand: add(&errand),
            refuel: add(&refuel),
            find_line,
        };
        arena.push_code(&ops.finalize().expect("every label is defined")).expect("the stubs fit any arena");
        arena.keep();
        stubs
    }
}

fn enter(ops: &mut Ops) {
    x64!(ops
        ; push rbp; push rbx; push r12; push r13; push r14; push r15; push rax
        ; lea rbp, [rdi + at::ORIGIN]
        ; mov [rbp + at::STACK], rsp
        ; mov rax, rsi
        ; mov r15, rdx
    );
    load_residents(ops);
    // The bottom of the stack has an odd return address. A guest that returns to it finds it there again.
    x64!(ops
        ; push 1
        ; call rax
        ; again:
        ; mov edx, 1
        ; call ->jump
        ; jmp <again
    );
}

fn leave(ops: &mut Ops) {
    x64!(ops; ->leave:);
    store_residents(ops);
    x64!(ops
        ; mov rax, r15
        ; ->unwind:
        ; mov rsp, [rbp + at::STACK]
        ; pop rcx; pop r15; pop r14; pop r13; pop r12; pop rbx; pop rbp
        ; ret
    );
}

fn jump(ops: &mut Ops) {
    x64!(ops; ->jump:);
    find_jump(ops);
    x64!(ops; cmp rdx, [rcx]; je >found; call ->link; found:);
    enter_page(ops, Transfer::Jump);
}

fn link(ops: &mut Ops) {
    x64!(ops; ->link: ; push rcx; mov rax, rdx; and rax, -(PAGE_BYTES as i32); inc rax);
    find_row(ops);
    x64!(ops
        ; jne >absent
        ; mov rcx, [rcx + (layout::ROWS + layout::TARGET) as i32]
        ; mov eax, edx
        ; and eax, PAGE_BYTES as i32 - 2
        ; movsxd rax, DWORD [rcx + rax * 2]
        ; add rax, rcx
        ; lea rcx, [->leave]
        ; cmp rax, rcx
        ; je >absent
        ; pop rcx
        ; mov [rcx + layout::TARGET as i32], rax
        ; cmp QWORD [rcx], 0
        ; mov [rcx], rdx
        ; jne >listed
        ; mov rax, [BYTE rbp + at::CODE]
        ; push rcx
        ; sub rcx, rax
        ; shr ecx, layout::ITEM_BYTES.ilog2() as i8
        ; mov edx, [rax + layout::FILLED_COUNT as i32]
        ; mov [rax + rdx * 2 + layout::FILLED as i32], cx
        ; inc DWORD [rax + layout::FILLED_COUNT as i32]
        ; pop rcx
        ; mov rdx, [rcx]
        ; listed:
        ; ret
        ; absent:
        ; dec rdx
        ; sub rdx, [BYTE rbp + at::PAGE]
        ; jmp ->leave
    );
}

fn errand(ops: &mut Ops) {
    x64!(ops; push rdx);
    store_residents(ops);
    x64!(ops
        ; lea rdi, [rbp - at::ORIGIN]
        ; mov rsi, rax
        ; mov rdx, r15
        ; mov rax, QWORD Context::run_errand as *const () as i64
        ; call rax
        ; test al, al
        ; jz ->unwind
    );
    load_residents(ops);
    x64!(ops; pop rdx; ret);
}

fn refuel(ops: &mut Ops) {
    x64!(ops
        ; mov rax, [rbp + at::ATTENTION]
        ; cmp BYTE [rax], 0
        ; jne >stop
        ; lea rax, [rsp + MOST_STACK_BYTES]
        ; cmp rax, [rbp + at::STACK]
        ; jb >stop
        ; mov rax, [rbp + at::END]
        ; sub rax, [rbp + at::HORIZON]
        ; jz >stop
        ; mov ecx, QUANTUM_INSTRUCTIONS as i32
        ; cmp rax, rcx
        ; cmova rax, rcx
        ; add [rbp + at::HORIZON], rax
        ; add r15, rax
        ; ret
        ; stop:
        ; mov eax, edx
        ; shr eax, 16
        ; add r15, rax
        ; movzx edx, dx
        ; jmp ->leave
    );
}

pub(crate) fn load_residents(ops: &mut Ops) {
    x64!(ops; mov r11, [rbp + at::DATA]);
    for (guest, host) in RESIDENTS {
        with_place!(ops; [mov Rq(host),] q(Place::in_hart(guest)) []);
    }
}

pub(crate) fn store_residents(ops: &mut Ops) {
    for (guest, host) in RESIDENTS {
        with_place!(ops; [mov] q(Place::in_hart(guest)) [, Rq(host)]);
    }
}
