//! The mutexes that a node shares with others. A thread that holds one holds up every node, so it goes first.

use smallvec::SmallVec;
use tessellate_types::{Addr, JobTime, Tid};

use crate::contention::COOLED;

/// Where glibc's mutex names the thread that holds it.
pub const OWNER_OFFSET: u64 = 8;

/// Whether these first bytes of a lock say that the thread holds it. A `FILE`'s lock has its thread pointer.
pub fn names_holder(lock: [u8; 16], thread: Tid, thread_pointer: u64) -> bool {
    let owner = &lock[OWNER_OFFSET as usize..];
    owner.starts_with(&thread.0.to_le_bytes()) || owner == thread_pointer.to_le_bytes()
}

/// Each is looked at whenever a thread is preempted.
const MOST_MUTEXES: usize = 4;

/// Each word and when it was last used, the latest last.
#[derive(Default)]
pub struct Sections(Vec<(Addr, JobTime)>);

impl Sections {
    /// A thread has slept on a shared mutex, or has woken another that did.
    pub fn on_use(&mut self, word: Addr, now: JobTime) {
        self.0.retain(|it| it.0 != word);
        self.0.push((word, now));
        self.0.drain(..self.0.len().saturating_sub(MOST_MUTEXES));
    }

    /// The words of those that are still in use.
    pub fn words(&mut self, now: JobTime) -> SmallVec<[Addr; MOST_MUTEXES]> {
        self.0.retain(|it| now.since(it.1) < COOLED);
        self.0.iter().map(|it| it.0).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_latest_mutexes_are_remembered() {
        let (mut it, word) = (Sections::default(), Addr(0x7028));
        (0..100).for_each(|n| it.on_use(word + n % 50 * 40, JobTime(0)));
        assert_eq!(it.words(JobTime(0))[..], [46, 47, 48, 49].map(|n| word + n * 40));
        assert!(it.words(JobTime(0) + COOLED).is_empty());
    }
}
