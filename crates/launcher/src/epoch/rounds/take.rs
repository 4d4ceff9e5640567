//! One checkpoint: begin, stop, settle, cut, save and commit.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Error, Result, ensure};
use tessellate_origin::{Cut, NotNow, OriginImage};
use tessellate_policy::pace::Timing;
use tessellate_rollback::Sink;
use tessellate_types::{Checkpoint, JobTime, NodeId};
use tessellate_wire::{
    Busy, CutSize, DISK_PATIENCE, DRAIN_PATIENCE, DRAINED_BYTES, NodeImage, Progress, Step,
};

use super::chase::{Chase, Rest};
use super::hold::{Hold, Stall, Watched, for_at_most};
use super::{Delayed, LetGo, Over, Postponed, Rounds};
use crate::commit::{Manifest, SavedNode, Stage};
use crate::epoch::gather;
use crate::live::Event;
use crate::order::{Exchange, Operation, Order};
use crate::watch::measure;

/// The job at one moment, while its pages are being saved.
struct Snapshot {
    origin: Cut,
    time: JobTime,
    images: Vec<NodeImage>,
    sizes: Vec<CutSize>,
}

impl Rounds {
    /// For a stop or a change of members it ends with the threads stopped, so that no work is done twice.
    pub(super) fn take(&mut self, order: Option<&Arc<Order>>) -> Result<()> {
        self.prepare_stores(order)?;
        let mut chase = Chase::default();
        while !self.take_round(order, &mut chase)? {
            ensure!(!self.is_answered(order), Postponed);
            // The sweep has made room, and a store that was borrowed must stay.
            self.coordinator.look_at_room();
        }
        Ok(())
    }

    fn prepare_stores(&mut self, order: Option<&Arc<Order>>) -> Result<()> {
        let operation = order.map_or(&Operation::Checkpoint, |order| &order.operation);
        if let (Operation::Checkpoint, Some(order)) = (operation, order) {
            self.coordinator.leaving.extend(order.exchange.leaving.iter().cloned());
        }
        let mut has_two_machines = match (self.coordinator.check_machines(), operation) {
            (Err(error), Operation::Join(joiner)) => {
                self.coordinator.replace_disk(error, joiner)?
            }
            (checked, _) => checked?,
        };
        if let Operation::Join(joiner) = operation
            && (!has_two_machines || self.coordinator.wants_another_disk())
        {
            has_two_machines |= self.coordinator.borrow_store_of(joiner)?;
            if self.coordinator.wants_another_disk() {
                let others = order.iter().flat_map(|it| &it.exchange.returning);
                // The attempt shows whether one that cannot be borrowed was needed.
                others.for_each(|other| _ = self.coordinator.borrow_store_of(other));
            }
        }
        if self.follow_stores() && self.coordinator.committed() > Checkpoint(0) {
            // Saving may take long. If this fails, the commit makes the copies or says why it cannot.
            let _ = self.coordinator.mend();
        }
        // Likewise.
        let _ = self.coordinator.make_room();
        self.job.origin().note_store_disks(&self.coordinator.disks);
        ensure!(!self.coordinator.lacks_mirrors(), "no node's own disk can take the second copy");
        let what = if self.coordinator.in_use().eq(&self.coordinator.members) {
            "nodes"
        } else {
            "sound disks"
        };
        ensure!(has_two_machines, "all of the job's {what} are on one machine");
        // An attempt that fails at its marks or the record must be kept, so those would fill the stores.
        if self.coordinator.has_doubts() {
            self.coordinator.rehearse_commit()?;
        }
        Ok(())
    }

    /// Says whether that was all that the order needs.
    fn take_round(&mut self, order: Option<&Arc<Order>>, chase: &mut Chase) -> Result<bool> {
        let operation = order.map_or(&Operation::Checkpoint, |order| &order.operation);
        self.attempt.0 += 1;
        let (began, fullest_bytes) = (Instant::now(), self.fullest_bytes());
        self.tell_all(Step::Begin);
        self.gather(|progress| matches!(progress, Progress::Begun).then_some(()))?;
        self.drain(began);
        let started = Instant::now();
        let snapshot = self.stop(operation).and_then(|it| self.cut(it, chase));
        let is_put_off = snapshot.as_ref().is_err_and(Error::is::<Delayed>);
        self.was_put_off |= is_put_off;
        order.inspect(|it| it.was_put_off.store(is_put_off, Relaxed));
        let room = snapshot.is_ok().then(|| self.job.origin().borrow_room());
        let change =
            order.filter(|_| matches!(operation, Operation::Drain(_) | Operation::Join(_)));
        let rest = change.and(snapshot.as_ref().ok()).map(|it| chase.judge(&it.sizes));
        let is_held = match change.zip(rest) {
            None => snapshot.is_ok() && matches!(operation, Operation::Stop),
            Some(_) if self.board.is_stopping() || self.was_put_off => true,
            Some((order, Rest::Dear)) => !self.can_wait(order),
            Some((_, rest)) => rest == Rest::Cheap,
        };
        let (job, board, patience) = (self.job.clone(), self.board.clone(), self.patience);
        let hold = Hold { job, board, change: change.filter(|_| is_held).cloned(), patience };
        let snapshot = snapshot.map(|it| (self.order_saving(&it.sizes, hold.nodes_patience()), it));
        if !is_held {
            self.tell_all(Step::Resume);
            self.board.tally.lock().pauses.push(started.elapsed());
        }
        let (pause, until_resumed) = (started.elapsed(), began.elapsed());
        let (loads, snapshot) = snapshot.map_err(|error| self.name_children(error))?;
        if let Some(order) = change.filter(|_| !is_held) {
            // They may be gone before the last round.
            self.coordinator.leaving.extend(order.exchange.leaving.iter().cloned());
        }
        let ((until_saved, over), job) = (mpsc::channel(), self.job.clone());
        let give_up = tessellate_wire::Order::Checkpoint(Step::GiveUp(self.attempt));
        self.coordinator.watch_disks(over, move || job.tell_all(give_up));
        let (saved, has_let_go) = hold.during(|stall| self.save(snapshot, loads, stall));
        drop(until_saved);
        let saved = saved.and_then(|manifest| {
            let timing = Timing { took: began.elapsed(), cost: until_resumed + manifest.cost() };
            self.board.tally.lock().note_timing(&manifest, pause, timing);
            self.board.experience.lock().last_checkpoint = timing;
            self.board.experience.lock().fullest_bytes = fullest_bytes;
            chase.on_commit(timing.took);
            ensure!(!has_let_go, LetGo);
            order.map_or(Ok(()), |order| self.check_room(order, &manifest))
        });
        if is_held && !has_let_go && saved.is_err() {
            self.tell_all(Step::Resume);
        }
        // Before the sweep, which would wait for it.
        match &saved {
            Err(error) => self.coordinator.leave_out_culprit(error),
            Ok(()) => self.coordinator.heed_trials(),
        };
        self.coordinator.sweep(self.attempt);
        drop(room);
        saved?;
        if let Some(order) = change.filter(|_| !is_held && rest == Some(Rest::Dear)) {
            self.board.defer_again(order);
            return Err(Postponed.into());
        }
        Ok(is_held || change.is_none())
    }

    /// Nodes that are back may wait until their absence has cost as much as holding the threads would.
    fn can_wait(&self, order: &Order) -> bool {
        order.is_early.load(Relaxed) && self.coordinator.in_use().eq(&self.coordinator.members)
    }

    /// Nobody can do anything about a child that holds checkpoints up without knowing which it is.
    fn name_children(&self, error: Error) -> Error {
        let is_for_child = |it: &&Delayed| it.0.0.contains("child");
        let Some(why) = error.downcast_ref::<Delayed>().filter(is_for_child) else { return error };
        let mut children = self.board.watch.children.lock();
        measure(self.job.origin(), &mut children);
        children.holding_up = children.seen_at.map(|_| children.latest.join(", "));
        let named = children.holding_up.as_ref().map(|it| NotNow(format!("{why} ({it})")));
        named.map_or(error, |it| Delayed(it).into())
    }

    /// Threads finish the reads that they have begun, while others still run.
    fn drain(&self, began: Instant) {
        while self.job.mesh.backlog() > DRAINED_BYTES && began.elapsed() < DRAIN_PATIENCE {
            thread::sleep(Duration::from_millis(1));
        }
    }

    /// Brings the job to rest, and cuts the origin. Unless it is to stop for good, it does not stand still
    /// for long behind one thread's call, or what that has yet to write, or a file's server.
    fn stop(&mut self, operation: &Operation) -> Result<Cut> {
        let patience = (!matches!(operation, Operation::Stop)).then_some(self.call_patience);
        let began = Instant::now();
        self.tell_all(Step::Stop(patience));
        let answers = self.gather(|progress| match progress {
            Progress::Stopped { sent } => Some(Ok(sent)),
            Progress::Busy(busy) => Some(Err(busy)),
            _ => None,
        })?;
        if answers.iter().any(Result::is_err) {
            return Err(self.put_off(answers.contains(&Err(Busy::Late))));
        }
        let sent = || answers.iter().flatten();
        let arrivals = |node: NodeId| sent().filter_map(|sent| sent.get(node.index())).sum();
        let settled = |progress| matches!(progress, Progress::Settled).then_some(());
        self.job.tell_each(self.job.nodes().map(|node| Step::Settle { arrivals: arrivals(node) }));
        self.gather(settled)?;

        let origin = self.job.origin();
        let recall = || origin.recall_loans().inspect(|()| origin.await_disks());
        let (recalled, has_let_go) = for_at_most(&self.job, patience, recall);
        recalled.map_err(|_| Over)?;
        if has_let_go {
            return Err(self.put_off(true));
        }
        let held = origin.hold_calls();
        let (cut, has_let_go) = for_at_most(&self.job, patience, || self.cut_origin());
        let cut = (!has_let_go).then_some(cut);
        drop(held);
        let Some(cut) = cut else { return Err(self.put_off(true)) };
        self.call_patience = DISK_PATIENCE.max(2 * began.elapsed());
        cut
    }

    fn put_off(&mut self, has_waited: bool) -> Error {
        // Or a program whose calls are all slow would never have a checkpoint.
        self.call_patience *= if has_waited { 2 } else { 1 };
        Delayed(NotNow("one of the program's calls is slow or stuck".into())).into()
    }

    fn cut_origin(&self) -> Result<Cut> {
        if let Some(since) = self.board.earliest_time_of_signal() {
            self.job.origin().keep_files_lost_since(since);
        }
        let mut signals = self.board.signals.lock();
        let origin = self.job.origin().cut().map_err(Delayed)?;
        signals.note_cut(self.attempt);
        Ok(origin)
    }

    fn cut(&mut self, origin: Cut, chase: &Chase) -> Result<Snapshot> {
        let (checkpoint, base, mut owned) = (self.attempt, self.base, self.owned_bytes());
        // The last heartbeat may be older than the last checkpoint.
        owned.iter_mut().zip(&self.part_bytes).for_each(|(own, &part)| *own = part.max(*own));
        let mut cleaning =
            self.coordinator.cleaning(&owned, self.written_bytes, checkpoint.0 as usize);
        cleaning.iter_mut().zip(owned).for_each(|(it, bytes)| chase.hasten(it, bytes));
        self.has_risked_room =
            base.is_some() && cleaning.iter().any(|it| (1..u64::MAX).contains(&it.room_bytes));
        self.job.tell_each(cleaning.into_iter().map(|cleaning| Step::Cut {
            checkpoint,
            base,
            cleaning,
        }));
        let cuts = self.gather(|progress| match progress {
            Progress::Cut(image, size, homes) => Some((image, size, homes)),
            _ => None,
        })?;
        let (mut images, sizes, homes): (Vec<_>, Vec<_>, Vec<_>) = cuts.into_iter().collect();
        // A stay is not saved, so a thread that was restored where it is now would never go home.
        for (place, homes) in homes.into_iter().enumerate() {
            for image in std::mem::take(&mut images[place].threads) {
                let home = homes.get(&image.thread.tid).map_or(place, |it| it.index());
                images[home].threads.push(image);
            }
        }
        Ok(Snapshot { origin, time: self.job.mesh.now(), images, sizes })
    }

    /// Returns the most bytes of memory that go to each address.
    fn order_saving(&self, sizes: &[CutSize], patience: Duration) -> BTreeMap<String, u64> {
        let bytes = Vec::from_iter(sizes.iter().map(|it| it.most_bytes));
        let stripes =
            self.coordinator.stripes(&bytes, u64::from(self.cluster.cpus) / bytes.len() as u64);
        let mut loads = BTreeMap::new();
        for stripe in stripes.iter().flat_map(|it| &it.1).filter(|it| !it.is_relief) {
            stripe
                .stores
                .iter()
                .for_each(|it| *loads.entry(it.clone()).or_default() += stripe.bytes);
        }
        let save =
            |(place, stripes)| Step::Save { stripes, partner: NodeId(place as u16), patience };
        self.job.tell_each(stripes.into_iter().map(save));
        loads
    }

    fn save(
        &mut self,
        snapshot: Snapshot,
        loads: BTreeMap<String, u64>,
        stall: &Stall,
    ) -> Result<Manifest> {
        let Snapshot { origin, time, images, .. } = snapshot;
        stall.on_progress();
        let files = self.save_files(origin, loads, stall);
        stall.on_wait_for_nodes();
        // Even if that failed: one round must end before the next begins.
        let parts = gather(&self.job, || Ok(Some(self.parts.recv().map_err(|_| Over)?)))?;
        stall.on_progress();

        let nodes = self.coordinator.members.iter().zip(images).zip(parts).map(
            |((member, image), part)| {
                Ok(SavedNode { name: member.name.clone(), image, part: part? })
            },
        );
        let (nodes, cluster) = (nodes.collect::<Result<_>>()?, self.cluster.clone());
        let manifest = Manifest { cluster, time, origin: files?, nodes };
        self.job.origin().check_outputs()?;
        self.board.check_bystanders(self.job.origin())?;
        self.coordinator.commit(self.attempt, &Stage::Running(&manifest))?;

        (self.base, self.written_bytes) = (Some(self.attempt), manifest.written_bytes());
        self.part_bytes = manifest.nodes.iter().map(|it| it.part.resident_bytes).collect();
        self.board.signals.lock().note_commit(self.attempt);
        self.board.tally.lock().note_commit(&manifest);
        self.job.if_current(|| self.job.origin().committed(&manifest.origin));
        self.job.report(Event::Committed);
        Ok(manifest)
    }

    /// A child that is to start waits for this, and all of its parent's threads with it.
    fn save_files(
        &mut self,
        origin: Cut,
        loads: BTreeMap<String, u64>,
        stall: &Stall,
    ) -> Result<OriginImage> {
        let has_given_up = Cell::new(false);
        let gives_up = |waited| {
            has_given_up.set(waited >= self.child_patience && self.job.origin().holds_up_a_child());
            has_given_up.get()
        };
        let save = |sink: &mut dyn Sink| origin.save(&mut Watched(sink, stall));
        let saved = self.coordinator.store_bulk_unless(self.attempt, loads, &gives_up, save);
        // Or on a disk that is only slow, a program that often forks would never have a checkpoint.
        self.child_patience *= if has_given_up.get() { 2 } else { 1 };
        saved
    }

    fn check_room(&self, order: &Order, manifest: &Manifest) -> Result<()> {
        if let Operation::Drain(name) = &order.operation {
            let Exchange { leaving, spares, .. } = &order.exchange;
            let all = self.coordinator.members.iter().zip(&self.budgets);
            let others = all.filter(|(it, _)| it.name != *name && !leaving.contains(&it.name));
            // A spare's is not known yet. If it is too small, the pool takes the leavers back.
            let of_spare = self.budgets.iter().max().copied().unwrap_or(0);
            let budgets =
                others.map(|(_, &bytes)| bytes).chain(std::iter::repeat_n(of_spare, *spares));
            let room = budgets.fold(0, u64::saturating_add);
            // A node keeps some room for the pages that are on their way.
            let room = room - room / 16;
            ensure!(manifest.resident_bytes() <= room, "the other nodes have too little memory");
        }
        Ok(())
    }

    fn tell_all(&self, step: Step) {
        self.job.tell_all(tessellate_wire::Order::Checkpoint(step));
    }

    fn gather<T>(&self, answer: impl Fn(Progress) -> Option<T>) -> Result<Vec<T>> {
        gather(&self.job, || {
            let (node, progress) = self.answers.iter().flatten().next().ok_or(Over)?;
            Ok(answer(progress).map(|value| (node, value)))
        })
    }
}
