//! Ends the program, and then the job unless forked children outlive it.

use tessellate_linux::Interrupted;
use tessellate_protocol::loan::Scope;
use tessellate_tasks::{Fate, Table};

use crate::OriginState;

impl OriginState {
    /// For when the program's last thread has gone, and again for one that was playing a child then.
    pub(super) fn end_program(&self) -> Result<(), Interrupted> {
        let table = self.table.lock();
        let fate = table.processes[&self.pid].fate;
        let goes_on = matches!(fate, Some(Fate::Ends(ending)) if table.awaits_orphans(ending));
        drop(table);
        if !goes_on {
            self.update(Table::finish_saved);
            return Ok(());
        }
        let _exclusion = self.files.loans.exclude(Scope::Everything)?;
        self.files.close_every_descriptor(self.pid);
        self.update(|table| table.await_orphans(self.events.now(), self.usage().cpu));
        Ok(())
    }
}
