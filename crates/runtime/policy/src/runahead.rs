//! Whether runahead pays, for each instruction that misses.
//!
//! An instruction has an account, kept in time. Its episodes of runahead and the pages that they request are charged to
//! it, and it earns a wait for each of those pages that is then used. In debt, it gets only the odd trial, in case things
//! have changed. Instructions share accounts.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU32, AtomicU64};
use std::time::Duration;

use spanvm_units::PageNumber;

const ACCOUNTS: usize = 1024;
const OPEN_GUESSES: usize = 4096;
const NO_GUESS: u64 = u64::MAX;
/// What a page costs to fetch, what it saves on top of that if it comes in time, and the bounds of a balance.
const REQUEST_MICROS: i32 = 10;
const WAIT_MICROS: i32 = 20;
const MOST_BALANCE_MICROS: i32 = 2000;
const MOST_DEBT_MICROS: i32 = 300;
const MISSES_PER_TRIAL: u32 = 256;

/// A node's accounts.
pub(crate) struct Accounts {
    balances: Box<[AtomicI32]>,
    /// Pages that have been asked for and not yet used, each with its account.
    guesses: Box<[AtomicU64]>,
    refusals: AtomicU32,
}

/// Who pays for an episode of runahead.
#[derive(Clone, Copy, Debug)]
pub struct Account(u32);

impl Default for Accounts {
    fn default() -> Self {
        let balances = (0..ACCOUNTS).map(|_| 0.into()).collect();
        Self { balances, guesses: (0..OPEN_GUESSES).map(|_| NO_GUESS.into()).collect(), refusals: 0.into() }
    }
}

impl Accounts {
    /// The account to charge for running ahead from a miss at `pc`, if that is worth it.
    pub fn approve(&self, pc: u64) -> Option<Account> {
        let account = Account((pc >> 1 ^ pc >> 11) as u32 % ACCOUNTS as u32);
        let is_solvent = self.balance(account).load(Relaxed) >= 0;
        (is_solvent || self.refusals.fetch_add(1, Relaxed).is_multiple_of(MISSES_PER_TRIAL))
            .then_some(account)
    }

    pub fn handle_episode(&self, account: Account, took: Duration) {
        self.book(account, -(took.as_micros().clamp(1, MOST_BALANCE_MICROS as u128 / 4) as i32));
    }

    pub fn handle_request(&self, account: Account, page: PageNumber) {
        self.guesses[page.index() % OPEN_GUESSES]
            .store(u64::from(page.0) << 32 | u64::from(account.0), Relaxed);
        self.book(account, -REQUEST_MICROS);
    }

    /// A vCPU wants a page in its TLB. Says whether runahead had foreseen that.
    pub fn handle_use(&self, page: PageNumber) -> bool {
        let place = &self.guesses[page.index() % OPEN_GUESSES];
        let guess = place.load(Relaxed);
        let was_foreseen = guess >> 32 == page.0.into();
        if was_foreseen {
            place.store(NO_GUESS, Relaxed);
            self.book(Account(guess as u32), REQUEST_MICROS + WAIT_MICROS);
        }
        was_foreseen
    }

    fn book(&self, account: Account, micros: i32) {
        let balance = self.balance(account);
        balance
            .store((balance.load(Relaxed) + micros).clamp(-MOST_DEBT_MICROS, MOST_BALANCE_MICROS), Relaxed);
    }

    fn balance(&self, account: Account) -> &AtomicI32 {
        &self.balances[account.0 as usize]
    }
}
