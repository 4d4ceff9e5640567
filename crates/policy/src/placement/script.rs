//! Stand-ins for the controller, which change the layout by the clock.

use super::{Layout, Reading};

pub struct Script {
    /// The width for each tick, over and over.
    widths: Vec<u16>,
    ticks: usize,
}

impl Script {
    /// For tests, which should meet every transition. Each layout lasts long enough for threads to
    /// arrive and take pages, and is short enough to catch a gathering midway.
    pub fn restless(nodes: u16) -> Script {
        let widths = [nodes, 1, nodes, nodes.div_ceil(2)].map(|width| [width; 6]).concat();
        Script { widths, ticks: 0 }
    }

    /// For recordings, which should show each phase of a program gathered, warming up and warm.
    pub fn alternating(nodes: u16) -> Script {
        Script { widths: [&[1; 50][..], &[nodes; 75]].concat(), ticks: 0 }
    }

    pub fn on_tick(&mut self, now: &Reading) -> Option<Layout> {
        // Until threads run, some nodes may not be ready for orders.
        if self.ticks == 0 && now.all.movable == 0 {
            return None;
        }
        let at = |tick: usize| self.widths[tick % self.widths.len()];
        let (before, width) = (self.ticks.checked_sub(1).map_or(1, at), at(self.ticks));
        self.ticks += 1;
        (width != before).then(|| Layout { width, scouts: None, reason: "by the clock".into() })
    }
}
