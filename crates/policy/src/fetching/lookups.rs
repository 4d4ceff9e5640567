//! Instructions that use a table at random, while no other node is in their way.
//!
//! Sooner or later they need every page, so the node might as well fetch each extent whole at
//! the first fault there. A node's threads learn together, since they run the same code.

use tessellate_types::Addr;

use super::sites::Sites;

const TRUSTED: u8 = 32;
const MOST_EVIDENCE: u8 = 128;

/// What a fault says about the extent that it is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Visit {
    /// Nothing here has been needed before.
    First,
    /// Other pages have, far from this one, and they are undisturbed.
    Scattered,
    /// Another node took some of its pages a moment ago.
    Disturbed,
    Inconclusive,
}

#[derive(Default)]
pub struct Lookups(Sites<u8>);

impl Lookups {
    /// Returns whether to fetch the whole extent. Such an extent is not heard from again, so trust
    /// fades, and a few extents at a time get the chance to renew it.
    pub fn on_fault(&mut self, instruction: Addr, visit: Visit) -> bool {
        let evidence = self.0.at(instruction);
        *evidence = match visit {
            Visit::First => evidence.saturating_sub(1),
            Visit::Scattered => (*evidence + 6).min(MOST_EVIDENCE),
            Visit::Disturbed => *evidence / 2,
            Visit::Inconclusive => return false,
        };
        *evidence >= TRUSTED && visit != Visit::Disturbed
    }
}

#[cfg(test)]
mod tests {
    use tessellate_types::{Access, JobTime, PageSet};

    use super::*;
    use crate::Heat;

    const EXTENTS: usize = 1000;

    /// Returns the faults that these reads take, and the extents that are copied whole at a stroke.
    fn read(pages: impl Iterator<Item = u64>, is_written: bool) -> (usize, usize) {
        let (mut lookups, mut faults, mut copied) = (Lookups::default(), 0, 0);
        let (mut extents, now) = (vec![(Heat::default(), PageSet::EMPTY); EXTENTS], JobTime(1));
        for page in pages {
            let ((heat, held), slot) = (&mut extents[page as usize / 64], page as u32 % 64);
            if !held.contains(slot) {
                let is_whole = lookups.on_fault(Addr(1), heat.visit(slot, Access::Read, now));
                *held |= if is_whole { PageSet::ALL } else { heat.neighbours(slot, Access::Read) };
                heat.on_fault(PageSet::single(slot), Access::Read, now);
                (faults, copied) = (faults + 1, copied + usize::from(is_whole));
            }
            if is_written {
                heat.on_taken(std::mem::take(held), now);
            }
        }
        (faults, copied)
    }

    fn at_random() -> impl Iterator<Item = u64> {
        let mix = |n: u64| (n ^ n >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (0..200_000).map(move |n| (mix(mix(n)) >> 32) % (64 * EXTENTS as u64))
    }

    #[test]
    fn a_table_is_copied_in_little_more_than_a_fault_for_each_extent() {
        let (faults, _) = read(at_random(), false);
        assert!(faults < EXTENTS * 3 / 2, "{faults}");
    }

    #[test]
    fn slices_and_tables_that_are_written_are_not_copied() {
        let slices = (0..EXTENTS as u64).flat_map(|extent| (20..24).map(move |n| extent * 64 + n));
        assert_eq!(read(slices, false).1, 0);
        assert_eq!(read(at_random(), true).1, 0);
    }
}
