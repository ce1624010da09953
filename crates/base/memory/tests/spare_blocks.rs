//! The allocator that keeps large blocks. It is one test, since the list is the whole process's.

use spanvm_memory::{SpareBlocks, keep_spare_blocks};

#[global_allocator]
static ALLOCATOR: SpareBlocks = SpareBlocks;

#[test]
fn blocks_are_used_again_and_keep_or_lose_their_bytes_as_any_others() {
    keep_spare_blocks(8 << 20);
    let first = vec![7u8; 1_000_000];
    let address = first.as_ptr();
    drop(first);
    let second = vec![0u8; 1_010_000];
    assert!(second.as_ptr() == address && second.iter().all(|&byte| byte == 0));

    let churn = |seed: usize| {
        let mut held = vec![Vec::<u8>::new(); 8];
        for step in 0..200 {
            let (block, mark) = (&mut held[step % 8], (seed * 8 + step % 8) as u8);
            block.resize([0, 1000, 262_144, 300_000, 1 << 20, 3 << 20, 17 << 20][(step + seed) % 7], mark);
            block.shrink_to_fit();
            assert!(block.iter().step_by(999).chain(block.last()).all(|&byte| byte == mark));
        }
    };
    std::thread::scope(|scope| (0..3).for_each(|seed| _ = scope.spawn(move || churn(seed))));
}
