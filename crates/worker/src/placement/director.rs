//! Runs the controller, on one node.

use std::time::{Duration, Instant};

use tessellate_policy::placement::{Controller, Layout, Orders, Restless, Sample, TICK};
use tessellate_wire::{Decision, Placement};

use super::Message;
use crate::node::Node;

/// A longer tick means that this node was paused, or had no core for us.
const LONGEST_TICK: Duration = TICK.saturating_mul(5);

enum Policy {
    Measured(Box<Controller>),
    Restless(Restless),
}

pub struct Director {
    node: &'static Node,
    policy: Policy,
    latest: Vec<Sample>,
    began: Instant,
    width: u16,
}

impl Director {
    pub fn new(node: &'static Node) -> Director {
        let nodes = node.plan.capacities.clone();
        let policy = match node.plan.placement {
            Placement::Restless => Policy::Restless(Restless::new(nodes)),
            _ => Policy::Measured(Box::new(Controller::new(nodes, node.plan.shortcuts.scouts))),
        };
        Director {
            node,
            policy,
            latest: vec![Sample::default(); node.plan.nodes.into()],
            began: Instant::now(),
            width: 1,
        }
    }

    pub fn on_tick(&mut self, elapsed: Duration) {
        let node = self.node;
        for (from, sample) in std::mem::take(&mut *node.placer.reports.lock()) {
            self.latest[from.index()] = sample;
        }
        let Orders { layout, moves } = match &mut self.policy {
            Policy::Measured(it) => it.on_tick(elapsed.min(LONGEST_TICK), &self.latest),
            Policy::Restless(it) => it.on_tick(&self.latest),
        };
        self.width = layout.as_ref().map_or(self.width, |layout| layout.width);
        self.place_directory();
        if let Some(Layout { width, reason }) = layout {
            node.on_placement(Message::Width(width));
            node.sampler.note_layout(tessellate_figures::Layout {
                at: node.now(),
                nodes: width,
                reason: reason.clone(),
            });
            node.placer.decisions.lock().push(Decision {
                at: self.began.elapsed(),
                nodes: width,
                reason,
            });
        }
        moves.into_iter().for_each(|it| node.on_placement(Message::Move(it)));
    }

    /// The directory is with the threads while most are here, if their pages fit too.
    fn place_directory(&self) {
        let (plan, nodes) = (&self.node.plan, &self.latest);
        let heap: u64 = nodes.iter().map(|node| node.owned_bytes).sum();
        let has_begun = nodes.iter().any(|node| node.movable > 0);
        // Taking it needs a connection to every node.
        let is_few = plan.nodes <= self.node.mesh.limits().connections;
        if plan.shortcuts.directory_migration && is_few && has_begun {
            self.node.keep_directory(self.width < plan.nodes && heap <= plan.memory_budget_bytes);
        }
    }
}
