//! Waits for an epoch's next step, and meanwhile watches for the loss of a node.

mod rota;
mod silence;

use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::{Error, Result, anyhow};
use tessellate_net::Loss;
use tessellate_types::NodeId;
use tessellate_wire::{HEARTBEAT, NodeStats, OUT_OF_MEMORY, OUT_OF_THREADS, Order};

use self::rota::Rota;
use self::silence::Silences;
use super::fleet::Fleet;
use super::{Mishap, TooLittleRoom};
use crate::live::{Event, LiveEpoch, Trouble};
use crate::log::end_stage;

/// The least patience where a loss would halt the job, and with a worker that is starting.
const LONG_PATIENCE: Duration = Duration::from_secs(30);
/// A worker that gives up says why on one connection and then closes them all, so the news of its
/// loss can outrun the reason. This is how long the reason is waited for.
const LAST_WORDS: Duration = Duration::from_millis(300);
/// How long a node is given to explain why its heartbeats are not being passed on.
const HEARING: Duration = Duration::from_secs(2);

pub struct Supervisor<'a> {
    job: &'a LiveEpoch,
    fleet: &'a mut Fleet,
    events: Receiver<Event>,
    /// With a node that cannot be reached, but may be alive.
    patience: Duration,
    next_tick: Instant,
    silences: Silences,
    /// `None` where a loss would halt the job: there, a split is borne for as long as it can be.
    rota: Option<Rota>,
}

impl<'a> Supervisor<'a> {
    pub fn new(
        job: &'a LiveEpoch,
        fleet: &'a mut Fleet,
        events: Receiver<Event>,
        can_recover: bool,
    ) -> Supervisor<'a> {
        let usual = job.mesh.limits().patience;
        let at_first = usual.max(LONG_PATIENCE);
        let (patience, allowed) =
            if can_recover { (usual, usual + HEARTBEAT) } else { (at_first, at_first) };
        let silences = Silences::new(job.mesh.tree(), at_first, allowed);
        let (rota, next_tick) =
            (can_recover.then(|| Rota::new(job.mesh.tree())), Instant::now() + HEARTBEAT);
        Supervisor { job, fleet, events, patience, next_tick, silences, rota }
    }

    /// Waits for one answer from every node. `answer` picks them out of the events.
    pub fn gather<T>(&mut self, answer: impl Fn(Event) -> Option<(NodeId, T)>) -> Result<Vec<T>> {
        super::gather(self.job, || Ok(answer(self.next()?)))
    }

    pub fn next(&mut self) -> Result<Event> {
        loop {
            if Instant::now() >= self.next_tick {
                self.tick()?;
            }
            match self.event_before(self.next_tick) {
                None => {}
                Some(Event::Heartbeats(nodes)) => self.hear(&nodes),
                Some(Event::Behind(node)) => self.silences.excuse_branch(node),
                Some(Event::Trouble(_, trouble)) if self.is_worth_waiting(&trouble) => {}
                Some(Event::Trouble(node, trouble)) => return Err(self.inquest(node, trouble)),
                Some(Event::Halt(error)) => return Err(error),
                Some(event) => return Ok(event),
            }
        }
    }

    /// Stops the threads for good, and takes the figures of whoever gives them in time.
    pub fn finish(&mut self, patience: Duration) -> Vec<NodeStats> {
        end_stage("running");
        self.job.tell_all(Order::Finish);
        let known = |&usage| NodeStats { usage, ..NodeStats::default() };
        let mut figures: Vec<_> = self.job.usage.lock().iter().map(known).collect();
        let (deadline, mut awaited) = (Instant::now() + patience, Vec::from_iter(self.job.nodes()));
        while !awaited.is_empty() {
            let done = match self.event_before(deadline) {
                Some(Event::Finished(node, stats)) => {
                    figures[node.index()] = *stats;
                    vec![node]
                }
                // Those below it can no longer be heard.
                Some(Event::Trouble(node, _)) => self.job.mesh.tree().branch(node),
                Some(_) => continue,
                None => break,
            };
            awaited.retain(|node| !done.contains(node));
        }
        end_stage("halting");
        figures
    }

    fn event_before(&self, deadline: Instant) -> Option<Event> {
        self.events.recv_timeout(deadline.checked_duration_since(Instant::now())?).ok()
    }

    fn hear(&mut self, nodes: &[NodeId]) {
        self.silences.hear(nodes);
        self.rota.iter_mut().for_each(|rota| rota.hear(nodes));
    }

    fn tick(&mut self) -> Result<()> {
        self.next_tick = Instant::now() + HEARTBEAT;
        // Without a lease of our own, or behind a stuck handler, we do not listen, and the silence is ours.
        if self.job.keeper.lease_left()?.is_zero() || self.job.mesh.is_held_up() {
            return Ok(());
        }
        let origin = self.job.origin.get();
        origin.inspect(|it| it.set_usage(self.job.usage.lock().iter().copied().sum()));
        let overdue = self.silences.tick();
        // Their parents may be all that they cannot reach, which they can then tell us.
        let in_turn = self.rota.as_mut().and_then(Rota::take_turn);
        self.silences.suspects().chain(in_turn).for_each(|node| self.job.mesh.probe(node));
        let Some((node, silence)) = overdue else { return Ok(()) };
        if let Some((lost, trouble)) = self.hear_out(node) {
            return Err(self.inquest(lost, trouble));
        }
        let text = format!("lost {}: silent for {silence:?}", self.fleet.name(node));
        Err(Mishap::of(node, text).into())
    }

    /// A node that is only split from its parent says so at about the time that it is overdue.
    /// Unless we learn that, the next epoch has both of them again, and fails in the same way.
    fn hear_out(&self, node: NodeId) -> Option<(NodeId, Trouble)> {
        let is_distant = self.job.mesh.tree().parent(node) != NodeId::LAUNCHER;
        let end = Instant::now() + HEARING;
        while is_distant && Instant::now() < end {
            // It cannot call us, and an idle connection may be closed at any time.
            self.job.mesh.probe(node);
            let pause_end = Instant::now() + LAST_WORDS;
            while let Some(event) = self.event_before(pause_end) {
                match event {
                    Event::Trouble(lost, trouble) if !self.is_worth_waiting(&trouble) => {
                        return Some((lost, trouble));
                    }
                    _ => {}
                }
            }
        }
        None
    }

    fn is_worth_waiting(&self, trouble: &Trouble) -> bool {
        matches!(trouble, Trouble::Lost(Loss::Unreachable(silence), _) if *silence < self.patience)
    }

    /// Finds the one line that says why the epoch cannot go on.
    fn inquest(&mut self, node: NodeId, mut trouble: Trouble) -> Error {
        let deadline = Instant::now() + LAST_WORDS;
        while let Trouble::Lost(..) = trouble {
            match self.event_before(deadline) {
                Some(Event::Trouble(
                    from,
                    reason @ (Trouble::Failed(_) | Trouble::Panicked(_)),
                )) if from == node => {
                    trouble = reason;
                }
                Some(_) => {}
                None => break,
            }
        }
        let name = self.fleet.name(node);
        let (loss, witness) = match trouble {
            Trouble::Failed(why)
                if [OUT_OF_MEMORY, OUT_OF_THREADS].iter().any(|it| why.starts_with(it)) =>
            {
                return TooLittleRoom(format!("{name}: {why}")).into();
            }
            Trouble::Failed(why) => return anyhow!("{name}: {why}"),
            Trouble::Panicked(why) => {
                return Mishap { is_panic: true, ..Mishap::of(node, format!("{name}: {why}")) }
                    .into();
            }
            Trouble::Lost(loss, witness) => (loss, witness),
        };
        let cause = loss.is_known_dead().then(|| self.fleet.cause_of_loss(node)).flatten();
        let is_dead = cause.is_some();
        let accuser = witness.filter(|&witness| !is_dead && witness != node);
        let why =
            cause.unwrap_or(witness.map_or(loss.to_string(), |it| format!("for {it}, {loss}")));
        Mishap { accuser, is_dead, ..Mishap::of(node, format!("lost {name}: {why}")) }.into()
    }
}
