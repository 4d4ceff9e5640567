//! How far a spread job has fallen behind its best lead, and whether that is too far.

/// Shorter stretches are steps of one phase, whose losses add up.
const LONG_PHASE: f64 = 5.0;

#[derive(Default)]
pub struct Shortfall {
    lost: f64,
    seconds: f64,
    /// The highest since it fell behind. The end of a phase makes gathering cheaper, but no more use.
    most_busy: u32,
    limit: f64,
    /// What must be gained before another loss is written off, or a run of bad phases would never end.
    probation: f64,
}

impl Shortfall {
    /// Returns whether the loss has been written off, because the long phase that made it is ending.
    pub fn add(&mut self, loss: f64, seconds: f64, busy: u32) -> bool {
        self.lost += loss;
        self.seconds += seconds;
        self.most_busy = self.most_busy.max(busy);
        self.probation += loss.min(0.0);
        let is_sunk =
            self.seconds > LONG_PHASE && 2 * busy < self.most_busy && self.probation <= 0.0;
        if is_sunk {
            (self.lost, self.probation) = (0.0, self.seconds);
        } else if self.lost < 0.0 {
            *self = Shortfall { probation: self.probation, ..Shortfall::default() };
        }
        is_sunk
    }

    pub fn is_behind(&self) -> bool {
        self.lost > 0.0
    }

    pub fn exceeds(&mut self, limit: f64) -> bool {
        self.limit = if self.seconds > LONG_PHASE { self.limit.max(limit) } else { limit };
        self.lost > self.limit
    }
}
