//! Sets of locks that are taken so often that one node at a time, with no misses, beats all nodes with a miss for each.
//!
//! With `g` of work between two locks, `c` cores finish `c / g` sections a second while they have all of the
//! set. With a miss of `w` for each, `t` threads finish `t / w` at best. So nodes take *turns* while
//! `g t < w c`. During a turn nothing is missed, so its sections are counted by the lines that they change.
//!
//! The first misses at a set are far slower than later ones. So turns that win only narrowly are
//! stopped once, for long enough to measure those.

#[cfg(test)]
mod tests;
mod turn;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, JobTime, Page};
pub use turn::{Look, Next, POLL, Queue, Turn, Verdict};

use crate::splitting::leads_to_lock;
use crate::trial::{Backoff, Rest};

/// How far dense misses must outnumber the others.
const ENOUGH: u32 = 32;
/// Traps, other faults and cold caches make the work between two misses seem up to so many times what it is.
const INFLATION: f64 = 6.0;
/// Fewer locks are better visited.
const LEAST_LOCKS: usize = 12;
/// They are all sent at each turn.
const MOST_PAGES: usize = 256;
const NEAR_PAGES: u64 = 16;
/// Words that are closer belong to one lock.
const SHORTEST_RECORD: u64 = 8;
/// Evidence, and turns that nobody has asked for, end after this.
pub const MEMORY: Duration = Duration::from_secs(1);
/// The first rests are short, since misses may be a hundred times as slow as the turns that would have followed.
const BACKOFF: Backoff = Backoff {
    per_loss: 2,
    least: Duration::ZERO,
    growth: 3,
    most: Duration::from_secs(60),
    memory: Duration::from_secs(2),
};

/// Whether the code seems about to take a lock. A thread that would release one must not wait for a turn.
/// Nor must one that adds to a counter: work stealers do that in bursts, between long tasks.
pub fn takes_lock(code: &[u8], registers: &[u64; 16]) -> bool {
    let is_zero =
        |rex: u8, form: u8| registers[usize::from(rex << 1 & 8 | form >> 3 & 7)] as u32 == 0;
    match *code {
        [0x86 | 0x87, form, ..] => !is_zero(0, form),
        [rex @ 0x40..=0x4f, 0x86 | 0x87, form, ..] => !is_zero(rex, form),
        [0xf0, ..] => leads_to_lock(&code[..code.len().min(4)]),
        _ => leads_to_lock(code),
    }
}

/// How one thread's recent time was spent. Averages keep a burst of locks between long tasks from counting.
#[derive(Default)]
pub struct Pace {
    /// The time and the thread's CPU time after its last miss at a lock.
    last: Option<(JobTime, Duration)>,
    sample: Sample,
}

/// From one lock to the next.
#[derive(Clone, Copy, Default)]
pub struct Sample {
    pub lock: Addr,
    pub worked: Duration,
    /// With the miss.
    pub took: Duration,
}

impl Pace {
    /// `cpu` is the thread's CPU time before and after the miss. Returns nothing for the same lock as the last.
    pub fn on_miss(&mut self, lock: Addr, cpu: [Duration; 2], now: JobTime) -> Option<Sample> {
        let (then, cpu_then) = self.last.replace((now, cpu[1]))?;
        let Sample { lock: last_lock, worked, took } = &mut self.sample;
        *worked += cpu[0].saturating_sub(cpu_then).min(MEMORY) / 4;
        *took += now.since(then).min(MEMORY) / 4;
        (std::mem::replace(last_lock, lock).0.abs_diff(lock.0) >= SHORTEST_RECORD).then_some(())?;
        let sample = Sample { lock, worked: *worked, took: *took };
        (*worked, *took) = (*worked * 3 / 4, *took * 3 / 4);
        Some(sample)
    }
}

/// The job's threads, and one node's cores.
#[derive(Clone, Copy)]
pub struct Crowd {
    pub threads: u32,
    pub cores: u32,
}

/// What a node that has enough evidence tells the others. One that went on missing would take the pages at each turn.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News {
    pages: Vec<Page>,
    misses: Misses,
}

/// What the whole job achieves without turns.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Misses {
    /// The best that has been seen, in sections a second.
    rate: f64,
    has_settled: bool,
}

impl News {
    /// For tests, which need no evidence.
    pub fn of_page(page: Page) -> News {
        News { pages: vec![page], misses: Misses { rate: 1e5, has_settled: true } }
    }
}

/// What one node knows.
#[derive(Default)]
pub struct Evidence {
    /// Each with the first lock that was missed there, until another is.
    pages: BTreeMap<Page, Option<Addr>>,
    locks: VecDeque<Addr>,
    level: u32,
    last: JobTime,
    /// Of the misses that it has.
    count: u32,
    first: JobTime,
    usual_time: Duration,
    misses: Misses,
    rest: Rest,
}

impl Evidence {
    /// Returns whether this node should take turns.
    pub fn on_miss(&mut self, sample: Sample, crowd: Crowd, now: JobTime) -> bool {
        let Sample { lock, worked, took } = sample;
        if now.since(std::mem::replace(&mut self.last, now)) > MEMORY {
            self.forget();
        }
        let is_in_set = self.note(lock);
        if is_in_set {
            self.first = if self.count == 0 { now } else { self.first };
            self.count = ENOUGH.min(self.count + 1);
            self.usual_time = (self.usual_time * (self.count - 1) + took) / self.count;
            let best = if self.count == ENOUGH { self.misses.rate } else { 0.0 };
            let rate = best.max(f64::from(crowd.threads) / self.usual_time.as_secs_f64());
            self.misses = Misses { rate, has_settled: now.since(self.first) > MEMORY };
        }
        let cores_needed = worked.as_secs_f64() / INFLATION * self.misses.rate;
        if !is_in_set || cores_needed >= f64::from(crowd.cores) {
            self.level = self.level.saturating_sub(1);
            return false;
        }
        self.level = ENOUGH.min(self.level + 1);
        if !self.locks.contains(&lock) {
            self.locks.truncate(LEAST_LOCKS - 1);
            self.locks.push_front(lock);
        }
        self.level == ENOUGH && self.locks.len() == LEAST_LOCKS && self.rest.is_over(now)
    }

    /// Returns whether the page has several locks, and so is in the set.
    fn note(&mut self, lock: Addr) -> bool {
        if self.pages.len() >= MOST_PAGES && !self.pages.contains_key(&lock.page()) {
            self.pages.retain(|_, first| first.is_none());
            if self.pages.len() >= MOST_PAGES {
                self.forget();
            }
        }
        let first = self.pages.entry(lock.page()).or_insert(Some(lock));
        first.take_if(|it| it.0.abs_diff(lock.0) >= SHORTEST_RECORD);
        first.is_none()
    }

    /// While nodes take turns, the set grows by the locks that are missed near it. Returns whether it has this one.
    pub fn admit(&mut self, lock: Addr) -> bool {
        let page = lock.page();
        let near = Page(page.0.saturating_sub(NEAR_PAGES))..=Page(page.0 + NEAR_PAGES);
        let is_near = self.pages.range(near).any(|(_, first)| first.is_none());
        if is_near && self.pages.len() < MOST_PAGES {
            self.pages.insert(page, None);
        }
        self.has(page)
    }

    pub fn has(&self, page: Page) -> bool {
        self.pages.get(&page) == Some(&None)
    }

    pub fn news(&self) -> News {
        News { pages: self.pages().collect(), misses: self.misses }
    }

    /// Returns whether this node should take turns.
    pub fn on_news(&mut self, News { pages, misses }: News, now: JobTime) -> bool {
        self.pages.retain(|_, first| first.is_none());
        let room = MOST_PAGES.saturating_sub(self.pages.len());
        self.pages.extend(pages.into_iter().take(room).map(|page| (page, None)));
        (self.misses, self.last) = (misses, now);
        self.rest.is_over(now)
    }

    pub fn pages(&self) -> impl Iterator<Item = Page> {
        self.pages.iter().filter(|(_, first)| first.is_none()).map(|(&page, _)| page)
    }

    pub fn begin_turn(&self, now: JobTime) -> Turn {
        Turn::new(self.misses, now)
    }

    pub fn on_end(&mut self, loss: Duration, now: JobTime) {
        self.forget();
        if !loss.is_zero() {
            self.rest.begin(BACKOFF, loss, now);
        }
    }

    fn forget(&mut self) {
        (self.pages, self.locks, self.level, self.count) = Default::default();
    }
}
