//! A breadth-first search of a model's states, so that a flaw comes with a shortest way to it.
//!
//! States are told apart by a 64-bit hash. Among ten million, the odds that any two collide are 3 in a million.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::hash::{DefaultHasher, Hash, Hasher};

use rustc_hash::FxHashSet;

/// Something that must not happen.
pub type Flaw = String;

pub trait Model {
    type State: Clone + Hash;
    type Step: Copy + Debug;

    /// Everything that can happen next.
    fn steps(&self, state: &Self::State) -> Vec<Self::Step>;
    /// Makes one of those things happen.
    fn take(&mut self, state: &mut Self::State, step: Self::Step) -> Result<(), Flaw>;
    /// Judges a state, given what can happen next.
    fn check(&mut self, state: &Self::State, steps: &[Self::Step]) -> Result<(), Flaw>;
}

pub fn hash_of(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

pub fn require(holds: bool, flaw: &str) -> Result<(), Flaw> {
    holds.then_some(()).ok_or_else(|| flaw.to_owned())
}

/// Counts the states that follow from `first`, or tells the steps to a flaw.
pub fn search<M: Model>(model: &mut M, first: M::State) -> Result<usize, Flaw> {
    let mut seen = FxHashSet::from_iter([hash_of(&first)]);
    // For each state in the order of discovery: the one before it, and the step from there.
    let mut origins: Vec<Option<(u32, M::Step)>> = vec![None];
    let mut frontier = VecDeque::from([(0, first)]);
    while let Some((number, state)) = frontier.pop_front() {
        let steps = model.steps(&state);
        model.check(&state, &steps).map_err(|flaw| story(&origins, origins[number as usize], &flaw))?;
        for step in steps {
            let mut next = state.clone();
            model.take(&mut next, step).map_err(|flaw| story(&origins, Some((number, step)), &flaw))?;
            if seen.insert(hash_of(&next)) {
                frontier.push_back((origins.len() as u32, next));
                origins.push(Some((number, step)));
            }
        }
    }
    Ok(origins.len())
}

fn story<S: Copy + Debug>(origins: &[Option<(u32, S)>], last: Option<(u32, S)>, flaw: &str) -> Flaw {
    let backwards = std::iter::successors(last, |&(before, _)| origins[before as usize]);
    let mut steps: Vec<String> = backwards.map(|(_, step)| format!("{step:?}")).collect();
    steps.reverse();
    format!("{flaw}, after {} steps: {}", steps.len(), steps.join(", "))
}
