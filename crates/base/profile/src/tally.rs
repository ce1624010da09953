//! A number for each of a few kinds of thing.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// Totals by kind. In JSON it is an object. Sums saturate, since the numbers may be a peer's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Tally<K: Ord>(BTreeMap<K, u64>);

impl<K: Ord + Copy> Tally<K> {
    /// Adds to one kind's total.
    pub fn add(&mut self, kind: K, amount: u64) {
        let total = self.0.entry(kind).or_default();
        *total = total.saturating_add(amount);
    }

    /// One kind's total.
    pub fn get(&self, kind: K) -> u64 {
        self.0.get(&kind).copied().unwrap_or(0)
    }

    /// The sum over all kinds.
    pub fn total(&self) -> u64 {
        self.0.values().fold(0, |sum, &amount| sum.saturating_add(amount))
    }

    /// One kind's part of the sum, from 0 to 1.
    pub fn share(&self, kind: K) -> f64 {
        self.get(kind) as f64 / self.total().max(1) as f64
    }

    /// Every kind that has been added to, in order.
    pub fn iter(&self) -> impl Iterator<Item = (K, u64)> {
        self.0.iter().map(|(&kind, &amount)| (kind, amount))
    }

    /// What has been added since an earlier copy.
    pub fn since(&self, earlier: &Self) -> Self {
        self.iter().map(|(kind, amount)| (kind, amount.saturating_sub(earlier.get(kind)))).collect()
    }
}

impl<K: Ord> Default for Tally<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord + Copy> AddAssign<&Self> for Tally<K> {
    fn add_assign(&mut self, other: &Self) {
        other.iter().for_each(|(kind, amount)| self.add(kind, amount));
    }
}

impl<K: Ord + Copy> FromIterator<(K, u64)> for Tally<K> {
    fn from_iter<I: IntoIterator<Item = (K, u64)>>(amounts: I) -> Self {
        let mut tally = Self::default();
        amounts.into_iter().for_each(|(kind, amount)| tally.add(kind, amount));
        tally
    }
}
