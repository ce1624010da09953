//! Whatever a node says of itself and its guest can be shown by `status`, `top`, `profile` and the metrics.

#![no_main]

mod damage;
#[allow(dead_code)]
mod small_guest;

use std::sync::LazyLock;
use std::time::Duration;

use damage::{Edit, damaged};
use spanvm_control::{GuestState, Roster, Usage};
use spanvm_profile::{Code, Count, Doing, MissKind, Profile, Sample, Target, Weight};
use spanvm_symbols::{Sources, Symbols};
use spanvm_units::{PageNumber, VcpuId};
use spanvm_watch::{Findings, NodeProfile, Report, Top, metrics};

/// Large, so that a little damage makes sums overflow.
const MUCH: u64 = 1 << 60;

type Reply = (Roster, Usage, Profile, Option<String>);

static REPLY: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let (mut roster, mut usage, mut profile) =
        (Roster::from(&small_guest::view(3)), Usage::default(), Profile::default());
    roster.assignments[0].vcpus = MUCH as usize;
    usage.readings.counts.add(Count::Instructions, MUCH);
    usage.readings.rebuild_pages = MUCH >> 12;
    usage.readings.checkpoint_age = Some(Duration::from_secs(1));
    let code = Some(Code { pc: MUCH, is_user: true, page: None });
    let target = Some(Target { page: PageNumber(1), address: Some(MUCH) });
    let times = [Doing::Running, Doing::Spinning, Doing::Page].map(|doing| Weight::Time(doing, MUCH));
    for weight in times.into_iter().chain([Weight::Misses(MissKind::Write, MUCH)]) {
        profile.add(Sample { vcpu: VcpuId(0), weight, code, target });
    }
    postcard::to_stdvec::<Reply>(&(roster, usage, profile, Some("why".into()))).unwrap()
});

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let Ok((roster, usage, profile, detail)) = postcard::from_bytes::<Reply>(&damaged(&REPLY, &edits)) else {
        return;
    };
    let checkpoint_age_seconds = usage.readings.checkpoint_age.map(|age| age.as_secs_f64());
    let mut report =
        Report { detail, checkpoint_age_seconds, ..Report::new(GuestState::Running, &roster, None) };
    let (mut nodes, mut sum) = (Vec::new(), Profile::default());
    for node in &mut report.nodes {
        node.dials = Some((&usage).into());
        let (seconds, counts) = (usage.readings.uptime.as_secs_f64(), usage.readings.counts.clone());
        nodes.push(NodeProfile { id: node.id, seconds, counts, cost: profile.total() });
        sum += &profile;
    }
    let findings = Findings::new(nodes, &sum, &mut Symbols::load(&Sources::default()), 10);
    let _ = (report.to_string(), serde_json::to_string(&report).unwrap(), metrics::text(&report));
    let _ = (findings.to_string(), serde_json::to_string(&findings).unwrap());
    Top { report, findings, scroll: 0 }.to_text();
});
