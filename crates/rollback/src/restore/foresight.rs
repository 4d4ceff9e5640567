//! Which names a restore may change. All others can be checked before it has changed any.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::Result;
use tessellate_hostfs::{Inode, Location};
use tessellate_identity::links_along;

use super::Plan;
use crate::saved::Entry;

#[derive(Default)]
pub struct Foresight {
    /// With all that is below them.
    names: BTreeSet<Location>,
    /// Under whatever names.
    inodes: BTreeSet<Inode>,
}

impl Plan<'_> {
    pub(super) fn foresee(&self) -> Result<Foresight> {
        let mut sight = Foresight::default();
        sight.names.extend(self.lost_parents()?.into_keys().cloned());
        sight.names.extend(self.adrift.iter().map(|it| it.0.clone()));
        for (name, entry) in &self.names {
            let status = name.examine()?;
            let is_in_place = match entry {
                Entry::Absent => status.is_none(),
                Entry::File(key) => {
                    let inode = self.survivors.get(key).map(|it| it.inode);
                    inode.is_some() && inode == status.as_ref().map(Inode::of_statx)
                }
                Entry::Directory(then) | Entry::Symlink(_, then) | Entry::Special(_, then) => {
                    status.is_some_and(|it| {
                        then.are_of(&it, true) && then.mode == u32::from(it.stx_mode)
                    })
                }
            };
            sight.names.extend((!is_in_place).then(|| name.clone()));
        }
        for (key, survivor) in &self.survivors {
            let wanted = &self.files[key];
            sight
                .inodes
                .extend((wanted.is_logged || !wanted.is_only_copy()).then_some(survivor.inode));
        }
        Ok(sight)
    }
}

impl Foresight {
    pub fn may_change(&self, name: &Location) -> bool {
        let is_within = |path: &Path| path.ancestors().any(|it| self.names.contains(&it.into()));
        let leads_within = |link: &Location| {
            is_within(link) || !fs::canonicalize(&**name).is_ok_and(|end| !is_within(&end))
        };
        is_within(name)
            || !self.names.is_empty() && links_along(name).iter().any(leads_within)
            || rustix::fs::stat(&**name).is_ok_and(|it| self.inodes.contains(&Inode::of(&it)))
    }
}
