//! The locks in an extent, so that their page need not leave in the middle of a critical section.
//!
//! If it does, every thread that fetches it finds the lock taken and goes to sleep, while the one
//! that could release it queues for the page behind them all.
//!
//! Nearly all mutexes are a futex word that is 0 when free, 1 when taken and 2 when also wanted.
//! That is how they are recognised.

use std::time::Duration;

use tessellate_types::{Addr, JobTime, Page, PageSet};

pub const FREE: u32 = 0;
pub const CONTENDED: u32 = 2;
/// How long past the end of its visit a page may wait for a lock to be released.
pub const LONGEST_SECTION: Duration = Duration::from_millis(100);
/// After a wait in vain, so that such waits take a twentieth of the time at most.
const DISTRUST: Duration = Duration::from_secs(2);
const BUSY: Duration = Duration::from_secs(5);
const MOST: usize = 3;

#[derive(Clone, Copy, Debug)]
struct Lock {
    word: Addr,
    /// It has been seen free since its page came, so whoever has it now is on this node.
    is_ours: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Locks {
    /// Oldest first.
    known: Vec<Lock>,
    last_wait: JobTime,
    ignore_until: JobTime,
}

impl Locks {
    /// A thread of this node has found the word contended.
    pub fn on_wait(&mut self, word: Addr, now: JobTime) {
        self.last_wait = now;
        if now >= self.ignore_until && !self.contains(word) {
            self.known.drain(..(self.known.len() + 1).saturating_sub(MOST));
            self.known.push(Lock { word, is_ours: false });
        }
    }

    pub fn contains(&self, word: Addr) -> bool {
        self.known.iter().any(|lock| lock.word == word)
    }

    /// Whether threads have lately fought over a lock in the page.
    pub fn are_busy_in(&self, page: Page, now: JobTime) -> bool {
        now.since(self.last_wait) < BUSY && self.known.iter().any(|lock| lock.word.page() == page)
    }

    /// A thread of this node has released it.
    pub fn on_release(&mut self, word: Addr) {
        self.known.iter_mut().filter(|it| it.word == word).for_each(|it| it.is_ours = true);
    }

    /// This node may now write the pages.
    pub fn on_arrival(&mut self, pages: PageSet, load: impl Fn(Addr) -> u32) {
        self.within(pages).for_each(|lock| lock.is_ours = load(lock.word) == FREE);
    }

    pub fn on_taken(&mut self, pages: PageSet) {
        self.within(pages).for_each(|lock| lock.is_ours = false);
    }

    /// The locks in the pages that no other node can be holding.
    pub fn ours(&self, pages: PageSet) -> impl Iterator<Item = Addr> {
        let is_in = move |word: &Addr| pages.contains(word.page().slot());
        self.known.iter().filter(|lock| lock.is_ours).map(|lock| lock.word).filter(is_in)
    }

    /// The sections are too long to wait for, or the words are not locks after all.
    pub fn give_up(&mut self, now: JobTime) {
        *self = Locks { known: Vec::new(), last_wait: now, ignore_until: now + DISTRUST };
    }

    fn within(&mut self, pages: PageSet) -> impl Iterator<Item = &mut Lock> {
        self.known.iter_mut().filter(move |lock| pages.contains(lock.word.page().slot()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORD: Addr = Addr(0x7028);

    #[test]
    fn a_lock_is_ours_only_once_it_has_been_free_here() {
        let (mut locks, page) = (Locks::default(), WORD.page().as_set());
        locks.on_wait(WORD, JobTime(1));
        locks.on_arrival(page, |_| CONTENDED);
        assert_eq!(locks.ours(page).count(), 0);
        locks.on_release(WORD);
        assert_eq!(locks.ours(page).count(), 1);
        locks.on_taken(page);
        assert_eq!(locks.ours(page).count(), 0);
        locks.on_arrival(page, |_| FREE);
        assert_eq!(locks.ours(page).count(), 1);
    }

    #[test]
    fn a_wait_in_vain_is_not_soon_repeated() {
        let mut locks = Locks::default();
        locks.give_up(JobTime(0));
        locks.on_wait(WORD, JobTime(0) + DISTRUST / 2);
        assert!(!locks.contains(WORD));
        locks.on_wait(WORD, JobTime(0) + DISTRUST);
        assert!(locks.contains(WORD));
    }
}
