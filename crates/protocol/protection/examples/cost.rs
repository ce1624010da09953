//! What protecting one written page costs, in time, traffic and memory, for writes of three densities.

use std::sync::Arc;
use std::time::Instant;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_membership::{Member, Shape, Stripe, first_view};
use spanvm_memory::{LineFrame, LogFile, PageBytes, Pool, prefetch};
use spanvm_protection::{Action, HomeStore, Piece, Shard};
use spanvm_units::{Epoch, Medium, NodeId, PAGE_BYTES, PageNumber, SlabId, StripeId, Tolerance};

/// Too many for the host's caches.
const PAGES: u32 = 16_384;
const SHAPE: Shape = Shape {
    vcpus: 1,
    ram_pages: PAGES,
    slab_pages: PAGES,
    protect: true,
    interpret: false,
    disk_pages: 0,
    allows_hub: true,
    tolerance: Tolerance::ONE_LOSS,
};
const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const EPOCHS: u64 = 7;

fn main() {
    println!(
        "for each page, in the best of {EPOCHS} epochs: ns to take back, stage, receive, commit; bytes sent, held"
    );
    measure("one 8-byte store", |page, rng| {
        rng.fill(&mut page.as_chunks_mut::<8>().0[rng.clone().random_range(0..512)])
    });
    measure("200 byte stores", |page, rng| {
        (0..200).for_each(|_| page[rng.random_range(0..PAGE_BYTES)] = rng.random())
    });
    measure("the whole page", |page, rng| rng.fill(&mut page[..]));
    measure_lines();
    println!(
        "\nfor each random word, with any compaction: ns of CPU time for a second parity's holder to receive and commit it"
    );
    [Medium::Ram, Medium::Disk].into_iter().for_each(measure_second_parity);
}

fn measure_second_parity(medium: Medium) {
    const UPDATES: usize = 1 << 17;
    const ROUNDS: usize = 400;
    let logs =
        LogFile::start(tempfile::tempfile().expect("there is a disk"), 4 << 20).expect("a thread starts");
    let pool =
        Arc::new(Pool::new(5 * PAGES as usize, None).expect("the host has the memory").logging_to(logs));
    let ([mut home, _, mut holder], mut rng) =
        (home_stores(&pool, Some(medium)), ChaCha8Rng::seed_from_u64(0));
    for _ in 0..UPDATES {
        let (page, at) = (PageNumber(rng.random_range(0..PAGES)), rng.random_range(0..512) * 8);
        let mut line = LineFrame::containing(home.frame_to_read(page), at).to_bytes();
        line.as_chunks_mut().0[at / 8 % 8] = rng.random::<[u8; 8]>();
        home.take_back_line(page.line_at(at), Epoch(1), &line);
    }
    let (wire, before) = (stage(&mut home, NODES[2]), cpu_nanos());
    for _ in 0..ROUNDS {
        wire.iter().for_each(|bytes| receive(&mut holder, bytes));
        commit(&mut home, &mut holder);
        pool.logs().wait_for_disk();
    }
    println!("{:18} {:5}", format!("{medium:?}"), (cpu_nanos() - before) / (UPDATES * ROUNDS));
}

/// What all threads have taken so far.
fn cpu_nanos() -> usize {
    let of = |thread: std::fs::DirEntry| -> Option<usize> {
        std::fs::read_to_string(thread.path().join("schedstat")).ok()?.split(' ').next()?.parse().ok()
    };
    std::fs::read_dir("/proc/self/task").expect("this is Linux").flatten().filter_map(of).sum()
}

/// Random 8-byte updates that come back by the line, each in a batch whose lines the home has just read.
fn measure_lines() {
    const UPDATES: usize = 1 << 17;
    let pool = Arc::new(Pool::new(5 * PAGES as usize, None).expect("the host has the memory"));
    let [mut home, mut holder, _] = home_stores(&pool, None);
    let (mut rng, mut best, mut sent) = (ChaCha8Rng::seed_from_u64(0), [u128::MAX; 4], 0);
    for epoch in (1..=EPOCHS).map(Epoch) {
        let mut place =
            || (PageNumber(rng.random_range(0..PAGES)), rng.random_range(0..512) * 8, rng.random());
        let (updates, mut wire): (Vec<(PageNumber, usize, [u8; 8])>, _) =
            ((0..UPDATES).map(|_| place()).collect(), Vec::new());
        let mut time = |step: usize, work: &mut dyn FnMut()| {
            let start = Instant::now();
            work();
            best[step] = best[step].min(start.elapsed().as_nanos() / UPDATES as u128);
        };
        time(0, &mut || {
            for batch in updates.chunks(32) {
                batch
                    .iter()
                    .for_each(|&(page, at, _)| prefetch(home.frame_to_read(page).as_ptr().addr() + at));
                for &(page, at, word) in batch {
                    let mut line = LineFrame::containing(home.frame_to_read(page), at).to_bytes();
                    line.as_chunks_mut().0[at / 8 % 8] = word;
                    home.take_back_line(page.line_at(at), epoch, &line);
                }
            }
        });
        time(1, &mut || wire = stage(&mut home, NODES[1]));
        time(2, &mut || wire.iter().for_each(|bytes| receive(&mut holder, bytes)));
        sent = wire.iter().map(Vec::len).sum::<usize>() / UPDATES;
        time(3, &mut || commit(&mut home, &mut holder));
    }
    println!("{:18} {best:5?} {sent:5}", "8 bytes of a line");
}

fn commit(home: &mut HomeStore, holder: &mut HomeStore) {
    home.commit();
    holder.commit();
    holder.update_parity(Piece::WHOLE);
}

fn measure(name: &str, write: fn(&mut PageBytes, &mut ChaCha8Rng)) {
    let pool = Arc::new(Pool::new(5 * PAGES as usize, None).expect("the host has the memory"));
    let [mut home, mut holder, _] = home_stores(&pool, None);
    let (mut rng, mut pages) = (ChaCha8Rng::seed_from_u64(0), vec![[0; PAGE_BYTES]; PAGES as usize]);
    let (mut best, mut sent, mut held) = ([u128::MAX; 4], 0, 0);
    for epoch in (1..=EPOCHS).map(Epoch) {
        pages.iter_mut().for_each(|page| write(page, &mut rng));
        let (mut wire, before) = (Vec::new(), pool.usage().ram_pages);
        let mut time = |step: usize, work: &mut dyn FnMut()| {
            let start = Instant::now();
            work();
            // The first epoch finds no frames.
            if epoch > Epoch(1) {
                best[step] = best[step].min(start.elapsed().as_nanos() / u128::from(PAGES));
            }
        };
        time(0, &mut || {
            (0..).zip(&pages).for_each(|(page, bytes)| home.take_back(PageNumber(page), epoch, bytes))
        });
        time(1, &mut || wire = stage(&mut home, NODES[1]));
        time(2, &mut || wire.iter().for_each(|bytes| receive(&mut holder, bytes)));
        sent = wire.iter().map(Vec::len).sum::<usize>() / PAGES as usize;
        held = (pool.usage().ram_pages - before) * PAGE_BYTES / PAGES as usize;
        time(3, &mut || commit(&mut home, &mut holder));
    }
    println!("{name:18} {best:5?} {sent:5} {held:5}");
}

/// A home, its mirror, and the holder of any second parity.
fn home_stores(pool: &Arc<Pool>, second_parity: Option<Medium>) -> [HomeStore; 3] {
    let shape = Shape { tolerance: Tolerance { second_parity, ..SHAPE.tolerance }, ..SHAPE };
    let member = |id| Member {
        id,
        address: ([127, 0, 0, 1], 0).into(),
        pid: 0,
        budget_pages: 4 * PAGES,
        spill_pages: u32::MAX,
        file_system: 0,
    };
    let mut view = first_view(shape, NODES.map(member).into()).expect("it fits");
    view.stripes = vec![Stripe {
        gaps: 0,
        id: StripeId(0),
        slabs: vec![SlabId(0)],
        holder: NODES[1],
        second_holder: second_parity.map(|_| NODES[2]),
        seeded: true,
    }];
    NODES.map(|id| {
        let mut home_store = HomeStore::new(id, shape, Shard { number: 0, count: 1 }, pool.clone());
        home_store.enter_view(&view, &mut Vec::new());
        home_store
    })
}

fn stage(home: &mut HomeStore, holder: NodeId) -> Vec<Vec<u8>> {
    let mut actions = Vec::new();
    home.stage(&mut actions);
    let encode = |action| match action {
        Action::Send(to, page, message) if to == holder => postcard::to_stdvec(&(page, message)).ok(),
        _ => None,
    };
    actions.into_iter().filter_map(encode).collect()
}

fn receive(holder: &mut HomeStore, bytes: &[u8]) {
    let (page, message) = postcard::from_bytes(bytes).expect("it was just encoded");
    holder.handle_message(page, message, &mut Vec::new()).expect("it is sound");
}
