//! Commands that are not traced, in the launcher's group, once the program has left that.
//!
//! Only a tracer can take a `kill 0`. The kernel would give it to the launcher, which stands for the
//! program, and to the script that started the job, where Linux spares one or the other.

use tessellate_sys::child::kill;
use tessellate_sys::process::Stat;
use tessellate_tasks::process_group;

use crate::OriginState;

impl OriginState {
    /// The command `pid`, or some of its descendants, are about to run with no tracer.
    pub(crate) fn note_untraced(&self, pid: i32) {
        *self.family.last_untraced.lock() = Some(pid);
        self.halt_if_group_is_unseen();
    }

    /// Comes after each change of the program's group too.
    pub(crate) fn halt_if_group_is_unseen(&self) {
        let Some(command) = *self.family.last_untraced.lock() else { return };
        let group = process_group();
        let is_elsewhere = {
            let table = self.table.lock();
            table.has_left(group) || table.group == self.pid && group.0 as u32 != std::process::id()
        };
        // It has no mark until it has its program.
        let unborn = self.running_sender(command).map(|_| command);
        let is_in_group = |pid| Stat::of(pid).is_some_and(|it| it.relatives()[1] == group.0);
        let all = || self.family.mark.living().into_iter().flatten().chain(unborn);
        if !is_elsewhere || !all().any(is_in_group) {
            return;
        }
        let why = "the program has left the launcher's process group, and a command that cannot be \
                   traced is in that, so its `kill 0` would reach the wrong processes: allow ptrace, or \
                   run the job with no terminal, and have it leave before it starts a command";
        match self.files.tracker() {
            Some(tracker) => _ = tracker.halt(why.to_string()),
            None => self.events.halt(why),
        }
        unborn.inspect(|&it| _ = kill(it, libc::SIGKILL));
        let _ = self.family.mark.kill_all();
    }
}
