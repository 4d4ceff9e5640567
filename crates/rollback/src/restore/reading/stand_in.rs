//! The part of the plan that is only for a launcher which stands in for a lost one.

use anyhow::Result;
use tessellate_hostfs::Location;
use tessellate_hostfs::world::{self, Need};

use super::Plan;
use crate::saved::Entry;

impl Plan<'_> {
    /// Fails if it would put a file back where the user could not find it.
    pub(super) fn follow_lost_launcher(mut self) -> Result<Self> {
        let Some(outputs) = &self.launch.settings.lost_launchers_outputs else { return Ok(self) };
        // It may have been given other files than the launcher that took the checkpoint.
        for (&key, wanted) in &mut self.files {
            let name = wanted.saved.given.and_then(|it| outputs.get(&it)).map(Location::from);
            let Some(name) = name.filter(|it| !wanted.names.contains(it)) else { continue };
            for former in std::mem::replace(&mut wanted.names, vec![name.clone()]) {
                self.names.remove(&former);
            }
            self.names.insert(name, Entry::File(key));
        }
        let mut names = self
            .names
            .keys()
            .chain(self.adrift.iter().map(|it| &it.0))
            .chain(&self.changed_by_children);
        names.try_for_each(|it| world::check(it, Need::Change))?;
        Ok(self)
    }
}
