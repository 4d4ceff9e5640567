//! A change of members needs a checkpoint from which no thread has gone on. So that they do not stand still
//! for a large one, checkpoints are taken while they run until little is left to save.

use std::time::Duration;

use tessellate_wire::{Cleaning, CutSize};

/// So little is saved in a moment, though nothing has been timed yet.
const LITTLE_BYTES: u64 = 16 << 20;
/// Finding that pages are unchanged is about this many times as quick as saving them.
const COMPARED_PER_SAVED: u64 = 8;
const MOMENT: Duration = Duration::from_millis(500);
/// Threads are held for longer only if somebody has asked, or the change has become worth that.
const CHEAP: Duration = Duration::from_secs(5);

/// What is left to save at a cut.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Rest {
    /// Another round is worth trying.
    Shrinking,
    /// It is small, or it gets no smaller and is not large.
    Cheap,
    /// The program changes its pages about as fast as they are saved.
    Dear,
}

#[derive(Default)]
pub struct Chase {
    /// The busiest node's work in the last round, as bytes to save, and how long that round took.
    last: Option<(u64, Duration)>,
    bytes: u64,
}

impl Chase {
    /// For a node that owns so many bytes. Saving unchanged pages afresh would keep later rounds from shrinking.
    pub fn hasten(&self, cleaning: &mut Cleaning, owned_bytes: u64) {
        if self.last.is_some() {
            cleaning.is_in_haste = true;
            cleaning.most_dead_bytes = cleaning.most_dead_bytes.min(2 * owned_bytes + LITTLE_BYTES);
        }
    }

    pub fn judge(&mut self, sizes: &[CutSize]) -> Rest {
        let work = |it: &CutSize| it.likely_bytes.max(it.most_bytes / COMPARED_PER_SAVED);
        self.bytes = sizes.iter().map(work).max().unwrap_or(0);
        let Some((before, took)) = self.last else {
            return if self.bytes <= LITTLE_BYTES { Rest::Cheap } else { Rest::Shrinking };
        };
        match took.mul_f64(self.bytes as f64 / before.max(1) as f64) {
            time if time <= MOMENT => Rest::Cheap,
            // So all the rounds together take at most four times as long as the first.
            _ if self.bytes < before / 4 * 3 => Rest::Shrinking,
            time if time <= CHEAP => Rest::Cheap,
            _ => Rest::Dear,
        }
    }

    /// The cut that was last judged is committed.
    pub fn on_commit(&mut self, took: Duration) {
        self.last = Some((self.bytes, took));
    }
}

#[test]
fn rounds_go_on_for_as_long_as_they_shrink_and_are_not_small() {
    // A disk takes 100 MiB a second.
    let verdicts = |mebibytes: &[u64]| {
        let mut chase = Chase::default();
        let judge = |&it: &u64| {
            let rest = chase.judge(&[CutSize { most_bytes: it << 20, likely_bytes: it << 20 }]);
            chase.on_commit(Duration::from_millis(10 * it));
            rest
        };
        Vec::from_iter(mebibytes.iter().map(judge))
    };
    assert_eq!(verdicts(&[10]), [Rest::Cheap]);
    assert_eq!(verdicts(&[4000, 400, 40]), [Rest::Shrinking, Rest::Shrinking, Rest::Cheap]);
    assert_eq!(verdicts(&[4000, 400, 390]), [Rest::Shrinking, Rest::Shrinking, Rest::Cheap]);
    assert_eq!(verdicts(&[4000, 3900]), [Rest::Shrinking, Rest::Dear]);
}
