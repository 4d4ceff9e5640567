//! One epoch's checkpoints, on a thread of their own.
//!
//! It may be stuck on a silent store when its epoch ends, and nobody waits for it. Whatever it does
//! afterwards is refused by the record or by a fence.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Error, Result, anyhow, ensure};
use tessellate_linux::Cluster;
use tessellate_origin::{Cut, NotNow};
use tessellate_types::{Checkpoint, Epoch, JobTime, NodeId, Segment};
use tessellate_wire::{NodeImage, Part, Progress, Step};

use super::job::{Event, Job, Post};
use crate::board::{Answer, Board, Order, Wish};
use crate::commit::{Manifest, SavedNode, Scribe, Stage, is_refusal};
use crate::pool::Member;
use crate::record::Deposed;

/// After the program was found in a state that cannot be saved.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long it may stay so before the user is told.
const DELAY_PATIENCE: Duration = Duration::from_secs(30);
/// The least time between checkpoints that the origin asks for.
const SOON: Duration = Duration::from_secs(1);
/// A store's failure is most often the first sign of a lost node, which is reported otherwise.
const GRACE: Duration = Duration::from_secs(1);

pub struct Rounds {
    job: Arc<Job>,
    board: Arc<Board>,
    scribe: Scribe,
    /// These close when the epoch ends.
    answers: Receiver<Option<(NodeId, Progress)>>,
    parts: Receiver<(NodeId, Result<Part, String>)>,
    cluster: Cluster,
    budgets: Vec<u64>,
    interval: Duration,
    /// The number of the last attempt.
    attempt: Checkpoint,
    /// The last checkpoint that was committed in this epoch.
    base: Option<Checkpoint>,
}

/// The job at one moment, while its pages are being saved.
struct Snapshot {
    origin: Cut,
    signals: usize,
    time: JobTime,
    images: Vec<NodeImage>,
}

#[derive(Debug, thiserror::Error)]
#[error("the epoch is over")]
struct Over;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Delayed(NotNow);

impl Rounds {
    pub fn new(
        job: &Arc<Job>,
        board: &Arc<Board>,
        scribe: Scribe,
        cluster: Cluster,
        budgets: Vec<u64>,
        interval: Duration,
    ) -> Rounds {
        let ((to_answers, answers), (to_parts, parts)) = (mpsc::channel(), mpsc::channel());
        *job.post.lock() = Some(Post { answers: to_answers, parts: to_parts });
        let (job, board, attempt) = (job.clone(), board.clone(), scribe.committed());
        Rounds {
            job,
            board,
            scribe,
            answers,
            parts,
            cluster,
            budgets,
            interval,
            attempt,
            base: None,
        }
    }

    pub fn run(mut self, damaged: &BTreeSet<(Segment, String)>) {
        // The only error is the end of the epoch.
        let _: Result<(), Over> = self.mend(damaged).and_then(|()| self.keep_going());
    }

    /// Makes lost and damaged copies again, which is all that is left of a change of members.
    fn mend(&mut self, damaged: &BTreeSet<(Segment, String)>) -> Result<(), Over> {
        if self.scribe.client.epoch == Epoch(0) {
            return Ok(());
        }
        let order = self.board.next_order().filter(|order| order.carried_out_on.get().is_some());
        match self.scribe.mend().and(self.scribe.repair(damaged)) {
            Err(error) => {
                // A commit makes whatever copies it lacks.
                self.job.wants_checkpoint.store(true, Ordering::Relaxed);
                self.complain("the lost copies were not made again", error, order)
            }
            Ok(()) => {
                self.scribe.sweep(self.attempt);
                order.inspect(|order| self.board.answer(order, self.verdict_on(order)));
                Ok(())
            }
        }
    }

    fn verdict_on(&self, order: &Order) -> Answer {
        let name = order.carried_out_on.get().expect("it was carried out");
        let place = self.scribe.members.iter().position(|member| member.name == *name);
        match (&order.wish, place) {
            (Wish::Drain(_), _) if self.scribe.replica_for(0).is_none() => {
                Ok(format!("{name} is drained. One machine is left, and it has the only copy"))
            }
            (Wish::Drain(_), _) => Ok(format!("{name} is drained")),
            (_, Some(place)) => Ok(format!("{name} has joined as node {place}")),
            (_, None) => Err(format!("{name} could not be used")),
        }
    }

    fn keep_going(&mut self) -> Result<(), Over> {
        let mut since = self.board.tally.lock().last_commit;
        loop {
            let order = self.await_occasion(since)?;
            let wish = order.as_ref().map_or(Wish::Checkpoint, |order| order.wish.clone());
            if let Err(why) = self.check_sense(&wish) {
                order.inspect(|order| self.board.answer(order, Err(why)));
                continue;
            }
            let (started, mut outcome) = (Instant::now(), self.take(&wish));
            while outcome.as_ref().is_err_and(Error::is::<Delayed>)
                && started.elapsed() < DELAY_PATIENCE
            {
                self.rest(RETRY_PAUSE)?;
                outcome = self.take(&wish);
            }
            self.scribe.sweep(self.attempt);
            match (outcome, order) {
                (Ok(()), Some(order)) if !matches!(wish, Wish::Checkpoint) => {
                    self.job.report(Event::Regroup(order));
                    return Ok(());
                }
                (Ok(()), Some(order)) => {
                    self.board.answer(&order, Ok(format!("{} is committed", self.attempt)));
                }
                (Ok(()), None) => {}
                (Err(error), order) => self.complain("no checkpoint was made", error, order)?,
            }
            since = Instant::now();
        }
    }

    /// The members may have changed since the order was given.
    fn check_sense(&self, wish: &Wish) -> Result<(), String> {
        let is_member = |name: &str| self.scribe.members.iter().any(|member| member.name == name);
        match wish {
            Wish::Drain(name) if !is_member(name) => Err(format!("{name} has left the job")),
            Wish::Drain(name) if self.scribe.members.len() == 1 => {
                Err(format!("{name} is the last node"))
            }
            Wish::Join(Some(name)) if is_member(name) => {
                Err(format!("{name} is in the job already"))
            }
            _ => Ok(()),
        }
    }

    /// Fails if there is no point in going on.
    fn complain(
        &mut self,
        what: &str,
        error: Error,
        order: Option<Arc<Order>>,
    ) -> Result<(), Over> {
        self.rest(GRACE)?;
        if error.is::<Deposed>() || is_refusal(&error) {
            self.job.halt(Deposed.into());
            return Err(Over);
        }
        self.scribe.turn += 1;
        let text = format!("{what}: {error:#}");
        self.job.warn(&text);
        order.inspect(|order| self.board.answer(order, Err(text)));
        Ok(())
    }

    /// Waits for an order, or until a checkpoint is due.
    fn await_occasion(&self, since: Instant) -> Result<Option<Arc<Order>>, Over> {
        loop {
            self.rest(Duration::ZERO)?;
            let is_wanted = self.job.wants_checkpoint.load(Ordering::Relaxed);
            let interval = if is_wanted { self.interval.min(SOON) } else { self.interval };
            let (order, left) = (self.board.next_order(), interval.saturating_sub(since.elapsed()));
            if order.is_some() || left.is_zero() {
                self.job.wants_checkpoint.store(false, Ordering::Relaxed);
                return Ok(order);
            }
            let _ = self.answers.recv_timeout(left);
        }
    }

    fn rest(&self, time: Duration) -> Result<(), Over> {
        let end = Instant::now() + time;
        loop {
            match self.answers.recv_timeout(end.saturating_duration_since(Instant::now())) {
                Ok(_) => {}
                Err(RecvTimeoutError::Timeout) => return Ok(()),
                Err(RecvTimeoutError::Disconnected) => return Err(Over),
            }
        }
    }

    /// For a change of members the threads stay stopped, so that no work is done twice.
    fn take(&mut self, wish: &Wish) -> Result<()> {
        let has_two_machines = self.scribe.check_machines()?;
        // A job that is down to one machine can only gain by a second, even if it must go back.
        if !has_two_machines && matches!(wish, Wish::Join(_)) {
            return Ok(());
        }
        ensure!(has_two_machines, "all of the job's nodes are on one machine");
        self.attempt.0 += 1;
        let replicas = self.job.nodes().map(|node| self.scribe.replica_for(node.index()));
        let replicas: Vec<_> = replicas.map(|it| it.expect("it was checked")).collect();
        let started = Instant::now();
        let snapshot = self.cut(&replicas);
        let is_held = snapshot.is_ok() && !matches!(wish, Wish::Checkpoint);
        if !is_held {
            self.tell_all(Step::Resume);
            self.board.tally.lock().pauses.push(started.elapsed());
        }
        let saved = self.save(snapshot?).and_then(|manifest| self.check_room(wish, &manifest));
        if is_held && saved.is_err() {
            self.tell_all(Step::Resume);
        }
        saved
    }

    fn cut(&self, replicas: &[&Member]) -> Result<Snapshot> {
        self.tell_all(Step::Stop(self.attempt));
        let sent = self.gather(|progress| match progress {
            Progress::Stopped { sent } => Some(sent),
            _ => None,
        })?;
        let arrivals = |node: NodeId| sent.iter().filter_map(|sent| sent.get(node.index())).sum();
        let settled = |progress| matches!(progress, Progress::Settled).then_some(());
        self.job.tell_each(self.job.nodes().map(|node| Step::Settle { arrivals: arrivals(node) }));
        self.gather(settled)?;

        self.job.origin().recall_loans().map_err(|_| Over)?;
        let (origin, signals) = self.board.between_signals(|| self.job.origin().cut());
        let origin = origin.map_err(Delayed)?;
        let cut = |node: NodeId| {
            let Member { name, address, .. } = replicas[node.index()];
            let is_beside = |it: &NodeId| self.scribe.members[it.index()].name == *name;
            let partner = self.job.nodes().find(is_beside).expect("a replica is a member's");
            Step::Cut { replica: address.clone(), partner, base: self.base }
        };
        self.job.tell_each(self.job.nodes().map(cut));
        let images = self.gather(|progress| match progress {
            Progress::Cut(image) => Some(image),
            _ => None,
        })?;
        Ok(Snapshot { origin, signals, time: self.job.mesh.now(), images })
    }

    fn save(&mut self, snapshot: Snapshot) -> Result<Manifest> {
        let Snapshot { origin, signals, time, images } = snapshot;
        let files = self.scribe.store_bulk(self.attempt, |sink| origin.save(sink));
        // Even if that failed: one round must end before the next begins.
        let parts = super::gather(&self.job, || Ok(Some(self.parts.recv().map_err(|_| Over)?)))?;

        let nodes =
            self.scribe.members.iter().zip(images).zip(parts).map(|((member, image), part)| {
                Ok(SavedNode {
                    name: member.name.clone(),
                    image,
                    part: part.map_err(|why| anyhow!(why))?,
                })
            });
        let (nodes, cluster) = (nodes.collect::<Result<_>>()?, self.cluster.clone());
        let manifest = Manifest { cluster, time, origin: files?, nodes };
        self.board.check_bystanders(self.job.origin())?;
        self.scribe.commit(self.attempt, &Stage::Running(&manifest))?;

        self.base = Some(self.attempt);
        self.board.forget_signals(signals);
        self.board.tally.lock().note_commit(&manifest);
        self.job.if_current(|| self.job.origin().committed(&manifest.origin));
        self.job.report(Event::Committed);
        Ok(manifest)
    }

    fn check_room(&self, wish: &Wish, manifest: &Manifest) -> Result<()> {
        if let Wish::Drain(name) = wish {
            let others = self.scribe.members.iter().zip(&self.budgets);
            let room: u64 = others.filter(|(it, _)| it.name != *name).map(|(_, bytes)| bytes).sum();
            ensure!(manifest.resident_bytes() <= room, "the other nodes have too little memory");
        }
        Ok(())
    }

    fn tell_all(&self, step: Step) {
        self.job.tell_all(tessellate_wire::Order::Checkpoint(step));
    }

    fn gather<T>(&self, answer: impl Fn(Progress) -> Option<T>) -> Result<Vec<T>> {
        super::gather(&self.job, || {
            let (node, progress) = self.answers.iter().flatten().next().ok_or(Over)?;
            Ok(answer(progress).map(|value| (node, value)))
        })
    }
}
