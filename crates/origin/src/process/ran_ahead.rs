//! The status of a command that was let finish for a checkpoint, if the guest then closes its pipe unread.

use anyhow::Result;
use tessellate_linux::calls::{ChildEvent, Ending, Reaped};
use tessellate_linux::{Errno, Interrupted};
use tessellate_streams::RAN_AHEAD;
use tessellate_tasks::{RanAhead, Table};

use crate::OriginState;
use crate::files::CUT_SHORT;

type Waited = Result<Option<Reaped>, Errno>;

impl OriginState {
    /// The guest must be stopped.
    pub(crate) fn let_writers_finish(&self) -> Result<()> {
        let known = self.table.lock().ran_ahead.values().flatten().map(|it| *it.0).max();
        known.inspect(|&it| self.files.never_reuse_feed(it));
        let note = |feed, pid, if_abandoned| {
            if let Some(child) = self.running_sender(pid) {
                let new = RanAhead { if_abandoned, is_abandoned: false };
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

    pub(super) fn as_if_cut_short(&self, mut waited: Waited) -> Result<Waited, Interrupted> {
        let Ok(Some(Reaped { child, event: ChildEvent::Ended(ending), .. })) = &mut waited else {
            return Ok(waited);
        };
        let feeds = self.table.lock().ran_ahead.get(child).cloned();
        let Some((feeds, rollback)) = feeds.zip(self.files.rollback.as_ref()) else {
            return Ok(waited);
        };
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
