//! A table that keeps to a size by forgetting its lightest entries.
//!
//! Whatever is heavy throughout is never forgotten, and so is exact. The rest may be too light, never too heavy.

use std::cmp::Reverse;
use std::hash::Hash;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::Cost;

/// At most `MOST` keys, each with something that has a [`Cost`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Heaviest<K: Eq + Hash, V, const MOST: usize>(FxHashMap<K, V>);

impl<K: Copy + Ord + Hash, V: AsRef<Cost> + Default, const MOST: usize> Heaviest<K, V, MOST> {
    /// A key's entry. If a new one does not fit, the lighter half of the others goes.
    pub fn entry(&mut self, key: K) -> &mut V {
        if self.0.len() >= MOST && !self.0.contains_key(&key) {
            self.keep(MOST / 2);
        }
        self.0.entry(key).or_default()
    }

    /// Forgets all but so many.
    pub fn keep(&mut self, count: usize) {
        let light: Vec<K> = self.ranked().into_iter().skip(count).map(|(key, _)| key).collect();
        light.iter().for_each(|key| drop(self.0.remove(key)));
    }

    /// The entries, the heaviest first.
    pub fn ranked(&self) -> Vec<(K, &V)> {
        let mut entries: Vec<_> = self.0.iter().map(|(&key, value)| (key, value)).collect();
        entries.sort_by_cached_key(|(key, value)| (Reverse(value.as_ref().weight()), *key));
        entries
    }
}

impl<K: Eq + Hash, V, const MOST: usize> Default for Heaviest<K, V, MOST> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}
