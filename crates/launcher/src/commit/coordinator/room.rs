//! How much room each store counts as having.
//!
//! Others may take the room that a store has shown before a checkpoint gets to use it. The attempt is
//! then made once more, as if that disk had shown none.

use std::collections::BTreeSet;

use anyhow::Error;
use tessellate_store::{self as store, Cause};
use tessellate_wire::Cleaning;

use super::{Coordinator, Identity};
use crate::commit::cleaning::{Disks, after_a_loss};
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

    /// For members that own so many `bytes`, of which the last checkpoint wrote `last_bytes`.
    pub fn cleaning(&self, bytes: &[u64], last_bytes: u64, turn: usize) -> Vec<Cleaning> {
        let stores = Vec::from_iter(self.holders());
        let (places, free) = self.disks_of(&stores);
        let mut all = free.clone();
        for (store, &disk) in stores.iter().zip(&places) {
            all[disk] = all[disk].saturating_add(self.committed_bytes(store));
        }
        let for_each_copy = |disks: &[u64]| {
            let (place, &largest) = disks.iter().enumerate().max_by_key(|it| it.1).expect("one");
            let sum = disks.iter().copied().fold(0, u64::saturating_add);
            // Only a disk that several machines' stores share can take both copies.
            let takes_both = places.iter().filter(|&&it| it == place).count() > 1
                && (self.mirrors.is_none() || disks.len() == 1);
            if takes_both { sum / 2 } else { (sum / 2).min(sum - largest) }
        };
        let lasting_bytes = for_each_copy(&all).min(match self.mirrors {
            None if all.len() == stores.len() => after_a_loss(&all) / 2,
            // A disk that nodes share is not lost with one of them.
            _ => u64::MAX,
        });
        let disks = Disks { free_bytes: for_each_copy(&free), lasting_bytes };
        // Those changes may have been too many by themselves.
        disks.cleaning(bytes, if self.has_met_bad_disk { u64::MAX } else { last_bytes }, turn)
    }

    /// Since the last commit.
    pub fn has_met_bad_disk(&self) -> bool {
        self.has_met_bad_disk
    }

    /// Its owner may have made room by the next checkpoint.
    pub fn believe_all_disks(&mut self) {
        self.passed_over.clear();
    }
}
