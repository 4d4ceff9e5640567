//! Tells the job's inputs which threads are polling for a name, and when each moves on.

use tessellate_identity::{Finding, Look};
use tessellate_linux::Errno;
use tessellate_linux::calls::{Fd, FileCall};
use tessellate_protocol::loan::Scope;

use crate::files::Rollback;
use crate::files::request::{Outcome, Request, Stop};
use crate::files::resolve::Name;

impl Request<'_> {
    /// For a call that only learns of what has that name.
    pub fn looking_for<T>(
        &self,
        name: &Name,
        look: Look,
        call: impl FnOnce() -> Outcome<T>,
    ) -> Outcome<T> {
        let was_lacking = self.note_look(name, look)?;
        let reply = call();
        if !was_lacking && matches!(reply, Err(Stop::Failed(Errno::ENOENT))) {
            // It has gone between our look and the call.
            self.note_look(name, look)?;
        }
        let reply = reply?;
        if was_lacking {
            // It has come between our look and the call.
            self.note_look(name, look)?;
        }
        Ok(reply)
    }

    /// Returns whether it is lacking.
    fn note_look(&self, name: &Name, look: Look) -> Outcome<bool> {
        let Some((rollback, path)) = self.files.to_be_noted(name) else { return Ok(false) };
        let mut is_lacking = false;
        let (tracker, thread) = (&rollback.tracker, self.caller.thread.0);
        for (name, finding) in rollback.findings(&path, look) {
            is_lacking = !matches!(finding, Finding::There(..));
            if is_lacking && tracker.with_inputs(|inputs, _| inputs.would_begin_wait(thread, &name))
            {
                // Or we would not hear of its next read or write.
                self.exclude(Scope::Everything)?;
                rollback.host.pollers.lock().insert(thread);
            }
            tracker
                .with_inputs(|inputs, doings| inputs.note_poll(thread, (&name, finding), doings))
                .map_err(|why| tracker.halt(why.to_string()))?;
        }
        Ok(is_lacking)
    }

    pub fn note_progress(&self, call: &FileCall) -> Outcome<()> {
        let Some(Rollback { host, tracker }) = &self.files.rollback else { return Ok(()) };
        let thread = self.caller.thread.0;
        let is_polling = host.pollers.lock().contains(&thread);
        let is_first_read = || {
            let FileCall::Read { fd, .. } = *call else { return false };
            self.with_table(|table| table.get(fd)).is_ok_and(|it| it.unused_input.lock().is_some())
        };
        // Either is noted in the ledger, which may be held for long.
        if !self.may_wait && (is_polling || is_first_read()) {
            return Err(Stop::WouldWait);
        } else if is_polling && matches!(call, FileCall::Computed) {
            let noted = tracker.with_inputs(|inputs, doings| inputs.has_computed(thread, doings));
            return Ok(noted.map_err(|why| tracker.halt(why.to_string()))?);
        } else if !is_polling || !self.is_work(call) {
            return Ok(());
        }
        host.pollers.lock().remove(&thread);
        let moved_on = tracker.with_inputs(|inputs, doings| inputs.moves_on(thread, doings));
        Ok(moved_on.map_err(|why| tracker.halt(why.to_string()))?)
    }

    /// Whether it moves data or changes a file. A thread that waits may say so on standard error.
    fn is_work(&self, call: &FileCall) -> bool {
        let has_data = |fd: Fd| {
            let file = self.with_table(|table| table.get(fd));
            file.is_ok_and(|it| it.made_up.is_none() && it.given != Some(libc::STDERR_FILENO))
        };
        match *call {
            FileCall::Read { fd, .. } | FileCall::Map { fd, .. } => has_data(fd),
            FileCall::Write { fd, .. } => fd.0 != libc::STDERR_FILENO && has_data(fd),
            FileCall::MovedOn => true,
            _ => matches!(call, FileCall::Copy { .. } | FileCall::Change(_) | FileCall::Socket(..)),
        }
    }
}
