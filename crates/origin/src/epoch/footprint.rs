//! Which files the script around an unfinished job must be kept from.

use std::time::Duration;

use tessellate_overseer::Footprint;

use crate::{Origin, OriginImage};

/// A stuck disk may hold the ledger, and must not hold up the epoch's end.
const PATIENCE: Duration = Duration::from_secs(1);

impl OriginImage {
    pub(crate) fn leave_footprint(&self, files: &mut Footprint) {
        let written = self.files.names.keys().chain(self.process.written_by_children.iter());
        written.for_each(|it| files.add_output(it));
        self.files.inputs.file_names().iter().for_each(|it| files.add_input(it));
    }
}

impl Origin {
    pub(crate) fn leave_footprint(&self, files: &mut Footprint) {
        self.0.files.disks.names.lock().iter().for_each(|it| files.add_output(it));
        if let Some(ledger) = self.0.files.tracker().and_then(|it| it.ledger.try_lock_for(PATIENCE))
        {
            ledger.names.keys().chain(&ledger.touched).for_each(|it| files.add_output(it));
            ledger.inputs.file_names().iter().for_each(|it| files.add_input(it));
        }
    }
}
