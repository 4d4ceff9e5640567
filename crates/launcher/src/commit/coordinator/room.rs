//! How much room each store counts as having.
//!
//! Others may take the room that a store has shown before a checkpoint gets to use it. The attempt is
//! then made once more, as if that disk had shown none.

use std::collections::BTreeSet;

use anyhow::Error;
use tessellate_store::{self as store, Cause};

use super::{Coordinator, Identity};
use crate::commit::errors::of_store;
use crate::pool::Member;

impl Coordinator {
    /// `None` if it has yet to be asked.
    pub(super) fn room_at(&self, store: &Identity) -> Option<u64> {
        let shown = self.berths.get(store)?.room_bytes;
        Some(if self.passed_over.contains(store) { 0 } else { shown })
    }

    /// Says whether `error` came from a full disk, and the other disks are worth an attempt.
    pub fn pass_over_full_disk(&mut self, error: &Error) -> bool {
        let Some(store::Error::At { store, cause: Cause::Full }) = of_store(error) else {
            return false;
        };
        let berth = |it: &Member| self.berths.get(&it.store);
        let Some(full) = self.in_use().find(|it| it.address == *store) else { return false };
        let is_full = |it: &&Member| {
            it.store == full.store || berth(it).zip(berth(full)).is_some_and(|(a, b)| a.is_on(b))
        };
        let (full, others): (Vec<_>, Vec<_>) = self.in_use().partition(is_full);
        let machines = BTreeSet::from_iter(others.iter().map(|it| self.machines.get(&it.store)));
        // With mirrors, one copy of everything must go to the members' disk.
        if machines.len() < 2 || self.mirrors.is_some() || !self.passed_over.is_empty() {
            return false;
        }
        self.passed_over = full.into_iter().map(|it| it.store.clone()).collect();
        true
    }

    /// Its owner may have made room by the next checkpoint.
    pub fn believe_all_disks(&mut self) {
        self.passed_over.clear();
    }
}
