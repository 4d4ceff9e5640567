//! A job as a sequence of epochs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, ensure};
use tessellate_origin::{Host, Origin};
use tessellate_report::{EventKind, counted};
use tessellate_streams::Undelivered;

use crate::board::{Board, Joiner, Order, Wish};
use crate::clock::JobClock;
use crate::commit::{self, Opened};
use crate::control::Control;
use crate::epoch::{self, End, Job, Mishap, TooLittleMemory};
use crate::pool::{Member, Name, Pool};
use crate::record::{Deposed, Standing};
use crate::signals::{self, StopRule, is_forced};
use crate::steward::{Steward, examination};
use crate::vigil::Vigil;
use crate::{Adoptee, Recipe, tell_user, warn_user};

/// After this many epochs in a row without a checkpoint, the job is getting nowhere.
const FRUITLESS_EPOCHS: u32 = 30;
/// Or after this many in which no thread even ran.
const FALSE_STARTS: u32 = 6;

pub struct Driver {
    pub recipe: Recipe,
    pub pool: Pool,
    pub board: Arc<Board>,
    /// `None` if the job takes no checkpoints.
    pub host: Option<Host>,
    pub clock: JobClock,
    pub adoptee: Option<Adoptee>,
    pub max_wait: Option<Duration>,
    /// Lasts until threads run again.
    vigil: Option<Vigil>,
    steward: Steward,
    control: Option<Arc<Control>>,
    stop_rule: Option<StopRule>,
    /// Why threads are not running, and since when that is known.
    outage: Option<(String, Instant)>,
    stopped_at: Instant,
    /// The members of the last epoch in which threads ran.
    proven: Vec<Name>,
    fruitless_epochs: u32,
    false_starts: u32,
    /// The number of members that last had too little memory.
    too_few: usize,
    /// Since the last commit. A bug that is met twice on the way to the next would be met for ever.
    has_panicked: bool,
    forwards_signals: bool,
}

impl Driver {
    pub fn new(
        pool: Pool,
        board: Arc<Board>,
        host: Option<Host>,
        control: Option<Arc<Control>>,
        stop_rule: Option<StopRule>,
    ) -> Driver {
        Driver {
            recipe: board.keeper.record().recipe,
            pool,
            board,
            host,
            clock: JobClock::default(),
            adoptee: None,
            max_wait: None,
            vigil: None,
            steward: Steward::default(),
            control,
            stop_rule,
            outage: None,
            stopped_at: Instant::now(),
            proven: Vec::new(),
            fruitless_epochs: 0,
            false_starts: 0,
            too_few: 0,
            has_panicked: false,
            forwards_signals: false,
        }
    }

    /// Returns the program's exit status, once all its output has been released.
    pub fn drive(&mut self, mut opened: Opened) -> Result<u8> {
        if let (Some(ending), Some(host)) = (opened.ending.take(), &self.host) {
            let (keeper, status) = (&self.board.keeper, ending.status);
            let ended = commit::conclude_for_another(keeper, &mut self.pool, host, ending, opened);
            return ended.map_err(|error| self.keep_undelivered(error, status));
        }
        loop {
            let members = opened.scribe.members.clone();
            let mut end = epoch::run(self, opened);
            if let Ok(End::Exited(status, origin)) = &mut end
                && !self.is_in_doubt(*status, origin)
            {
                *status = self.await_children(*status, origin)?;
            }
            let goes_on = match end {
                Ok(End::Exited(status, origin)) if self.is_in_doubt(status, &origin) => {
                    origin.retire();
                    self.board.begin_stopping(status);
                    self.tell_of_lost_work();
                    return Err(self.step_down());
                }
                Ok(End::Exited(status, origin)) => {
                    if let Some(host) = &self.host {
                        host.hurry_when(signals::is_told_to_end(self.board.clone(), status));
                    }
                    return commit::conclude(&self.board.keeper, &mut self.pool, status, &origin)
                        .map_err(|error| self.keep_undelivered(error, status));
                }
                Err(error) if error.is::<Deposed>() => Err(error),
                // The process is better off going on than waiting for another attempt.
                Err(error) if self.adoptee.as_ref().is_some_and(|it| !it.is_handed_over()) => {
                    Err(error)
                }
                Ok(End::Regroup(_)) if self.board.is_stopping() => return Err(self.step_down()),
                _ if self.board.is_stopping() => {
                    self.tell_of_lost_work();
                    return Err(self.step_down());
                }
                Ok(End::Regroup(order)) => {
                    self.regroup(&order, members.len());
                    Ok(())
                }
                Err(error) => self.bear_failure(error, &members),
            };
            let next = goes_on.and_then(|()| self.reopen());
            if self.board.is_stopping() && !next.as_ref().is_err_and(Error::is::<Deposed>) {
                return Err(self.step_down());
            }
            opened = next.map_err(|error| match self.outage.take() {
                Some((cause, _)) => error.context(format!("{cause}; cannot recover")),
                None => error,
            })?;
        }
    }

    fn reopen(&mut self) -> Result<Opened> {
        let has_run = self.has_run();
        let vigil =
            self.vigil.get_or_insert_with(|| Vigil::begin(&self.board, self.max_wait, has_run));
        commit::reopen(&self.board.keeper, &mut self.pool, has_run, vigil)
    }

    /// For `members` that have too little memory. Says whether another node has come.
    fn await_more_nodes(&mut self, why: &Error, members: &[Member]) -> bool {
        let (has_run, names) =
            (self.has_run(), Vec::from_iter(members.iter().map(|it| it.name.clone())));
        let vigil =
            self.vigil.get_or_insert_with(|| Vigil::begin(&self.board, self.max_wait, has_run));
        let mut away = self.pool.outsiders(&names);
        while vigil.awaits(&mut self.pool, away, why) {
            away = self.pool.outsiders(&names);
            let back = examination(&self.pool, &self.board, &away)();
            back.iter().for_each(|node| self.pool.welcome(&node.name));
            if !back.is_empty() {
                return true;
            }
        }
        false
    }

    pub fn tend(&mut self) {
        self.steward.tend(&mut self.pool, &self.board, &self.proven);
    }

    pub fn has_run(&self) -> bool {
        !self.proven.is_empty()
    }

    pub fn can_recover(&self) -> bool {
        self.host.is_some()
    }

    /// For when an epoch's threads are about to run.
    pub fn begin_running(&mut self, job: &Arc<Job>) -> Result<()> {
        if !std::mem::replace(&mut self.forwards_signals, true) {
            signals::listen(self.board.clone(), self.stop_rule.clone());
        }
        self.false_starts = 0;
        self.proven = self.board.scene.lock().names.clone();
        self.pool.note_members(&self.proven);
        self.vigil = None;
        if let Some((cause, since)) = self.outage.take() {
            let record = self.board.keeper.update(|record| record.recoveries += 1)?;
            self.board.experience.lock().note_failure(since);
            self.board.tally.lock().recoveries.push(since.elapsed());
            let from =
                record.standing.saved.map_or("the start".into(), |it| it.checkpoint.to_string());
            self.board.note_setback(&format!("the job went back to {from}: {cause}"));
            tell_user(format_args!(
                "{cause}; going on from {from} on {}",
                counted(job.mesh.nodes().into(), "node")
            ));
        }
        self.board.begin_running(job);
        self.control.iter().for_each(|control| control.note());
        Ok(())
    }

    pub fn end_running(&mut self, has_exited: bool) {
        self.stopped_at = Instant::now();
        if !has_exited {
            self.board.begin_recovering();
            self.steward.end_epoch(&mut self.pool, &self.board);
        }
    }

    pub fn on_commit(&mut self) {
        (self.fruitless_epochs, self.has_panicked) = (0, false);
        self.pool.forgive();
        let count = self.board.keeper.record().checkpoints_committed;
        self.board.watch.note(EventKind::Checkpoint, format!("checkpoint {count} committed"));
        self.control.iter().for_each(|control| control.note());
    }

    /// A signal that is meant to end the job ends its children too, and with them its success.
    fn await_children(&self, status: u8, origin: &Origin) -> Result<u8> {
        let is_told_to_end = signals::is_told_to_end(self.board.clone(), status);
        let may_kill_idle = self.board.keeper.record().recipe.kill_idle_children;
        if let Some(status) = origin.await_children(status, may_kill_idle, is_told_to_end)? {
            return Ok(status);
        }
        origin.retire();
        ensure!(
            status != 0 || self.board.is_stopping(),
            "a signal ended the program's children before they had finished: run it again"
        );
        Ok(status)
    }

    /// Whether the program's end may be the work of a signal from outside, and so must not cost
    /// its checkpoint. One that is stopping us can have killed whoever was reading its output, too.
    fn is_in_doubt(&self, status: u8, origin: &Origin) -> bool {
        if self.board.is_stopping() {
            return status != 0 || self.board.check_bystanders(origin).is_err();
        }
        let can_go_on = self.board.keeper.record().standing.saved.is_some();
        can_go_on
            && self.stop_rule.is_some()
            && is_forced(status, &self.board.signals.lock().recent())
    }

    /// The stores have the program's ending, so a successor can release the rest of its output.
    fn keep_undelivered(&self, error: Error, status: u8) -> Error {
        match error.downcast_ref::<Undelivered>().filter(|_| self.stop_rule.is_some()) {
            Some(why) => {
                tell_user(why);
                // If we were stopping already, the signal may have killed the reader.
                let has_left = self.board.begin_stopping(why.status_instead_of(status))
                    && matches!(why, Undelivered::NoReader { has_read: true });
                let _ = self.board.keeper.update(|record| record.has_lost_reader |= has_left);
                self.step_down()
            }
            None => error,
        }
    }

    /// For a stop that has no checkpoint of its own.
    fn tell_of_lost_work(&self) {
        if let Some(saved) = self.board.keeper.record().standing.saved {
            let lost = self.board.tally.lock().last_commit.elapsed().as_secs_f64().ceil();
            warn_user(&format!(
                "the stop made no checkpoint, so the work since {} is lost: about {lost} s",
                saved.checkpoint
            ));
        }
    }

    /// No thread runs and no file is being written, so a successor has nothing to wait for.
    fn step_down(&self) -> Error {
        let (keeper, host) = (&self.board.keeper, self.host.as_ref().expect("it can be stopped"));
        // After this, no commit that is still under way can succeed.
        let closed = keeper.update(|record| record.standing = record.standing.successor());
        let undone = closed.and_then(|record| match record.standing {
            Standing { saved: Some(_), .. } => Ok(()),
            Standing { epoch, .. } => {
                host.undo_files(epoch, warn_user).context("the job's files are not undone")
            }
        });
        host.hurry_when(|| true);
        let left = host.leave();
        let stepped = keeper.update(|record| {
            if left.is_ok() {
                (record.holder, record.may_lack_store) = (None, false);
            }
        });
        match stepped.and(left).and(undone) {
            Err(error) if error.is::<Deposed>() => return error,
            Err(error) => tell_user(format_args!("warning: while stopping: {error:#}")),
            Ok(()) => {}
        }
        let applied = self.stop_rule.as_ref().zip(self.board.status_after_stop());
        let (rule, status) = applied.expect("it has been applied");
        rule.verdict(&self.board, status).into()
    }

    /// Blames whoever ended the epoch. Fails if another epoch would do no better.
    fn bear_failure(&mut self, error: Error, members: &[Member]) -> Result<()> {
        let has_run = self.false_starts == 0 && self.has_run();
        self.fruitless_epochs += 1;
        self.false_starts += 1;
        let has_hope = self.fruitless_epochs < FRUITLESS_EPOCHS && self.false_starts < FALSE_STARTS;
        if error.is::<TooLittleMemory>()
            && self.can_recover()
            && (self.pool.overlook_faults() || has_hope && self.await_more_nodes(&error, members))
        {
            // Nodes may come back one by one, and each is worth a try.
            if members.len() > std::mem::replace(&mut self.too_few, members.len()) && !has_run {
                self.fruitless_epochs -= 1;
                self.false_starts -= 1;
            }
            if has_run {
                let cause = "the nodes that were left had too little memory".into();
                self.outage.get_or_insert((cause, self.stopped_at));
            }
            return Ok(());
        }
        let Some(mishap) = error.downcast_ref::<Mishap>().filter(|_| self.can_recover()) else {
            return self.turn_newcomers_away(error, members);
        };
        if !has_hope {
            return Err(error).context("it has failed again and again");
        }
        if mishap.is_panic && std::mem::replace(&mut self.has_panicked, true) {
            return Err(error).context("going back to the last checkpoint did not help");
        }
        let name = &members[mishap.node.index()].name;
        if !mishap.is_panic && mishap.accuser.is_none() {
            self.pool.note_failure(name);
        }
        match mishap.accuser {
            Some(accuser) => self.pool.note_quarrel(&members[accuser.index()].name, name),
            None => self.pool.blame(name),
        }
        if has_run {
            self.pool.note_ability(name);
        }
        self.outage.get_or_insert((mishap.to_string(), self.stopped_at));
        Ok(())
    }

    /// A spare or a joining node may have an unsuitable CPU or kernel, which must not halt the job.
    fn turn_newcomers_away(&mut self, error: Error, members: &[Member]) -> Result<()> {
        let (proven, new): (Vec<_>, Vec<_>) =
            members.iter().map(|member| &member.name).partition(|name| self.proven.contains(name));
        if proven.is_empty() || new.is_empty() || error.is::<Deposed>() {
            return Err(error);
        }
        for name in new {
            tell_user(format_args!("warning: trying without {name}: {error:#}"));
            self.pool.turn_away(name);
        }
        Ok(())
    }

    /// The order is answered by the next epoch, once that has made its copies.
    fn regroup(&mut self, order: &Order, members: usize) {
        let name = order.carried_out_on.get_or_init(|| match &order.wish {
            Wish::Drain(name) | Wish::Join(Joiner { name, .. }) => name.clone(),
            Wish::Checkpoint | Wish::Stop => unreachable!("it changes no member"),
        });
        match order.wish {
            // The steward wants only what the pool would choose anyway.
            _ if !order.is_asked => {}
            Wish::Drain(_) => self.pool.drain(name),
            _ => self.pool.join(name, members),
        }
    }
}
