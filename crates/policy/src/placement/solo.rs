//! A serial stretch of a spread job, which picks its way through what the other nodes have written.
//!
//! To gather the job would move a pool's idle threads twice. It is enough to copy the small blocks to
//! the first node: each of those costs a miss, where a large one is read ahead.

use tessellate_types::Capacity;

use super::Sample;

/// Bytes a second. More than this is a stream, which needs the link for itself.
const SCATTERED_RATE: f64 = 20e6;
/// The copying begins once scattered misses have taken this long, within about `MEMORY`.
const PATIENCE: f64 = 0.25;
const MEMORY: f64 = 1.0;
/// Any less may be a lull in a team's work, or a sample that came late.
const LEAST_STRETCH: f64 = 0.1;
/// A pipeline's stages.
const FEW_THREADS: u32 = 3;

#[derive(Default)]
pub struct Solo {
    lasted: f64,
    interruptions: u32,
    waited: f64,
    is_picking: bool,
    is_copying: bool,
}

impl Solo {
    /// The number of the serial stretch that is under way, even if the job has been gathered, or else zero.
    pub fn stretch(&self) -> u32 {
        if self.lasted > LEAST_STRETCH { self.interruptions + 1 } else { 0 }
    }

    /// Whether to copy, if that has changed.
    pub fn on_tick(&mut self, seconds: f64, samples: &[Sample], first: Capacity) -> Option<bool> {
        let at_work = |it: &Sample| it.busy.min(it.awake + it.stalled);
        let (home, away) = samples.split_first()?;
        let is_serial = home.busy <= FEW_THREADS && away.iter().all(|it| at_work(it) == 0);
        self.interruptions += u32::from(!is_serial && self.lasted > 0.0);
        self.lasted = if is_serial { self.lasted + seconds } else { 0.0 };
        let fits = samples.iter().map(|it| it.owned_bytes).sum::<u64>() < first.memory_bytes;
        let is_scattered = away.iter().map(|it| it.send_rate).sum::<f64>() < SCATTERED_RATE;
        let waits = if is_scattered { home.cold_waits } else { 0.0 };
        self.waited += seconds * (waits - self.waited / MEMORY);
        if !is_serial || !fits {
            (self.waited, self.is_picking) = (0.0, false);
        }
        self.is_picking |= self.waited > PATIENCE;
        let is_copying = self.is_picking && !away.is_empty();
        (std::mem::replace(&mut self.is_copying, is_copying) != is_copying).then_some(is_copying)
    }
}
