//! Any bytes between a client and a node are a message or an error, and a plan that passes its check can be used.

#![no_main]

mod damage;
mod small_guest;

use std::sync::{Arc, LazyLock};

use damage::{Edit, damaged};
use spanvm_control::{Downstream, Plan, Reply, Request, Roster, Upstream, wire};
use spanvm_disk::RunId;
use spanvm_membership::View;
use spanvm_units::PageNumber;

static LOAD: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let (view, board) = (Arc::new(small_guest::view(3)), small_guest::board(3));
    let plan = Plan { run: RunId(1), origin: String::new(), view, board, replica_bytes: 0, entry: 0, device_tree: 0 };
    postcard::to_stdvec(&Request::Load(Box::new(plan))).unwrap()
});

libfuzzer_sys::fuzz_target!(|input: (Vec<Edit>, &[u8])| {
    let (edits, junk) = input;
    for bytes in [junk.to_vec(), framed(junk), framed(&damaged(&LOAD, &edits))] {
        let _ = wire::receive::<Reply>(&mut &bytes[..]);
        let _ = wire::receive::<Upstream>(&mut &bytes[..]);
        let _ = wire::receive::<Downstream>(&mut &bytes[..]);
        if let Ok(Request::Load(plan)) = wire::receive(&mut &bytes[..])
            && plan.view.check().is_ok()
        {
            use_view(&plan.view);
        }
    }
});

fn framed(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

fn use_view(view: &View) {
    let _ = Roster::from(view);
    for page in [0, view.shape.ram_pages / 2, view.shape.ram_pages - 1] {
        view.spare_pages(view.home_of(PageNumber(page)));
    }
}
