//! When and how the guest sees the end of a command that was let finish for a checkpoint.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tessellate_hostfs::start_thread;
use tessellate_linux::calls::{ChildEvent, CpuTimes, Ending, Reaped};
use tessellate_linux::{Errno, Interrupted};
use tessellate_streams::{Lead, RAN_AHEAD};
use tessellate_tasks::{News, RanAhead, Table};
use tessellate_types::Tid;

use crate::OriginState;
use crate::files::{CUT_SHORT, fatal_and_harmless};

const LOOK: Duration = Duration::from_millis(10);
/// A guest that reads nothing for so long may be waiting for the command's end.
const PATIENCE: Duration = Duration::from_secs(600);

const MAY_STILL_RUN: &str = "the program asks whether a command has ended, whose output was taken early \
    for a checkpoint and is still unread: if it does no harm to say that it has, go on with --rerun-children";

type Waited = Result<Option<Reaped>, Errno>;

impl OriginState {
    /// The guest must be stopped.
    pub(crate) fn let_writers_finish(&self) -> Result<()> {
        let known = self.table.lock().ran_ahead.values().flatten().map(|it| *it.0).max();
        known.inspect(|&it| self.files.never_reuse_feed(it));
        let note = |feed, pid, if_abandoned| {
            if let Some(child) = self.running_sender(pid) {
                let [dies_of, outlives] = fatal_and_harmless(pid);
                let new = RanAhead {
                    if_abandoned,
                    is_abandoned: false,
                    dies_of,
                    outlives,
                    news: News::NotYet,
                };
                self.table.lock().ran_ahead.entry(child).or_default().insert(feed, new);
            }
        };
        self.files.let_writers_finish(self.family.mark, self.cluster.memory_bytes, &note)
    }

    /// It was its pipe's only writer. Now SIGPIPE might reach its child instead.
    pub(crate) fn command_has_forked(&self, pid: i32) {
        let Some(child) = self.running_sender(pid) else { return };
        for (_, it) in self.table.lock().ran_ahead.get_mut(&child).into_iter().flatten() {
            it.if_abandoned.take_if(|it| *it == Ending::Killed(libc::SIGPIPE));
        }
    }

    /// For a cut, when no command runs.
    pub(crate) fn note_abandoned_feeds(&self, saved: &mut Table) {
        let abandoned = self.files.abandoned_feeds(true);
        saved.ran_ahead.retain(|child, _| saved.children.contains_key(child));
        for (feed, it) in saved.ran_ahead.values_mut().flatten() {
            it.is_abandoned |= abandoned.contains(feed);
        }
        self.table.lock().ran_ahead.clone_from(&saved.ran_ahead);
    }

    fn leads_of(&self, child: Tid) -> Vec<Lead> {
        let Some(feeds) = self.table.lock().ran_ahead.get(&child).cloned() else {
            return Vec::new();
        };
        let leads = self.files.open_leads();
        feeds.keys().filter_map(|it| leads.get(it).copied()).collect()
    }

    pub(super) fn end_command(self: &Arc<Self>, child: Tid, ending: Ending, cpu: CpuTimes) {
        // A signal would have ended it while it waited, too.
        let is_early = matches!(ending, Ending::Exited(..=128)) && !self.leads_of(child).is_empty();
        self.update(|table| {
            if is_early && table.has_news(child, News::NotYet) {
                table.set_news(child, News::Withheld);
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

    pub(super) fn as_if_cut_short(
        &self,
        mut waited: Waited,
        only_asks: bool,
    ) -> Result<Waited, Interrupted> {
        let Ok(Some(Reaped { child, event: ChildEvent::Ended(ending), .. })) = &mut waited else {
            return Ok(waited);
        };
        let feeds = self.table.lock().ran_ahead.get(child).cloned();
        let Some((feeds, rollback)) = feeds.zip(self.files.rollback.as_ref()) else {
            return Ok(waited);
        };
        let is_doubtful = only_asks && self.table.lock().has_news(*child, News::Doubtful);
        if is_doubtful
            && !rollback.host.settings.rerun_children
            && !self.leads_of(*child).is_empty()
        {
            rollback.tracker.halt(MAY_STILL_RUN.into());
            return Err(Interrupted);
        }
        let abandoned = self.files.abandoned_feeds(false);
        for (_, it) in feeds.iter().filter(|(feed, it)| it.is_abandoned || abandoned.contains(feed))
        {
            match it.if_abandoned {
                _ if CUT_SHORT.contains(ending) || matches!(ending, Ending::Killed(_)) => {}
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
