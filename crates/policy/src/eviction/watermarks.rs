use serde::{Deserialize, Serialize};

/// What a node never fills with another's pages, so that its own threads can still fetch theirs.
const LAST_FRAMES: u64 = 256;

/// How badly a node needs another to take its pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    Calm,
    /// Its threads are waiting for room.
    Stuck,
    /// And nobody had any for it, so the job is about to be stopped.
    Desperate,
}

/// Levels of a node's memory use, in frames, at which it starts and stops making room.
#[derive(Clone, Copy, Debug)]
pub struct Watermarks {
    pub budget: u64,
}

impl Watermarks {
    /// Below this a node may spend frames on guesses that it cannot take back.
    pub fn roomy(self) -> u64 {
        self.budget / 2
    }

    /// Above this, what is fetched on a guess is likely to push out something better.
    pub fn tight(self) -> u64 {
        self.budget / 4 * 3
    }

    /// Above this a node evicts in the background, so that faults seldom wait for room.
    pub fn high(self) -> u64 {
        self.budget - self.budget / 16
    }

    /// It stops here.
    pub fn low(self) -> u64 {
        self.budget - self.budget / 8
    }

    /// How full a node will make itself with another's pages. Normally it stops short of having to
    /// evict in turn, or pages would circle. For a node whose threads are stuck it goes further.
    pub fn adoption_limit(self, urgency: Urgency) -> u64 {
        match urgency {
            Urgency::Calm => self.low(),
            Urgency::Stuck => self.budget - self.budget / 32,
            Urgency::Desperate => self.budget - self.last_frames(),
        }
    }

    /// Whether a node with so many pages that have no other copy is as full of them as it can get.
    /// Its threads keep a few copies, too.
    pub fn is_brimful(self, dirty: u64) -> bool {
        dirty + 2 * self.last_frames() >= self.budget
    }

    fn last_frames(self) -> u64 {
        LAST_FRAMES.min(self.budget / 32)
    }
}
