//! Misses that are a constant leap apart, further than any other prefetch looks.
//!
//! A thread that starts an OpenMP team writes to each member's variables, which are a stack apart.
//! One that collects a team's results finds them a heap apart.

use tessellate_types::{Addr, Extent};

/// Of one thread's instructions. A loop may miss at several.
const STREAMS: usize = 4;
const FIRST_WINDOW: i64 = 8;
const LARGEST_WINDOW: i64 = 512;

/// What one thread's instructions have missed, with the latest first.
#[derive(Default)]
pub struct Leaps([Stream; STREAMS]);

#[derive(Clone, Copy, Default)]
struct Stream {
    instruction: Addr,
    last: i64,
    leap: i64,
    /// How many leaps beyond `last` have been suggested.
    ahead: i64,
    /// How many it has made.
    length: i64,
}

impl Leaps {
    /// Returns the addresses that are now worth fetching too.
    pub fn on_miss(&mut self, instruction: Addr, at: Addr) -> impl Iterator<Item = Addr> + use<> {
        let known = self.0.iter().position(|it| it.instruction == instruction);
        self.0[..=known.unwrap_or(STREAMS - 1)].rotate_right(1);
        let (old, last) = (self.0[0], at.0 as i64);
        let distance = known.map_or(0, |_| last - old.last);
        let is_in_step = old.leap.unsigned_abs() >= Extent::SIZE && distance % old.leap == 0;
        let made = if is_in_step { distance / old.leap } else { 0 };
        // Those that are on this node already cause no miss.
        let (new, covered) = match (1..=old.ahead + 1 + old.length).contains(&made) {
            true => {
                let length = old.length + made;
                let ahead = LARGEST_WINDOW.min(FIRST_WINDOW * length);
                (Stream { last, ahead, length, ..old }, (old.ahead - made).max(0))
            }
            false => (Stream { instruction, last, leap: distance, ahead: 0, length: 0 }, 0),
        };
        self.0[0] = new;
        (covered + 1..=new.ahead).map(move |leaps| Addr((last + leaps * new.leap) as u64))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// How many of the accesses miss, and how many addresses are fetched for them.
    fn walk(offsets: impl Iterator<Item = i64>) -> (usize, usize) {
        let (mut leaps, mut fetched, mut misses) = (Leaps::default(), BTreeSet::new(), 0);
        for at in offsets.map(|offset| Addr(((1 << 44) + offset) as u64)) {
            if !fetched.contains(&at) {
                misses += 1;
                leaps.on_miss(Addr(1), at).for_each(|it| assert!(fetched.insert(it)));
            }
        }
        (misses, fetched.len())
    }

    #[test]
    fn a_thousand_stacks_take_a_few_misses_either_way() {
        for stack in [8 << 20, -8 << 20] {
            assert!(walk((0..1024).map(|it| it * stack)).0 <= 6);
        }
    }

    #[test]
    fn short_or_uneven_steps_fetch_nothing() {
        assert_eq!(walk((0..1024).map(|it| it * 8192)).1, 0);
        assert_eq!(walk((0..1024).map(|it| (it * it) << 20)).1, 0);
    }
}
