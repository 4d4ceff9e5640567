//! When a turn ends, whether it has paid, and whose is next.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_types::JobTime;

use super::{BACKOFF, LEAST_LOCKS, MEMORY, Misses};

/// A turn lasts so many times as long as its pages took to come, within these limits.
const TERM: (u32, [Duration; 2]) = (16, [Duration::from_millis(50), Duration::from_millis(200)]);
/// While its sections still miss other pages, it may last so many terms.
const LONGEST_TERMS: u32 = 8;
pub const POLL: Duration = Duration::from_millis(1);
/// So many turns in a row that do not pay end them for all nodes.
const LOSSES: u32 = 3;
/// Turns win narrowly unless they are so many times as quick. They may do so for [`MEMORY`].
const CLEAR_WIN: f64 = 8.0;

/// What has happened since the last look.
#[derive(Clone, Copy)]
pub struct Look {
    pub changed_lines: u32,
    /// Those that have changed at any time in this turn.
    pub used_lines: u32,
    /// A thread is waiting for the set's own pages.
    pub is_fetching: bool,
    pub has_missed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Paid,
    /// It has beaten misses that had yet to settle, and not by much.
    Narrow(Duration),
    Lost(Duration),
}

pub struct Turn {
    began: JobTime,
    looked_at: JobTime,
    changed_at: JobTime,
    missed_at: JobTime,
    misses: Misses,
    fetched: Duration,
    term: Option<Duration>,
    changes: f64,
    /// In which sections were no quicker than with misses.
    slow_time: Duration,
}

impl Turn {
    pub(super) fn new(misses: Misses, now: JobTime) -> Turn {
        let (fetched, term, changes, slow_time) = Default::default();
        Turn {
            began: now,
            looked_at: now,
            changed_at: now,
            missed_at: now,
            misses,
            fetched,
            term,
            changes,
            slow_time,
        }
    }

    /// Returns how it went, once it is over.
    pub fn on_look(&mut self, look: Look, now: JobTime) -> Option<Verdict> {
        let (gap, age) = (now.since(self.looked_at), now.since(self.began));
        self.looked_at = now;
        let by_misses = self.misses.rate * gap.as_secs_f64();
        // Between two looks a line may change many times. If all have, there is no telling how many.
        let (changed, used) = (f64::from(look.changed_lines), f64::from(look.used_lines) + 0.5);
        let is_full = look.changed_lines == look.used_lines && changed >= LEAST_LOCKS as f64 / 2.0;
        let changes =
            (-used * (1.0 - changed / used).ln()).max(if is_full { 2.0 * by_misses } else { 0.0 });
        self.changes += changes;
        if changes < by_misses {
            self.slow_time += gap;
        }
        if look.changed_lines > 0 || look.is_fetching {
            self.changed_at = now;
        }
        if self.term.is_none() && !look.is_fetching {
            self.fetched = age;
            self.term = Some((TERM.0 * age).clamp(TERM.1[0], TERM.1[1]));
        }
        let term = self.term.unwrap_or(TERM.1[1]);
        self.missed_at = if look.has_missed { now } else { self.missed_at };
        let patience = 2 * self.fetched.min(term / TERM.0) + 2 * POLL;
        let is_idle = now.since(self.changed_at.max(self.missed_at)) > patience
            || now.since(self.changed_at) > term / 2;
        let is_warming_up = self.term.is_none()
            || 4 * self.slow_time > age && (look.has_missed || changes >= by_misses);
        let is_over = is_idle || age >= term && (!is_warming_up || age >= LONGEST_TERMS * term);
        let by_misses = self.misses.rate * self.changed_at.since(self.began).as_secs_f64();
        is_over.then_some(match self.changes {
            it if it <= by_misses => Verdict::Lost(age),
            it if it < CLEAR_WIN * by_misses && !self.misses.has_settled && !is_idle => {
                Verdict::Narrow(age)
            }
            _ => Verdict::Paid,
        })
    }
}

/// Whose turn is next. One node keeps it.
pub struct Queue<A> {
    waiting: VecDeque<A>,
    is_taken: bool,
    losses: u32,
    lost: Duration,
    narrow: Duration,
    /// After several, the losses are only those of a phase's last threads, and the next phase may be as dense.
    paid: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Next<A> {
    Nothing,
    Turn(A),
    /// Turns have lost so much time, and these have asked in vain.
    End(Duration, Vec<A>),
}

impl<A> Default for Queue<A> {
    fn default() -> Queue<A> {
        let (waiting, is_taken, losses, lost, narrow, paid) = Default::default();
        Queue { waiting, is_taken, losses, lost, narrow, paid }
    }
}

impl<A> Queue<A> {
    pub fn on_ask(&mut self, asker: A) -> Next<A> {
        self.waiting.push_back(asker);
        self.next()
    }

    pub fn on_done(&mut self, verdict: Verdict) -> Next<A> {
        self.is_taken = false;
        self.paid = self.paid.saturating_add((verdict == Verdict::Paid).into());
        (self.losses, self.lost, self.narrow) = match verdict {
            Verdict::Paid => Default::default(),
            Verdict::Narrow(time) => (0, Duration::ZERO, self.narrow + time),
            Verdict::Lost(time) => (self.losses + 1, self.lost + time, self.narrow),
        };
        if self.losses < LOSSES && self.narrow < MEMORY {
            return self.next();
        }
        let Queue { waiting, lost, narrow, paid, .. } = std::mem::take(self);
        let lost = if paid >= LOSSES { Duration::ZERO } else { lost };
        Next::End(lost.max(2 * narrow / BACKOFF.per_loss), waiting.into())
    }

    fn next(&mut self) -> Next<A> {
        let asker = self.waiting.pop_front_if(|_| !self.is_taken);
        self.is_taken |= asker.is_some();
        asker.map_or(Next::Nothing, Next::Turn)
    }
}
