//! What a pool puts in its file comes back as it was, or else is never seen and the pool stops with the reason.

use std::cell::RefCell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Sender};
use std::thread;

use spanvm_memory::{Frame, Pool, SpillError};
use spanvm_units::PAGE_BYTES;

/// Several times what a small pool keeps in RAM.
const SPILLED: usize = 4000;
const PAGE: u64 = PAGE_BYTES as u64;
/// Pages that are so far apart in the file are in one group.
const SHARDS: u64 = 64;

thread_local!(static STOPS: RefCell<Option<Sender<SpillError>>> = const { RefCell::new(None) });

/// Stands in for the end of the process.
fn stop(error: SpillError) -> ! {
    STOPS.take().expect("no pool should stop").send(error).unwrap();
    loop {
        thread::park();
    }
}

/// Makes `userfaultfd` fail in this thread, as it does in many containers.
#[expect(unsafe_code, reason = "a system call")]
fn forbid_userfaultfd() {
    use libc::*;
    let step = |code: u32, k: u32, jf| sock_filter { code: code as u16, jt: 0, jf, k };
    let mut filter = [
        step(BPF_LD | BPF_W | BPF_ABS, 0, 0),
        step(BPF_JMP | BPF_JEQ | BPF_K, SYS_userfaultfd as u32, 1),
        step(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM as u32, 0),
        step(BPF_RET | BPF_K, SECCOMP_RET_ALLOW, 0),
    ];
    let program = sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: the program outlives the call, which copies it.
    let outcomes = unsafe {
        [
            prctl(PR_SET_NO_NEW_PRIVS, 1u64, 0u64, 0u64, 0u64),
            prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER as u64, &program),
        ]
    };
    assert_eq!(outcomes, [0; 2]);
}

/// Runs a test with `userfaultfd` and without, and returns why it was stopped each time, if it was.
fn on_both_hosts(test: fn()) -> Vec<String> {
    let run = |is_forbidden: bool| {
        let (sender, stops) = mpsc::channel();
        let tester = thread::spawn(move || {
            STOPS.set(Some(sender));
            is_forbidden.then(forbid_userfaultfd);
            test();
        });
        stops.recv().map_err(|_| tester.join().unwrap()).ok()
    };
    [false, true].into_iter().filter_map(run).map(|error| error.to_string()).collect()
}

/// Frames that hold their numbers, from the first page of the file on.
fn spill(file: &File) -> (Pool, Vec<Frame>) {
    let pool = Pool::new(1, Some(file.try_clone().unwrap())).unwrap().stopping_with(stop);
    pool.allocate();
    let numbered = |number| Some(pool.allocate_zeroed()).inspect(|frame| frame.store::<8>(8, number));
    let frames = (0..SPILLED as u64).filter_map(numbered).collect();
    (pool, frames)
}

/// Reads every frame, which also takes the early ones out of RAM.
fn check(frames: &[Frame]) {
    assert!((0..).zip(frames).all(|(number, frame)| frame.load::<8>(8) == number));
}

fn page_of(file: &File, page: u64) -> [u8; PAGE_BYTES] {
    let mut bytes = [0; PAGE_BYTES];
    file.read_exact_at(&mut bytes, page * PAGE).unwrap();
    bytes
}

fn damage_beyond_repair(file: &File, page: u64) {
    [page, page + SHARDS].iter().for_each(|page| file.write_all_at(&[0xff; 64], page * PAGE).unwrap());
}

fn assert_stops(test: fn(), reason: &str) {
    let stops = on_both_hosts(test);
    assert!(stops.len() == 2 && stops.iter().all(|stop| stop.contains(reason)), "{stops:?}");
}

#[test]
fn flipped_bit_is_never_read() {
    let test = || {
        let file = tempfile::tempfile().unwrap();
        let (_pool, frames) = spill(&file);
        file.write_all_at(&[7 ^ 16], 7 * PAGE + 8).unwrap();
        // The same bit, so that the two flips cancel in their group's XOR.
        file.write_all_at(&[(7 + SHARDS as u8) ^ 16], (7 + SHARDS) * PAGE + 8).unwrap();
        check(&frames);
    };
    assert_stops(test, "page 7 of the spill file is damaged");
}

#[test]
fn damage_to_one_page_of_each_group_is_mended_again_and_again() {
    let test = || {
        let file = tempfile::tempfile().unwrap();
        let (pool, mut frames) = spill(&file);
        for round in 0..8 {
            for number in (round..SPILLED).step_by(7) {
                pool.free(frames[number]);
                frames[number] = pool.allocate_zeroed();
                frames[number].store::<8>(8, number as u64);
            }
            check(&frames);
            // Some of these pages are in RAM, and leave it as if the file had them.
            let first_page = (SPILLED - 100 - 500 * round) as u64;
            file.write_all_at(&vec![0xff; (SHARDS * PAGE) as usize], first_page * PAGE).unwrap();
            check(&frames);
            check(&frames);
        }
    };
    assert_eq!(on_both_hosts(test), [""; 0]);
}

#[test]
fn scrub_mends_damage_before_it_adds_up() {
    let test = || {
        let file = tempfile::tempfile().unwrap();
        let (pool, frames) = spill(&file);
        for (page, may_stop) in [(7, true), (7 + SHARDS, false), (7 + 2 * SHARDS, true)] {
            file.write_all_at(&[0xff; 64], page * PAGE).unwrap();
            pool.scrub(0, SPILLED, || may_stop);
        }
        check(&frames);
    };
    assert_eq!(on_both_hosts(test), [""; 0]);
}

#[test]
fn scrub_finds_damage_that_nothing_reads_and_stops_only_if_it_may() {
    let test = || {
        let file = tempfile::tempfile().unwrap();
        let (pool, _frames) = spill(&file);
        let scrub_all = |may_stop| {
            let next = |&page: &usize| Some(pool.scrub(page, 100, || may_stop)).filter(|&next| next > 0);
            std::iter::successors(Some(0), next).count()
        };
        scrub_all(true);
        damage_beyond_repair(&file, 707);
        scrub_all(false);
        damage_beyond_repair(&file, 507);
        scrub_all(true);
    };
    assert_stops(test, "page 507 of the spill file is damaged");
}

#[test]
fn write_that_the_disk_lost_is_noticed_even_by_a_store() {
    let test = || {
        let file = tempfile::tempfile().unwrap();
        let (_pool, frames) = spill(&file);
        let old = [7, 7 + SHARDS].map(|page| (page, page_of(&file, page)));
        old.iter().for_each(|&(page, _)| frames[page as usize].store::<8>(16, 1));
        check(&frames);
        old.iter().for_each(|(page, bytes)| file.write_all_at(bytes, page * PAGE).unwrap());
        frames[7].store::<1>(0, 1);
    };
    assert_stops(test, "page 7 of the spill file is damaged");
}

#[test]
fn page_that_cannot_be_read_stops_the_pool_and_is_no_signal() {
    let test = || {
        let file = tempfile::tempfile().unwrap();
        let (_pool, frames) = spill(&file);
        file.set_len(7 * PAGE).unwrap();
        assert_eq!(frames[7].load::<8>(8), 7);
    };
    assert_stops(test, "page 7 of the spill file cannot be read");
}

#[test]
#[expect(unsafe_code, reason = "a system call")]
fn page_that_cannot_be_written_stops_the_pool() {
    use std::os::fd::{AsRawFd, FromRawFd};
    let test = || {
        // SAFETY: the descriptor is new.
        let file =
            unsafe { File::from_raw_fd(libc::memfd_create(c"spill".as_ptr(), libc::MFD_ALLOW_SEALING)) };
        let (_pool, frames) = spill(&file);
        // SAFETY: a plain system call on a descriptor that is open.
        assert_eq!(unsafe { libc::fcntl(file.as_raw_fd(), libc::F_ADD_SEALS, libc::F_SEAL_WRITE) }, 0);
        check(&frames);
    };
    assert_stops(test, "cannot be written");
}

#[test]
fn damage_to_a_free_frame_harms_nothing() {
    let test = || {
        let file = tempfile::tempfile().unwrap();
        let (pool, frames) = spill(&file);
        pool.free(frames[7]);
        damage_beyond_repair(&file, 7);
        assert!(pool.allocate_zeroed().is_blank());
    };
    assert_eq!(on_both_hosts(test), [""; 0]);
}

#[test]
fn damage_to_frames_that_were_freed_in_ram_harms_nothing() {
    let test = || {
        let file = tempfile::tempfile().unwrap();
        let (pool, frames) = spill(&file);
        let (kept, freed) = frames.split_at(SPILLED - 500);
        freed.iter().for_each(|&frame| pool.free(frame));
        check(kept);
        file.write_all_at(&vec![0xff; freed.len() * PAGE_BYTES], kept.len() as u64 * PAGE).unwrap();
        assert!(freed.iter().all(|_| pool.allocate_zeroed().is_blank()));
        check(kept);
    };
    assert_eq!(on_both_hosts(test), [""; 0]);
}

/// Its group needs a free frame to mend any other, so a node that could not mend one should stop while it can be spared.
#[test]
fn scrub_treats_a_free_frame_like_any_other() {
    let test = || {
        let file = tempfile::tempfile().unwrap();
        let (pool, frames) = spill(&file);
        [7, 7 + SHARDS, 7 + 2 * SHARDS].iter().for_each(|&page| pool.free(frames[page as usize]));
        file.write_all_at(&[0xff; 64], 7 * PAGE).unwrap();
        pool.scrub(0, SPILLED, || true);
        file.write_all_at(&[0xff; 64], (7 + 3 * SHARDS) * PAGE).unwrap();
        assert_eq!(frames[7 + 3 * SHARDS as usize].load::<8>(8), 7 + 3 * SHARDS);
        damage_beyond_repair(&file, 7 + SHARDS);
        pool.scrub(0, SPILLED, || true);
    };
    assert_stops(test, "page 71 of the spill file is damaged");
}

/// The XOR of two pages that end with their own CRC changes no CRC, so a CRC would pass what this parity yields.
#[test]
fn parity_that_has_lost_free_frames_is_not_trusted() {
    let test = || {
        let file = tempfile::tempfile().unwrap();
        let (pool, frames) = spill(&file);
        let lost = [7, 7 + SHARDS as usize].map(|page| frames[page]);
        for frame in lost {
            let crc = crc32fast::hash(&frame.to_bytes()[..PAGE_BYTES - 4]);
            frame.store::<4>(PAGE_BYTES - 4, crc.into());
        }
        check(&frames);
        lost.iter().for_each(|&frame| pool.free(frame));
        damage_beyond_repair(&file, 7);
        assert!(lost.iter().all(|_| pool.allocate_zeroed().is_blank()));
        let page = 7 + 2 * SHARDS;
        file.write_all_at(&[0xff; 64], page * PAGE).unwrap();
        assert_eq!(frames[page as usize].load::<8>(8), page);
    };
    assert_stops(test, "page 135 of the spill file is damaged");
}

#[test]
fn outdated_page_is_noticed_even_if_each_version_holds_its_own_crc() {
    let test = || {
        let file = tempfile::tempfile().unwrap();
        let (_pool, frames) = spill(&file);
        let [old, new] = [1, 2].map(|version| {
            frames[7].store::<8>(16, version);
            let crc = crc32fast::hash(&frames[7].to_bytes()[..PAGE_BYTES - 4]);
            frames[7].store::<4>(PAGE_BYTES - 4, crc.into());
            frames[7].to_bytes()
        });
        check(&frames);
        file.write_all_at(&old, 7 * PAGE).unwrap();
        assert!(frames[7].to_bytes() == new);
    };
    assert_eq!(on_both_hosts(test), [""; 0]);
}

#[test]
fn one_page_that_cannot_be_read_is_worked_out() {
    let test = || {
        let file = tempfile::tempfile().unwrap();
        let (_pool, frames) = spill(&file);
        check(&frames[..SPILLED / 2]);
        file.set_len((SPILLED as u64 - 1) * PAGE).unwrap();
        check(&frames);
    };
    assert_eq!(on_both_hosts(test), [""; 0]);
}

#[test]
fn no_store_is_lost_while_frames_come_and_go() {
    const THREADS: u64 = 4;
    const STEPS: u64 = 10_000;
    let test = || {
        let (_pool, frames) = spill(&tempfile::tempfile().unwrap());
        let count = |thread: u64| {
            for step in 0..STEPS {
                // The first frame is written all the time, and so is evicted in mid-use.
                for frame in [frames[((step * (thread + 1) * 997) % SPILLED as u64) as usize]]
                    .into_iter()
                    .chain([frames[0]; 20])
                {
                    let offset = 64 + 8 * thread as usize;
                    frame.store::<8>(offset, frame.load::<8>(offset) + 1);
                }
            }
        };
        thread::scope(|scope| (0..THREADS).for_each(|thread| drop(scope.spawn(move || count(thread)))));
        let total = |thread: usize| frames.iter().map(|frame| frame.load::<8>(64 + 8 * thread)).sum::<u64>();
        assert!((0..THREADS as usize).all(|thread| total(thread) == 21 * STEPS));
        check(&frames);
    };
    assert_eq!(on_both_hosts(test), [""; 0]);
}

#[test]
fn free_frames_give_their_blocks_back_and_the_rest_can_still_be_mended() {
    let stops = on_both_hosts(|| {
        let file = tempfile::tempfile_in("/dev/shm").unwrap();
        let (pool, mut frames) = spill(&file);
        let freed = || (0..SPILLED).filter(|number| number % 3 != 0);
        freed().for_each(|number| pool.free(frames[number]));
        while pool.retire_frames_beyond(0).unwrap() {}
        let (spill_file, kept) = (pool.spill_file().unwrap(), SPILLED.div_ceil(3));
        assert_eq!((spill_file.held_bytes(), pool.usage().spilled_pages), (kept as u64 * PAGE, kept));
        spill_file.reserve(SPILLED as u64 * PAGE).unwrap();
        assert_eq!(spill_file.held_bytes(), SPILLED as u64 * PAGE);
        for number in freed() {
            frames[number] = pool.allocate_zeroed();
            frames[number].store::<8>(8, number as u64);
        }
        file.write_all_at(b"damage", 3 * PAGE).unwrap();
        (0..2).for_each(|_| check(&frames));
    });
    assert!(stops.is_empty(), "{stops:?}");
}
