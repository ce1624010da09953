//! What protecting one written page costs, in time, traffic and memory, for writes of three densities.

use std::sync::Arc;
use std::time::Instant;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_membership::{Member, Shape, Stripe, first_view};
use spanvm_memory::{LineFrame, PageBytes, Pool, prefetch};
use spanvm_protection::{Action, HomeStore, Piece, Shard};
use spanvm_units::{Epoch, NodeId, PAGE_BYTES, PageNumber, SlabId, StripeId, Tolerance};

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
    tolerance: Tolerance::OneLoss,
};
const NODES: [NodeId; 2] = [NodeId(1), NodeId(2)];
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
}

/// Random 8-byte updates that come back by the line, each in a batch whose lines the home has just read.
fn measure_lines() {
    const UPDATES: usize = 1 << 17;
    let pool = Arc::new(Pool::new(5 * PAGES as usize, None).expect("the host has the memory"));
    let [mut home, mut holder] = home_stores(&pool);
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
        time(1, &mut || wire = stage(&mut home));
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
    let [mut home, mut holder] = home_stores(&pool);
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
        time(1, &mut || wire = stage(&mut home));
        time(2, &mut || wire.iter().for_each(|bytes| receive(&mut holder, bytes)));
        sent = wire.iter().map(Vec::len).sum::<usize>() / PAGES as usize;
        held = (pool.usage().ram_pages - before) * PAGE_BYTES / PAGES as usize;
        time(3, &mut || commit(&mut home, &mut holder));
    }
    println!("{name:18} {best:5?} {sent:5} {held:5}");
}

/// A home, and its mirror.
fn home_stores(pool: &Arc<Pool>) -> [HomeStore; 2] {
    let member = |id| Member {
        id,
        address: ([127, 0, 0, 1], 0).into(),
        pid: 0,
        budget_pages: 4 * PAGES,
        spill_pages: u32::MAX,
        file_system: 0,
    };
    let mut view = first_view(SHAPE, NODES.map(member).into()).expect("it fits");
    view.stripes = vec![Stripe {
        id: StripeId(0),
        slabs: vec![SlabId(0)],
        holder: NODES[1],
        second_holder: None,
        seeded: true,
    }];
    NODES.map(|id| {
        let mut home_store = HomeStore::new(id, SHAPE, Shard { number: 0, count: 1 }, pool.clone());
        home_store.enter_view(&view, &mut Vec::new());
        home_store
    })
}

fn stage(home: &mut HomeStore) -> Vec<Vec<u8>> {
    let mut actions = Vec::new();
    home.stage(&mut actions);
    let encode = |action| match action {
        Action::Send(_, page, message) => postcard::to_stdvec(&(page, message)).ok(),
        Action::Found(_) => None,
    };
    actions.into_iter().filter_map(encode).collect()
}

fn receive(holder: &mut HomeStore, bytes: &[u8]) {
    let (page, message) = postcard::from_bytes(bytes).expect("it was just encoded");
    holder.handle_message(page, message, &mut Vec::new()).expect("it is sound");
}
