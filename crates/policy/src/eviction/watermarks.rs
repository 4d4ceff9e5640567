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
    pub fn adoption_limit(self, stuck: bool) -> u64 {
        if stuck { self.budget - self.budget / 32 } else { self.low() }
    }
}
