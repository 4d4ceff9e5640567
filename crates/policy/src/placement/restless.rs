//! A stand-in for the controller that keeps changing its mind, so that tests meet every transition.

use tessellate_types::Capacity;

use super::{Layout, Orders, Sample, balance};

/// Long enough for threads to arrive and take pages, and short enough to catch a gathering midway.
const TICKS_PER_LAYOUT: usize = 6;

pub struct Restless {
    nodes: Vec<Capacity>,
    ticks: usize,
}

impl Restless {
    pub fn new(nodes: Vec<Capacity>) -> Restless {
        // One core each, so that even a few threads are spread.
        let nodes = nodes.into_iter().map(|node| Capacity { cores: 1, ..node }).collect();
        Restless { nodes, ticks: 0 }
    }

    pub fn on_tick(&mut self, samples: &[Sample]) -> Orders {
        // Until threads run, some nodes may not be ready for orders.
        if self.ticks == 0 && samples.iter().all(|node| node.movable == 0) {
            return Orders::default();
        }
        let (turn, tick) = (self.ticks / TICKS_PER_LAYOUT, self.ticks % TICKS_PER_LAYOUT);
        self.ticks += 1;
        let all = self.nodes.len();
        let width = [all, 1, all, all.div_ceil(2)][turn % 4];
        if tick > 0 {
            return Orders::default();
        }
        let busy = samples[..width].iter().map(|node| node.busy).collect();
        Orders {
            layout: Some(Layout { width: width as u16, reason: "restless".into() }),
            moves: balance::balance(busy, &self.nodes[..width], 1.0),
        }
    }
}
