//! Which thread holds a mutex that other nodes share, and fetching what it will need: see
//! [`tessellate_policy::sections`]. All of it is only a guess, and may be out of date at once.

use antidote::Mutex;
use tessellate_policy::contention::FREE;
use tessellate_policy::sections::{self, OWNER_OFFSET};
use tessellate_protocol::loan::Descriptor;
use tessellate_types::{Access, Addr, Page, Tid};

use crate::link::Link;
use crate::memory::Memory;

pub struct Sections {
    link: &'static Link,
    memory: &'static Memory,
    /// No other lock is taken while this one is held.
    known: Mutex<sections::Sections<Descriptor>>,
}

impl Sections {
    pub fn new(link: &'static Link, memory: &'static Memory) -> Sections {
        Sections { link, memory, known: Mutex::default() }
    }

    /// A thread is about to sleep on `word`, or to wake another. Returns whether it is a shared mutex.
    pub fn on_futex(&self, word: Addr) -> bool {
        let (now, mut shard) = (self.link.now(), self.memory.shard(word.page().extent()));
        let place = shard.protocol.place_of(word);
        let is_shared = shard.policy.contention.is_shared_mutex(place, now);
        drop(shard);
        if is_shared {
            self.known.lock().on_use(word, now);
        }
        is_shared
    }

    pub fn held_by(&self, thread: Tid) -> Option<Addr> {
        let words = self.known.lock().words(self.link.now());
        words.into_iter().find(|&word| self.peek(word + OWNER_OFFSET) == Some(thread.0 as u32))
    }

    pub fn on_miss(&self, page: Page) {
        self.known.lock().on_miss(page);
    }

    /// The holder of the mutex at `word` has waited for a whole page that keeps coming back.
    pub fn on_miss_inside(&self, word: Addr, page: Page, access: Access) {
        self.known.lock().on_miss_inside(word, page, access);
    }

    pub fn on_write(&self, thread: Tid, file: Descriptor) {
        self.held_by(thread).inspect(|&word| self.known.lock().on_write_inside(word, file));
    }

    /// A thread has waited for `page`, or for parts of it. `expect_write` asks for a file's loan.
    pub fn on_arrival(&self, page: Page, expect_write: impl Fn(Descriptor)) {
        let (memory, now) = (self.memory, self.link.now());
        let words = self.known.lock().words(now);
        let has_come = |word: &Addr| word.page() == page && self.peek(*word) == Some(FREE);
        for word in words.into_iter().filter(has_come) {
            let Some(escort) = self.known.lock().on_arrival(word, now) else { continue };
            escort.file.inspect(|&file| expect_write(file));
            for (page, access) in escort.pages {
                // To fetch a page that has been unmapped since would leave a record of it for good.
                let region = memory.cached_mappings.region(page.addr());
                if region.is_some_and(|it| it.mapping.prot.allows(access))
                    && !memory.window.split().contains(page)
                {
                    memory.prefetch(page.extent(), access.into(), page.as_set());
                }
            }
        }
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
