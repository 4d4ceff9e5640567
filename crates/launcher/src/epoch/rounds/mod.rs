//! One epoch's checkpoints, on a thread of their own.
//!
//! It may be stuck on a silent store when its epoch ends, and nobody waits for it. Whatever it does
//! afterwards is refused by the record or by a fence.

mod chase;
mod hold;
mod take;

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Error, Result};
use tessellate_linux::Cluster;
use tessellate_net::Loss;
use tessellate_origin::NotNow;
use tessellate_store::{Cause, Error as StoreError};
use tessellate_types::{Checkpoint, Epoch, NodeId, Segment};
use tessellate_wire::{DISK_PATIENCE, Progress, SavedPages};

use crate::Pace;
use crate::board::Board;
use crate::commit::{Coordinator, Lost, is_dropped_connection, is_refusal};
use crate::live::{Event, LiveEpoch, Post, Trouble};
use crate::order::{Answer, Operation, Order};
use crate::pool::Joiner;
use crate::record::Deposed;

/// After the program was found in a state that cannot be saved.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long it may stay so before the user is told.
const DELAY_PATIENCE: Duration = Duration::from_secs(30);
/// After a dropped connection or a disk's failure, the whole checkpoint is taken again.
const RETRIES: u32 = 3;
/// The least time between checkpoints that the origin asks for.
const SOON: Duration = Duration::from_secs(1);
/// A store's failure is most often the first sign of a lost node, which is reported otherwise.
const GRACE: Duration = Duration::from_secs(1);
/// How often the stores are asked whether scrubbing has found anything, whatever else goes on.
const INSPECTION: Duration = Duration::from_secs(10);

pub struct Rounds {
    job: Arc<LiveEpoch>,
    board: Arc<Board>,
    coordinator: Coordinator,
    /// These close when the epoch ends.
    answers: Receiver<Option<(NodeId, Progress)>>,
    parts: Receiver<(NodeId, Result<SavedPages, StoreError>)>,
    cluster: Cluster,
    budgets: Vec<u64>,
    pace: Pace,
    /// The number of the last attempt.
    attempt: Checkpoint,
    /// The committed checkpoint, unless there is none that the next can build on.
    base: Option<Checkpoint>,
    /// By the last checkpoint.
    written_bytes: u64,
    /// Each node's part of it, if it is of this epoch.
    part_bytes: Vec<u64>,
    /// Whether the last attempt let nodes save unchanged pages afresh, in room that its changes might need.
    has_risked_room: bool,
    /// On this occasion. A program that can seldom be cut is then held at the next cut, whatever its size.
    was_put_off: bool,
    /// How long threads that are held for a change of members wait for a disk that stands still.
    patience: Duration,
    /// The same, for a child that is to start.
    child_patience: Duration,
    /// How long threads that have stopped wait for the calls of the others.
    call_patience: Duration,
    next_inspection: Instant,
}

#[derive(Debug, thiserror::Error)]
#[error("the epoch is over")]
struct Over;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Delayed(NotNow);

/// The checkpoint is committed, but the job has gone on from it.
#[derive(Debug, thiserror::Error)]
#[error("the threads did not wait for a slow disk")]
struct LetGo;

/// Likewise, and the order is no longer the next.
#[derive(Debug, thiserror::Error)]
#[error("the change of members was put off")]
struct Postponed;

impl Rounds {
    pub fn new(
        job: &Arc<LiveEpoch>,
        board: &Arc<Board>,
        coordinator: Coordinator,
        cluster: Cluster,
        budgets: Vec<u64>,
        pace: Pace,
    ) -> Rounds {
        let ((to_answers, answers), (to_parts, parts)) = (mpsc::channel(), mpsc::channel());
        *job.post.lock() = Some(Post { answers: to_answers, parts: to_parts });
        let (job, board, attempt) = (job.clone(), board.clone(), coordinator.committed());
        Rounds {
            job,
            board,
            coordinator,
            answers,
            parts,
            cluster,
            budgets,
            pace,
            attempt,
            base: Some(attempt).filter(|&it| it > Checkpoint(0)),
            written_bytes: 0,
            part_bytes: Vec::new(),
            has_risked_room: false,
            was_put_off: false,
            patience: DISK_PATIENCE,
            child_patience: DISK_PATIENCE,
            call_patience: DISK_PATIENCE,
            next_inspection: Instant::now() + INSPECTION,
        }
    }

    pub fn run(mut self, damaged: &BTreeSet<(Segment, String)>) {
        // The only error is the end of the epoch.
        let _: Result<(), Over> = self.mend(damaged).and_then(|()| self.keep_going());
    }

    /// Makes lost and damaged copies again, which is all that is left of a change of members.
    fn mend(&mut self, damaged: &BTreeSet<(Segment, String)>) -> Result<(), Over> {
        if self.coordinator.client.epoch == Epoch(0) {
            return Ok(());
        }
        let order = self.board.next_order().filter(|order| order.carried_out_on.get().is_some());
        let (mended, repaired) = (self.coordinator.mend(), self.coordinator.repair(damaged));
        // A store may not know yet that its copy is damaged, so a commit would count it.
        self.base.take_if(|_| repaired.is_err());
        let mut mended = mended.and(repaired);
        if mended.as_ref().is_err_and(|error| self.coordinator.leave_out_culprit(error)) {
            mended = self.coordinator.mend();
        }
        match mended.and_then(|()| self.coordinator.renew(&mut self.attempt)) {
            Err(error) => {
                // A commit makes whatever copies it lacks.
                self.job.wants_checkpoint.store(true, Ordering::Relaxed);
                self.complain("the lost copies were not made again", error, order)
            }
            Ok(()) => {
                if !self.coordinator.is_secure()
                    && self.coordinator.replica_for(0).is_some()
                    && order.is_some()
                {
                    self.job.wants_checkpoint.store(true, Ordering::Relaxed);
                }
                self.coordinator.sweep(self.attempt);
                order.inspect(|order| self.board.answer(order, self.verdict_on(order)));
                Ok(())
            }
        }
    }

    fn verdict_on(&self, order: &Order) -> Answer {
        let name = order.carried_out_on.get().expect("it was carried out");
        let place = self.coordinator.members.iter().position(|member| member.name == *name);
        let name =
            if let Operation::Join(joiner) = &order.operation { &joiner.label } else { name };
        match (&order.operation, place) {
            (Operation::Drain(_), _) if self.coordinator.is_on_one_machine() => {
                Ok(format!("{name} is drained. One machine is left, and it has the only copy"))
            }
            (Operation::Drain(_), _) if !self.coordinator.is_secure() => Err(format!(
                "{name} runs no threads, but keep it up until `tessellate checkpoint` succeeds: a \
                 store did not answer, so the others may have only one copy"
            )),
            (Operation::Drain(_), _) => Ok(format!("{name} is drained")),
            (_, Some(place)) => Ok(format!("{name} has joined as node {place}")),
            (_, None) => Err(format!("{name} could not be used")),
        }
    }

    fn keep_going(&mut self) -> Result<(), Over> {
        let waited = self.board.tally.lock().last_commit.elapsed();
        let mut since = Instant::now() - self.board.experience.lock().head_start(self.pace, waited);
        loop {
            self.show_stores();
            let order = self.await_occasion(since)?;
            let operation =
                order.as_ref().map_or(Operation::Checkpoint, |order| order.operation.clone());
            // Several may have been carried out while the job was waiting for nodes.
            if let Some(order) = order.as_ref().filter(|it| it.carried_out_on.get().is_some()) {
                self.board.answer(order, self.verdict_on(order));
                continue;
            }
            if let Err(why) = self.check_sense(&operation) {
                order.inspect(|order| self.board.answer(order, Err(why)));
                continue;
            }
            self.was_put_off = false;
            let (started, mut outcome) = (Instant::now(), self.take(order.as_ref()));
            if outcome.as_ref().is_err_and(Error::is::<Lost>) {
                self.build_on_nothing();
                outcome = self.take(order.as_ref());
            }
            for _ in 0..RETRIES {
                let may_pass = |error| {
                    self.coordinator.pass_over_full_disk(error)
                        || self.has_risked_room && self.coordinator.has_met_bad_disk()
                        || is_dropped_connection(error)
                        || self.coordinator.has_changed
                        || matches!(operation, Operation::Join(_))
                            && self.coordinator.wants_another_disk()
                };
                if !outcome.as_ref().is_err_and(may_pass) || self.is_answered(order.as_ref()) {
                    break;
                }
                self.rest(RETRY_PAUSE)?;
                outcome = self.take(order.as_ref());
            }
            while outcome.as_ref().is_err_and(Error::is::<Delayed>)
                && started.elapsed() < DELAY_PATIENCE
                // A stop has a wait of its own.
                && (matches!(operation, Operation::Stop) || !self.board.is_stopping())
            {
                self.rest(RETRY_PAUSE)?;
                self.inspect_if_due();
                outcome = self.take(order.as_ref());
            }
            self.coordinator.believe_all_disks();
            self.board.lacks_disks.store(self.coordinator.wants_another_disk(), Ordering::Relaxed);
            if outcome.as_ref().is_err_and(Error::is::<LetGo>) {
                // The disk was only slow. The order is taken up again, unless it has been answered.
                self.patience *= 4;
                since = Instant::now();
                continue;
            }
            self.patience = DISK_PATIENCE;
            let is_postponed = outcome.as_ref().is_err_and(Error::is::<Postponed>);
            let (outcome, order) = if is_postponed { (Ok(()), None) } else { (outcome, order) };
            match (outcome, order) {
                (Ok(()), Some(order)) if !matches!(operation, Operation::Checkpoint) => {
                    self.job.report(Event::Regroup(order));
                    return Ok(());
                }
                (Ok(()), Some(order)) => {
                    self.show_stores();
                    self.board.answer(&order, Ok(format!("{} is committed", self.attempt)));
                }
                (Ok(()), None) => {}
                (Err(error), order) => self.complain("no checkpoint was made", error, order)?,
            }
            since = Instant::now();
        }
    }

    /// What the stores have lost, the running job still has. The next checkpoint saves it all.
    fn build_on_nothing(&mut self) {
        self.base = None;
        self.job.origin().save_everything_again();
    }

    /// An order that a stuck disk has made fail must not be carried out after all.
    fn is_answered(&self, order: Option<&Arc<Order>>) -> bool {
        order.is_some_and(|it| !self.board.next_order().is_some_and(|next| Arc::ptr_eq(it, &next)))
    }

    /// Says whether a store has been left out or taken back since the last call.
    fn follow_stores(&mut self) -> bool {
        let has_changed = mem::take(&mut self.coordinator.has_changed);
        if has_changed {
            let job = self.job.clone();
            if let Err(error) = self.coordinator.keep_witnesses(move || job.is_current()) {
                self.job
                    .warn(&format!("the stores hear of the record only at each commit: {error}"));
            }
            self.show_stores();
        }
        has_changed
    }

    fn show_stores(&self) {
        let mut scene = self.board.scene.lock();
        if scene.epoch == self.coordinator.client.epoch {
            for (node, member) in scene.nodes.iter_mut().zip(&self.coordinator.members) {
                node.checkpoint_bytes = self.coordinator.committed_bytes(member);
                node.is_store_left_out = self.coordinator.is_left_out(member);
            }
        }
    }

    fn inspect_if_due(&mut self) {
        if self.next_inspection <= Instant::now() {
            self.inspect();
            self.next_inspection = Instant::now() + INSPECTION;
        }
    }

    /// Leaves out failed disks, and replaces the copies that have been lost since the last commit.
    fn inspect(&mut self) {
        let mut mended = Ok(());
        if self.coordinator.committed() == Checkpoint(0) {
            self.coordinator.check_unused_disks();
        } else if let Err(error) = self.coordinator.check_machines() {
            return self.leave_out_if_shut(&error);
        } else {
            mended = self
                .coordinator
                .mend()
                .inspect_err(|it| _ = self.coordinator.leave_out_culprit(it));
        }
        // A commit makes whatever copies it lacks, or says why it cannot.
        if (mended.is_err() || self.coordinator.has_new_roll()) && self.job.is_current() {
            self.job.wants_checkpoint.store(true, Ordering::Relaxed);
        }
        // It may be long in coming. If this fails, the next inspection tries again.
        let _ = mended.and_then(|()| self.coordinator.renew(&mut self.attempt));
        self.follow_stores();
        self.show_stores();
    }

    /// The members may have changed since the order was given.
    fn check_sense(&self, operation: &Operation) -> Result<(), String> {
        let is_member =
            |name: &str| self.coordinator.members.iter().any(|member| member.name == name);
        match operation {
            Operation::Drain(name) if !is_member(name) => Err(format!("{name} has left the job")),
            Operation::Drain(name) if self.coordinator.members.len() == 1 => {
                Err(format!("{name} is the last node"))
            }
            Operation::Drain(name)
                if self.coordinator.members.len() > 2 && self.coordinator.has_last_mirror(name) =>
            {
                Err(format!("only the disk of {name} can take the second copy of a checkpoint"))
            }
            Operation::Drain(name) if self.coordinator.needs_disk_of(name) => {
                Err(format!("another node's disk has failed, so checkpoints need that of {name}"))
            }
            Operation::Join(Joiner { name, label, .. }) if is_member(name) => {
                Err(format!("{label} is in the job already"))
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
        self.coordinator.turn += 1;
        let text = format!("{what}: {error:#}");
        self.job.warn(&text);
        order.inspect(|order| self.board.answer(order, Err(text)));
        if self.coordinator.is_on_one_machine() && !self.board.is_stopping() {
            self.job.if_current(|| self.job.origin().attend_to_dialogue());
        }
        self.leave_out_if_shut(&error);
        Ok(())
    }

    /// A node whose open connections work is never found silent. But if it takes no new ones, no
    /// checkpoint can be made with it, and the other machines are better off without it.
    fn leave_out_if_shut(&self, error: &Error) {
        let Some(StoreError::At { store, cause }) = error.downcast_ref() else { return };
        let Coordinator { members, client, .. } = &self.coordinator;
        let Some(place) = members.iter().position(|it| it.address == *store) else { return };
        let next = &members[(place + 1) % members.len()].address;
        if matches!(cause, Cause::Silent | Cause::Dropped | Cause::Unreachable(_))
            && members.len() > 2
            && !client.can_reach(store)
            && client.can_reach(next)
        {
            let loss = Loss::Deserted("it takes no new connections".into());
            self.job.report(Event::Trouble(NodeId(place as u16), Trouble::Lost(loss, None)));
        }
    }

    /// Waits for an order, or until a checkpoint is due.
    fn await_occasion(&mut self, since: Instant) -> Result<Option<Arc<Order>>, Over> {
        loop {
            self.rest(Duration::ZERO)?;
            // A stop has no time to spare, and its commit makes the copies.
            if !self.board.next_order().is_some_and(|it| matches!(it.operation, Operation::Stop)) {
                self.inspect_if_due();
            }
            let is_wanted = self.job.wants_checkpoint.load(Ordering::Relaxed);
            let (fullest, now) = (self.fullest_bytes(), Instant::now());
            self.board.experience.lock().note_size(fullest, now);
            let usual = self.board.experience.lock().interval(self.pace, fullest, now);
            if since.elapsed() >= usual {
                self.board.take_up_deferred_early();
            }
            let interval = if is_wanted { usual.min(SOON) } else { usual };
            let (order, left) = (self.board.next_order(), interval.saturating_sub(since.elapsed()));
            if order.is_some() || left.is_zero() {
                self.job.wants_checkpoint.store(false, Ordering::Relaxed);
                return Ok(order);
            }
            let until_next = self.next_inspection.saturating_duration_since(Instant::now());
            let _ = self.answers.recv_timeout(left.min(until_next));
        }
    }

    /// Of the pages that each node would save.
    fn owned_bytes(&self) -> Vec<u64> {
        let usage = self.job.usage.lock();
        usage.iter().map(|it| it.resident_bytes.saturating_sub(it.spare_bytes)).collect()
    }

    fn fullest_bytes(&self) -> u64 {
        self.owned_bytes().into_iter().max().unwrap_or(0)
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
}
