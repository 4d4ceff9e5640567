//! Lets a job that is down to one machine, or one good disk, or too little room, take the checkpoint at which another joins.
//!
//! The newcomer's store is taken into use before its node is, just as a mended one would be.

use std::mem;

use anyhow::{Error, Result};

use super::Coordinator;
use super::striping::Berth;
use crate::commit::roll_call::mend_ledger;
use crate::pool::{Joiner, Member, mirror_of};

impl Coordinator {
    /// Whether checkpoints are failing for lack of a sound disk with room, which a newcomer might have.
    pub fn wants_another_disk(&self) -> bool {
        self.has_met_bad_disk && self.mirrors.is_none()
    }

    /// Says whether there are now two machines. That lasts until the stores are next checked.
    pub fn borrow_store_of(&mut self, Joiner { name, label, daemon }: &Joiner) -> Result<bool> {
        let address = daemon.address.clone();
        let inventory = mend_ledger(&self.client, &address, self.client.list(&address)?)?;
        // First, so that whoever ends the job knows where to look.
        let mirror = matches!(daemon.mirror, Some(Ok(_))).then(|| mirror_of(label));
        let mirror = mirror
            .filter(|_| self.mirrors.is_some() && self.lacks_mirrors() && !daemon.has_job_dir);
        self.keeper.update(|it| it.stores.extend(mirror.into_iter().chain([name.clone()])))?;
        self.client.fence(&address)?;
        self.berths.insert(inventory.identity.clone(), Berth::of(&inventory));
        let store = Member { name: name.clone(), address, store: inventory.identity, rank: None };
        let needs_its_disk = self.mirrors.is_none() || self.lacks_mirrors();
        // A dismissal may arrive late, and one store must not count twice under two names.
        if needs_its_disk
            && (self.mirrors.is_some() && self.may_be_dismissed(&store)
                || self.members.iter().chain(&self.borrowed).any(|it| it.store == store.store))
        {
            return Ok(false);
        }
        if self.mirrors.is_none() {
            if self.may_be_dismissed(&store) {
                self.leader.distrust(store.store.clone());
            }
            self.formers.retain(|former| former.store != store.store);
            self.left_behind.retain(|path| !path.ends_with(name));
            self.machines.insert(store.store.clone(), inventory.machine);
        } else if let Some(Ok(address)) =
            daemon.mirror.clone().filter(|_| needs_its_disk && !daemon.has_job_dir)
        {
            let (name, client) = (mirror_of(label), self.client.clone());
            let mirror = Member { store: name.clone(), name, address, rank: None };
            self.use_mirrors(vec![(0, mirror)], |it| {
                client.fence(&it.address).and_then(|_| client.list(&it.address)).ok()
            });
        }
        self.borrowed.push(store);
        self.on_change();
        Ok(self.replica_for(0).is_some())
    }

    /// For a failed disk that could not be spared: leaves it out, now that the newcomer's can be had.
    /// Says whether there are then two machines, and returns any other `error`.
    pub fn replace_disk(&mut self, error: Error, joiner: &Joiner) -> Result<bool> {
        if self.wants_another_disk()
            && self.borrow_store_of(joiner)?
            && self.leave_out_culprit(&error)
        {
            return Ok(self.replica_for(0).is_some());
        }
        Err(error)
    }

    /// With mirrors it is the node's mirror that would be used, and that goes by another name.
    fn may_be_dismissed(&self, store: &Member) -> bool {
        let is_it = |it: &Member| {
            it.store == store.store || it.address == store.address || it.name == store.name
        };
        self.has_swept_unserved
            || self.dismissed.iter().any(|it| self.mirrors.is_some() || is_it(it))
    }

    pub(super) fn return_borrowed_stores(&mut self) {
        if !mem::take(&mut self.borrowed).is_empty() {
            self.on_change();
        }
    }
}
