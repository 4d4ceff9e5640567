//! A job as a sequence of epochs.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result, ensure};
use tessellate_origin::Origin;
use tessellate_streams::Undelivered;

use crate::backoff::Backoff;
use crate::commit::{self, Opened};
use crate::course::Course;
use crate::deputy::commission;
use crate::epoch::{self, End, Mishap, TooLittleRoom};
use crate::log::{end_stage, log};
use crate::order::{Operation, Order};
use crate::pool::{Joiner, Member};
use crate::record::{Deposed, Standing};
use crate::signals::{self, is_forced};
use crate::steward::examination;
use crate::stopped::Stopped;
use crate::{tell_user, warn_user};

/// After this many epochs in a row without a checkpoint, the job is getting nowhere.
const FRUITLESS_EPOCHS: u32 = 30;
/// Or after this many in which no thread even ran, and whose failures named no new node.
const FALSE_STARTS: u32 = 6;

pub struct Driver {
    pub course: Course,
    max_wait: Option<Duration>,
    /// The number of members that last had too little memory.
    too_few: usize,
}

impl Driver {
    pub fn new(course: Course, max_wait: Option<Duration>) -> Driver {
        Driver { course, max_wait, too_few: 0 }
    }

    /// Returns the program's exit status, once all its output has been released.
    pub fn drive(&mut self, mut opened: Opened) -> Result<u8> {
        let Course { host, board, pool, .. } = &mut self.course;
        if let Some(host) = host
            && let Some((status, ended)) =
                commit::conclude_if_ended(&board.keeper, pool, host, &mut opened)?
        {
            return ended.map_err(|error| self.keep_undelivered(error, status));
        }
        loop {
            let members = opened.coordinator.members.clone();
            end_stage("opening");
            let mut end = epoch::run(&mut self.course, opened);
            end_stage("ending_workers");
            if let Ok(End::Exited(status, origin)) = &mut end
                && !self.is_in_doubt(*status, origin)
            {
                *status = self.await_children(*status, origin)?;
            }
            let goes_on = match end {
                Ok(End::Exited(status, origin)) if self.is_in_doubt(status, &origin) => {
                    // A handler may have raised its signal again.
                    let mut fatal = self.course.board.signals.lock().heeded();
                    fatal.retain(|signal| 128 + signal == i32::from(status));
                    origin.forget_signals(&fatal);
                    origin.retire();
                    self.course.board.begin_stopping(status);
                    return Err(self.stop_unfinished());
                }
                Ok(End::Exited(status, origin)) => {
                    if let Some(host) = &self.course.host {
                        host.hurry_when(signals::is_told_to_end(self.course.board.clone(), status));
                    }
                    let outputs = origin.sync_outputs(self.course.board.keeper.is_durable())?;
                    origin.check_outputs()?;
                    let tail = origin.tail()?;
                    end_stage("syncing");
                    commission().map(|it| it.note_sources(origin.sources().ok())).transpose()?;
                    if self.course.keep_for_retry(status, &origin, &tail)? {
                        return Ok(status);
                    }
                    return commit::conclude(
                        &self.course.board.keeper,
                        &mut self.course.pool,
                        status,
                        &origin,
                        (outputs, tail),
                    )
                    .map_err(|error| self.keep_undelivered(error, status));
                }
                Err(error) if error.is::<Deposed>() => Err(error),
                // The process is better off going on than waiting for another attempt.
                Err(error)
                    if self.course.adoptee.as_ref().is_some_and(|it| !it.is_handed_over()) =>
                {
                    Err(error)
                }
                Ok(End::Regroup(_)) if self.course.board.is_stopping() => {
                    return Err(self.step_down());
                }
                _ if self.course.board.is_stopping() => {
                    return Err(self.stop_unfinished());
                }
                Ok(End::Regroup(order)) => {
                    self.course.host.iter().for_each(|it| *it.has_only_paused.lock() = true);
                    self.regroup(&order, members.len());
                    Ok(())
                }
                Err(error) => self.bear_failure(error, &members),
            };
            let next = goes_on.and_then(|()| self.reopen());
            if self.course.board.is_stopping() && !next.as_ref().is_err_and(Error::is::<Deposed>) {
                return Err(self.step_down());
            }
            opened = next.map_err(|error| match self.course.outage.take() {
                Some((cause, _)) => error.context(format!("{cause}; cannot recover")),
                None => error,
            })?;
        }
    }

    fn reopen(&mut self) -> Result<Opened> {
        let has_run = self.course.has_run();
        let Course { backoff, board, pool, .. } = &mut self.course;
        let backoff = backoff.get_or_insert_with(|| Backoff::begin(board, self.max_wait, has_run));
        commit::reopen(&board.keeper, pool, has_run, backoff)
    }

    /// For `members` that have too little memory. Says whether another node has come.
    fn await_more_nodes(&mut self, why: &Error, members: &[Member]) -> bool {
        let (has_run, names) =
            (self.course.has_run(), Vec::from_iter(members.iter().map(|it| it.name.clone())));
        let Course { backoff, board, pool, .. } = &mut self.course;
        let backoff = backoff.get_or_insert_with(|| Backoff::begin(board, self.max_wait, has_run));
        let mut away = pool.outsiders(&names);
        while backoff.awaits(pool, away, why) {
            away = pool.outsiders(&names);
            let back = examination(pool, board, &away)();
            back.iter().for_each(|node| pool.welcome(&node.name));
            if !back.is_empty() {
                return true;
            }
        }
        false
    }

    /// A signal that is meant to end the job ends its children too, and with them its success.
    fn await_children(&self, status: u8, origin: &Origin) -> Result<u8> {
        let is_told_to_end = signals::is_told_to_end(self.course.board.clone(), status);
        let may_kill_idle = self.course.board.keeper.record().recipe.kill_idle_children;
        if let Some(status) = origin.await_children(status, may_kill_idle, is_told_to_end)? {
            return Ok(status);
        }
        origin.retire();
        ensure!(
            status != 0 || self.course.board.is_stopping(),
            "a signal ended the program's children before they had finished: run it again"
        );
        Ok(status)
    }

    /// Whether the program's end may be the work of a signal from outside, and so must not cost
    /// its checkpoint. One that is stopping us can have killed whoever was reading its output, too.
    fn is_in_doubt(&self, status: u8, origin: &Origin) -> bool {
        if self.course.board.is_stopping() {
            return status != 0 || self.course.board.check_bystanders(origin).is_err();
        }
        let can_go_on = self.course.board.keeper.record().standing.saved.is_some();
        can_go_on
            && self.course.stop_rule.is_some()
            && is_forced(status, &self.course.board.signals.lock().recent())
    }

    /// The stores have the program's ending, so a successor can release the rest of its output.
    fn keep_undelivered(&self, error: Error, status: u8) -> Error {
        match error.downcast_ref::<Undelivered>().filter(|_| self.course.stop_rule.is_some()) {
            Some(why) => {
                tell_user(why);
                // If we were stopping already, the signal may have killed the reader.
                let has_left = self.course.board.begin_stopping(why.status_instead_of(status))
                    && matches!(why, Undelivered::NoReader { has_read: true });
                let _ =
                    self.course.board.keeper.update(|record| record.has_lost_reader |= has_left);
                self.step_down()
            }
            None => error,
        }
    }

    /// For a stop that has no checkpoint of its own.
    fn tell_of_lost_work(&self) {
        if let Some(saved) = self.course.board.keeper.record().standing.saved {
            let lost = self.course.board.tally.lock().last_commit.elapsed().as_secs_f64().ceil();
            warn_user(&format!(
                "the stop made no checkpoint, so the work since {} is lost: about {lost} s",
                saved.checkpoint
            ));
        }
    }

    fn stop_unfinished(&self) -> Error {
        self.tell_of_lost_work();
        if let Some((host, since)) =
            self.course.host.as_ref().zip(self.course.board.earliest_time_of_signal())
            && let Err(error) = host.remove_remade_targets(since)
        {
            warn_user(&format!("an unfinished output could not be removed: {error}"));
        }
        self.step_down()
    }

    /// No thread runs and no file is being written, so a successor has nothing to wait for.
    fn step_down(&self) -> Error {
        let (keeper, host) =
            (&self.course.board.keeper, self.course.host.as_ref().expect("it can be stopped"));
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
        let applied = self.course.stop_rule.as_ref().zip(self.course.board.status_after_stop());
        let (rule, status) = applied.expect("it has been applied");
        let prospect = self.course.prospect().unwrap_or_default();
        Stopped { prospect, ..rule.verdict(&self.course.board, status) }.into()
    }

    /// Blames whoever ended the epoch. Fails if another epoch would do no better.
    fn bear_failure(&mut self, error: Error, members: &[Member]) -> Result<()> {
        // The user hears only of the first failure of a recovery.
        log("failure", serde_json::json!({ "text": format!("{error:#}") }));
        let has_run = self.course.false_starts == 0 && self.course.has_run();
        // Machines and links may fail one after another, and each node can be named for the first time only once.
        let (pool, lost) = (&mut self.course.pool, error.downcast_ref::<Mishap>());
        let lost = lost.filter(|it| !it.is_panic);
        let named = lost.iter().flat_map(|it| [Some(it.node), it.accuser]).flatten();
        let is_news = named.filter(|it| pool.suspect(&members[it.index()].name)).count() > 0;
        if lost.is_some_and(|it| !it.is_dead) {
            pool.doubt_links();
        }
        self.course.fruitless_epochs += u32::from(has_run || !is_news);
        self.course.false_starts += u32::from(has_run || !is_news);
        let has_hope = self.course.fruitless_epochs < FRUITLESS_EPOCHS
            && self.course.false_starts < FALSE_STARTS;
        if error.is::<TooLittleRoom>() && self.take_back_drained(members.len()) {
            return Ok(());
        }
        if error.is::<TooLittleRoom>()
            && self.course.can_recover()
            && (self.course.pool.overlook_faults()
                || has_hope && self.await_more_nodes(&error, members))
        {
            // Nodes may come back one by one, and each is worth a try.
            if members.len() > std::mem::replace(&mut self.too_few, members.len()) && !has_run {
                self.course.fruitless_epochs -= 1;
                self.course.false_starts -= 1;
            }
            if has_run {
                let cause = "the nodes that were left had too little room".into();
                self.course.outage.get_or_insert((cause, self.course.stopped_at));
            }
            return Ok(());
        }
        let Some(mishap) = error.downcast_ref::<Mishap>().filter(|_| self.course.can_recover())
        else {
            return self.turn_newcomers_away(error, members);
        };
        if !has_hope {
            return Err(error).context("it has failed again and again");
        }
        if mishap.is_panic && std::mem::replace(&mut self.course.has_panicked, true) {
            return Err(error).context("going back to the last checkpoint did not help");
        }
        let name = &members[mishap.node.index()].name;
        if !mishap.is_panic && mishap.accuser.is_none() {
            self.course.pool.note_failure(name);
        }
        match mishap.accuser {
            Some(accuser) => self.course.pool.note_quarrel(&members[accuser.index()].name, name),
            None => self.course.pool.blame(name),
        }
        if has_run {
            self.course.pool.note_ability(name);
        }
        self.course.outage.get_or_insert((mishap.to_string(), self.course.stopped_at));
        Ok(())
    }

    /// The others may turn out to have less room than they had when the user's drain was accepted.
    fn take_back_drained(&mut self, members: usize) -> bool {
        let Course { board, pool, .. } = &mut self.course;
        let is_drain = |it: &Arc<Order>| it.is_asked && matches!(it.operation, Operation::Drain(_));
        let Some(order) = board.next_order().filter(is_drain) else { return false };
        let Some(name) = order.carried_out_on.get() else { return false };
        pool.join(name, members);
        board.answer(
            &order,
            Err(format!("{name} stays, since the other nodes have too little room")),
        );
        true
    }

    /// A spare or a joining node may have an unsuitable CPU or kernel, which must not halt the job.
    fn turn_newcomers_away(&mut self, error: Error, members: &[Member]) -> Result<()> {
        let (proven, mut new): (Vec<_>, Vec<_>) = members
            .iter()
            .map(|member| &member.name)
            .partition(|name| self.course.proven.contains(name));
        if proven.is_empty() || new.is_empty() || error.is::<Deposed>() {
            return Err(error);
        }
        let (text, pool) = (format!("{error:#}"), &self.course.pool);
        let is_named = |name: &&String| text.contains(&format!("({})", pool.locate(name).address));
        if new.iter().any(is_named) {
            new.retain(is_named);
        }
        for name in new {
            tell_user(format_args!("warning: trying without {name}: {error:#}"));
            self.course.pool.turn_away(name);
        }
        Ok(())
    }

    /// The order is answered by the next epoch, once that has made its copies.
    fn regroup(&mut self, order: &Order, members: usize) {
        let name = order.carried_out_on.get_or_init(|| match &order.operation {
            Operation::Drain(name) | Operation::Join(Joiner { name, .. }) => name.clone(),
            Operation::Checkpoint | Operation::Stop => unreachable!("it changes no member"),
        });
        match order.operation {
            // The steward wants only what the pool would choose anyway.
            _ if !order.is_asked => {}
            Operation::Drain(_) => self.course.pool.drain(name),
            _ => self.course.pool.join(name, members),
        }
    }
}
