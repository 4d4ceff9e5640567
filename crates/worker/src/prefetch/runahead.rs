//! Running ahead of a thread while it waits for a page, and fetching what that finds.

use std::sync::OnceLock;
use std::time::Duration;

use antidote::{Mutex, MutexGuard};
use tessellate_policy::prefetch::{Amount, Predictor, Touch, Visit, shuffles_are_sparse};
use tessellate_runahead::{Interpreter, Miss, Pages};
use tessellate_sys::thread::current_core;
use tessellate_types::{Access, Addr, PageSet, Registers};

use super::{Copier, pressure_on};
use crate::link::Link;
use crate::mailbox::Mailbox;
use crate::mappings::MappingClient;
use crate::memory::{Actions, Memory};

/// Instructions between looks at the mailbox: about as long as a thread takes to wake.
const BATCH: u32 = 500;
/// A run ends after this many batches that fetch nothing: about two misses' worth of CPU time.
const FRUITLESS_BATCHES: u32 = 12;
/// However well it goes, the thread gets on with its work after about 5 ms.
const MOST_BATCHES: u32 = 200;
const BATCHES_PER_SEND: u32 = 16;
/// In pages. A record may cross into a second.
const LONG_SLICE: u32 = 3;

/// One for each of the node's cores, made when it is first needed. Nobody waits for their locks.
#[derive(Default)]
pub struct Interpreters(OnceLock<Vec<Mutex<Option<Interpreter>>>>);

impl Interpreters {
    /// This core's, unless the host has put two threads on it.
    fn take(&self, cores: &[usize]) -> Option<MutexGuard<'_, Option<Interpreter>>> {
        let slots = self.0.get_or_init(|| cores.iter().map(|_| Mutex::new(None)).collect());
        let here = current_core();
        let (before, rest) = slots.split_at(cores.iter().position(|&it| it == here).unwrap_or(0));
        let mut slot = rest.iter().chain(before).find_map(|slot| slot.try_lock().ok())?;
        if slot.as_ref().is_none_or(Interpreter::is_full) {
            *slot = Interpreter::new().ok();
        }
        Some(slot)
    }
}

pub struct Runahead<'a> {
    pub link: &'static Link,
    pub memory: &'static Memory,
    pub predictor: &'static Mutex<Predictor>,
    pub interpreters: &'static Interpreters,
    pub copier: &'static Copier,
    pub mappings: &'a MappingClient,
    pub mailbox: &'a Mailbox,
}

impl Runahead<'_> {
    /// Once the page is here, this goes on only while each batch saves a miss, and the page is not hot.
    pub fn run(&self, registers: &Registers, is_hot: bool) {
        let (instruction, admission) = (Addr(registers.rip), self.mailbox.admission());
        let mut predictor = self.predictor.lock();
        if !predictor.runs_ahead(instruction, admission.is_crowded()) {
            return;
        }
        let is_shuffle = predictor.may_shuffle(instruction) && !is_hot;
        let has_slices = predictor.reads_slices(instruction) && !is_hot;
        drop(predictor);
        let Some(mut slot) = self.interpreters.take(self.link.cores.allowed()) else { return };
        let Some(interpreter) = &mut *slot else { return };
        let mut run = interpreter.start(registers, Pages::new(self.memory));
        if has_slices {
            run.skim_slices(instruction);
        }
        let mut fruitless = 0;
        let mut run_batch = |actions: &mut Actions| {
            let goes_on = run.advance(BATCH);
            fruitless += 1;
            for miss in run.peek().misses() {
                if self.fetch(actions, miss, is_shuffle) {
                    fruitless = 0;
                    self.predictor.lock().ran_ahead_usefully(instruction);
                }
                // One batch can find a hundred, and other nodes' requests must not wait for them all.
                admission.take_interrupt();
            }
            admission.take_interrupt();

            let patience = match self.mailbox.has_mail() {
                // It may first have to get through a slice that is here.
                _ if is_shuffle => FRUITLESS_BATCHES,
                true => u32::from(!is_hot),
                false if admission.is_crowded() => FRUITLESS_BATCHES / 3,
                false => FRUITLESS_BATCHES,
            };
            let is_wanted = self.mailbox.status.is_wanted() || admission.must_give_way();
            goes_on && fruitless < patience && !is_wanted
        };
        // The first misses are the nearest, so their requests go at once. Later ones share packets.
        let mut done = 0;
        while done < MOST_BATCHES {
            let together = done.clamp(1, BATCHES_PER_SEND);
            if !self.memory.with_actions(|actions| (0..together).all(|_| run_batch(actions))) {
                break;
            }
            done += together;
        }
    }

    /// Returns whether it asked for anything.
    fn fetch(
        &self,
        actions: &mut Actions,
        Miss { instruction, access, extent, pages, is_stream }: Miss,
        is_shuffle: bool,
    ) -> bool {
        let (mut shard, now) = (self.memory.shard(extent), self.link.now());
        // Nodes queue for a hot page, so one that came too soon would have held them all up.
        let hot = shard.policy.contention.bouncing_pages(extent);
        let here = shard.holdings(extent).meeting(access.into()) | shard.protocol.asked(extent);
        let mut pages = pages - here - hot;
        let Some(page) = pages.slots().next().map(|slot| extent.page(slot)) else { return false };
        let kept = &self.memory.kept;
        if kept.is_reader(instruction, now) || !is_stream && kept.is_in_table(page, now) {
            return false;
        }
        let visit = shard.foresee(page, access, now);
        let frames = &self.memory.frames;
        let is_full = frames.reserved() >= frames.marks.tight();
        let visit = match visit {
            _ if is_full => Visit::Inconclusive,
            _ if shard.has_room_for_whole_extents(access) => visit,
            _ => visit.only_if_dense(),
        };
        drop(shard);

        let pressure = pressure_on(self.memory).with_memory(is_full);
        let found = Touch { instruction, page, access };
        let mut predictor = self.predictor.lock();
        if is_stream && pages.count() >= LONG_SLICE && shuffles_are_sparse(self.link.plan.nodes) {
            predictor.note_sign_of_shuffle(instruction, true);
        }
        let amount = predictor.judge(found, is_stream, visit, pressure, now);
        let is_lookup =
            (!is_stream || pages.count() < LONG_SLICE) && predictor.is_lookup(found, visit);
        if amount.is_some() {
            predictor.on_fetching(extent, pages - page.as_set(), now);
        }
        drop(predictor);
        match amount {
            None => return false,
            _ if is_lookup && self.copier.is_copying(extent) => return false,
            Some(Amount::Extent) if is_shuffle && is_stream => {}
            Some(Amount::AsFound) => {}
            Some(Amount::Extent) => pages |= PageSet::ALL - hot,
        }
        match is_lookup {
            true => self.copier.on_lookup(Some(extent), Duration::ZERO, now),
            false => self.copier.on_other_miss(extent),
        }
        match self.memory.cached_mappings.region(page.addr()) {
            Some(region) if !region.mapping.prot.allows(access) => return false,
            // Its pages would stop following their file.
            Some(region) if region.mapping.copies_on_write() && access == Access::Write => {
                return false;
            }
            Some(region) => pages &= extent.pages_in(region.span),
            // Otherwise the thread would still wait for a round trip.
            None => {
                self.mappings.send_for_rights(page.addr());
                // It may turn out to be such a mapping.
                if access == Access::Write {
                    return false;
                }
            }
        }
        !self.memory.prefetch_with(actions, extent, access.into(), pages).is_empty()
    }
}
