//! Which thread holds a mutex that other nodes share: see
//! [`tessellate_policy::sections`]. All of it is only a guess, and may be out of date at once.

use antidote::Mutex;
use tessellate_policy::sections::{self, OWNER_OFFSET};
use tessellate_types::{Addr, Tid};

use crate::link::Link;
use crate::meeting::meeting_place;
use crate::memory::Memory;

pub struct Sections {
    link: &'static Link,
    memory: &'static Memory,
    /// No other lock is taken while this one is held.
    known: Mutex<sections::Sections>,
    /// Those that other nodes' threads come to in person. The same holds for its lock.
    hosted: Mutex<sections::Sections>,
}

impl Sections {
    pub fn new(link: &'static Link, memory: &'static Memory) -> Sections {
        Sections { link, memory, known: Mutex::default(), hosted: Mutex::default() }
    }

    pub fn on_stay(&self, lock: Addr) {
        [&self.known, &self.hosted].iter().for_each(|it| it.lock().on_use(lock, self.link.now()));
    }

    pub fn is_hosted(&self, word: Addr) -> bool {
        self.link.id == meeting_place(self.link, word)
            && self.hosted.lock().words(self.link.now()).contains(&word)
    }

    /// A thread is about to sleep on `word`, or to wake another. Returns whether it is a shared mutex.
    pub fn on_futex(&self, word: Addr) -> bool {
        let (now, mut shard) = (self.link.now(), self.memory.shard(word.page().extent()));
        let place = shard.protocol.place_of(word);
        let is_shared = shard.policy.contention.is_shared_mutex(place, now);
        drop(shard);
        let is_shared = is_shared || self.is_hosted(word);
        if is_shared {
            self.known.lock().on_use(word, now);
        }
        is_shared
    }

    pub fn held_by(&self, thread: Tid) -> Option<Addr> {
        self.naming(&[thread.0 as u32])
    }

    /// A `FILE`'s lock names its holder by its thread pointer.
    pub fn is_any_held_by(&self, thread: Tid, thread_pointer: u64) -> bool {
        self.naming(&[thread.0 as u32, thread_pointer as u32]).is_some()
    }

    fn naming(&self, names: &[u32]) -> Option<Addr> {
        let words = self.known.lock().words(self.link.now());
        words.into_iter().find(|&word| {
            self.peek(word + OWNER_OFFSET).is_some_and(|it| it != 0 && names.contains(&it))
        })
    }

    /// A load from a page that is away would cost a signal.
    fn peek(&self, word: Addr) -> Option<u32> {
        let shard = self.memory.shard(word.page().extent());
        let place = shard.protocol.place_of(word).page();
        let is_here = shard.holdings(place.extent()).resident.contains(place.slot());
        drop(shard);
        is_here.then(|| self.memory.window.try_load_u32(word).ok())?
    }
}
