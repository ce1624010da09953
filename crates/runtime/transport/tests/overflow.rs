//! What a lane cannot keep on the heap is kept in the node's pool. The limit is the process's, so this has a file of its own.

use std::sync::Arc;

use spanvm_memory::Pool;
use spanvm_transport::limit_backlogs;
use spanvm_transport::stream::{Feedback, Receiver, Segment, Sender};
use spanvm_units::PAGE_BYTES;

const ALLOWANCE_BYTES: usize = 256 << 10;
const CHUNK_BYTES: usize = 32 << 10;

fn frame(number: usize) -> Vec<u8> {
    (0..number * 97 % 9000).map(|offset| (offset * 31 + number) as u8).collect()
}

fn borrowed_bytes(pool: &Pool) -> usize {
    (pool.usage().ram_pages + pool.usage().spilled_pages) * PAGE_BYTES
}

#[test]
fn backlog_beyond_the_allowance_is_in_the_pool_arrives_intact_and_is_given_back() {
    let pool = Arc::new(Pool::new(100, Some(tempfile::tempfile().unwrap())).unwrap());
    limit_backlogs(ALLOWANCE_BYTES, pool.clone());
    let (mut sender, mut receiver) = (Sender::default(), Receiver::default());
    for burst in 0..3 {
        (0..500).for_each(|number| sender.push(&frame(number)));
        assert!(sender.backlog_bytes() - borrowed_bytes(&pool) <= ALLOWANCE_BYTES + CHUNK_BYTES);
        assert!(pool.usage().spilled_pages > 0);

        let (mut arrived, mut segment) = (Vec::new(), Vec::new());
        while sender.poll_segment(Feedback::default(), false, 5000 + burst, &mut segment) {
            let parsed = Segment::parse(&segment).unwrap();
            receiver.handle_segment(&parsed, |frame| arrived.push(frame.to_vec())).unwrap();
            sender.handle_acknowledgment(receiver.received()).unwrap();
            segment.clear();
        }
        assert!(arrived.into_iter().eq((0..500).map(frame)));
        assert_eq!(borrowed_bytes(&pool), 0);
    }
    (0..500).for_each(|number| sender.push(&frame(number)));
    sender.abandon();
    assert_eq!(borrowed_bytes(&pool), 0);
}
