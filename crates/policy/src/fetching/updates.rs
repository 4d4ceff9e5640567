//! Loads that are followed by a store to the same page.

use tessellate_types::Addr;

use super::sites::Sites;

/// A load that is believed to lead to a store is served as a load this often, to find out again.
const DOUBT_EVERY: u8 = 32;
const MOST_EVIDENCE: u8 = 4;

/// Which loads are the first half of an update, and so might as well ask for ownership.
/// A node's threads learn together, since they run the same code.
#[derive(Default)]
pub struct Updates(Sites<Site>);

#[derive(Clone, Copy, Default)]
struct Site {
    evidence: u8,
    trusted: u8,
}

impl Updates {
    /// A load was served as a load. Was its thread's next fault a store to the same page?
    pub fn learn(&mut self, load: Addr, stored: bool) {
        let site = self.0.at(load);
        site.evidence = match stored {
            true => (site.evidence + 1).min(MOST_EVIDENCE),
            false => site.evidence.saturating_sub(1),
        };
    }

    pub fn expects_store(&mut self, load: Addr) -> bool {
        let site = self.0.at(load);
        site.trusted = (site.trusted + 1) % DOUBT_EVERY;
        site.evidence >= 2 && site.trusted != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_gets_ownership_until_the_stores_stop() {
        let (mut updates, load) = (Updates::default(), Addr(0x1000));
        let mut owned = |stores| {
            let expected = updates.expects_store(load);
            if !expected {
                updates.learn(load, stores);
            }
            expected
        };
        assert!((0..1000).filter(|_| owned(true)).count() > 950);
        assert!((0..1000).filter(|_| owned(false)).count() < 100);
    }
}
