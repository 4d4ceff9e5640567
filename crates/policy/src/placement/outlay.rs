//! What it costs to move a heap, and how much of that a trial may spend on first copies.

use super::Reading;

/// Bytes a second that a link is taken to carry, until one has been seen to carry more.
const LEAST_RATE: f64 = 200e6;
/// A link's rate is averaged over this long, so that what only fills a buffer does not count.
const RATE_SECONDS: f64 = 0.5;
/// The share of the job's time that may go on copies which never pay, times the square of the
/// urgency: 1% on four nodes.
const INVESTED_SHARE: f64 = 0.0025;
/// Threads that miss their way through a heap get it at about half of the link's rate.
const COPY_SLOWDOWN: f64 = 2.0;

#[derive(Default)]
pub struct Outlay {
    recent_rate: f64,
    best_rate: f64,
    job_age: f64,
    /// By the present trial, and not yet won back.
    invested: f64,
    /// By trials that failed.
    written_off: f64,
}

impl Outlay {
    pub fn on_tick(&mut self, now: &Reading) {
        self.job_age += now.seconds;
        self.recent_rate += (now.top_send_rate - self.recent_rate) * now.seconds / RATE_SECONDS;
        self.best_rate = self.best_rate.max(self.recent_rate);
    }

    pub fn link_rate(&self) -> f64 {
        self.best_rate.max(LEAST_RATE)
    }

    /// How long one link takes for so many bytes.
    pub fn transfer_time(&self, bytes: u64) -> f64 {
        bytes as f64 / self.link_rate()
    }

    /// Returns how much of a tick's `loss` is not held against the layout. That is the share which
    /// went on first copies, until every node could have copied the whole heap. A program that took
    /// long to build its data is likely to use them for long, so it may invest more.
    pub fn invest(&mut self, loss: f64, now: &Reading, urgency: f64) -> f64 {
        let all = &now.all;
        if loss <= 0.0 || all.copy_waits == 0.0 {
            self.invested = (self.invested + loss.min(0.0)).max(0.0);
            return 0.0;
        }
        let means = match all.is_streaming {
            // That has a known end, and goes at the link's speed.
            true => f64::INFINITY,
            false => {
                (INVESTED_SHARE * urgency * urgency).min(1.0) * self.job_age - self.written_off
            }
        };
        let most = means.min(COPY_SLOWDOWN * self.transfer_time(all.owned_bytes));
        let on_copies = loss * all.copy_waits / (all.cold_waits + all.repeat_waits);
        let invested = on_copies.min(most - self.invested).max(0.0);
        self.invested += invested;
        invested
    }

    /// The trial is over, and has gained so much in all.
    pub fn settle(&mut self, gain: f64) {
        self.written_off += std::mem::take(&mut self.invested).min(-gain).max(0.0);
    }
}
