//! Holds each round of the toy's `race` program against the axioms of x86-TSO.
//!
//! Stored values are unique, so each load names the store that it saw. From that we collect what must come before
//! what in the one memory order, until nothing more follows. A cycle means that no such order exists. This is the
//! method of TSOtool (Hangal and others, ISCA 2004): it never accuses a legal history, and misses only those that
//! take a search over the order of stores to refute.

use rustc_hash::FxHashMap;

use super::{Evidence, Ruling};

const VARIABLES: usize = 6;

/// A load, a store, a swap (both) or a fence (neither).
#[derive(Debug, Clone, Copy)]
struct Access {
    variable: usize,
    loaded: Option<u64>,
    stored: Option<u64>,
}

impl Access {
    /// `value` is what it stores, if it does.
    fn parse(word: &str, value: u64) -> Option<Self> {
        let (letter, rest) = word.split_at_checked(1)?;
        let (variable, loaded) = rest.split_once('=').unwrap_or((rest, ""));
        let variable = || variable.parse().ok().filter(|&variable| variable < VARIABLES);
        let loaded = || u64::from_str_radix(loaded, 16).ok();
        Some(match letter {
            "L" => Self { variable: variable()?, loaded: Some(loaded()?), stored: None },
            "S" => Self { variable: variable()?, loaded: None, stored: Some(value) },
            "X" => Self { variable: variable()?, loaded: Some(loaded()?), stored: Some(value) },
            "F" => Self { variable: 0, loaded: None, stored: None },
            _ => return None,
        })
    }

    /// The one reordering that TSO allows: a plain load may pass an earlier plain store.
    fn may_pass(&self, earlier: &Self) -> bool {
        self.loaded.is_some() && self.stored.is_none() && earlier.stored.is_some() && earlier.loaded.is_none()
    }

    fn stores_to(&self, variable: usize) -> bool {
        self.stored.is_some() && self.variable == variable
    }
}

pub fn races_obey_tso(evidence: &Evidence) -> Ruling {
    let (mut memory, mut threads, mut lines) = ([0; VARIABLES], Vec::new(), String::new());
    for line in evidence.entries.iter().filter_map(|entry| entry.sealed()) {
        let mut words = line.text.split(' ');
        let Some(kind @ ("race" | "final")) = words.next() else { continue };
        let round = words.next().and_then(|round| u64::from_str_radix(round, 16).ok()).unwrap_or_default();
        let first_value = round << 12 | (line.cpu().unwrap_or_default() as u64) << 4;
        let steps = words.filter(|word| !word.starts_with("cpu=")).zip(first_value..);
        let accesses: Option<Vec<_>> = steps.map(|(word, value)| Access::parse(word, value)).collect();
        let accesses = accesses.ok_or_else(|| format!("cannot read {:?}", line.text))?;
        lines = lines + "\n    " + line.text;
        if kind == "race" {
            threads.push(accesses);
            continue;
        }
        check_round(&memory, &threads, &accesses)
            .map_err(|why| format!("{why}, from {memory:x?}:{lines}"))?;
        accesses.iter().for_each(|load| memory[load.variable] = load.loaded.unwrap_or_default());
        threads.clear();
        lines.clear();
    }
    Ok(())
}

fn check_round(memory: &[u64; VARIABLES], threads: &[Vec<Access>], finals: &[Access]) -> Ruling {
    let initial = |variable| Access { variable, loaded: None, stored: Some(memory[variable]) };
    let accesses: Vec<_> =
        (0..VARIABLES).map(initial).chain(threads.concat()).chain(finals.iter().copied()).collect();
    let first_final = accesses.len() - finals.len();
    let stores: FxHashMap<_, _> =
        accesses.iter().zip(0..).filter_map(|(it, index)| Some(((it.variable, it.stored?), index))).collect();

    let mut order = Order::new(accesses.len());
    let (mut reads, mut start) = (Vec::new(), VARIABLES);
    for thread in threads.iter().map(Vec::as_slice).chain([finals]) {
        for (index, access) in (start..).zip(thread) {
            let certainly_earlier = if index < first_final { VARIABLES } else { first_final };
            let in_program_order =
                (start..index).rev().filter(|&earlier| !access.may_pass(&accesses[earlier]));
            in_program_order.chain(0..certainly_earlier).try_for_each(|earlier| order.add(earlier, index))?;

            let Some(value) = access.loaded else { continue };
            let unwritten = || format!("variable {} gave {value:x}, which it cannot hold", access.variable);
            let source = *stores.get(&(access.variable, value)).ok_or_else(unwritten)?;
            // A thread's last store comes from its own buffer. Any other must have reached memory, after that one.
            let own = (start..index).rfind(|&earlier| accesses[earlier].stores_to(access.variable));
            if own != Some(source) {
                order.add(source, index)?;
                own.map_or(Ok(()), |own| order.add(own, source))?;
            }
            reads.push((index, source));
        }
        start += thread.len();
    }
    infer(&mut order, &accesses, &reads)
}

/// A load sees the latest store before it. So no other store to its variable lies between the two.
fn infer(order: &mut Order, accesses: &[Access], reads: &[(usize, usize)]) -> Ruling {
    loop {
        let known = order.additions;
        for &(load, source) in reads {
            let is_rival =
                |&it: &usize| it != load && it != source && accesses[it].stores_to(accesses[load].variable);
            for rival in (0..accesses.len()).filter(is_rival) {
                if order.holds(rival, load) {
                    order.add(rival, source)?;
                }
                if order.holds(source, rival) {
                    order.add(load, rival)?;
                }
            }
        }
        if order.additions == known {
            return Ok(());
        }
    }
}

/// A strict order, kept transitively closed.
struct Order {
    /// For each access, a bit for each that comes after it.
    later: Vec<Vec<u64>>,
    additions: usize,
}

impl Order {
    fn new(size: usize) -> Self {
        Self { later: vec![vec![0; size.div_ceil(64)]; size], additions: 0 }
    }

    fn holds(&self, first: usize, second: usize) -> bool {
        self.later[first][second / 64] >> (second % 64) & 1 == 1
    }

    fn add(&mut self, first: usize, second: usize) -> Ruling {
        if first == second || self.holds(second, first) {
            return Err("no memory order explains this round".into());
        }
        if self.holds(first, second) {
            return Ok(());
        }
        self.additions += 1;
        let mut gained = self.later[second].clone();
        gained[second / 64] |= 1 << (second % 64);
        for access in 0..self.later.len() {
            if access == first || self.holds(access, first) {
                self.later[access].iter_mut().zip(&gained).for_each(|(word, gained)| *word |= gained);
            }
        }
        Ok(())
    }
}
