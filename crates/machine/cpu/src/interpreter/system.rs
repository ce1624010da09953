//! System instructions, which run between stretches, when the hart's `pc` and `retired` are exact.

use std::sync::atomic::{Ordering, fence};

use crate::bus::{Bus, Exit};
use crate::csr::is_read_only;
use crate::hart::{Hart, Privilege, Waiting};
use crate::instruction::{Csr, CsrOp, Instruction, Register, System};
use crate::tlb::Tlb;
use crate::trap::Exception;

/// Executes the instruction at the hart's `pc`. It raises `illegal` if it is not allowed.
pub(super) fn execute(
    hart: &mut Hart,
    tlb: &mut Tlb,
    bus: &mut dyn Bus,
    instruction: System,
    illegal: Exception,
) -> Result<Option<Exit>, Exception> {
    let is_user = hart.privilege == Privilege::User;
    let exit = match instruction {
        System::Ebreak => return Err(Exception::Breakpoint),
        System::Ecall if is_user => return Err(Exception::UserCall),
        System::Sret | System::Wfi | System::SfenceVma { .. } if is_user => return Err(illegal),
        System::Ecall => {
            hart.end_reservation();
            hart.waiting = Some(Waiting::Sbi);
            return Ok(Some(Exit::Sbi));
        }
        System::Sret => {
            hart.retired += 1;
            hart.leave_handler();
            let stops = hart.privilege == Privilege::User
                && bus.note_return_to_program(hart.csrs.scause.cast_signed() < 0);
            return Ok(stops.then_some(Exit::Limit));
        }
        System::Wfi => {
            hart.reset_timer_holds(0);
            hart.tick.handle_idle();
            hart.observe_time(bus.now());
            hart.top_line().is_none().then_some(Exit::Idle)
        }
        System::Pause | System::WrsNto | System::WrsSto => {
            hart.count_pause();
            Some(Exit::Spin)
        }
        System::SfenceVma { rs1, rs2 } => {
            fence_translations(hart, tlb, bus, rs1, rs2);
            None
        }
        System::Csr(csr) => {
            let satp = hart.satp();
            access_csr(hart, bus, csr).ok_or(illegal)?;
            // The new address space may call for another TLB.
            (hart.satp() != satp).then_some(Exit::Limit)
        }
    };
    if Instruction::System(instruction).ends_reservation() {
        hart.end_reservation();
    }
    hart.retire(4);
    Ok(exit)
}

fn fence_translations(hart: &Hart, tlb: &mut Tlb, bus: &mut dyn Bus, rs1: Register, rs2: Register) {
    let [address, asid] = [rs1, rs2].map(|source| (source != Register::ZERO).then(|| hart.get(source)));
    // Later walks are loads, and must not pass the stores to page tables that came before.
    fence(Ordering::SeqCst);
    let (range, asid) =
        (address.map(|address| address..address.wrapping_add(1)), asid.map(|asid| asid as u16));
    tlb.fence(range.clone(), asid);
    bus.note_fence(range, asid);
}

/// `None` if the access is illegal.
fn access_csr(hart: &mut Hart, bus: &dyn Bus, Csr { op, number, rd, rs1, immediate }: Csr) -> Option<()> {
    let writes = op == CsrOp::Write || rs1 != Register::ZERO;
    if writes && is_read_only(number) {
        return None;
    }
    let old = hart.read_csr(number, bus)?;
    if writes {
        let operand = if immediate { rs1.index() as u64 } else { hart.get(rs1) };
        let new = match op {
            CsrOp::Write => operand,
            CsrOp::Set => old | operand,
            CsrOp::Clear => old & !operand,
        };
        hart.write_csr(number, new, bus);
    }
    hart.set(rd, old);
    Some(())
}
