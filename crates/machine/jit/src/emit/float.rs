//! Floating point on the host, where IEEE 754 leaves the two no room to differ.
//!
//! That is when rounding is to nearest, a single is boxed, a result is not a NaN, and a conversion is in range.
//! Both detect tininess after rounding, so the flags are the same too. They gather in the host's `mxcsr`. An
//! instruction that turns out to need the interpreter has raised no flag that the interpreter will not.

use dynasmrt::{DynamicLabel, DynasmApi, DynasmLabelApi};
use spanvm_cpu::assist::layout;
use spanvm_cpu::instruction::FloatOp::*;
use spanvm_cpu::instruction::{Float, FloatOp, RType, Register, Rounding, Width};

use super::Emitter;
use crate::assembler::RAX;
use crate::context::at;
use crate::region::Op;

/// The displacement of a floating-point register.
pub(super) fn place(register: Register) -> i32 {
    at::hart(layout::F + 8 * register.index())
}

/// One instruction for a single or a double, whose last operand is a guest's register.
macro_rules! scalar {
    ($ops:expr, $width:expr; $single:ident | $double:ident [$($operands:tt)*] $register:expr) => {
        match $width {
            Width::Word => x64!($ops; $single $($operands)*, DWORD [rbp + place($register)]),
            Width::Double => x64!($ops; $double $($operands)*, QWORD [rbp + place($register)]),
        }
    };
}

impl Emitter<'_> {
    /// Returns the label of the instruction's errand.
    pub(super) fn require_float(&mut self, op: &Op) -> DynamicLabel {
        let slow = self.slow(op);
        x64!(self.ops; cmp BYTE [rbp + at::IS_FLOAT_LENT], 0; je =>slow);
        slow
    }

    /// Sets a floating-point register from `rax`.
    pub(super) fn write_float_bits(&mut self, register: Register, is_single: bool) {
        if is_single {
            x64!(self.ops; mov rcx, QWORD -1 << 32; or rax, rcx);
        }
        x64!(self.ops; mov [rbp + place(register)], rax);
    }

    pub(super) fn float(&mut self, op: &Op, float: Float) {
        let is_supported = match (float.op, float.rounding) {
            (Min | Max | Class, _) => false,
            (ToW | ToWu | ToL | ToLu, Some(Rounding::TowardZero)) => true,
            (ToWu | ToLu, _) => false,
            (_, rounding) => matches!(rounding, None | Some(Rounding::NearestEven)),
        };
        if !is_supported {
            return self.interpret(op);
        }
        let (slow, RType { rd, rs1, .. }) = (self.require_float(op), float.operands);
        for single in singles_read(&float) {
            x64!(self.ops; cmp DWORD [rbp + place(single) + 4], -1; jne =>slow);
        }
        let is_single = float.width == Width::Word;
        match float.op {
            Sgnj | Sgnjn | Sgnjx => self.inject_sign(float),
            Eq | Lt | Le => self.compare_floats(float, slow),
            ToW | ToWu | ToL | ToLu => self.convert_to_integer(float, slow),
            FromW | FromWu | FromL | FromLu => self.convert_from_integer(float, slow),
            MoveToInteger => {
                if is_single {
                    x64!(self.ops; movsxd rax, DWORD [rbp + place(rs1)]);
                } else {
                    x64!(self.ops; mov rax, [rbp + place(rs1)]);
                }
                self.write(rd, RAX);
            }
            MoveFromInteger => {
                self.copy(RAX, rs1);
                self.write_float_bits(rd, is_single);
            }
            _ => self.arithmetic(float, slow),
        }
    }

    fn arithmetic(
        &mut self,
        Float { op, width, operands: RType { rd, rs1, rs2 }, rs3, .. }: Float,
        slow: DynamicLabel,
    ) {
        x64!(self.ops; vmovq xmm0, QWORD [rbp + place(rs1)]);
        if is_fused(op) {
            x64!(self.ops; vmovq xmm1, QWORD [rbp + place(rs2)]);
        }
        match op {
            Add => scalar!(self.ops, width; vaddss | vaddsd [xmm0, xmm0] rs2),
            Sub => scalar!(self.ops, width; vsubss | vsubsd [xmm0, xmm0] rs2),
            Mul => scalar!(self.ops, width; vmulss | vmulsd [xmm0, xmm0] rs2),
            Div => scalar!(self.ops, width; vdivss | vdivsd [xmm0, xmm0] rs2),
            Sqrt => scalar!(self.ops, width; vsqrtss | vsqrtsd [xmm0, xmm0] rs1),
            Madd => scalar!(self.ops, width; vfmadd213ss | vfmadd213sd [xmm0, xmm1] rs3),
            Msub => scalar!(self.ops, width; vfmsub213ss | vfmsub213sd [xmm0, xmm1] rs3),
            Nmsub => scalar!(self.ops, width; vfnmadd213ss | vfnmadd213sd [xmm0, xmm1] rs3),
            Nmadd => scalar!(self.ops, width; vfnmsub213ss | vfnmsub213sd [xmm0, xmm1] rs3),
            _ if width == Width::Word => x64!(self.ops; vcvtsd2ss xmm0, xmm0, xmm0),
            _ => x64!(self.ops; vcvtss2sd xmm0, xmm0, xmm0),
        }
        match width {
            Width::Word => x64!(self.ops; vucomiss xmm0, xmm0; jp =>slow),
            Width::Double => x64!(self.ops; vucomisd xmm0, xmm0; jp =>slow),
        }
        self.write_result(rd, width);
    }

    /// Sets a floating-point register from `xmm0`.
    fn write_result(&mut self, rd: Register, width: Width) {
        if width == Width::Word {
            x64!(self.ops; vpcmpeqd xmm1, xmm1, xmm1; vunpcklps xmm0, xmm0, xmm1);
        }
        x64!(self.ops; vmovq QWORD [rbp + place(rd)], xmm0);
    }

    fn inject_sign(&mut self, Float { op, width, operands: RType { rd, rs1, rs2 }, .. }: Float) {
        let sign: i8 = if width == Width::Word { 31 } else { 63 };
        x64!(self.ops; mov rax, [rbp + place(rs1)]);
        if op != Sgnj || rs1 != rs2 {
            // The sign of `rcx` says whether that of `rax` is to change.
            x64!(self.ops; mov rcx, [rbp + place(rs2)]);
            match op {
                Sgnj => x64!(self.ops; xor rcx, rax),
                Sgnjn => x64!(self.ops; xor rcx, rax; not rcx),
                _ => {}
            }
            x64!(self.ops; shr rcx, sign; and ecx, 1; shl rcx, sign; xor rax, rcx);
        }
        self.write_float_bits(rd, false);
    }

    fn compare_floats(
        &mut self,
        Float { op, width, operands: RType { rd, rs1, rs2 }, .. }: Float,
        slow: DynamicLabel,
    ) {
        x64!(self.ops; xor eax, eax; vmovq xmm0, QWORD [rbp + place(rs1)]);
        scalar!(self.ops, width; vucomiss | vucomisd [xmm0] rs2);
        match op {
            Eq => x64!(self.ops; jp =>slow; sete al),
            Lt => x64!(self.ops; jp =>slow; setb al),
            _ => x64!(self.ops; jp =>slow; setbe al),
        }
        self.write(rd, RAX);
    }

    fn convert_to_integer(&mut self, Float { op, width, rounding, operands, .. }: Float, slow: DynamicLabel) {
        // The bits of a positive number rise with it. Below the limit, no rounding leaves the range.
        let limit = 2f32.powi(if matches!(op, ToW | ToWu) { 30 } else { 62 });
        let (limit, sign) = match width {
            Width::Word => (limit.to_bits().into(), 31),
            Width::Double => (f64::from(limit).to_bits(), 63),
        };
        match width {
            Width::Word => x64!(self.ops; mov eax, [rbp + place(operands.rs1)]),
            Width::Double => x64!(self.ops; mov rax, [rbp + place(operands.rs1)]),
        }
        if matches!(op, ToW | ToL) {
            x64!(self.ops; btr rax, BYTE sign);
        }
        x64!(self.ops; mov rcx, QWORD limit as i64; cmp rax, rcx; jae =>slow);
        if rounding == Some(Rounding::TowardZero) {
            scalar!(self.ops, width; vcvttss2si | vcvttsd2si [rax] operands.rs1);
        } else {
            scalar!(self.ops, width; vcvtss2si | vcvtsd2si [rax] operands.rs1);
        }
        self.write(operands.rd, RAX);
    }

    fn convert_from_integer(&mut self, Float { op, width, operands, .. }: Float, slow: DynamicLabel) {
        self.copy(RAX, operands.rs1);
        match op {
            FromW => x64!(self.ops; cdqe),
            FromWu => x64!(self.ops; mov eax, eax),
            FromLu => x64!(self.ops; test rax, rax; js =>slow),
            _ => {}
        }
        match width {
            Width::Word => x64!(self.ops; vpxor xmm0, xmm0, xmm0; vcvtsi2ss xmm0, xmm0, rax),
            Width::Double => x64!(self.ops; vpxor xmm0, xmm0, xmm0; vcvtsi2sd xmm0, xmm0, rax),
        }
        self.write_result(operands.rd, width);
    }
}

fn is_fused(op: FloatOp) -> bool {
    matches!(op, Madd | Msub | Nmsub | Nmadd)
}

/// The registers that an instruction reads as singles, which must be boxed.
fn singles_read(float: &Float) -> impl Iterator<Item = Register> + use<> {
    let count = match float.op {
        FromOtherWidth => usize::from(float.width == Width::Double),
        _ if float.width == Width::Double => 0,
        FromW | FromWu | FromL | FromLu | MoveToInteger | MoveFromInteger => 0,
        Sqrt | ToW | ToWu | ToL | ToLu => 1,
        op => 2 + usize::from(is_fused(op)),
    };
    [float.operands.rs1, float.operands.rs2, float.rs3].into_iter().take(count)
}
