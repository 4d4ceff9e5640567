//! This node's memory and files, as its visitors see them.

use rustc_hash::{FxHashMap, FxHashSet};
use tessellate_protocol::coherence::Afterwards;
use tessellate_protocol::futex::ANY_BITSET;
use tessellate_protocol::loan::{Attempt, Descriptor};
use tessellate_sys::vdso;
use tessellate_types::{Addr, JobTime, Page, Span, Tid, USER_SPACE};
use tessellate_visit::{Host, Obstacle};

use super::{is_fixed_code, is_known_plain};
use crate::faults::Parts;
use crate::mappings::Reliance;
use crate::memory::Actions;
use crate::messages::Content;
use crate::origin::HeldLoans;

const RECENT: usize = 64;

/// The pages and parts that are out for some visits in a row. They are put back when it is dropped.
pub struct Bench<'a> {
    parts: &'a Parts,
    actions: &'a mut Actions,
    /// Those that may be kept. No others are.
    kept: &'a mut FxHashSet<Page>,
    out: Vec<(Page, Content, Afterwards)>,
    indices: FxHashMap<Page, usize>,
    /// The pages that have parts among those. They may have no shadow meanwhile.
    split: FxHashSet<Page>,
    /// Whole pages that have lately been looked for among those, each in the place that its number says.
    recent: [Option<(Page, Option<usize>)>; RECENT],
    /// Where the last instructions were.
    code: Vec<Span>,
    files: Option<HeldLoans>,
    pub process: Tid,
    _rights: Reliance,
}

impl<'a> Bench<'a> {
    pub fn new(parts: &'a Parts, actions: &'a mut Actions, kept: &'a mut FxHashSet<Page>) -> Self {
        Bench {
            parts,
            actions,
            kept,
            out: Vec::new(),
            indices: FxHashMap::default(),
            split: FxHashSet::default(),
            recent: [None; RECENT],
            code: Vec::new(),
            files: None,
            process: Tid(0),
            _rights: parts.mappings.reliances.begin(vec![USER_SPACE]),
        }
    }

    /// Follows each visit.
    pub fn release_files(&mut self) {
        self.files = None;
    }

    /// More visitors will want this byte, which is out. Returns its page or part.
    pub fn keep(&mut self, addr: Addr) -> Page {
        let unit = self.place_of(addr).page();
        self.out[self.indices[&unit]].2 = Afterwards::Kept;
        unit
    }

    fn place_of(&self, addr: Addr) -> Addr {
        if self.indices.contains_key(&addr.page()) { addr } else { addr.in_parts() }
    }

    #[inline(never)]
    fn look_for(&mut self, addr: Addr) -> Option<(usize, Addr)> {
        let (page, mut place) = (addr.page(), self.place_of(addr));
        if !self.indices.contains_key(&place.page()) {
            for unit in [page, addr.part()] {
                if self.kept.contains(&unit) {
                    self.take(unit, true);
                }
            }
            place = self.place_of(addr);
        }
        let index = self.indices.get(&place.page()).copied();
        let is_split =
            || self.split.contains(&page) || self.parts.memory.window.split().contains(page);
        if place == addr || !is_split() {
            self.recent[page.0 as usize % RECENT] = Some((page, index));
        }
        Some((index?, place))
    }

    fn take(&mut self, unit: Page, must_be_kept: bool) {
        let (memory, extent) = (self.parts.memory, unit.extent());
        if !is_known_plain(memory, unit.guest_span().start) {
            return;
        }
        let mut shard = memory.shard(extent);
        let is_kept = shard.protocol.kept(extent).contains(unit.slot());
        if must_be_kept && !is_kept {
            self.kept.remove(&unit);
        } else if let Some((slots, content)) =
            shard.step(self.actions, |shard, host| shard.withdraw(host, extent, unit.as_set()))
        {
            let afterwards = if is_kept { Afterwards::Kept } else { Afterwards::Mapped };
            self.indices.insert(unit, self.out.len());
            self.out.push((unit, content.with_zeroes(slots), afterwards));
            let page = unit.guest_span().start.page();
            self.split.extend(unit.is_part().then_some(page));
            self.recent[page.0 as usize % RECENT] = None;
        }
    }
}

impl Host for Bench<'_> {
    #[inline(always)]
    fn withdrawn(&mut self, addr: Addr) -> Option<&mut [u8]> {
        let (index, place) = match self.recent[addr.page().0 as usize % RECENT] {
            Some((page, index)) if page == addr.page() => (index?, addr),
            _ => self.look_for(addr)?,
        };
        Some(&mut self.out[index].1.bytes_mut()[place.offset_in_page() as usize..])
    }

    fn withdraw(&mut self, addr: Addr) {
        let place = self.parts.memory.shard(addr.page().extent()).protocol.place_of(addr);
        self.take(place.page(), false);
    }

    #[inline(always)]
    fn load(&mut self, addr: Addr, into: &mut [u8]) -> bool {
        if (addr.0, into.len()) == (vdso::GATE + vdso::REALTIME_AT_ZERO, 8) {
            let time = self.parts.link.plan.cluster.realtime_at_zero.as_nanos() as u64;
            into.copy_from_slice(&time.to_le_bytes());
            return true;
        }
        let (window, offset) = (self.parts.memory.window, addr.0 as usize % 8);
        match (offset + into.len() <= 8).then(|| window.try_load_around(addr)).flatten() {
            Some(word) => word
                .map(|it| into.copy_from_slice(&it.to_ne_bytes()[offset..][..into.len()]))
                .is_ok(),
            None => window.try_read(addr, into).is_ok(),
        }
    }

    fn load_code(&mut self, addr: Addr, into: &mut [u8]) -> bool {
        let memory = self.parts.memory;
        if !self.code.iter().any(|it| it.contains(addr)) {
            let region = memory.cached_mappings.region(addr).filter(|it| is_fixed_code(*it));
            let Some(region) = region else { return false };
            self.code.push(region.span);
        }
        memory.window.try_read(addr, into).is_ok()
    }

    fn now(&mut self) -> JobTime {
        self.parts.link.now()
    }

    fn sleepers(&mut self, word: Addr) -> u32 {
        let place = self.place_of(word);
        self.parts.memory.shard(place.page().extent()).protocol.sleepers(place, ANY_BITSET)
    }

    fn wake(&mut self, word: Addr, count: u32) {
        let place = self.place_of(word);
        let mut shard = self.parts.memory.shard(place.page().extent());
        shard
            .step(self.actions, |shard, host| shard.wake_withdrawn(host, place, ANY_BITSET, count));
    }

    fn hold_files(&mut self) {
        self.files.get_or_insert_with(|| self.parts.origin.loans.hold());
    }

    fn write(&mut self, fd: i32, bytes: &[u8]) -> Result<(), Obstacle> {
        let file = Descriptor { process: self.process, number: fd };
        match self.files.take().expect("they are held").write(file, bytes) {
            Attempt::Served(()) => {
                self.parts.stats.calls_on_loan.add(1);
                Ok(())
            }
            Attempt::Wait => Err(Obstacle::FileBusy),
            Attempt::Forward => Err(Obstacle::Unsuitable),
        }
    }
}

impl Drop for Bench<'_> {
    fn drop(&mut self) {
        for (unit, content, afterwards) in self.out.drain(..) {
            self.kept.extend((afterwards == Afterwards::Kept).then_some(unit));
            self.parts.memory.shard(unit.extent()).step(self.actions, |shard, host| {
                shard.put_back(host, unit.extent(), (unit.as_set(), content), afterwards)
            });
        }
    }
}
