//! The mutexes that a node shares with others, and what their critical sections use.
//!
//! A section that fetches its pages one after another holds up every node for that long. So whatever
//! a section has had to fetch is asked for together, as soon as its mutex next comes. So is
//! the loan of the file that it wrote.

#[cfg(test)]
mod tests;

use smallvec::SmallVec;
use tessellate_types::{Access, Addr, JobTime, Page};

use crate::contention::COOLED;

/// Where glibc's mutex names the thread that holds it.
pub const OWNER_OFFSET: u64 = 8;

/// Each is looked at whenever a thread is preempted.
const MOST_MUTEXES: usize = 4;
const MOST_GUARDED: usize = 8;
/// A page that comes in time is not missed, so it is forgotten after this many turns, and learnt again.
const TURNS_ON_TRUST: u8 = 32;

/// `F` names an open file.
pub struct Sections<F> {
    /// The latest to be used is last.
    mutexes: Vec<Mutex<F>>,
}

struct Mutex<F> {
    word: Addr,
    used_at: JobTime,
    /// The latest to be missed is last.
    guarded: Vec<Guarded>,
    /// In this node's last turn.
    written: Option<F>,
    /// Its page has been asked for since it was last here.
    is_awaited: bool,
}

#[derive(Clone, Copy)]
struct Guarded {
    page: Page,
    access: Access,
    turns_left: u8,
}

/// What to ask for when a mutex has come.
#[derive(Debug, PartialEq, Eq)]
pub struct Escort<F> {
    pub file: Option<F>,
    pub pages: SmallVec<[(Page, Access); MOST_GUARDED]>,
}

impl<F> Default for Sections<F> {
    fn default() -> Self {
        Sections { mutexes: Vec::new() }
    }
}

impl<F> Sections<F> {
    /// A thread has slept on a shared mutex, or has woken another that did.
    pub fn on_use(&mut self, word: Addr, now: JobTime) {
        let known = self.mutexes.extract_if(.., |it| it.word == word).next();
        let new =
            || Mutex { word, used_at: now, guarded: Vec::new(), written: None, is_awaited: false };
        self.mutexes.push(Mutex { used_at: now, ..known.unwrap_or_else(new) });
        self.mutexes.drain(..self.mutexes.len().saturating_sub(MOST_MUTEXES));
    }

    /// The words of those that are still in use.
    pub fn words(&mut self, now: JobTime) -> SmallVec<[Addr; MOST_MUTEXES]> {
        self.mutexes.retain(|it| now.since(it.used_at) < COOLED);
        self.mutexes.iter().map(|it| it.word).collect()
    }

    /// A thread is about to wait for a page that this node does not have.
    pub fn on_miss(&mut self, page: Page) {
        self.mutexes.iter_mut().for_each(|it| it.is_awaited |= it.word.page() == page);
    }

    /// The holder of the mutex at `word` has waited for a page that keeps coming back.
    pub fn on_miss_inside(&mut self, word: Addr, page: Page, access: Access) {
        let Some(Mutex { guarded, .. }) = self.find(word).filter(|_| word.page() != page) else {
            return;
        };
        let known = guarded.extract_if(.., |it| it.page == page).next();
        let access = known.map(|it| it.access).filter(|&it| it == Access::Write).unwrap_or(access);
        guarded.push(Guarded { page, access, turns_left: TURNS_ON_TRUST });
        guarded.drain(..guarded.len().saturating_sub(MOST_GUARDED));
    }

    pub fn on_write_inside(&mut self, word: Addr, file: F) {
        if let Some(mutex) = self.find(word) {
            mutex.written = Some(file);
        }
    }

    /// A thread has waited for the mutex, and found it free. Only the first of a turn gets an escort.
    pub fn on_arrival(&mut self, word: Addr, now: JobTime) -> Option<Escort<F>> {
        let mutex = self.find(word).filter(|it| it.is_awaited)?;
        (mutex.is_awaited, mutex.used_at) = (false, now);
        mutex.guarded.retain(|it| it.turns_left > 0);
        mutex.guarded.iter_mut().for_each(|it| it.turns_left -= 1);
        let pages = mutex.guarded.iter().map(|it| (it.page, it.access)).collect();
        Some(Escort { file: mutex.written.take(), pages })
    }

    fn find(&mut self, word: Addr) -> Option<&mut Mutex<F>> {
        self.mutexes.iter_mut().find(|it| it.word == word)
    }
}
