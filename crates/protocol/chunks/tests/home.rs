//! One home, with many chunks on many lines. The exhaustive search has few of either.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use spanvm_chunks::{FarPage, FarPages, Home, LineWords, Proposal, Request, Ticket, Vote};
use spanvm_coherence::HolderId;
use spanvm_units::{Access, Epoch, Footprint, LineNumber, NodeId, PageNumber, Use, VcpuId, Words};

#[derive(Clone, Copy)]
struct Zeros;

struct Pages(Vec<Option<(Access, Zeros)>>);

/// For each line, one word and what is done to it.
type Deeds = BTreeMap<LineNumber, (usize, Use)>;

impl FarPage for Zeros {
    fn read(self, _: LineNumber) -> LineWords {
        LineWords::default()
    }
}

impl FarPages for Pages {
    type Page = Zeros;

    fn get(&self, page: PageNumber) -> Option<(Access, Zeros)> {
        self.0[page.index()]
    }

    fn set(&mut self, page: PageNumber, entry: Option<(Access, Zeros)>) {
        self.0[page.index()] = entry;
    }
}

fn home_of(pages: u32) -> Home<Pages> {
    let mut home = Home::new(Pages(vec![None; pages as usize]));
    (0..pages).for_each(|page| home.handle_grant(PageNumber(page), Access::Write, Zeros));
    home
}

fn request(vcpu: u16) -> Request {
    (HolderId(NodeId(1), VcpuId(vcpu)), Ticket { epoch: Epoch(1), serial: 0 })
}

fn proposal_of(deeds: &Deeds) -> Arc<Proposal> {
    let mut proposal = Proposal::default();
    for (&line, &(word, usage)) in deeds {
        let (mut footprint, mut now) = (Footprint::default(), LineWords::default());
        footprint.note(usage, Words::single(word));
        now[word] = (usage != Use::Load).into();
        proposal.push(line, footprint, [&LineWords::default(), &now], |_| None);
    }
    assert!(proposal.is_well_formed());
    proposal.into()
}

fn prepare(home: &mut Home<Pages>, vcpu: u16, proposal: &Arc<Proposal>) -> Vote {
    home.handle_prepare(request(vcpu), proposal, &Vec::from_iter(0..proposal.lines().len() as u32), true)
}

fn clash(one: &Deeds, other: &Deeds) -> bool {
    one.iter().any(|(line, &(word, usage))| {
        other
            .get(line)
            .is_some_and(|&(its_word, its_use)| word == its_word && (usage != its_use || usage == Use::Store))
    })
}

#[test]
fn chunk_is_busy_exactly_when_a_prepared_one_clashes_with_it() {
    const PAGES: u32 = 64;
    let (mut home, mut random) = (home_of(PAGES), ChaCha8Rng::seed_from_u64(1));
    let (mut prepared, mut waiting, mut votes) = (BTreeMap::<u16, Deeds>::new(), BTreeMap::new(), [0; 2]);
    for step in 0..40_000 {
        // The crowd comes and goes, so the table grows and shrinks.
        let vcpu = match prepared.keys().next() {
            Some(&first) if step % 4000 > 3000 => first,
            _ => random.random_range(0..200),
        };
        if prepared.remove(&vcpu).is_some() {
            home.handle_decided(request(vcpu).0);
            home.poll_ready().iter().for_each(|(holder, _)| _ = waiting.remove(&holder.1.0));
            let is_in_the_way = |deeds| prepared.values().any(|held| clash(held, deeds));
            assert!(waiting.values().all(is_in_the_way), "a chunk waits for nothing");
        } else if !waiting.contains_key(&vcpu) {
            let deeds = Deeds::from_iter((0..1 << random.random_range(0..7)).map(|_| {
                let line =
                    LineNumber(random.random_range(0..64 * u64::from(PAGES)) >> random.random_range(0..6));
                let usage = [Use::Load, Use::Load, Use::Load, Use::AddNarrow, Use::Store]
                    [random.random_range(0..5usize)];
                (line, (random.random_range(0..16), usage))
            }));
            let is_busy = prepared.values().any(|held| clash(held, &deeds));
            assert_eq!(
                prepare(&mut home, vcpu, &proposal_of(&deeds)),
                if is_busy { Vote::Busy } else { Vote::Yes }
            );
            votes[usize::from(is_busy)] += 1;
            if is_busy { &mut waiting } else { &mut prepared }.insert(vcpu, deeds);
        }
        let page = PageNumber(random.random_range(0..PAGES));
        if step % 16 == 0 {
            let is_held = prepared.values().flat_map(Deeds::keys).any(|line| line.page() == page);
            home.handle_recall(page, None);
            assert_eq!(home.poll_release(page).is_none(), is_held);
            if !is_held {
                home.handle_grant(page, Access::Write, Zeros);
                continue;
            }
            for (vcpu, deeds) in prepared.extract_if(.., |_, deeds| deeds.keys().any(|it| it.page() == page))
            {
                assert_eq!(home.poll_release(page), None, "{deeds:?}");
                assert_eq!(home.handle_decided(request(vcpu).0), [page]);
            }
            assert_eq!(home.poll_release(page), Some(None));
            home.handle_grant(page, Access::Write, Zeros);
        }
    }
    assert!(votes.iter().all(|&count| count > 1000), "{votes:?}");
}

#[test]
fn readers_that_overlap_cannot_keep_a_page_that_is_recalled_down_to_reading() {
    let (mut home, page) = (home_of(1), PageNumber(0));
    let proposal = proposal_of(&[(LineNumber(0), (0, Use::Load))].into());
    assert_eq!(prepare(&mut home, 0, &proposal), Vote::Yes);

    home.handle_recall(page, Some(Access::Read));
    assert_eq!(prepare(&mut home, 1, &proposal), Vote::Lacking);
    assert_eq!(home.handle_decided(request(0).0), [page]);
    assert_eq!(home.poll_release(page), Some(Some(Access::Read)));
    assert_eq!(home.poll_ready(), [request(1)]);
    assert_eq!(prepare(&mut home, 1, &proposal), Vote::Yes);
}

#[test]
fn damaged_proposal_is_refused_or_harmless() {
    let (mut proposal, mut random, mut accepted) = (Proposal::default(), ChaCha8Rng::seed_from_u64(2), 0);
    for line in 0..3 {
        let added = [Words(0b10_0000), Words(0b1100_0000)];
        let footprint = Footprint { read: Words(0b011), stored: Words(0b110), added };
        proposal.push(LineNumber(line), footprint, [&[0; 16], &[1; 16]], |_| (line == 1).then_some((-9, 9)));
    }
    let sound = postcard::to_stdvec(&proposal).unwrap();
    assert_eq!(postcard::from_bytes(&sound), Ok(proposal));
    for _ in 0..50_000 {
        let mut bytes = sound.clone();
        (0..2).for_each(|_| bytes[random.random_range(0..sound.len())] ^= 1 << random.random_range(0..8));
        let Some(damaged) = postcard::from_bytes(&bytes).ok().filter(Proposal::is_well_formed) else {
            continue;
        };
        for change in damaged.changes() {
            let mut line = LineWords::default();
            assert!(change.line().page() == change.page() && change.counters().all(|it| it.words.len() <= 2));
            change.holds_for(&line);
            change.apply(&mut line);
        }
        accepted += 1;
    }
    assert!((1000..40_000).contains(&accepted), "{accepted}");
}

/// `cargo test --release -p spanvm-chunks -- --ignored --nocapture`
#[test]
#[ignore = "it only measures"]
fn cost_of_a_vote() {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    for others in [0, 20, 100, 383] {
        let mut home = home_of(1 << 16);
        let proposals = Vec::from_iter((0..2000).map(|chunk| {
            let deed = |at: usize| {
                (
                    LineNumber(random.random_range(0..2048) * 2048 + chunk),
                    (0, [Use::Load, Use::Store][at % 2]),
                )
            };
            proposal_of(&(0..100).map(deed).collect())
        }));
        let began = Instant::now();
        for (number, proposal) in proposals.iter().cycle().take(100_000).enumerate() {
            let vcpu = (number % (others + 1)) as u16;
            home.handle_decided(request(vcpu).0);
            assert_eq!(prepare(&mut home, vcpu, proposal), Vote::Yes);
        }
        println!("{others} others prepared: {:?} a line, to vote and release", began.elapsed() / 10_000_000);
    }
}
