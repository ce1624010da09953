//! Production state machines as parts of a model's state.

use std::fmt::Debug;
use std::hash::{Hash, Hasher};
use std::rc::Rc;

use crate::search::hash_of;

/// A production state machine, which is hashed by how it prints, so that no field can be overlooked.
#[derive(Clone)]
pub struct Printed<T>(pub Rc<T>, u64);

impl<T: Clone + Debug> Printed<T> {
    pub fn new(machine: T) -> Self {
        let hash = hash_of(&without_use_counts(&format!("{machine:?}")));
        Self(Rc::new(machine), hash)
    }

    pub fn change(&mut self, event: impl FnOnce(&mut T)) {
        let mut machine = T::clone(&self.0);
        event(&mut machine);
        *self = Self::new(machine);
    }
}

impl<T> Hash for Printed<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.1.hash(hasher);
    }
}

/// They only choose among copies, and here there is one to choose. A ticket's serial only tells it from earlier ones of its
/// epoch, and here a vCPU has had every answer to those.
fn without_use_counts(printed: &str) -> Vec<&str> {
    let is_count = |field: &&str| {
        [" uses:", " absence:", " evictions:", " spared:", " hand:", " serial:"]
            .iter()
            .any(|name| field.starts_with(name))
    };
    let (before, histories) = printed.split_once(" histories: ").unwrap_or((printed, ""));
    let after = histories.split_once(']').map_or("", |(_, after)| after);
    [before, after]
        .into_iter()
        .flat_map(|part| part.split([',', '{', '}']))
        .filter(|field| !is_count(field))
        .collect()
}
