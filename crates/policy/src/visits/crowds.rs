//! What a host learns from its visitors.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tessellate_types::{Addr, JobTime, NodeId, PAGE_SIZE, PART_SIZE, Page, Span, Tid};

use super::summons::is_in_lock;
use super::{FAILURE, MOST_DOUBT, MOST_RECORDS};
use crate::trial::{Backoff, Rest};

/// A node is one of a page's crowd for one or two of these after its last visit.
const CROWD_PERIOD: Duration = Duration::from_secs(1);
/// In one period. Fewer cost less than a split would.
const MANY_BYSTANDERS: u8 = 6;
/// Until a page has had so many visits, one node's threads may only have come first.
const FIRST_VISITS: u8 = 64;
/// So many visits cost about as much as a split, and a later look at every part.
const LONE_VISITS: u8 = 64;
/// For how long threads come in person, before visits are tried again.
const IN_PERSON: Backoff = Backoff {
    least: Duration::from_millis(500),
    growth: 4,
    most: Duration::from_secs(16),
    memory: CROWD_PERIOD,
    ..Backoff::THRIFTY
};

/// The pages whose locks threads try in turn. A sweep takes a few visits if those are all on one node, and
/// otherwise a miss for each page or part. So they stay whole at the meeting place, whatever a budget says.
#[derive(Default)]
pub struct SweptPages {
    pages: FxHashMap<Page, JobTime>,
    last_sweep: JobTime,
}

impl SweptPages {
    const TERM: Duration = Duration::from_secs(20);
    const LATELY: Duration = Duration::from_millis(20);
    /// A larger array is no pool's queues, and may not fit one node.
    const MOST: usize = 1024;

    /// Returns whether that is news.
    pub fn add(&mut self, page: Page, now: JobTime) -> bool {
        self.last_sweep = now;
        if self.pages.len() == Self::MOST {
            self.pages.retain(|_, &mut added| now.since(added) < Self::TERM);
        }
        let is_news = match self.pages.get(&page) {
            Some(&added) => now.since(added) > Self::TERM / 4,
            None => self.pages.len() < Self::MOST,
        };
        self.pages.extend(is_news.then_some((page, now)));
        is_news
    }

    pub fn is_being_swept(&self, page: Page, now: JobTime) -> bool {
        now.since(self.last_sweep) < Self::LATELY && self.contains(page, now)
    }

    pub fn contains(&self, page: Page, now: JobTime) -> bool {
        self.pages.get(&page).is_some_and(|&added| now.since(added) < Self::TERM)
    }
}

/// What a host has seen of its visitors.
#[derive(Default)]
pub struct Crowds {
    pages: FxHashMap<Page, Crowd>,
    /// The last thread that came for each, and how many times in a row it has.
    counters: FxHashMap<Addr, (Tid, u8)>,
    /// For each lock that has had a hard section.
    efforts: FxHashMap<Addr, Effort>,
    /// Those whose threads have lately been told to come in person, and until when.
    summonses: Vec<(Addr, JobTime)>,
}

#[derive(Default)]
struct Effort {
    doubt: u8,
    rest: Rest,
}

#[derive(Default)]
struct Crowd {
    /// In this period and the last. Nodes 64 apart count as one.
    nodes: [u64; 2],
    period_began: JobTime,
    visits: u8,
    /// In this period.
    bystanders: u8,
    /// Of whether its sections can be finished here.
    doubt: u8,
    /// A bit for each word that a section has stored to.
    guarded: [u64; (PAGE_SIZE / PART_SIZE / 64) as usize],
}

impl Crowd {
    fn has_guarded_words(&self) -> bool {
        self.guarded.iter().any(|&words| words != 0)
    }
}

impl Crowds {
    /// Returns how many nodes have lately visited the page.
    pub fn on_visit(&mut self, page: Page, from: NodeId, now: JobTime) -> u32 {
        let crowd = self.crowd(page);
        let age = now.since(crowd.period_began);
        if age >= CROWD_PERIOD {
            let last = if age < 2 * CROWD_PERIOD { crowd.nodes[0] } else { 0 };
            (crowd.nodes, crowd.period_began, crowd.bystanders) = ([0, last], now, 0);
        }
        crowd.nodes[0] |= 1 << (from.0 % 64);
        crowd.visits = crowd.visits.saturating_add(1);
        (crowd.nodes[0] | crowd.nodes[1])
            .count_ones()
            .max(1 + u32::from(crowd.visits < FIRST_VISITS))
    }

    pub fn on_section(&mut self, page: Page, is_finished: bool) {
        let doubt = &mut self.crowd(page).doubt;
        *doubt =
            if is_finished { doubt.saturating_sub(1) } else { MOST_DOUBT.min(*doubt + FAILURE) };
    }

    /// A section `is_hard` if it took long to interpret, or could not be. Returns until when the lock's
    /// threads are to come in person, if that is news.
    pub fn on_effort(&mut self, lock: Addr, is_hard: bool, now: JobTime) -> Option<JobTime> {
        if !is_hard {
            self.efforts.entry(lock).and_modify(|it| it.doubt = it.doubt.saturating_sub(1));
            return None;
        }
        if self.efforts.len() == MOST_RECORDS {
            self.efforts.clear();
        }
        let Effort { doubt, rest } = self.efforts.entry(lock).or_default();
        *doubt = MOST_DOUBT.min(*doubt + FAILURE);
        if *doubt == MOST_DOUBT && rest.is_over(now) {
            rest.begin(IN_PERSON, Duration::ZERO, now);
            *doubt = FAILURE;
            self.summonses.retain(|it| now < it.1);
            self.summonses.push((lock, rest.until()));
            return Some(rest.until());
        }
        None
    }

    /// The lock that a miss at `addr` is for, if that still holds.
    pub fn summons(&self, addr: Addr, now: JobTime) -> Option<(Addr, JobTime)> {
        self.summonses.iter().copied().filter(|it| now < it.1 && is_in_lock(addr, it.0)).max()
    }

    /// If so, the odd long section is interpreted to its end.
    pub fn mostly_finish(&self, page: Page) -> bool {
        self.pages.get(&page).is_none_or(|it| it.doubt < MOST_DOUBT)
    }

    /// A section has stored to `span`, which lies in one page.
    pub fn on_guarded(&mut self, span: Span) {
        let guarded = &mut self.crowd(span.start.page()).guarded;
        span.parts().for_each(|(at, words)| guarded[at.0 as usize % guarded.len()] |= words.0);
    }

    /// A visit was for a word beside the page's locks. Returns whether that is worth a split.
    pub fn on_bystander(&mut self, page: Page) -> bool {
        let crowd = self.crowd(page);
        crowd.bystanders = crowd.bystanders.saturating_add(1);
        crowd.bystanders >= MANY_BYSTANDERS && crowd.has_guarded_words()
    }

    /// Whether many sections have left the word alone. On the way to a lock it may be a field of
    /// that, unless they have left its whole page alone.
    pub fn is_bystander(&self, word: Addr, has_locked: bool) -> bool {
        let index = (word.offset_in_page() / PART_SIZE) as usize;
        self.pages.get(&word.page()).is_some_and(|it| {
            let is_guarded = match has_locked {
                true => it.has_guarded_words(),
                false => it.guarded[index / 64] >> (index % 64) & 1 == 1,
            };
            it.visits >= FIRST_VISITS && !is_guarded
        })
    }

    /// A visit has made a locked access outside any section. Returns whether only its thread uses the word.
    pub fn on_counter(&mut self, word: Addr, thread: Tid) -> bool {
        if self.counters.len() == 4 * MOST_RECORDS {
            self.counters.clear();
        }
        let (last, visits) = self.counters.entry(word).or_insert((thread, 0));
        *visits =
            if std::mem::replace(last, thread) == thread { visits.saturating_add(1) } else { 1 };
        *visits >= LONE_VISITS
    }

    fn crowd(&mut self, page: Page) -> &mut Crowd {
        if self.pages.len() == MOST_RECORDS {
            self.pages.clear();
        }
        self.pages.entry(page).or_default()
    }
}
