//! What a job that stops will need in order to go on, so that it is never promised in vain.

use tessellate_rollback::{Mark, Record};

#[derive(Clone, Debug, Default)]
pub struct Prospect {
    /// Of the last checkpoint.
    pub(crate) mark: Mark,
    pub needs_rerun_children: bool,
    pub needs_reset_connections: bool,
    /// What it has done since then, and nothing can undo.
    pub irreversible: Option<String>,
    /// Why the same command would be refused.
    pub doubt: Option<String>,
    /// It has begun to read a pipe since then, so only the same command can go on.
    pub has_lost_input: bool,
    /// The pipes that `resume` would have to be given again.
    pub unfinished_inputs: Vec<String>,
}

impl Prospect {
    pub(crate) fn note(&mut self, record: Record) {
        match record {
            Record::Child(_) => self.needs_rerun_children = true,
            Record::Traffic(_) => self.needs_reset_connections = true,
            // A command that starts afresh repeats it.
            Record::Unrepeatable(_) if self.mark == Mark::default() => {}
            Record::Irreversible(what) | Record::Unrepeatable(what) => {
                self.irreversible = Some(what)
            }
            _ => {}
        }
    }
}
