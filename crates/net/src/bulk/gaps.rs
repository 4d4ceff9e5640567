//! The rule for a link that has a queue: **a sender leaves gaps between its writes, in proportion to that queue.**
//!
//! A queue in the network is first in, first out, so a miss goes first only if it is kept short. A link that has one
//! is busy, so the gaps leave it no idler. What waits here instead can be overtaken, or share a packet.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tessellate_types::JobTime;

/// A shorter queue delays less than an alarm costs.
const SHORTEST: Duration = Duration::from_micros(200);
/// No machine takes longer over a packet, so with a few peers a long queue is not made of their packets.
const LONGEST_FOR_A_PEER: Duration = Duration::from_micros(500);
/// Whatever fills the link, misses are delayed no more than this, and each stream keeps 25 MB/s.
const LONGEST: Duration = Duration::from_millis(10);
/// Half a dozen streams then leave a queue of about two pieces.
const STREAMS_FACTOR: u32 = 3;
/// Streams give way for this long after misses were last seen.
const LATELY: Duration = Duration::from_millis(100);

/// By the host's clock. It is the process's, since its mesh and its streams share one link.
static LAST_MISSES: AtomicU64 = AtomicU64::new(0);

/// Between the packets of one route.
pub fn gap_for_misses(queue: Duration, peers: u16) -> Duration {
    let gap = queue.min(LONGEST_FOR_A_PEER * peers.into()).min(LONGEST);
    if gap < SHORTEST { Duration::ZERO } else { gap }
}

/// Between the whole pieces of one [`Stream`](super::Stream).
pub fn gap_for_stream(queue: impl FnOnce() -> Duration, now: JobTime) -> Duration {
    let gives_way = now.since(JobTime(LAST_MISSES.load(Relaxed))) < LATELY;
    gives_way
        .then(queue)
        .filter(|&it| it >= SHORTEST)
        .map_or(Duration::ZERO, |it| LONGEST.min(it * STREAMS_FACTOR))
}

pub fn note_misses(now: JobTime) {
    LAST_MISSES.fetch_max(now.0, Relaxed);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_for_misses_is_bounded_by_what_packets_can_explain() {
        let gap_us =
            |(queue, peers)| gap_for_misses(Duration::from_micros(queue), peers).as_micros();
        let cases = [(100, 31), (3000, 31), (3000, 1), (8_000_000, 1000)];
        assert_eq!(cases.map(gap_us), [0, 3000, 500, 10_000]);
    }

    #[test]
    fn a_stream_gives_way_only_to_misses_and_never_altogether() {
        // No clock has got so far.
        let (now, ms) = (JobTime(1 << 62), Duration::from_millis);
        assert!(gap_for_stream(|| ms(2), now).is_zero());
        note_misses(now);
        assert_eq!([0, 2, 900].map(|it| gap_for_stream(|| ms(it), now)), [0, 6, 10].map(ms));
        assert!(gap_for_stream(|| ms(2), now + LATELY).is_zero());
    }
}
