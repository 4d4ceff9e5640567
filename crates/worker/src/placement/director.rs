//! Runs the controller, on one node.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use tessellate_policy::placement::{
    Controller, Layout, Leveller, Overflow, Reading, Roamer, Sample, Script, Site, Solo, WINDOW,
    lone_thread,
};
use tessellate_trace::{self as trace, Event};
use tessellate_types::Capacity;
use tessellate_wire::{Decision, Placement};

use super::Placer;
use crate::directory::Directory;
use crate::link::Link;
use crate::messages::PlacementMessage;
use crate::sampler::Sampler;

enum Policy {
    Measured(Box<Controller>),
    Scripted(Script),
}

pub struct Director {
    link: &'static Link,
    placer: &'static Placer,
    directory: &'static Directory,
    sampler: &'static Sampler,
    policy: Policy,
    /// As far as balancing goes.
    nodes: Vec<Capacity>,
    overflow: Overflow,
    latest: Vec<Sample>,
    began: Instant,
    width: u16,
    scouts: Option<u32>,
    leveller: Leveller,
    roamer: Roamer,
    solo: Solo,
}

impl Director {
    pub fn new(
        placer: &'static Placer,
        directory: &'static Directory,
        sampler: &'static Sampler,
    ) -> Director {
        let link = placer.link;
        let mut nodes = link.plan.capacities.clone();
        let policy = match link.plan.placement {
            Placement::Restless => {
                // So that even a few threads are spread.
                nodes.iter_mut().for_each(|node| node.cores = 1);
                Policy::Scripted(Script::restless(link.plan.nodes))
            }
            Placement::Alternating => Policy::Scripted(Script::alternating(link.plan.nodes)),
            _ => Policy::Measured(Box::new(Controller::new(nodes.clone()))),
        };
        let (latest, began) = (vec![Sample::default(); nodes.len()], Instant::now());
        Director {
            link,
            placer,
            directory,
            sampler,
            policy,
            nodes,
            overflow: Overflow::default(),
            latest,
            began,
            width: 1,
            scouts: None,
            leveller: Leveller::default(),
            roamer: Roamer::default(),
            solo: Solo::default(),
        }
    }

    pub fn on_tick(&mut self, elapsed: Duration) {
        let Director { link, placer, .. } = *self;
        for (from, sample) in std::mem::take(&mut *placer.reports.lock()) {
            let latest = &mut self.latest[from.index()];
            *latest = Sample { brief_exits: latest.brief_exits + sample.brief_exits, ..sample };
        }
        // A longer tick means that this node was paused, or had no core for us.
        let seconds = elapsed.min(WINDOW).as_secs_f64();
        let reading = Reading::of(seconds, &self.latest, &link.plan.capacities);
        self.latest.iter_mut().for_each(|sample| sample.brief_exits = 0);
        trace::emit(|| Event::Placement { nodes: self.width, reading: reading.to_string().into() });
        let ordered = *placer.ordered_width.lock();
        let layout = match (ordered, &mut self.policy) {
            // Until threads run, some nodes may not be ready for orders.
            (Some(width), _) => ((width, None) != (self.width, self.scouts)
                && reading.all.movable > 0)
                .then(|| Layout { width, scouts: None, reason: "by order".into() }),
            (None, Policy::Measured(it)) => it.on_tick(&reading),
            (None, Policy::Scripted(it)) => it.on_tick(&reading),
        };
        let is_new = layout.is_some();
        layout.iter().for_each(|it| (self.width, self.scouts) = (it.width, it.scouts));
        self.place_directory(&reading.all);
        layout.into_iter().for_each(|it| self.announce(it));
        if reading.all.busy > 1 {
            self.roamer.on_company();
        }
        self.serve_solo(seconds);
        let is_free = ordered.is_none() && matches!(self.policy, Policy::Measured(_));
        match lone_thread(&self.latest) {
            Some(_) if is_free && !is_new => self.roam(seconds),
            _ => self.even_out(seconds, is_new),
        }
    }

    /// A thread here is making a team. Returns whether the layout has changed for it.
    pub fn on_team(&mut self, site: Site) -> bool {
        let (Policy::Measured(controller), None) =
            (&mut self.policy, *self.placer.ordered_width.lock())
        else {
            return false;
        };
        self.leveller = Leveller::default();
        controller.on_team(site).map(|layout| self.announce(layout)).is_some()
    }

    fn announce(&mut self, Layout { width: nodes, scouts, reason }: Layout) {
        (self.width, self.scouts, self.leveller) = (nodes, scouts, Leveller::default());
        self.placer.has_scouts_out.store(scouts.is_some(), SeqCst);
        self.placer.on_message(PlacementMessage::Width(nodes));
        self.record(reason);
    }

    fn record(&self, reason: String) {
        let (at, nodes) = (self.began.elapsed(), self.width);
        self.placer.decisions.lock().push(Decision { at, nodes, reason: reason.clone() });
        self.sampler.note_layout(tessellate_figures::Layout { at: self.link.now(), nodes, reason });
    }

    fn serve_solo(&mut self, seconds: f64) {
        match self.solo.on_tick(seconds, &self.latest[..self.width.into()], self.nodes[0]) {
            Some(true) => {
                self.placer.on_message(PlacementMessage::WantSmallBlocks);
                self.record(
                    "a serial stretch keeps missing, so its node copies all small blocks".into(),
                );
            }
            Some(false) => {
                self.placer.are_blocks_wanted.store(false, SeqCst);
                self.placer.reclaimer.cancel();
            }
            None => {}
        }
        self.placer
            .meter
            .iter()
            .for_each(|it| it.serial_stretch.store(self.solo.stretch(), SeqCst));
    }

    fn roam(&mut self, seconds: f64) {
        let Some(order) = self.roamer.on_tick(seconds, &self.latest, &self.nodes) else { return };
        if let Policy::Measured(controller) = &mut self.policy
            && let Some(layout) = controller.make_way_to(order.to)
        {
            self.directory.keep_here(false);
            self.announce(layout);
        }
        self.placer.on_message(PlacementMessage::Move(order));
    }

    fn even_out(&mut self, seconds: f64, is_new: bool) {
        let samples = &self.latest[..self.width.into()];
        let nodes = self.overflow.usable(&self.nodes[..samples.len()], samples);
        let moves = match self.scouts {
            Some(scouts) => self.leveller.keep_scouts(seconds, samples, scouts),
            None if is_new => self.leveller.on_layout(samples, &nodes),
            None => self.leveller.on_tick(seconds, samples, &nodes),
        };
        moves.into_iter().for_each(|it| self.placer.on_message(PlacementMessage::Move(it)));
    }

    /// The directory is with the threads while they are gathered, if their pages fit too.
    fn place_directory(&self, all: &Sample) {
        let plan = &self.link.plan;
        if all.movable > 0 {
            // What a spread phase has left on other nodes need not come back, if nobody misses it.
            let fits = all.owned_bytes <= plan.memory_budget_bytes
                || matches!(&self.policy, Policy::Measured(it) if it.copes());
            let belongs_here = (self.width == 1 || self.scouts.is_some()) && fits;
            // Taking it back needs a connection to every node at once.
            if !belongs_here || plan.nodes <= self.link.mesh.limits().connections {
                self.directory.keep_here(belongs_here);
            }
        }
    }
}
