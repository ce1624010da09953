//! An experiment: how often would a cache of pages miss, and how often one of lines?
//!
//! Every access that the interpreter makes, on a single node, goes to clock caches of both kinds and of several
//! sizes. A first touch is not a miss. The totals go to the file that `SPANVM_CACHE_MODEL` names.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;

const SIZES_MIB: [usize; 6] = [8, 16, 32, 64, 128, 256];
const SPAN_BYTES: usize = 2 << 30;
/// A block's state has a bit for each cache that has it, one for each in which it is marked as used, and this.
const TOUCHED: u16 = 1 << 12;
const SETTLED: u16 = 2 * TOUCHED - 1;

struct Model {
    block_bits: u32,
    states: Box<[AtomicU16]>,
    caches: Mutex<[Cache; 6]>,
}

#[derive(Default)]
struct Cache {
    blocks: Vec<u32>,
    hand: usize,
    misses: u64,
}

static MODELS: LazyLock<[Model; 2]> = LazyLock::new(|| {
    std::thread::spawn(report);
    [12, 6].map(|block_bits| Model {
        block_bits,
        states: (0..SPAN_BYTES >> block_bits).map(|_| 0.into()).collect(),
        caches: Mutex::default(),
    })
});

#[inline(always)]
pub(crate) fn touch(address: usize) {
    for model in &*MODELS {
        let block = address % SPAN_BYTES >> model.block_bits;
        if model.states[block].load(Relaxed) != SETTLED {
            model.touch(block);
        }
    }
}

impl Model {
    #[cold]
    fn touch(&self, block: usize) {
        let mut caches = self.caches.lock();
        let state = self.states[block].load(Relaxed);
        for (number, cache) in caches.iter_mut().enumerate().filter(|(number, _)| state >> number & 1 == 0) {
            cache.misses += u64::from(state & TOUCHED != 0);
            if cache.blocks.len() < SIZES_MIB[number] << 20 >> self.block_bits {
                cache.blocks.push(block as u32);
                continue;
            }
            let (present, used) = (1 << number, 1 << (number + 6));
            loop {
                cache.hand = (cache.hand + 1) % cache.blocks.len();
                let victim = &self.states[cache.blocks[cache.hand] as usize];
                let state = victim.load(Relaxed);
                victim.store(state & if state & used == 0 { !present } else { !used }, Relaxed);
                if state & used == 0 {
                    break cache.blocks[cache.hand] = block as u32;
                }
            }
        }
        self.states[block].store(SETTLED, Relaxed);
    }
}

fn report() {
    let Some(path) = std::env::var_os("SPANVM_CACHE_MODEL") else { return };
    loop {
        std::thread::sleep(Duration::from_millis(200));
        let [pages, lines] =
            MODELS.each_ref().map(|model| model.caches.lock().each_ref().map(|cache| cache.misses));
        let _ = std::fs::write(&path, format!("MiB {SIZES_MIB:?}\npages {pages:?}\nlines {lines:?}\n"));
    }
}
