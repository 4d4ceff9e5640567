//! Which of the first node's pages to copy to all the others before any thread asks for them.
//!
//! What a program loads or builds by itself, a team then reads. Until then the links and most cores are idle.
//! So an extent that is *quiet*, with the same sum at two looks, goes ahead. A look costs the program nothing,
//! and the copies are ordinary ones, so a wrong guess costs it one miss. That extent must then be quiet for longer,
//! and all sending rests, so that such misses take a small share of the time.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tessellate_types::{Capacity, Extent, JobTime};

use super::room::SMALL_BYTES;
use super::{Reading, Sample, WINDOW};
use crate::trial::{Backoff, Rest};

/// A smaller heap comes in a few misses.
const LEAST_HEAP: u64 = 32 << 20;
/// Between the first two looks at an extent. A pipeline's buffers are quiet for less.
const FIRST_WAIT: Duration = Duration::from_millis(500);
/// What it costs the program to have an extent back, or to free it.
const WASTE: Duration = Duration::from_micros(250);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sending {
    #[default]
    Paused,
    Wanted,
    /// The heap fits no node, so the others need their room.
    Withdrawn,
}

/// Says when pages go ahead.
#[derive(Default)]
pub struct Ahead {
    /// Recent waits on other nodes for first copies, and for anything else.
    waits: [f64; 2],
}

impl Ahead {
    /// `home` and `first` are of the first node.
    pub fn on_tick(&mut self, now: &Reading, home: &Sample, first: Capacity) -> Sending {
        let all = &now.all;
        let waits = |it: &Sample| [it.copy_waits, it.take_waits + it.repeat_waits];
        for ((mean, all), home) in self.waits.iter_mut().zip(waits(all)).zip(waits(home)) {
            *mean += (all - home - *mean) * now.seconds / (2.0 * WINDOW.as_secs_f64());
        }
        let is_serial = all.awake + all.stalled + all.calling < first.cores;
        // Scouts may be about to come back.
        let is_copying = 2 * all.busy > 3 * home.busy && 2.0 * self.waits[0] > self.waits[1];
        // A heap that all nodes have made is as likely to be bins, of which each needs only its share.
        let is_at_home = home.owned_bytes >= all.owned_bytes / 2;
        // Wrong guesses at a small heap cost as much as right ones save.
        let is_large = home.owned_bytes >= (first.memory_bytes / 8).clamp(LEAST_HEAP, SMALL_BYTES);
        match () {
            () if all.owned_bytes > first.memory_bytes / 8 * 7 => Sending::Withdrawn,
            () if is_at_home && is_large && (is_serial || is_copying) => Sending::Wanted,
            () => Sending::Paused,
        }
    }
}

/// What was last seen of each extent.
#[derive(Default)]
pub struct Looks {
    looks: FxHashMap<Extent, Look>,
    rest: Rest,
}

struct Look {
    sum: u64,
    wait: Duration,
    at: JobTime,
    /// It went ahead then, and has not been charged for.
    has_gone: bool,
}

impl Looks {
    pub fn is_due(&self, extent: Extent, now: JobTime) -> bool {
        self.rest.is_over(now) && self.looks.get(&extent).is_none_or(|it| now >= it.at + it.wait)
    }

    /// Returns whether the extent is quiet, and so goes ahead now.
    pub fn on_look(&mut self, extent: Extent, sum: u64, now: JobTime) -> bool {
        let last = self.looks.get(&extent);
        let is_quiet = last.is_some_and(|it| it.sum == sum);
        let wait = match last.map(|it| it.wait) {
            None => FIRST_WAIT,
            Some(wait) if is_quiet => wait.saturating_mul(8),
            Some(wait) => wait.max(2 * FIRST_WAIT),
        };
        self.looks.insert(extent, Look { sum, wait, at: now, has_gone: is_quiet });
        is_quiet
    }

    /// `is_only_here` says whether an extent has no copies, unless it is not here at all.
    pub fn review(&mut self, is_only_here: impl Fn(Extent) -> Option<bool>, now: JobTime) {
        self.looks.retain(|&extent, look| {
            let state = is_only_here(extent);
            let is_back = state.is_none_or(|it| it && now >= look.at + FIRST_WAIT);
            if is_back && std::mem::take(&mut look.has_gone) {
                self.rest.begin(Backoff::THRIFTY, WASTE, now);
            }
            state.is_some()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::TICK;

    /// When an extent goes ahead, in an hour in which it is rewritten at the end of each period.
    fn sendings(period: Duration, until: Duration) -> Vec<Duration> {
        let (mut looks, mut sent) = (Looks::default(), None);
        let goes = |&time: &Duration| {
            let (sum, now) = (time.min(until).div_duration_f64(period) as u64, JobTime(0) + time);
            let goes = sent != Some(sum)
                && looks.is_due(Extent(1), now)
                && looks.on_look(Extent(1), sum, now);
            sent = if goes { Some(sum) } else { sent };
            goes
        };
        (0..180_000).map(|tick| TICK * tick).filter(goes).collect()
    }

    #[test]
    fn an_extent_goes_once_soon_after_its_last_store() {
        let end = Duration::from_secs(100);
        let times = sendings(TICK, end);
        assert!(matches!(times[..], [time] if time > end && time <= end + 4 * FIRST_WAIT));
    }

    #[test]
    fn one_that_is_rewritten_now_and_then_goes_only_a_few_times() {
        for seconds in [1, 10, 100] {
            let times = sendings(Duration::from_secs(seconds), Duration::MAX);
            assert!((1..=4).contains(&times.len()), "{times:?}");
        }
    }

    #[test]
    fn buffers_that_are_freed_once_they_have_gone_cost_a_small_share() {
        let (mut looks, mut sent) = (Looks::default(), 0);
        for second in 0..1000 {
            let now = JobTime(0) + Duration::from_secs(second);
            for now in [now, now + FIRST_WAIT] {
                let goes = |&it: &Extent| looks.is_due(it, now) && looks.on_look(it, 0, now);
                sent += (0..1000).map(Extent).filter(goes).count() as u32;
            }
            looks.review(|_| None, now + FIRST_WAIT);
        }
        assert!((10..=31).contains(&(WASTE * sent).as_secs()), "{sent}");
    }

    #[test]
    fn pages_go_while_cores_are_idle_or_threads_wait_for_copies_of_a_heap_that_fits() {
        let nodes = [Capacity { cores: 8, memory_bytes: 1 << 30 }; 2];
        let verdict = |samples: [&Sample; 2]| {
            let now = Reading::of(0.1, &samples.map(Sample::clone), &nodes);
            Ahead::default().on_tick(&now, samples[0], nodes[0])
        };
        let with = |busy, mebibytes: u64| Sample {
            busy,
            awake: busy,
            owned_bytes: mebibytes << 20,
            ..Sample::default()
        };
        let (idle, crowd) = (with(0, 0), with(8, 500));
        assert_eq!(verdict([&with(1, 500), &idle]), Sending::Wanted);
        assert_eq!(verdict([&with(1, 5), &idle]), Sending::Paused);
        assert_eq!(verdict([&with(1, 100), &idle]), Sending::Paused);
        assert_eq!(verdict([&with(1, 1000), &idle]), Sending::Withdrawn);
        assert_eq!(verdict([&crowd, &idle]), Sending::Paused);
        let reading = Sample { copy_waits: 4.0, ..with(8, 0) };
        assert_eq!(verdict([&crowd, &reading]), Sending::Wanted);
        let fighting = Sample { repeat_waits: 20.0, ..reading.clone() };
        assert_eq!(verdict([&crowd, &fighting]), Sending::Paused);
        let owning = Sample { owned_bytes: 300 << 20, ..reading };
        assert_eq!(verdict([&with(8, 200), &owning]), Sending::Paused);
    }
}
