//! vCPUs that run one instruction at a time, while the test carries their messages.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;

use spanvm_board::sbi::{self, Fence, HartSet};
use spanvm_board::{LINE_CHANGES_PER_RECEIPT, MOST_UNHEARD_LINE_CHANGES, Request};
use spanvm_cpu::{Bus, Exit, Lookup, Tlb};
use spanvm_memory::Frame;
use spanvm_units::{Access, GuestTime, PageNumber, RAM_BASE, VcpuId};
use spanvm_vcpu::{Action, Payload, Vcpu, VcpuMessage, most_queued_runs};

const VCPUS: usize = 3;
const TARGET: u16 = 1;
const TARGETS_FILE: u64 = 0x2800_1000;
const OTHERS_FILE: u64 = 0x2800_2000;
/// How many unlike interrupts a sender can queue at one target before it is throttled.
const ROOM: usize = 4096;

const ECALL: u32 = 0x0000_0073;
/// `sw a1, 0(a0)`
const STORE: u32 = 0x00b5_2023;
/// `csrw siselect, a0`
const SELECT: u32 = 0x1505_1073;
/// `csrw sireg, a0`
const WRITE_SELECTED: u32 = 0x1515_1073;
/// `csrrw a0, stopei, zero`
const CLAIM: u32 = 0x15c0_1573;

struct OnePage(Frame);

impl Bus for OnePage {
    fn frame(&mut self, _: PageNumber, _: Access) -> Lookup {
        Lookup::Present(self.0)
    }

    fn now(&self) -> GuestTime {
        GuestTime(0)
    }
}

struct Rig {
    vcpu: Vcpu,
    bus: OnePage,
    vcpus: usize,
    flooded: usize,
    has_lane_room: bool,
    out: Vec<Action>,
}

impl Rig {
    fn new(id: u16) -> Self {
        let mut rig = Self {
            vcpu: Vcpu::new(VcpuId(id)),
            bus: OnePage(Frame::leak()),
            vcpus: VCPUS,
            flooded: 0,
            has_lane_room: true,
            out: Vec::new(),
        };
        rig.vcpu.start(RAM_BASE, 0);
        assert!(rig.execute(SELECT, &[0xc0]) && rig.execute(WRITE_SELECTED, &[u64::MAX]));
        rig
    }

    /// Runs an instruction, with arguments from `a0` on, and says whether it completed.
    fn execute(&mut self, instruction: u32, arguments: &[u64]) -> bool {
        let Self { vcpu, bus, vcpus, has_lane_room, out, .. } = self;
        bus.0.store::<4>(0, instruction.into());
        vcpu.hart.pc = RAM_BASE;
        vcpu.hart.x[10..10 + arguments.len()].copy_from_slice(arguments);
        match spanvm_cpu::run(&mut vcpu.hart, &mut Tlb::new(), bus, 1, &AtomicBool::new(false)) {
            Exit::Device(access) => vcpu.handle_device_access(access, *vcpus, |_| *has_lane_room, out),
            Exit::Sbi => vcpu.handle_sbi_call(*vcpus, |_| *has_lane_room, out),
            exit => assert_eq!(exit, Exit::Limit),
        }
        vcpu.handle_progress(out);
        vcpu.hart.pc == RAM_BASE + 4
    }

    fn call(&mut self, extension: &[u8; 4], function: u64, [a0, a1, a2]: [u64; 3]) -> bool {
        self.execute(ECALL, &[a0, a1, a2, 0, 0, 0, function, u32::from_be_bytes(*extension).into()])
    }

    fn send(&mut self, vector: u64) -> bool {
        self.execute(STORE, &[TARGETS_FILE, vector])
    }

    /// Sends unlike interrupts to a vCPU's file until one must wait, and says how many went.
    fn flood(&mut self, file: u64) -> usize {
        let before = self.flooded;
        while self.execute(STORE, &[file, 1 + self.flooded as u64 % 2]) {
            self.flooded += 1;
        }
        self.flooded - before
    }

    fn claim(&mut self) -> Option<u64> {
        assert!(self.execute(CLAIM, &[]));
        Some(self.vcpu.hart.x[10] >> 16).filter(|&vector| vector != 0)
    }

    fn take(&mut self, payload: Payload) {
        self.vcpu.handle_message(payload, &mut self.out);
    }

    fn deliver_to(&mut self, other: &mut Self) {
        for action in self.out.drain(..) {
            let Action::Send(VcpuMessage::ToVcpu(to, payload)) = action else {
                panic!("{action:?} is no payload")
            };
            assert_eq!(to, other.vcpu.hart.id());
            other.take(payload);
        }
    }

    fn save_and_restore(&mut self) {
        self.vcpu = postcard::from_bytes(&postcard::to_stdvec(&self.vcpu).unwrap()).unwrap();
    }
}

#[test]
fn a_flood_is_throttled_and_still_arrives_whole_and_in_order_across_checkpoints() {
    let (mut sender, mut target) = (Rig::new(0), Rig::new(TARGET));
    let flood: Vec<u64> = (1..64).cycle().take(5 * ROOM).collect();
    let (mut unsent, mut taken, mut stalls) = (VecDeque::from(flood.clone()), Vec::new(), 0);
    while !unsent.is_empty() {
        while unsent.pop_front_if(|&mut vector| sender.send(vector)).is_some() {
            sender.deliver_to(&mut target);
            target.deliver_to(&mut sender);
            assert!(target.vcpu.hart.interrupts.backlog(VcpuId(0)) <= ROOM);
        }
        assert_eq!(sender.out, [], "a send that must be repeated has sent something");
        stalls += 1;
        sender.save_and_restore();
        target.save_and_restore();
        taken.extend((0..500).map(|_| target.claim().expect("a sender is throttled with nothing queued")));
        target.deliver_to(&mut sender);
    }
    taken.extend(std::iter::from_fn(|| target.claim()));
    assert!(taken == flood && stalls > 10);
}

#[test]
fn repeats_of_one_interrupt_are_counted_and_never_throttled() {
    let (mut sender, mut target) = (Rig::new(0), Rig::new(TARGET));
    assert!((0..2 * ROOM).all(|_| sender.send(7)));
    sender.deliver_to(&mut target);
    assert_eq!(target.out, []);
    assert_eq!(std::iter::from_fn(|| target.claim()).count(), 2 * ROOM);
}

#[test]
fn flood_from_every_vcpu_is_bounded_however_late_its_messages_come() {
    const SENDERS: u16 = 200;
    let (vcpus, mut target) = (usize::from(SENDERS) + 2, Rig::new(TARGET));
    let mut senders: Vec<Rig> = (2..2 + SENDERS).map(|id| Rig { vcpus, ..Rig::new(id) }).collect();
    let mut sent = 0;
    loop {
        let more: usize = senders.iter_mut().map(|sender| sender.flood(TARGETS_FILE)).sum();
        sent += more;
        for sender in &mut senders {
            sender.deliver_to(&mut target);
            target.deliver_to(sender);
        }
        assert!(target.vcpu.hart.interrupts.total_backlog() <= most_queued_runs(vcpus));
        if more == 0 {
            break;
        }
    }
    assert_eq!(std::iter::from_fn(|| target.claim()).count(), sent);
    assert_eq!(target.out.len(), SENDERS.into(), "each sender must be let go on");
}

#[test]
fn sender_whose_interrupts_are_taken_is_not_blocked_by_a_masked_flood() {
    let (mut flooder, mut sender, mut target) = (Rig::new(0), Rig::new(2), Rig::new(TARGET));
    assert!(target.execute(WRITE_SELECTED, &[0b11000]));
    while flooder.flood(TARGETS_FILE) > 0 {
        flooder.deliver_to(&mut target);
        target.deliver_to(&mut flooder);
    }
    for vector in [3, 4].into_iter().cycle().take(ROOM) {
        assert!(sender.send(vector));
        sender.deliver_to(&mut target);
        assert_eq!(target.claim(), Some(vector));
        target.deliver_to(&mut sender);
    }
}

#[test]
fn only_the_target_that_was_asked_can_grant_room() {
    let mut sender = Rig::new(0);
    sender.flood(TARGETS_FILE);
    assert!(sender.execute(STORE, &[OTHERS_FILE, 7]), "a full target has blocked another");
    sender.take(Payload::RoomGranted { by: VcpuId(2) });
    assert!(
        !sender.send(7) && !sender.vcpu.poll_runnable(|| GuestTime(0)),
        "it must sleep until there is room"
    );
    sender.take(Payload::RoomGranted { by: VcpuId(TARGET) });
    assert!(sender.vcpu.poll_runnable(|| GuestTime(0)) && sender.send(7));
}

#[test]
fn an_ipi_to_several_goes_to_all_or_is_repeated_with_none_sent() {
    let mut sender = Rig::new(0);
    let send = |sender: &mut Rig| (sender.call(b"\0sPI", 0, [0b110, 0, 0]), sender.out.len());
    sender.flood(OTHERS_FILE);
    sender.out.clear();
    assert_eq!(send(&mut sender), (false, 0));
    sender.take(Payload::RoomGranted { by: VcpuId(2) });
    sender.has_lane_room = false;
    assert_eq!(send(&mut sender), (false, 0));
    assert_eq!(sender.vcpu.hart.x[10], 0b110, "the call's arguments must be there for the next try");
    sender.has_lane_room = true;
    assert_eq!(send(&mut sender), (true, 2));
}

#[test]
fn a_remote_fence_is_saved_as_done_since_a_rollback_empties_every_tlb() {
    let mut sender = Rig::new(0);
    assert!(sender.call(b"RFNC", 0, [0b110, 0, 0]));
    assert_eq!(sender.out, [Action::Fence(HartSet::Mask { base: 0, mask: 0b110 }, Fence::Instructions)]);
    sender.save_and_restore();
    assert!(sender.vcpu.poll_runnable(|| GuestTime(0)));
}

#[test]
fn a_device_access_holds_fences_up_until_its_reply() {
    let mut rig = Rig::new(0);
    assert!(!rig.execute(STORE, &[0x1000_0000, 0]));
    rig.save_and_restore();
    assert!(rig.vcpu.is_accessing_device() && !rig.vcpu.poll_runnable(|| GuestTime(0)));
    rig.take(Payload::BoardReply(Ok(0)));
    assert!(!rig.vcpu.is_accessing_device() && rig.vcpu.hart.pc == RAM_BASE + 4);
}

#[test]
fn of_two_starts_only_the_first_succeeds() {
    let (mut starter, mut target) = (Rig::new(0), Rig::new(TARGET));
    target.vcpu = Vcpu::new(VcpuId(TARGET));
    for (pc, error) in [(RAM_BASE + 64, sbi::SUCCESS), (RAM_BASE + 128, sbi::ERR_ALREADY_AVAILABLE)] {
        assert!(!starter.call(b"\0HSM", 0, [TARGET.into(), pc, 0]));
        starter.deliver_to(&mut target);
        target.deliver_to(&mut starter);
        assert_eq!((starter.vcpu.hart.x[10] as i64, target.vcpu.hart.pc), (error, RAM_BASE + 64));
    }
}

#[test]
fn idle_vcpu_wakes_to_confirm_line_changes_before_its_line_can_go_stale() {
    let mut rig = Rig::new(0);
    rig.vcpu.handle_idle();
    for change in 0..MOST_UNHEARD_LINE_CHANGES {
        assert!(!rig.vcpu.poll_runnable(|| GuestTime(0)));
        rig.take(Payload::ExternalLine(change % 2 == 0));
    }
    assert!(rig.vcpu.poll_runnable(|| GuestTime(0)) && rig.execute(CLAIM, &[]));
    let receipt = Action::Send(VcpuMessage::ToDevices(VcpuId(0), Request::LineReceipt));
    assert_eq!(rig.out, vec![receipt; (MOST_UNHEARD_LINE_CHANGES / LINE_CHANGES_PER_RECEIPT).into()]);
}
