//! Zba, Zbb and Zbs. Each leaves its result in `to`, which may be the register of either operand.

use dynasmrt::DynasmApi;
use spanvm_cpu::instruction::BitOp::{self, *};
use spanvm_cpu::instruction::{IType, RType, Register};

use super::Emitter;
use crate::assembler::{Host, Place, RAX, RCX};

impl Emitter<'_> {
    pub(super) fn bit(&mut self, op: BitOp, r: RType, to: Host) {
        match op {
            AddUw if r.rs2 == Register::ZERO => with_place!(self.ops; [mov Rd(to),] d(Place::of(r.rs1)) []),
            AddUw | Sh1addUw | Sh2addUw | Sh3addUw => {
                with_place!(self.ops; [mov eax,] d(Place::of(r.rs1)) []);
                self.shift_and_add(op, to, RAX, r.rs2);
            }
            Sh1add | Sh2add | Sh3add => {
                let index = self.read(r.rs1, RAX);
                self.shift_and_add(op, to, index, r.rs2);
            }
            Andn => {
                let inverted = self.read(r.rs2, RCX);
                with_place!(self.ops; [andn Rq(to), Rq(inverted),] q(Place::of(r.rs1)) []);
            }
            _ => {
                self.copy(RCX, r.rs2);
                self.copy(to, r.rs1);
                self.combine_with_rcx(op, to);
            }
        }
    }

    fn shift_and_add(&mut self, op: BitOp, to: Host, index: Host, base: Register) {
        let base = self.read(base, RCX);
        match op {
            Sh1add | Sh1addUw => x64!(self.ops; lea Rq(to), [Rq(base) + Rq(index) * 2]),
            Sh2add | Sh2addUw => x64!(self.ops; lea Rq(to), [Rq(base) + Rq(index) * 4]),
            Sh3add | Sh3addUw => x64!(self.ops; lea Rq(to), [Rq(base) + Rq(index) * 8]),
            _ => x64!(self.ops; lea Rq(to), [Rq(base) + Rq(index)]),
        }
    }

    fn combine_with_rcx(&mut self, op: BitOp, to: Host) {
        match op {
            Orn => x64!(self.ops; not rcx; or Rq(to), rcx),
            Xnor => x64!(self.ops; not rcx; xor Rq(to), rcx),
            Min => x64!(self.ops; cmp rcx, Rq(to); cmovl Rq(to), rcx),
            Minu => x64!(self.ops; cmp rcx, Rq(to); cmovb Rq(to), rcx),
            Max => x64!(self.ops; cmp rcx, Rq(to); cmovg Rq(to), rcx),
            Maxu => x64!(self.ops; cmp rcx, Rq(to); cmova Rq(to), rcx),
            Rol => x64!(self.ops; rol Rq(to), cl),
            Rolw => x64!(self.ops; rol Rd(to), cl; movsxd Rq(to), Rd(to)),
            Ror => x64!(self.ops; ror Rq(to), cl),
            Rorw => x64!(self.ops; ror Rd(to), cl; movsxd Rq(to), Rd(to)),
            Bclr => x64!(self.ops; btr Rq(to), rcx),
            Bext => x64!(self.ops; shrx Rq(to), Rq(to), rcx; and Rd(to), BYTE 1),
            Binv => x64!(self.ops; btc Rq(to), rcx),
            Bset => x64!(self.ops; bts Rq(to), rcx),
            _ => unreachable!("every other operation has its own code"),
        }
    }

    pub(super) fn bit_immediate(&mut self, op: BitOp, i: IType, to: Host) {
        let (source, count) = (Place::of(i.rs1), i.imm as i8);
        match op {
            Clz => with_place!(self.ops; [lzcnt Rq(to),] q(source) []),
            Clzw => with_place!(self.ops; [lzcnt Rd(to),] d(source) []),
            Ctz => with_place!(self.ops; [tzcnt Rq(to),] q(source) []),
            Ctzw => with_place!(self.ops; [tzcnt Rd(to),] d(source) []),
            Cpop => with_place!(self.ops; [popcnt Rq(to),] q(source) []),
            Cpopw => with_place!(self.ops; [popcnt Rd(to),] d(source) []),
            SextB => with_place!(self.ops; [movsx Rq(to),] b(source) []),
            SextH => with_place!(self.ops; [movsx Rq(to),] w(source) []),
            ZextH => with_place!(self.ops; [movzx Rd(to),] w(source) []),
            Ror => with_place!(self.ops; [rorx Rq(to),] q(source) [, count]),
            SllUw => {
                with_place!(self.ops; [mov Rd(to),] d(source) []);
                x64!(self.ops; shl Rq(to), count);
            }
            Rev8 => {
                self.copy(to, i.rs1);
                x64!(self.ops; bswap Rq(to));
            }
            OrcB => {
                // A byte's low seven bits carry into its top one unless they are zero.
                self.constant(RCX, 0x7f7f_7f7f_7f7f_7f7f);
                self.copy(RAX, i.rs1);
                x64!(self.ops; and rax, rcx; add rax, rcx);
                with_place!(self.ops; [or rax,] q(source) []);
                x64!(self.ops; andn rax, rcx, rax; shr rax, 7; imul Rq(to), rax, 0xff);
            }
            _ => {
                self.constant(RCX, count.into());
                self.copy(to, i.rs1);
                self.combine_with_rcx(op, to);
            }
        }
    }
}
