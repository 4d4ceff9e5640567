//! When and how the guest sees the end of a command that was let finish for a checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tessellate_hostfs::start_thread;
use tessellate_linux::calls::{ChildEvent, CpuTimes, Ending, Reaped, SigSet};
use tessellate_linux::{Errno, Interrupted};
use tessellate_streams::{Lead, RAN_AHEAD};
use tessellate_sys::child::{Fate, Observer};
use tessellate_sys::process::Stat;
use tessellate_tasks::{Due, News, RanAhead, Table};
use tessellate_types::Tid;

use crate::OriginState;
use crate::files::{CUT_SHORT, Early, OWN_SIGNALS, Writer, fatal_and_harmless};

const LOOK: Duration = Duration::from_millis(10);
/// A guest that reads nothing for so long may be waiting for the command's end.
const PATIENCE: Duration = Duration::from_secs(600);

const MAY_STILL_RUN: &str = "the program asks after the end of a command, whose output was taken early \
    for a checkpoint and is still unread: if it does no harm to say that it has, go on with --rerun-children";

type Waited = Result<Option<Reaped>, Errno>;

/// Of a command that is not traced, only its shape tells anything.
fn due_unseen(it: &RanAhead) -> Option<Due> {
    Some(Due { reach: u64::MAX, is_sure: it.if_abandoned.is_some() && it.stage == 0 })
}

fn childrens_faults(pid: i32) -> u64 {
    Stat::of(pid).map_or(0, |it| it.childrens_faults())
}

/// Of that feed, if the guest has yet to read as far as the command's end needs.
fn lead_before_due(
    feed: u32,
    it: &RanAhead,
    progress: &BTreeMap<u32, (Lead, u64)>,
) -> Option<Lead> {
    let &(lead, reach) = progress.get(&feed)?;
    (reach < it.due?.reach && lead != Lead::None).then_some(lead)
}

impl OriginState {
    /// The guest must be stopped.
    pub(crate) fn let_writers_finish(&self) -> Result<()> {
        let known = self.table.lock().ran_ahead.values().flatten().map(|it| *it.0).max();
        known.inspect(|&it| self.files.never_reuse_feed(it));
        let note = |Writer { feed, pid, if_abandoned, stage, shared_pipe }| {
            if let Some(child) = self.running_sender(pid) {
                let [dies_of, outlives] = fatal_and_harmless(pid);
                let mut new = RanAhead {
                    if_abandoned,
                    is_abandoned: false,
                    dies_of,
                    outlives,
                    news: News::NotYet,
                    due: None,
                    is_stopped: false,
                    pause: None,
                    stage,
                    shared_pipe,
                };
                new.due = due_unseen(&new).filter(|_| !Observer::is_on(pid));
                new.due.inspect(|_| self.expect_unseen_forks(pid));
                self.table.lock().ran_ahead.entry(child).or_default().insert(feed, new);
            }
        };
        self.files.let_writers_finish(self.family.mark, self.room_bytes(), &note)
    }

    /// It was its pipe's only writer. Now SIGPIPE might reach its child instead.
    pub(crate) fn command_has_forked(&self, pid: i32) {
        let Some(child) = self.running_sender(pid) else { return };
        for (_, it) in self.table.lock().ran_ahead.get_mut(&child).into_iter().flatten() {
            it.if_abandoned.take_if(|it| *it == Ending::Killed(libc::SIGPIPE));
        }
    }

    fn expect_unseen_forks(&self, pid: i32) {
        self.family.childrens_faults.lock().entry(pid).or_insert_with(|| childrens_faults(pid));
    }

    /// For a command that has ended, and has not been reaped. Each child that it has waited for has had faults.
    pub(super) fn note_unseen_forks(&self, pid: i32) {
        let before = self.family.childrens_faults.lock().remove(&pid);
        if before.is_some_and(|it| it != childrens_faults(pid)) {
            self.command_has_forked(pid);
        }
    }

    pub(crate) fn is_started_program(&self, pid: i32) -> bool {
        self.running_sender(pid).is_some()
    }

    fn change_writer(&self, pid: i32, feed: u32, change: impl FnOnce(&mut RanAhead)) {
        let Some(child) = self.running_sender(pid) else { return };
        let mut table = self.table.lock();
        table.ran_ahead.get_mut(&child).and_then(|all| all.get_mut(&feed)).map(change);
    }

    pub(crate) fn lose_sight_of(&self, pid: i32, feed: u32) {
        self.is_started_program(pid).then(|| self.expect_unseen_forks(pid));
        self.change_writer(pid, feed, |it| it.due = due_unseen(it));
    }

    pub(crate) fn note_early(&self, Early { feed, programs, due, written }: Early) {
        for &pid in &programs {
            self.change_writer(pid, feed, |it| it.due = it.due.max(Some(due)));
        }
        let Some(written) = written else { return };
        let fate = |signal| written.fates.get(&signal).copied().flatten();
        let by_pipe = fate(libc::SIGPIPE).map(|it| match it {
            Fate::Exited(status) => Ending::Exited(status),
            Fate::Killed(signal) => Ending::Killed(signal),
        });
        let (&writer, forebears) = programs.split_last().expect("it is one of them");
        for &pid in forebears {
            self.change_writer(pid, feed, |it| {
                // It is known only of a shell that passes its child's status on.
                it.if_abandoned = match by_pipe.filter(|_| it.if_abandoned.is_some()) {
                    Some(Ending::Killed(_)) => it.if_abandoned,
                    other => other,
                };
            });
        }
        self.change_writer(writer, feed, |it| {
            it.if_abandoned = it.if_abandoned.and(by_pipe);
            for &signal in written.fates.keys() {
                let (bit, dies) = (1 << (signal - 1), fate(signal) == Some(Fate::Killed(signal)));
                it.dies_of = SigSet(it.dies_of.0 & !bit | if dies { bit } else { 0 });
            }
        });
    }

    /// For a cut, when no command runs.
    pub(crate) fn note_abandoned_feeds(&self, saved: &mut Table) {
        let progress = self.files.feeds_progress(true);
        saved.ran_ahead.retain(|child, _| saved.children.contains_key(child));
        for (feed, it) in saved.ran_ahead.values_mut().flatten() {
            it.is_abandoned |= lead_before_due(*feed, it, &progress) == Some(Lead::Abandoned);
        }
        self.table.lock().ran_ahead.clone_from(&saved.ran_ahead);
    }

    /// Those by which it would still wait for room, or did when the epoch ended.
    fn leads_of(&self, child: Tid) -> Vec<Lead> {
        let Some(feeds) = self.table.lock().ran_ahead.get(&child).cloned() else {
            return Vec::new();
        };
        let progress = self.files.feeds_progress(false);
        let lead = |(&feed, it): (&u32, &RanAhead)| {
            let lead = lead_before_due(feed, it, &progress);
            if !it.is_abandoned && lead != Some(Lead::Abandoned) {
                return lead;
            }
            // It gets no SIGPIPE while the guest could read its pipe.
            let pipe = it.shared_pipe?;
            self.files.open_pipes().values().any(|it| *it == pipe).then_some(Lead::Abandoned)
        };
        feeds.iter().filter_map(lead).collect()
    }

    /// The tracer's report of a death by a signal can come after our own wait.
    fn note_death(&self, child: Tid, ending: Ending) {
        let is_crash = matches!(ending, Ending::Killed(signal) if OWN_SIGNALS.contains(&signal));
        if !is_crash && !CUT_SHORT.contains(&ending) {
            return;
        }
        let progress = self.files.feeds_progress(false);
        let mut table = self.table.lock();
        for (feed, it) in table.ran_ahead.get_mut(&child).into_iter().flatten() {
            // The stage after it may have ended early.
            let has_lost_next_stage = it.stage > 0 && CUT_SHORT.contains(&ending);
            if let Some(&(Lead::Of(bytes), reach)) = progress.get(feed)
                && (has_lost_next_stage || is_crash && it.due.is_none())
            {
                it.due = it.due.max(Some(Due { reach: reach + bytes, is_sure: false }));
            }
        }
    }

    pub(super) fn end_command(self: &Arc<Self>, child: Tid, ending: Ending, cpu: CpuTimes) {
        self.note_death(child, ending);
        let is_seen = |it: &RanAhead| it.due.is_none_or(|it| it.reach != u64::MAX);
        let was_traced =
            self.table.lock().ran_ahead.get(&child).is_some_and(|all| all.values().all(is_seen));
        // Another's signal would have ended it while it waited, too.
        let is_its_own = match ending {
            Ending::Exited(status) => status <= 128 || was_traced,
            Ending::Killed(signal) => {
                was_traced && (OWN_SIGNALS.contains(&signal) || signal == libc::SIGPIPE)
            }
        };
        let is_early = is_its_own && !self.leads_of(child).is_empty();
        self.update(|table| {
            if is_early && table.has_news(child, News::NotYet) {
                table.set_news(child, News::Withheld);
            }
            if matches!(ending, Ending::Killed(_)) && !CUT_SHORT.contains(&ending) && !is_early {
                table.abandon_earlier_stages(child);
            }
            table.end_child(child, ending, cpu);
        });
        self.tell_end_when_due(child);
    }

    /// For a restored job, once it has its feeds.
    pub(crate) fn tell_ends_when_due(self: &Arc<Self>) {
        let children = Vec::from_iter(self.table.lock().ran_ahead.keys().copied());
        children.into_iter().for_each(|child| self.tell_end_when_due(child));
    }

    fn tell_end_when_due(self: &Arc<Self>, child: Tid) {
        let is_withheld = move |job: &Arc<Self>| job.table.lock().has_news(child, News::Withheld);
        if !is_withheld(self) {
            return;
        }
        let (job, mut last) = (Arc::downgrade(self), (Vec::new(), Instant::now()));
        start_thread("origin-ahead", move || {
            while let Some(job) =
                job.upgrade().filter(is_withheld).filter(|it| !*it.is_retired.read())
            {
                let leads = job.leads_of(child);
                if leads.is_empty() {
                    job.update(|table| table.tell_end(child, News::Due, None));
                } else if leads != last.0 {
                    last = (leads, Instant::now());
                } else if last.1.elapsed() > PATIENCE
                    && !job.table.lock().surely_waits_for_room(child)
                {
                    job.update(|table| table.tell_end(child, News::Doubtful, None));
                }
                drop(job);
                std::thread::sleep(LOOK);
            }
        });
    }

    pub(super) fn as_if_cut_short(&self, mut waited: Waited) -> Result<Waited, Interrupted> {
        let Ok(Some(Reaped { child, event: ChildEvent::Ended(ending), .. })) = &mut waited else {
            return Ok(waited);
        };
        let feeds = self.table.lock().ran_ahead.get(child).cloned();
        let Some((feeds, rollback)) = feeds.zip(self.files.rollback.as_ref()) else {
            return Ok(waited);
        };
        let is_doubtful = self.table.lock().has_news(*child, News::Doubtful);
        if is_doubtful
            && !rollback.host.settings.rerun_children
            && !self.leads_of(*child).is_empty()
        {
            rollback.tracker.halt(MAY_STILL_RUN.into());
            return Err(Interrupted);
        }
        let progress = self.files.feeds_progress(false);
        let is_abandoned = |&(&feed, it): &(&u32, &RanAhead)| {
            it.is_abandoned || lead_before_due(feed, it, &progress) == Some(Lead::Abandoned)
        };
        for (_, it) in feeds.iter().filter(is_abandoned) {
            match it.if_abandoned {
                _ if CUT_SHORT.contains(ending)
                    || matches!(ending, Ending::Killed(it) if !OWN_SIGNALS.contains(it)) => {}
                Some(known) => *ending = known,
                None if rollback.host.settings.rerun_children => {}
                None => {
                    rollback.tracker.halt(RAN_AHEAD.into());
                    return Err(Interrupted);
                }
            }
        }
        Ok(waited)
    }
}
