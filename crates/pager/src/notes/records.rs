//! One record for each extent that policy knows anything of.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tessellate_policy::{Heat, Lap, Worth};
use tessellate_protocol::coherence::Holdings;
use tessellate_types::{Extent, JobTime, PageSet};

/// What is known of an extent that has had no fault for this long can be forgotten.
const COLD: Duration = Duration::from_secs(20);
const COLD_IF_GONE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Records(FxHashMap<Extent, Record>);

#[derive(Default)]
struct Record {
    heat: Option<Heat>,
    /// Only once the evictor has been to the extent, which in most jobs is never.
    worth: Option<Box<Worth>>,
}

impl Records {
    pub fn heat(&self, extent: Extent) -> Heat {
        self.0.get(&extent).and_then(|record| record.heat).unwrap_or_default()
    }

    pub(super) fn heat_mut(&mut self, extent: Extent) -> &mut Heat {
        self.0.entry(extent).or_default().heat.get_or_insert_default()
    }

    pub(super) fn known_heat(&mut self, extent: Extent) -> Option<&mut Heat> {
        self.0.get_mut(&extent)?.heat.as_mut()
    }

    pub(super) fn forget_heat(&mut self, extent: Extent) {
        self.0.entry(extent).and_modify(|record| record.heat = None);
    }

    /// Without this, every extent that was ever here would cost memory until the job ends.
    pub(super) fn forget_cold_before_growing(
        &mut self,
        now: JobTime,
        holdings: &dyn Fn(Extent) -> Holdings,
    ) {
        if self.0.len() == self.0.capacity() {
            self.prune(|extent, record| {
                let cold = if holdings(extent).held.is_empty() { COLD_IF_GONE } else { COLD };
                record.heat.take_if(|heat| now.since(heat.last_fault()) >= cold);
            });
            // Otherwise a few removals would bring us straight back.
            self.0.reserve(self.0.len() / 4 + 1);
        }
    }

    pub fn has_worth(&self, extent: Extent) -> bool {
        self.0.get(&extent).is_some_and(|record| record.worth.is_some())
    }

    pub fn worth(&mut self, extent: Extent) -> &mut Worth {
        self.0.entry(extent).or_default().worth.get_or_insert_default()
    }

    pub fn on_evicted(&mut self, extent: Extent, pages: PageSet) {
        let worth = self.0.get_mut(&extent).and_then(|record| record.worth.as_mut());
        worth.into_iter().for_each(|worth| worth.on_evicted(pages));
    }

    pub fn evicted(&self, extent: Extent) -> PageSet {
        let worth = self.0.get(&extent).and_then(|record| record.worth.as_ref());
        worth.map_or(PageSet::EMPTY, |worth| worth.absent())
    }

    /// See [`Worth::on_miss`].
    pub fn was_evicted(&mut self, extent: Extent, pages: PageSet) -> bool {
        let worth = self.0.get_mut(&extent).and_then(|record| record.worth.as_mut());
        worth.is_some_and(|worth| worth.on_miss(pages))
    }

    pub fn forget_stale_worth(&mut self, lap: Lap) {
        self.prune(|_, record| _ = record.worth.take_if(|worth| worth.is_stale(lap)));
    }

    /// Keeps the records of which `forget` leaves anything.
    fn prune(&mut self, forget: impl Fn(Extent, &mut Record)) {
        self.0.retain(|&extent, record| {
            forget(extent, record);
            record.heat.is_some() || record.worth.is_some()
        });
    }
}
