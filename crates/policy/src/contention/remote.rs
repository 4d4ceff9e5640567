//! When an atomic addition is sent to its word's owner, in place of fetching the word.
//!
//! A counter that all nodes add to has to visit each of them in turn, so every addition waits for a
//! whole tour. One that is sent to the counter takes one round trip, however many nodes there are.
//! That is wrong for a counter that only one node uses, and for a thread that is back at once.

use std::time::Duration;

use tessellate_types::{Addr, JobTime, NodeId};

/// So many additions may come in a row, or be in vain.
const BURST: u32 = 8;
/// Misses that are served as usual after a counter has turned out to be private.
const PAUSE: u32 = 32;

/// What a node knows of a page that keeps leaving it, if it has a counter.
#[derive(Clone, Copy, Default)]
pub struct Counter {
    /// Where it was last found.
    pub owner: Option<NodeId>,
    /// The word that this node last added to, and what that made it.
    last: Option<(Addr, u64)>,
    /// Rises when other nodes have had copies, and in each round trip in which none has added to it.
    doubt: u32,
    doubted_at: JobTime,
    /// How many more misses to serve as usual.
    pause: u32,
}

impl Counter {
    pub(super) fn sends(&mut self) -> bool {
        self.pause = self.pause.saturating_sub(1);
        self.pause == 0
    }

    /// A node's threads often arrive together, so one addition that follows another shows nothing.
    pub fn on_added(&mut self, word: Addr, [old, new]: [u64; 2], [began, ended]: [JobTime; 2]) {
        if self.last.replace((word, new)) != Some((word, old)) {
            (self.doubt, self.doubted_at) = (self.doubt / 2, ended);
        } else if began >= self.doubted_at {
            self.doubted_at = ended;
            self.on_doubt();
        }
    }

    pub fn on_doubt(&mut self) {
        self.doubt += 2;
        if self.doubt >= BURST {
            *self = Counter { pause: PAUSE, ..Counter::default() };
        }
    }
}

/// One thread's latest remote accesses.
#[derive(Default)]
pub struct Pace {
    ended: JobTime,
    /// How much longer it would have had to work between them, for all nodes together to outrun one.
    haste: Duration,
    /// The work that breaks even, by the quickest round trip so far. A slow one chased the word.
    share: Option<Duration>,
}

impl Pace {
    pub fn is_hasty(&self, now: JobTime) -> bool {
        self.haste.saturating_sub(now.since(self.ended)) > self.share.unwrap_or_default() * BURST
    }

    pub fn on_access(&mut self, [began, ended]: [JobTime; 2], nodes: u16) {
        let share = ended.since(began) / u32::from(nodes);
        let share = share.min(self.share.unwrap_or(share));
        self.haste = self.haste.saturating_sub(began.since(self.ended)) + share;
        (self.share, self.ended) = (Some(share), ended);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORD: Addr = Addr(0x1000);

    fn additions_sent(others_add: u64) -> usize {
        let (mut counter, mut value) = (Counter::default(), 0);
        let is_sent = |_: &u32| {
            let is_sent = counter.sends();
            value += others_add + 1;
            if is_sent {
                counter.on_added(WORD, [value - 1, value], [JobTime(0); 2]);
            }
            is_sent
        };
        (0..360).filter(is_sent).count()
    }

    #[test]
    fn a_private_counter_is_fetched() {
        assert_eq!([additions_sent(3), additions_sent(0)], [360, 50]);
    }

    #[test]
    fn a_thread_that_is_back_at_once_fetches_the_counter() {
        let sent_with_work = |micros| {
            let (mut pace, mut now) = (Pace::default(), JobTime(0));
            let is_sent = |_: &u32| {
                let (is_sent, ended) = (!pace.is_hasty(now), now + Duration::from_millis(2));
                pace.on_access([now, ended], 8);
                now = ended + Duration::from_micros(micros);
                is_sent
            };
            (0..100).take_while(is_sent).count()
        };
        assert_eq!([sent_with_work(1), sent_with_work(300)], [9, 100]);
    }
}
