//! A large crowd that is making its own heap, fast enough to fill the first node soon.
//!
//! Its threads go on using much of what they have made. If they left only when the node was full, all of that
//! would follow them over one link, which takes many times as long as making it did. So they leave early, and
//! stay away for as long as the heap grows, however little the other nodes seem to gain.

use tessellate_types::Capacity;

use super::Reading;
use super::scouts::scouts_for;

/// The crowd must have made this share of the first node's memory,
const LEAST_SHARE: f64 = 1.0 / 16.0;
/// and either half of it or this many times what it began with, since most heaps stop short of that,
const GROWTH: f64 = 32.0;
/// at a rate that would fill the node in so many seconds.
const HORIZON: f64 = 60.0;
/// It must have kept that up for so long, since a table is soon touched all over.
const STEADY: f64 = 1.5;
/// Once spread, the heap must grow at this share of that rate,
const LEAST_PACE: f64 = 1.0 / 64.0;
/// over each spell of this length.
const SPELL: f64 = 4.0;

#[derive(Default)]
pub struct Filling {
    /// When the crowd came, or the spell began.
    bytes_before: f64,
    seconds: f64,
    /// The heap when its threads were last mostly in calls, or began a new phase. A pool loads its input too.
    pub input: f64,
    /// Since the heap last grew.
    idle: f64,
    state: State,
}

#[derive(Default)]
enum State {
    #[default]
    Watching,
    Spread {
        least_rate: f64,
        spell: f64,
    },
    /// A job pays for a mistake only once.
    Over,
}

impl Filling {
    /// Returns whether the job should be on all nodes. `moving_time` is what the whole heap would take to cross a link.
    pub fn on_tick(&mut self, now: &Reading, nodes: &[Capacity], moving_time: f64) -> bool {
        let (bytes, room) = (now.all.owned_bytes as f64, nodes[0].memory_bytes as f64);
        let grown = bytes - self.bytes_before;
        self.seconds += now.seconds;
        self.idle = if now.all.is_growing { 0.0 } else { self.idle + now.seconds };
        let rate = grown / self.seconds;
        if 2 * now.all.calling > now.all.movable {
            self.input = bytes;
        }
        self.state = match self.state {
            State::Watching if scouts_for(now.all.busy, nodes).is_none() => State::Watching,
            State::Watching
                if grown
                    > (GROWTH * self.bytes_before.max(self.input))
                        .clamp(LEAST_SHARE * room, room / 2.0)
                    && rate * HORIZON > room
                    && self.seconds - self.idle > STEADY =>
            {
                State::Spread { least_rate: LEAST_PACE * rate, spell: 2.0 * SPELL + moving_time }
            }
            State::Spread { least_rate, spell } if self.seconds > spell => {
                match rate > least_rate {
                    true => State::Spread { least_rate, spell: SPELL },
                    false => State::Over,
                }
            }
            _ => return matches!(self.state, State::Spread { .. }),
        };
        (self.bytes_before, self.seconds) = (bytes, 0.0);
        matches!(self.state, State::Spread { .. })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many seconds a job is spread, whose heap begins with so many GB and then grows by so many in each.
    fn spread_for(busy: u32, first: f64, growth: &[f64]) -> usize {
        let nodes = [Capacity { cores: 8, memory_bytes: 30_000_000_000 }; 32];
        let (mut filling, mut now) = (Filling::default(), Reading::default());
        (now.seconds, now.all.owned_bytes) = (1.0, (first * 1e9) as u64);
        filling.on_tick(&now, &nodes, 0.0);
        let is_spread = |&&grown: &&f64| {
            now.all.owned_bytes += (grown * 1e9) as u64;
            (now.all.busy, now.all.is_growing) = (busy, grown > 0.0);
            filling.on_tick(&now, &nodes, 0.0)
        };
        growth.iter().chain(&[0.0; 100]).filter(is_spread).count()
    }

    #[test]
    fn a_crowd_that_fills_its_node_is_spread_while_the_heap_grows() {
        assert_eq!(spread_for(1024, 0.0, &[[1.0; 2].as_slice(), &[0.1; 39]].concat()), 44);
        assert_eq!(spread_for(1024, 0.0, &[1.0; 2]), 9);
    }

    #[test]
    fn one_that_began_with_its_input_stays_until_it_has_made_half_a_node() {
        assert_eq!([12, 16].map(|seconds| spread_for(1024, 1.0, &vec![1.0; seconds])), [0, 9]);
    }

    #[test]
    fn what_a_crowd_has_loaded_is_its_input_too() {
        let nodes = [Capacity { cores: 8, memory_bytes: 30_000_000_000 }; 32];
        let (mut filling, mut now) = (Filling::default(), Reading::default());
        (now.seconds, now.all.busy, now.all.movable, now.all.is_growing) = (1.0, 1024, 1024, true);
        let leaves = |&second: &u64| {
            now.all.calling = if second == 1 { 900 } else { 0 };
            now.all.owned_bytes = second * 1_000_000_000;
            filling.on_tick(&now, &nodes, 0.0)
        };
        assert_eq!((1..30).find(leaves), Some(16));
    }

    #[test]
    fn a_few_threads_a_slow_crowd_a_table_and_the_heirs_of_a_heap_are_not() {
        assert_eq!(spread_for(32, 0.0, &[1.0; 20]), 0);
        assert_eq!(spread_for(1024, 0.0, &[0.2; 100]), 0);
        assert_eq!(spread_for(1024, 0.0, &[8.0]), 0);
        assert_eq!(spread_for(1024, 12.0, &[1.0; 12]), 0);
    }
}
