//! Runs the controller, on one node.

use std::time::{Duration, Instant};

use tessellate_policy::placement::{Controller, Layout, Orders, Restless, Sample, TICK};
use tessellate_wire::{Decision, Placement};

use super::Placer;
use crate::directory::Directory;
use crate::link::Link;
use crate::messages::PlacementMessage;
use crate::sampler::Sampler;

/// A longer tick means that this node was paused, or had no core for us.
const LONGEST_TICK: Duration = TICK.saturating_mul(5);

enum Policy {
    Measured(Box<Controller>),
    Restless(Restless),
}

pub struct Director {
    link: &'static Link,
    placer: &'static Placer,
    directory: &'static Directory,
    sampler: &'static Sampler,
    policy: Policy,
    latest: Vec<Sample>,
    began: Instant,
    width: u16,
}

impl Director {
    pub fn new(
        placer: &'static Placer,
        directory: &'static Directory,
        sampler: &'static Sampler,
    ) -> Director {
        let link = placer.link;
        let nodes = link.plan.capacities.clone();
        let policy = match link.plan.placement {
            Placement::Restless => Policy::Restless(Restless::new(nodes)),
            _ => Policy::Measured(Box::new(Controller::new(nodes, link.plan.shortcuts.scouts))),
        };
        Director {
            link,
            placer,
            directory,
            sampler,
            policy,
            latest: vec![Sample::default(); link.plan.nodes.into()],
            began: Instant::now(),
            width: 1,
        }
    }

    pub fn on_tick(&mut self, elapsed: Duration) {
        let Director { link, placer, sampler, .. } = *self;
        for (from, sample) in std::mem::take(&mut *placer.reports.lock()) {
            self.latest[from.index()] = sample;
        }
        let Orders { layout, moves } = match &mut self.policy {
            Policy::Measured(it) => it.on_tick(elapsed.min(LONGEST_TICK), &self.latest),
            Policy::Restless(it) => it.on_tick(&self.latest),
        };
        self.width = layout.as_ref().map_or(self.width, |layout| layout.width);
        self.place_directory();
        if let Some(Layout { width, reason }) = layout {
            placer.on_message(PlacementMessage::Width(width));
            sampler.note_layout(tessellate_figures::Layout {
                at: link.now(),
                nodes: width,
                reason: reason.clone(),
            });
            placer.decisions.lock().push(Decision {
                at: self.began.elapsed(),
                nodes: width,
                reason,
            });
        }
        moves.into_iter().for_each(|it| placer.on_message(PlacementMessage::Move(it)));
    }

    /// The directory is with the threads while most are here, if their pages fit too.
    fn place_directory(&self) {
        let (plan, nodes) = (&self.link.plan, &self.latest);
        let heap: u64 = nodes.iter().map(|node| node.owned_bytes).sum();
        let has_begun = nodes.iter().any(|node| node.movable > 0);
        // Taking it needs a connection to every node.
        let is_few = plan.nodes <= self.link.mesh.limits().connections;
        if is_few && has_begun {
            self.directory.keep_here(self.width < plan.nodes && heap <= plan.memory_budget_bytes);
        }
    }
}
