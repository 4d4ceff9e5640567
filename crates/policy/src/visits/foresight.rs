//! Whether a stay rehearses its section, or trusts the [needs](super::Needs) that earlier ones have shown.
//!
//! A rehearsal is exact, but costs the host up to a millisecond, and makes its misses one after another. So
//! it is for sections that keep missing without one. Now and then a stay goes without, to find that out.

use super::{FAILURE, MOST_DOUBT};

/// The least and the most stays from one that goes without to the next.
const BETWEEN_PROBES: (u32, u32) = (8, 512);
/// After one that was too long, so many go without.
const AFTER_OVERRUN: u32 = 16;

pub struct Foresight {
    doubt: u8,
    between_probes: u32,
    since_probe: u32,
    overruns: u32,
}

impl Default for Foresight {
    fn default() -> Foresight {
        let (doubt, between_probes) = (MOST_DOUBT, BETWEEN_PROBES.0);
        Foresight { doubt, between_probes, since_probe: 0, overruns: 0 }
    }
}

impl Foresight {
    pub fn should_rehearse(&mut self) -> bool {
        self.overruns = self.overruns.saturating_sub(1);
        self.since_probe = (self.since_probe + 1) % self.between_probes;
        self.doubt > MOST_DOUBT - FAILURE && self.since_probe > 0 && self.overruns <= AFTER_OVERRUN
    }

    /// One alone may only have emptied a buffer.
    pub fn on_overrun(&mut self) {
        self.overruns = (self.overruns + AFTER_OVERRUN).min(2 * AFTER_OVERRUN);
    }

    /// A stay that did not rehearse is over.
    pub fn on_trust(&mut self, has_missed: bool) {
        (self.doubt, self.between_probes) = match has_missed {
            true => (self.doubt + FAILURE, 2 * self.between_probes),
            false => (self.doubt.saturating_sub(1), self.between_probes / 4),
        };
        self.doubt = self.doubt.min(MOST_DOUBT);
        self.between_probes = self.between_probes.clamp(BETWEEN_PROBES.0, BETWEEN_PROBES.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of 10,000 stays. The first so many that go without miss.
    fn rehearsals(mut lessons: u32, is_too_long: bool) -> usize {
        let mut it = Foresight::default();
        let mut rehearses = || {
            let rehearses = it.should_rehearse();
            match rehearses {
                true if is_too_long => it.on_overrun(),
                true => {}
                false => {
                    it.on_trust(lessons > 0);
                    lessons = lessons.saturating_sub(1);
                }
            }
            rehearses
        };
        (0..10_000).filter(|_| rehearses()).count()
    }

    #[test]
    fn only_sections_that_keep_missing_are_rehearsed_for_good() {
        assert!((1..200).contains(&rehearsals(3, false)));
        assert!(rehearsals(u32::MAX, false) > 9_950);
        assert!(rehearsals(u32::MAX, true) < 700);
    }
}
