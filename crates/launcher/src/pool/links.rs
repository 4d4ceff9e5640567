//! After a failure that no ended process explains, the nodes test all their links together.
//!
//! Pairs that cannot reach each other are then *quarrels*, of which one side stays out. Nodes that
//! lose packets on many links are *shunned*: every call to them is slow, so even their stores are
//! taken for silent, unless the job cannot do without them.

use std::collections::BTreeSet;
use std::mem;

use tessellate_net::Limits;
use tessellate_net::sounding::Sounder;

use super::Pool;
use super::chart::Chart;
use crate::options::Name;
use crate::warn_user;

impl Pool {
    /// Has the next roll call end in a sounding.
    pub fn doubt_links(&mut self) {
        self.doubts_links = true;
    }

    /// `None` if there is no network between the nodes.
    pub fn sounder(&self, limits: Limits) -> Option<Sounder> {
        let slack = limits.patience.div_duration_f64(Limits::default().patience).ceil() as u32;
        (!self.is_local()).then(|| Sounder { credentials: self.credentials.clone(), slack })
    }

    /// Among those that are `up`, if the links are in doubt.
    pub fn sound(&mut self, up: &BTreeSet<&Name>, limits: Limits) {
        let (names, away): (Vec<_>, Vec<_>) =
            self.candidates.iter().cloned().partition(|it| up.contains(it));
        let is_due = mem::take(&mut self.doubts_links) && names.len() > 1;
        let Some(sounder) = self.sounder(limits).filter(|_| is_due) else { return };
        let addresses = Vec::from_iter(names.iter().map(|it| self.locate(it).address));
        let chart = Chart::sound(&sounder, &addresses, names.len());
        let lossy = chart.lossy();
        let broken = chart.broken().filter(|(a, b)| !lossy.contains(a) && !lossy.contains(b));
        self.quarrels.extend(broken.map(|(a, b)| (names[a].clone(), names[b].clone())));
        if !lossy.is_empty() {
            let lossy = Vec::from_iter(lossy.into_iter().map(|it| names[it].clone()));
            if lossy.iter().any(|it| !self.shunned.contains(it)) {
                let list = self.list(lossy.iter());
                warn_user(&format!("the network loses packets to {list}: leaving them out"));
            }
            // Those are probably behind the same link, and are tested before they come back.
            self.shunned.extend(lossy.into_iter().chain(away));
        }
    }

    /// Whether this store's own daemon is to be taken for silent.
    pub fn does_without(&self, name: &Name) -> bool {
        self.shunned.contains(self.host_of_store(name))
            && (!self.needs_shunned && !self.needs_all || self.stand_in(name).is_some())
    }

    /// For when no epoch can be opened. Says whether that brings any store back.
    pub fn call_on_shunned(&mut self) -> bool {
        !self.shunned.is_empty() && !mem::replace(&mut self.needs_shunned, true)
    }
}
