//! How long a node keeps a page that another node is waiting for.
//!
//! There is one rule. **A page stays for its minimum residence after a thread here resumes with it,
//! and after that only while a thread here has a mutex in it locked, or has been woken to lock it.**
//!
//! The residence doubles whenever the page is missed or slept on as it leaves, and halves otherwise.
//! So most pages stay for an instruction or two, and one in constant use gets work done on each visit.
//!
//! A page that left with its mutex locked would send every thread that fetched it to sleep, while
//! the one that could unlock it queued behind them all. Nearly all mutexes are a futex word that is
//! 0 when free, 1 when locked and 2 when also wanted, and that is how they are recognised.

mod streak;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use streak::Streak;
use tessellate_types::{Access, Addr, Extent, JobTime, Page, PageSet, Span};

pub const FREE: u32 = 0;
const CONTENDED: u32 = 2;
/// glibc's, which starts with that word.
const MUTEX_SIZE: u64 = 40;

/// Time to get from the runtime back to the instruction that missed, or to wake a thread.
const SHORTEST_RESIDENCE: Duration = Duration::from_micros(75);
/// A miss this soon after a page left shows that it was still in use.
const AT_ONCE: Duration = SHORTEST_RESIDENCE.saturating_mul(2);
/// However often it is renewed, so that a page gets round dozens of nodes within a second.
const LONGEST_RESIDENCE: Duration = Duration::from_millis(30);
/// A page or a part that is needed back this soon was in use, and should not go on a guess.
pub(crate) const TOO_SOON: Duration = Duration::from_millis(20);
/// A page that is not missed for this long was only passing through.
pub(crate) const COOLED: Duration = Duration::from_secs(2);
/// A few misses on a slow network.
const LONGEST_SECTION: Duration = Duration::from_millis(50);
/// After so many such waits in vain in a row, the page's words are not taken for mutexes again until
/// it has `COOLED`. One slow section should cost only one trip of the page.
const MOST_VAIN_WAITS: u8 = 4;
/// A woken thread may have to wait for a core, but a miss on a slow network is as long as this.
const LONGEST_HANDOVER: Duration = Duration::from_millis(2);
/// For one shard. With all shards, far more pages than can be in flight.
const TRACKED_PAGES: usize = 16;
/// A prime, because words share the count: if two are woken in turn, an even number would give
/// every fair wake to the same one.
const LOCAL_WAKES_IN_A_ROW: u8 = 127;

/// Whether a thread that sleeps while a word has this value is waiting for a lock. libgomp, musl and
/// robust mutexes set the sign for that.
pub fn marks_waiters(value: u32) -> bool {
    value == CONTENDED || value.cast_signed() < 0
}

/// The pages of one shard that this node has lately missed.
#[derive(Default)]
pub struct Contention {
    records: Vec<Record>,
    local_wakes: u8,
}

struct Record {
    page: Page,
    missed_at: JobTime,
    /// When a thread here last went to sleep on a mutex in it, unless it had long gone by then.
    slept_at: JobTime,
    /// Another node has asked for it lately, until then.
    shared_until: JobTime,
    /// How many times in a row it has been taken and then missed.
    returns: u8,
    /// How long it was last away before it was missed.
    away: Duration,
    residence: Duration,
    visit: Visit,
    mutexes: [Option<Mutex>; 2],
    vain_waits: u8,
    distrusted_until: JobTime,
}

#[derive(Clone, Copy)]
enum Visit {
    Left(JobTime),
    Awaited,
    Here { since: JobTime, until: JobTime, locked_since: Option<JobTime> },
}

#[derive(Clone, Copy)]
struct Mutex {
    word: Addr,
    /// It has been seen free since its page came, so whoever has it now is on this node.
    is_ours: bool,
    /// Other nodes' sleepers have been woken since its page came.
    has_roused: bool,
    /// For a thread here that has been woken to take it.
    promised_until: JobTime,
}

impl Contention {
    /// `wanted_since` is from the thread's [`Streak`], or `None` if it is only spinning until another
    /// node changes the page.
    pub fn on_miss(&mut self, page: Page, wanted_since: Option<JobTime>, now: JobTime) {
        let record = self.track(page, now);
        if let Visit::Left(left_at) = record.visit {
            let away = now.since(left_at);
            record.returns = if away < COOLED { record.returns.saturating_add(1) } else { 0 };
            let is_at_once = wanted_since.is_some_and(|it| it.since(left_at) < AT_ONCE);
            // Threads that sleep on its mutex want it too, but miss it only when they are woken.
            record.residence = match is_at_once || left_at.since(record.slept_at) < AT_ONCE {
                true => LONGEST_RESIDENCE.min(record.residence * 2),
                false => SHORTEST_RESIDENCE.max(record.residence / 2),
            };
            (record.visit, record.away) = (Visit::Awaited, away);
        }
        record.missed_at = now;
    }

    /// A thread is about to run with the page: it missed it, or was woken on a word in it.
    pub fn on_resume(&mut self, page: Page, access: Access, now: JobTime) {
        // Among many parts, the one that was awaited longest has lost its record. It would leave before it was used.
        if page.is_part() {
            self.track(page, now).missed_at = now;
        }
        let Some(record) = self.find(page) else { return };
        // Readers keep the writer waiting all together, and lose only a round trip to it.
        let wish = if access == Access::Read { record.residence / 8 } else { record.residence };
        let until = now + wish.max(SHORTEST_RESIDENCE);
        record.visit = match record.visit {
            Visit::Here { since, until: before, locked_since } => {
                let until = before.max(until.min(since + LONGEST_RESIDENCE));
                Visit::Here { since, until, locked_since }
            }
            _ => Visit::Here { since: now, until, locked_since: None },
        };
    }

    /// Another node has taken these pages, or the right to write them.
    pub fn on_taken(&mut self, extent: Extent, pages: PageSet, now: JobTime) {
        for record in self.within(extent, pages) {
            record.visit = Visit::Left(now);
            for mutex in record.mutexes.iter_mut().flatten() {
                (mutex.is_ours, mutex.has_roused) = (false, false);
            }
        }
    }

    /// This node may now write the pages.
    pub fn on_writable(&mut self, extent: Extent, pages: PageSet, load: impl Fn(Addr) -> u32) {
        let mutexes = self.within(extent, pages).flat_map(|it| it.mutexes.iter_mut().flatten());
        mutexes.for_each(|mutex| mutex.is_ours = load(mutex.word) == FREE);
    }

    /// A thread is about to wait for `word` to change from `value`.
    pub fn on_wait(&mut self, word: Addr, value: u32, now: JobTime) {
        let is_trusted = |it: &&mut Record| marks_waiters(value) && now >= it.distrusted_until;
        let Some(record) = self.find(word.page()).filter(is_trusted) else { return };
        if !matches!(record.visit, Visit::Left(at) if now.since(at) >= AT_ONCE) {
            record.slept_at = now;
        }
        if record.mutex(word).is_none() {
            record.mutexes = [
                Some(Mutex { word, is_ours: false, has_roused: false, promised_until: JobTime(0) }),
                record.mutexes[0],
            ];
        }
    }

    /// A thread is waking waiters on `word`. Returns whether that is because it has unlocked a
    /// mutex in a page that keeps moving.
    pub fn on_wake(&mut self, word: Addr, load: impl Fn(Addr) -> u32) -> bool {
        let Some(record) = self.find(word.page()) else { return false };
        let is_hot = record.is_hot();
        let is_here = !matches!(record.visit, Visit::Left(_));
        let Some(mutex) = record.mutex(word) else { return false };
        let is_free = !is_here || load(word) == FREE;
        mutex.is_ours |= is_here && is_free;
        mutex.promised_until = JobTime(0);
        is_hot && is_free
    }

    /// That wake has found a thread here. Until it has had the mutex in its turn, the page stays.
    pub fn on_handover(&mut self, word: Addr, now: JobTime) {
        if let Some(record) = self.find(word.page())
            && let Visit::Here { since, .. } = record.visit
            && let Some(mutex) = record.mutex(word)
        {
            mutex.promised_until = (now + LONGEST_HANDOVER).min(since + LONGEST_RESIDENCE);
        }
    }

    /// True once on each visit. One thread that is awake is enough to bring the page to its node.
    pub fn may_rouse(&mut self, word: Addr) -> bool {
        let mutex = self.find(word.page()).and_then(|record| record.mutex(word));
        mutex.is_some_and(|mutex| !std::mem::replace(&mut mutex.has_roused, true))
    }

    /// Whether a futex wake may pass over older waiters on other nodes. Not every time, so that
    /// they cannot starve.
    pub fn may_wake_locally(&mut self) -> bool {
        self.local_wakes = (self.local_wakes + 1) % LOCAL_WAKES_IN_A_ROW;
        self.local_wakes != 0
    }

    /// How much longer to keep these pages, which are here, before asking again.
    pub fn hold(
        &mut self,
        extent: Extent,
        pages: PageSet,
        now: JobTime,
        load: impl Fn(Addr) -> u32,
    ) -> Duration {
        self.within(extent, pages).map(|it| it.hold(now, &load)).max().unwrap_or_default()
    }

    pub fn forget(&mut self, extent: Extent) {
        self.records.retain(|record| record.page.extent() != extent);
    }

    /// The pages of the extent that keep coming back.
    pub fn hot_pages(&self, extent: Extent) -> PageSet {
        self.pages_of(extent, Record::is_hot)
    }

    /// Those of them that nodes queue for. The others only pass to and fro, as a task's buffers do.
    pub fn bouncing_pages(&self, extent: Extent) -> PageSet {
        self.pages_of(extent, |record| record.is_hot() && record.away < TOO_SOON)
    }

    fn pages_of(&self, extent: Extent, pick: impl Fn(&Record) -> bool) -> PageSet {
        let picked = self.records.iter().filter(|it| it.page.extent() == extent && pick(it));
        picked.map(|record| record.page.as_set()).collect()
    }

    /// A copy of such a page would be of use only to look at the mutex before locking it.
    pub fn has_hot_mutex(&self, page: Page) -> bool {
        let is_mutex = |it: &Record| it.page == page && it.is_hot() && it.mutexes[0].is_some();
        self.records.iter().any(is_mutex)
    }

    /// Whether `word` seems to be a mutex, in a page that another node has lately asked for.
    pub fn is_shared_mutex(&mut self, word: Addr, now: JobTime) -> bool {
        self.find(word.page()).is_some_and(|it| now < it.shared_until && it.mutex(word).is_some())
    }

    /// Whether `addr` lies in what seems to be a mutex.
    pub fn is_mutex(&mut self, addr: Addr) -> bool {
        let mut mutexes = self.find(addr.page()).into_iter().flat_map(|it| it.mutexes).flatten();
        mutexes.any(|mutex| Span::at(mutex.word, MUTEX_SIZE).contains(addr))
    }

    fn find(&mut self, page: Page) -> Option<&mut Record> {
        self.records.iter_mut().find(|record| record.page == page)
    }

    fn within(&mut self, extent: Extent, pages: PageSet) -> impl Iterator<Item = &mut Record> {
        let is_in = move |page: Page| page.extent() == extent && pages.contains(page.slot());
        self.records.iter_mut().filter(move |record| is_in(record.page))
    }

    fn track(&mut self, page: Page, now: JobTime) -> &mut Record {
        if self.find(page).is_none() {
            // A mutex that the node is queueing for was missed longer ago than anything else.
            let worth = |it: &Record| {
                let is_warm = now.since(it.missed_at) < COOLED;
                (is_warm && it.mutexes[0].is_some(), is_warm && it.is_hot(), it.missed_at)
            };
            let coldest = (0..self.records.len()).min_by_key(|&index| worth(&self.records[index]));
            if let Some(index) = coldest.filter(|_| self.records.len() == TRACKED_PAGES) {
                self.records.swap_remove(index);
            }
            self.records.push(Record::new(page));
        }
        self.find(page).expect("it is there now")
    }
}

impl Record {
    fn new(page: Page) -> Record {
        Record {
            page,
            missed_at: JobTime(0),
            slept_at: JobTime(0),
            shared_until: JobTime(0),
            returns: 0,
            away: Duration::ZERO,
            residence: SHORTEST_RESIDENCE,
            visit: Visit::Awaited,
            mutexes: [None; 2],
            vain_waits: 0,
            distrusted_until: JobTime(0),
        }
    }

    fn is_hot(&self) -> bool {
        self.returns >= 2
    }

    fn mutex(&mut self, word: Addr) -> Option<&mut Mutex> {
        self.mutexes.iter_mut().flatten().find(|mutex| mutex.word == word)
    }

    fn hold(&mut self, now: JobTime, load: impl Fn(Addr) -> u32) -> Duration {
        self.shared_until = now + COOLED;
        let Visit::Here { until, locked_since, .. } = &mut self.visit else {
            return Duration::ZERO;
        };
        let is_locked = |mutex: &Mutex| {
            mutex.is_ours && (now < mutex.promised_until || load(mutex.word) != FREE)
        };
        if now < *until {
            return until.since(now);
        }
        if !self.mutexes.iter().flatten().any(is_locked) {
            if locked_since.is_some() {
                self.vain_waits = 0;
            }
            return Duration::ZERO;
        }
        if now.since(*locked_since.get_or_insert(now)) < LONGEST_SECTION {
            return SHORTEST_RESIDENCE;
        }
        (*locked_since, self.vain_waits) = (None, (self.vain_waits + 1) % MOST_VAIN_WAITS);
        self.mutexes.iter_mut().flatten().for_each(|mutex| mutex.is_ours = false);
        if self.vain_waits == 0 {
            (self.mutexes, self.distrusted_until) = ([None; 2], now + COOLED);
        }
        Duration::ZERO
    }
}
