//! This node's place in the launcher's tree: see [`tessellate_wire::tree`].

use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tessellate_figures::Figures;
use tessellate_net::{Lane, Mesh};
use tessellate_sys::uptime;
use tessellate_types::{NodeId, Usage};
use tessellate_wire::tree::{Answer, Beat, Collector, Down, Order, Up};
use tessellate_wire::{HEARTBEAT, ToLauncher};

use super::gauge::Gauge;
use crate::messages::Peer;

/// How long a level of the tree waits for the one below: for heartbeats, and for answers.
const STAGGER: Duration = Duration::from_millis(50);

pub struct Relay {
    mesh: Mesh,
    /// What leaves it is sent under its lock, which keeps that in order.
    collector: Mutex<Collector>,
    holding: Condvar,
}

impl Relay {
    pub fn new(mesh: Mesh) -> Relay {
        let collector = Mutex::new(Collector::new(mesh.tree(), mesh.id()));
        Relay { mesh, collector, holding: Condvar::new() }
    }

    /// Returns the orders that are for this node.
    pub fn pass_down(&self, orders: Down) -> Vec<Order> {
        let send = |child, message: &Peer| self.mesh.send(child, Lane::Urgent, message);
        orders.deal(self.mesh.tree(), self.mesh.id(), Peer::Down, send)
    }

    pub fn answer(&self, answer: Answer) {
        // So that there is a lease by the time that threads come.
        let is_early = matches!(answer, Answer::Hello(_) | Answer::Ready);
        let beats = Vec::from_iter(is_early.then(|| self.beat(Usage::default())));
        self.on_child(Up { beats, answers: vec![(self.mesh.id(), answer)], ..Up::default() });
    }

    /// They go with the next heartbeat or answer.
    pub fn add_figures(&self, figures: Figures) {
        self.on_child(Up { figures: Box::new(figures), ..Up::default() });
    }

    pub fn on_child(&self, news: Up) {
        let mut collector = self.collector.lock();
        let was_holding = collector.holds_answers();
        collector.add(news).into_iter().for_each(|it| self.send_up(it));
        if collector.holds_answers() && !was_holding {
            self.holding.notify_one();
        }
    }

    /// `usage` takes locks whose holders may queue for seconds in the kernel, while much memory is
    /// freed. A heartbeat does not wait for that, or the node would be taken for lost.
    pub fn keep_beating(&self, usage: impl Fn() -> Usage + Send) -> ! {
        thread::scope(|scope| self.beat_with(Gauge::start(scope, usage)))
    }

    /// Children beat just before their parents, by the job clock, so a request for a lease is
    /// still fresh when it gets to the launcher.
    fn beat_with(&self, mut usage: Gauge<Usage>) -> ! {
        let phase = STAGGER * self.mesh.tree().height(self.mesh.id());
        loop {
            let now = Duration::from_nanos(self.mesh.now().0) + HEARTBEAT - phase;
            let since = Duration::from_nanos((now.as_nanos() % HEARTBEAT.as_nanos()) as u64);
            self.hurry_answers_until(Instant::now() + (HEARTBEAT - since));
            let beat = self.beat(usage.read(STAGGER));
            let mut collector = self.collector.lock();
            let mut news = collector.take();
            news.beats.push(beat);
            self.send_up(news);
        }
    }

    /// A slow or dead node must not keep the others' answers from the launcher.
    fn hurry_answers_until(&self, end: Instant) {
        let mut collector = self.collector.lock();
        while Instant::now() < end {
            if !collector.holds_answers() {
                self.holding.wait_until(&mut collector, end);
                continue;
            }
            let waited = self.holding.wait_until(&mut collector, end.min(Instant::now() + STAGGER));
            if waited.timed_out() && collector.holds_answers() {
                self.send_up(collector.take());
            }
        }
    }

    fn beat(&self, usage: Usage) -> Beat {
        Beat { node: self.mesh.id(), usage, at: uptime(), is_behind: self.mesh.is_behind() }
    }

    fn send_up(&self, news: Up) {
        match self.mesh.tree().parent(self.mesh.id()) {
            root @ NodeId::LAUNCHER => self.mesh.send(root, Lane::Urgent, &ToLauncher::Tree(news)),
            parent => self.mesh.send(parent, Lane::Urgent, &Peer::Up(news)),
        }
    }
}
