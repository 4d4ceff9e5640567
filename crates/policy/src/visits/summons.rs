//! The locks to which a node's threads go in person, because their sections cannot be interpreted.

use std::time::Duration;

use tessellate_types::{Addr, JobTime};

use crate::contention::COOLED;

/// For so long afterwards, threads visit the lock whatever their habits. Others may still be queueing there.
pub const AFTER_SUMMONS: Duration = Duration::from_millis(500);
/// More than this are an array's. Each of those is seldom contended, and together they would swamp one node.
const MOST_LOCKS: usize = 6;
/// A thread that is back at its lock after so little work had left too soon.
const TOO_SOON: Duration = Duration::from_millis(1);
const MOST_PATIENCE: f32 = 12.0;
const DECAY: f32 = 0.98;
/// glibc reads a mutex's kind before it locks it.
const LOCK_SIZE: u64 = 40;

pub(super) fn is_in_lock(addr: Addr, lock: Addr) -> bool {
    addr.0.wrapping_sub(lock.0) < LOCK_SIZE
}

#[derive(Default)]
pub struct Summonses(Vec<Lock>);

struct Lock {
    word: Addr,
    until: JobTime,
    patience: f32,
}

impl Summonses {
    /// Returns whether the thread that has heard so should go.
    pub fn add(&mut self, word: Addr, until: JobTime, now: JobTime) -> bool {
        let known = self.0.iter().find(|it| it.word == word);
        let (before, patience) = known.map_or((now, 0.0), |it| (it.until.max(now), it.patience));
        self.0.retain(|it| it.word != word && now.since(it.until) < COOLED);
        self.0.truncate(2 * MOST_LOCKS);
        self.0.insert(0, Lock { word, until: until.max(before), patience });
        self.0.len() <= MOST_LOCKS
    }

    /// As [`Summonses::add`], but only if the summons is about to end. Returns whether all nodes should hear of it.
    pub fn prolong(&mut self, word: Addr, until: JobTime, now: JobTime) -> bool {
        let stands = self.0.iter().any(|it| it.word == word && it.until > now + AFTER_SUMMONS);
        !stands && self.add(word, until, now)
    }

    /// The lock that a miss at `addr` is for.
    pub fn find(&self, addr: Addr, now: JobTime) -> Option<(Addr, JobTime)> {
        let found = self.recent(now).filter(|it| is_in_lock(addr, it.word));
        found.map(|it| (it.word, it.until)).max()
    }

    /// How often a thread may be found outside the section before it goes home.
    pub fn patience(&self, word: Addr) -> u8 {
        self.0.iter().find(|it| it.word == word).map_or(0, |it| it.patience as u8)
    }

    /// A thread goes again, and has `worked` so long since it came home.
    pub fn on_return(&mut self, word: Addr, worked: Duration) {
        for Lock { patience, .. } in self.0.iter_mut().filter(|it| it.word == word) {
            let new = if worked < TOO_SOON { 2.0 * *patience + 4.0 } else { DECAY * *patience };
            *patience = new.min(MOST_PATIENCE);
        }
    }

    fn recent(&self, now: JobTime) -> impl Iterator<Item = &Lock> {
        self.0
            .iter()
            .filter(move |it| now.since(it.until) < AFTER_SUMMONS && self.0.len() <= MOST_LOCKS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spinners_keep_a_summons_standing_with_few_messages() {
        let (mut it, lock, mut messages) = (Summonses::default(), Addr(0x7648), 0);
        for look in 0..1000 {
            let now = JobTime(1 << 40) + look * AFTER_SUMMONS / 100;
            messages += u32::from(it.prolong(lock, now + 2 * AFTER_SUMMONS, now));
            assert!(it.find(lock, now).unwrap().1 >= now + AFTER_SUMMONS);
        }
        assert_eq!(messages, 10);
    }
}
