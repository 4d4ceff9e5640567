//! Whether a job could go on from its last checkpoint, which a program that fails then keeps.

use anyhow::Result;
use tessellate_origin::{Host, Origin, Prospect, Tail};

use crate::course::Course;
use crate::record::JobRecord;
use crate::stopped::Stopped;
use crate::tell_user;

impl Course {
    /// Without the options that the job has already.
    pub fn prospect(&self) -> Option<Prospect> {
        let JobRecord { standing, recipe, .. } = self.board.keeper.record();
        let mut prospect = self.host.as_ref()?.prospect(standing.epoch).ok()?;
        prospect.needs_rerun_children &= !recipe.rerun_children;
        prospect.needs_reset_connections &= !recipe.reset_connections;
        Some(prospect)
    }

    /// Leaves a program that has failed at its last checkpoint, if `resume` could try again from there.
    pub fn keep_for_retry(&self, status: u8, origin: &Origin, tail: &Tail) -> Result<bool> {
        let rule = self.stop_rule.as_ref().filter(|_| status != 0);
        let Some(stopped @ Stopped { at: Some(at), .. }) =
            rule.map(|it| it.verdict(&self.board, status))
        else {
            return Ok(false);
        };
        // Before the prospect, which seals the undo log.
        let signals = self.board.signals.lock().heeded();
        let has_forgotten = tail.is_only_for_logs() && origin.forget_signals(&signals);
        let can_go_on = |it: &Prospect| it.irreversible.is_none() && !it.has_lost_input;
        let Some(prospect) =
            tail.is_only_for_logs().then(|| self.prospect()).flatten().filter(can_go_on)
        else {
            return Ok(false);
        };
        if tail.show().is_err() {
            return Ok(false);
        }
        if has_forgotten {
            let signals = Vec::from_iter(signals.iter().map(i32::to_string)).join(", ");
            tell_user(format_args!(
                "a signal since {at} ({signals}) may have made the program fail, so another try \
                 repeats none: send again those that it needs"
            ));
        }
        origin.retire();
        self.host.iter().try_for_each(Host::leave)?;
        self.board.keeper.update(|record| {
            record.standing = record.standing.successor();
            (record.failed_with, record.holder, record.may_lack_store) =
                (Some(status), None, false);
        })?;
        let stopped = Stopped { prospect, ..stopped };
        tell_user(format_args!(
            "the program has failed, and {at} is kept: to try again from there, run {}; to discard \
             it, `tessellate remove {}`",
            stopped.resume_command(),
            stopped.job_dir.display()
        ));
        Ok(true)
    }
}
