//! Misses that followed a miss the last two times.
//!
//! A thread that hands a task to a worker misses the same buffers as when it last did so, one after
//! another. Running ahead does not find them, since each is reached through the one before.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessellate_types::{Access, JobTime, Page};

/// How many misses after one are its sequel.
const LENGTH: usize = 16;
/// A page that would not be used for longer than this is left to whoever has it.
const LONGEST_GAP: Duration = Duration::from_micros(500);
/// A page that is prefetched is not missed, so a sequel has to be watched again after this many uses.
const USES: u32 = 30;
/// A few for each of hundreds of workers.
const CAPACITY: usize = 4096;

type Miss = (Page, Access);

/// One thread's. Parts count as pages.
#[derive(Default)]
pub struct Sequels {
    by_page: FxHashMap<Page, Sequel>,
    /// The latest misses, for those whose sequels are being watched.
    watching: VecDeque<Option<Page>>,
    resumed: JobTime,
}

#[derive(Default)]
struct Sequel {
    /// In the first round of watching, and in both.
    once: Vec<Miss>,
    twice: Vec<Miss>,
    round: u32,
}

impl Sequels {
    /// The thread has to wait. `is_repeat` if the page keeps coming back. Returns what else to fetch.
    pub fn on_miss(&mut self, miss: Miss, is_repeat: bool, now: JobTime) -> &[Miss] {
        if self.by_page.len() > CAPACITY {
            *self = Sequels::default();
        }
        if now.since(self.resumed) > LONGEST_GAP {
            self.watching.clear();
        }
        for earlier in self.watching.iter().flatten() {
            let sequel = self.by_page.get_mut(earlier).expect("it is being watched");
            match sequel.round {
                1 => sequel.once.push(miss),
                2 if sequel.once.contains(&miss) => sequel.twice.push(miss),
                _ => {}
            }
        }
        self.watching.truncate(LENGTH - 1);
        if !is_repeat {
            self.watching.push_front(None);
            return &[];
        }
        let sequel = self.by_page.entry(miss.0).or_default();
        if sequel.round == 2 + USES {
            *sequel = Sequel::default();
        }
        sequel.round += 1;
        self.watching.push_front((sequel.round <= 2).then_some(miss.0));
        if sequel.round > 2 { &sequel.twice } else { &[] }
    }

    pub fn on_arrival(&mut self, now: JobTime) {
        self.resumed = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_followed_twice_and_at_once_is_fetched() {
        let (mut sequels, mut now) = (Sequels::default(), JobTime(0));
        let mut hand_over = |pages: [u64; 3]| {
            let fetched = pages.map(|page| {
                let fetched = sequels.on_miss((Page(page), Access::Write), true, now).to_vec();
                sequels.on_arrival(now);
                fetched
            });
            now = now + 2 * LONGEST_GAP;
            fetched[0].clone()
        };
        assert_eq!([hand_over([1, 2, 3]), hand_over([1, 4, 3])], [[], []]);
        assert_eq!(hand_over([1, 5, 6]), [(Page(3), Access::Write)]);
    }
}
