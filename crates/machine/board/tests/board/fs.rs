//! The virtio file system device.

use spanvm_board::{FsRequest, MAX_FS_REQUEST_BYTES};

use crate::rig::*;

fn requests(rig: &Rig) -> Vec<FsRequest> {
    rig.board.fs_requests(0).cloned().collect()
}

#[test]
fn request_leaves_with_no_commit_and_stays_until_its_first_reply() {
    for mut rig in Rig::in_all_weathers() {
        let [mut queue] = start(&mut rig, FS, [1]);
        let (before, question, answer) = (rig.board.mark(), noise(0, 80), noise(1, 9016));
        queue.send(&mut rig, &[&question[..40], &question[40..]], &[16, 9000]);
        assert_eq!(rig.board.mark(), before);
        rig.board = restored(&rig.board);
        assert_eq!(requests(&rig), [FsRequest { id: 0, bytes: question.into(), reply_room: 9016 }]);
        assert!(queue.reap(&mut rig).is_none());

        rig.board.handle_fs_reply(0, answer.clone());
        rig.board.handle_fs_reply(0, noise(2, 9016));
        rig.settle();
        assert!(queue.reap(&mut rig).unwrap().bytes == answer);
        assert!(queue.reap(&mut rig).is_none() && requests(&rig).is_empty());
    }
}

#[test]
fn requests_beyond_the_bound_wait_in_the_guest() {
    let mut rig = Rig::new(1);
    let [mut queue] = start(&mut rig, FS, [1]);
    for _ in 0..10 {
        queue.send(&mut rig, &[&noise(0, 3 * MAX_FS_REQUEST_BYTES)], &[1 << 20]);
    }
    let first = requests(&rig);
    assert!(first.len() < 10 && first[0].bytes.len() == MAX_FS_REQUEST_BYTES);
    first.iter().for_each(|request| rig.board.handle_fs_reply(request.id, vec![0; 16]));
    rig.settle();
    assert_eq!(first.len() + requests(&rig).len(), 10);
}

#[test]
fn forgetting_needs_no_client() {
    let mut rig = Rig::new(1);
    let [mut queue] = start(&mut rig, FS, [0]);
    queue.send(&mut rig, &[&noise(0, 48)], &[]);
    assert!(queue.reap(&mut rig).is_some() && requests(&rig).is_empty());
}
