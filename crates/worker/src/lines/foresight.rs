//! Finding the node's tables, and the lines of them that a thread is about to use.

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use tessellate_lines::{Bytes, LINE_SIZE, Line, MOST_GUESSES};
use tessellate_policy::tables::{Filler, Finding, Gaits, LIFE, Outlook, Reach, Tempo};
use tessellate_runahead::Paged;
use tessellate_runahead::scout::{Scout, Sight, Terrain};
use tessellate_sys::{LineTable, PageFault, Vcpu};
use tessellate_types::{Access, Addr, Extent, JobTime, PAGE_SIZE, Page, PageSet, Registers, Span};

use super::tables::{ANYWHERE, Known, Tables, hull, touched_bytes};
use crate::faults::Parts;
use crate::mailbox::Mailbox;
use crate::memory::Memory;
use crate::messages::{LinesMessage, Peer};

/// How many lines a look at a suspected table lists.
const TRIAL_LINES: usize = 64;
/// A look ends after so many stretches that list nothing: about a round trip.
const MOST_PATIENCE: usize = 16;
/// However well it goes, the thread gets on with its work after about 3 ms.
const MOST_STRETCHES: usize = 300;
/// While pages are on trial, one fault in so many is followed by a look at how far the thread will get.
const SURVEY_EVERY: u32 = 4;

/// One thread's.
pub struct Foresight {
    parts: &'static Parts,
    shared: &'static Tables,
    mailbox: Rc<Mailbox>,
    tempo: Tempo,
    gaits: Gaits,
    reach: Reach,
    filler: Filler,
    /// In tables, since the last look.
    misses: usize,
    /// Half of the lines to be read that the last two looks have both listed. In a table of several levels,
    /// most lists find the next level before any line is used.
    pending: usize,
    /// It has lately taken a page of a table.
    on_trial_until: JobTime,
    /// What the last look found, in order.
    pub listed: Vec<(Line, Access)>,
}

impl Foresight {
    pub fn new(parts: &'static Parts, shared: &'static Tables, mailbox: Rc<Mailbox>) -> Foresight {
        let (tempo, gaits, reach, filler, misses, pending, on_trial_until, listed) =
            Default::default();
        Foresight {
            parts,
            shared,
            mailbox,
            tempo,
            gaits,
            reach,
            filler,
            misses,
            pending,
            on_trial_until,
            listed,
        }
    }

    pub fn on_resume(&mut self) {
        self.tempo.resumed = self.parts.link.now();
    }

    /// The thread has got a page.
    pub fn survey(&mut self, vcpu: &Vcpu, registers: &Registers) {
        let (trial, now) = (&self.shared.trial, self.tempo.resumed);
        if now > self.on_trial_until || trial.lends() || !rand::random_ratio(1, SURVEY_EVERY) {
            return;
        }
        let (known, mut memory) = (self.shared.known.read().clone(), self.parts.memory);
        self.scout(vcpu, registers, &known, Source::PagesUntilMiss, MOST_GUESSES);
        let is_here = |(line, access): &(Line, Access)| {
            let present = memory.present(line.extent());
            let pages = if *access == Access::Write { present.writable } else { present.readable };
            pages.contains(line.page().slot())
        };
        let lines = self.listed.drain(..).take_while(is_here).count();
        trial.lines.add(lines as u32 * SURVEY_EVERY);
        trial.on_wait(lines);
    }

    /// For every miss in memory that could be lent.
    pub fn wants_line(
        &mut self,
        vcpu: &Vcpu,
        registers: &Registers,
        fault: PageFault,
        is_here: impl Fn() -> bool,
    ) -> bool {
        let (instruction, addr, now) = (Addr(registers.rip), fault.addr, self.parts.link.now());
        let known = self.shared.known.read();
        // A sample falls short of its table's ends, which its borrowers then push out.
        let has_borrowed = known.borrowers.contains(&instruction);
        let is_near = |table: Span| {
            let margin = if has_borrowed { table.len() / 8 } else { 0 };
            hull(table, addr.page().span()).len() <= table.len() + margin
        };
        let table = known.living(now).find(|it| is_near(it.0));
        let gait = self.gaits.on_miss(instruction, addr, table.map(|it| it.0));
        let is_reader = known.readers.contains(&instruction) && known.has_readers(now);
        let is_scattered =
            gait.is_scattered(has_borrowed || is_reader) && !self.parts.directory.is_here();
        if is_reader && is_scattered {
            known.last_read.store(now.0, Relaxed);
        }
        let table = table.inspect(|it| _ = is_scattered.then(|| it.1.store(now.0, Relaxed)));
        let table = table.map(|it| it.0);
        drop(known);
        let (last_wait, is_frequent) = (self.tempo.last_wait(), self.tempo.on_miss(now));
        match table {
            _ if !is_scattered => return false,
            Some(span) if has_borrowed && span.contains(addr) => {
                self.shared.review(self.parts, instruction, span, now)
            }
            Some(span) => self.shared.add(self.parts, instruction, hull(span, addr.page().span())),
            None if is_reader && is_here() => return false,
            None if is_reader => {
                if let Some(mut readers) = self.shared.readers.try_lock() {
                    readers.on_reader(instruction, addr.page().extent());
                }
                self.shared.review(self.parts, instruction, ANYWHERE, now)
            }
            None if gait.has_leapt && is_frequent && !self.shared.is_banned(instruction, now) => {
                let link = self.parts.link;
                let found = self.find_table(vcpu, registers, addr, last_wait);
                let Some(span) = found.or_else(|| self.find_reader(vcpu, registers, fault)) else {
                    return false;
                };
                link.all().for_each(|to| {
                    link.tell(to, Peer::Lines(LinesMessage::Table(instruction, span)))
                });
                return false;
            }
            None => return false,
        }
        if !self.shared.trial.lends() {
            self.on_trial_until = now + LIFE;
            return false;
        }
        self.misses += 1;
        self.shared.trial.lines.add(1);
        true
    }

    /// Makes a new list, as if `span` were a table.
    pub fn look_in(&mut self, span: Span, vcpu: &Vcpu, registers: &Registers) {
        let trial = Known::default().with(Addr(registers.rip), span, JobTime::default());
        self.scout(vcpu, registers, &trial, Source::Pages, TRIAL_LINES);
    }

    fn find_table(
        &mut self,
        vcpu: &Vcpu,
        registers: &Registers,
        addr: Addr,
        last_wait: Duration,
    ) -> Option<Span> {
        let (instruction, memory, now) =
            (Addr(registers.rip), self.parts.memory, self.parts.link.now());
        let suspect = self.shared.finder.try_lock()?.on_leap(instruction, addr, now, last_wait)?;
        let (marks, reserved) = (memory.frames.marks, memory.frames.reserved());
        self.shared.on_suspect(self.parts, suspect);
        let room = PAGE_SIZE * if reserved < marks.low() { marks.tight() } else { marks.roomy() };
        let is_too_large = suspect.span.len() > room
            && self.shared.trusts_size(self.parts, suspect.span)
            && touched_bytes(self.parts, suspect.span) > room;
        let room = if is_too_large { room } else { u64::MAX };
        let has_table = self.shared.known.read().living(now).next().is_some();
        suspect.is_worth_a_look(room, has_table).then_some(())?;

        let outlook = self.outlook(suspect.span, suspect.span.len() > room, vcpu, registers);
        self.vote(instruction, suspect.is_table(room, outlook)).then_some(suspect.span)
    }

    fn find_reader(
        &mut self,
        vcpu: &Vcpu,
        registers: &Registers,
        fault: PageFault,
    ) -> Option<Span> {
        let (Parts { link, memory, stats, .. }, page) = (self.parts, fault.addr.page());
        (fault.access == Access::Read && stats.evicted_pages.get() > 0).then_some(())?;
        let (instruction, extent, now) = (Addr(registers.rip), page.extent(), link.now());
        let has_readers = self.shared.known.read().has_readers(now);
        let was_evicted = memory.shard(extent).policy.extents.evicted(extent).contains(page.slot());
        // A node that owns nearly all that it holds is about to give some away.
        let marks = memory.frames.marks;
        let room =
            || PAGE_SIZE * marks.low().saturating_sub(memory.dirty_frames()).max(marks.budget / 4);
        let mut readers = self.shared.readers.try_lock()?;
        if !has_readers {
            readers.forget_table();
        }
        if readers.on_leap(instruction, extent, was_evicted, room, now)? == Finding::Kin {
            return Some(ANYWHERE);
        }
        drop(readers);
        let outlook = self.outlook(ANYWHERE, true, vcpu, registers);
        // Each instruction has one tally of votes, so this one gets another name.
        self.vote(instruction.in_parts(), outlook.suits_a_reader()).then_some(ANYWHERE)
    }

    fn vote(&self, instruction: Addr, is_table: bool) -> bool {
        self.shared.finder.lock().vote(instruction, is_table)
    }

    /// A look that stays in a few pages may have been misled by its filler.
    fn outlook(
        &mut self,
        span: Span,
        is_too_large: bool,
        vcpu: &Vcpu,
        registers: &Registers,
    ) -> Outlook {
        let first = self.outlook_as_filled(span, is_too_large, vcpu, registers);
        if first.wastes_pages() || !is_too_large {
            return first;
        }
        self.filler.try_other();
        let second = self.outlook_as_filled(span, is_too_large, vcpu, registers);
        if !second.wastes_pages() {
            self.filler.try_other();
        }
        second
    }

    fn outlook_as_filled(
        &mut self,
        span: Span,
        is_too_large: bool,
        vcpu: &Vcpu,
        registers: &Registers,
    ) -> Outlook {
        let (memory, now) = (self.parts.memory, self.parts.link.now());
        self.look_in(span, vcpu, registers);
        let lines = std::mem::take(&mut self.listed);
        let pages = FxHashMap::from_iter(lines.iter().map(|&(line, access)| (line.page(), access)));
        let is_missing = |&(page, &access): &(&Page, &Access)| {
            let (shard, extent) = (memory.shard(page.extent()), page.extent());
            !shard.holdings(extent).meeting(access.into()).contains(page.slot())
                || (access == Access::Write || span == ANYWHERE)
                    && is_too_large
                    && shard.policy.extents.heat(extent).was_foreseen(page.slot(), now)
        };
        Outlook {
            lines: lines.len(),
            pages: pages.len(),
            missing_pages: pages.iter().filter(is_missing).count(),
            is_written: lines.iter().any(|it| it.1 == Access::Write),
        }
    }

    /// Makes a new list, for the miss that last wanted a line. `held` has the lines of the last.
    pub fn look(&mut self, vcpu: &Vcpu, registers: &Registers, held: &LineTable) {
        let mut lines = held.lock();
        let used = self.listed.iter().skip(1).filter(|it| lines.take_use(it.0.addr())).count();
        drop(lines);
        let missed = std::mem::take(&mut self.misses).min(self.listed.len()).saturating_sub(1);
        if !self.listed.is_empty() {
            self.filler.on_list(used);
            self.shared.trial.lines.add(used as u32);
            self.shared.trial.on_wait(self.listed.len().min(1 + used + missed));
        }
        let (most, gait) = (
            self.reach.next(used + std::mem::take(&mut self.pending), missed, MOST_GUESSES),
            *self.gaits.latest(),
        );
        if let Some(access) = gait.access.filter(|_| most == 1) {
            self.listed.clear();
            return self.listed.push((Line::of(gait.last), access));
        }
        let known = self.shared.known.read().clone();
        let is_load = |it: &&(Line, Access)| it.1 == Access::Read;
        let before = FxHashSet::from_iter(self.listed.iter().filter(is_load).map(|it| it.0));
        self.scout(vcpu, registers, &known, Source::Lines(held), most);
        self.pending = self.listed.iter().skip(1).filter(|it| before.contains(&it.0)).count() / 2;
        self.gaits.latest().access = self.listed.first().map(|it| it.1);
    }

    fn scout(
        &mut self,
        vcpu: &Vcpu,
        registers: &Registers,
        known: &Known,
        source: Source,
        most: usize,
    ) {
        self.listed.clear();
        let mut slots = [self.shared.scouts.here()].into_iter().chain(self.shared.scouts.all());
        let Some(mut slot) = slots.find_map(|slot| slot.try_lock()) else { return };
        if slot.as_ref().is_none_or(Scout::is_full) {
            *slot = Scout::new().ok();
        }
        let Some(scout) = &mut *slot else { return };
        let mut ground = Ground {
            memory: self.parts.memory,
            mailbox: &self.mailbox,
            known,
            source,
            filler: self.filler.byte(),
            has_missed: false,
            readable: FxHashMap::default(),
            patience: most.min(MOST_PATIENCE),
            stretches: 0,
            last_find: (0, 1),
        };
        scout.run(registers, &vcpu.vector_state(), most, &mut ground);
        self.listed.extend(scout.listed().iter().map(|&(addr, access)| (Line::of(addr), access)));
    }
}

/// Where a look finds the content of tables.
#[derive(Clone, Copy)]
enum Source<'a> {
    Lines(&'a LineTable),
    Pages,
    PagesUntilMiss,
}

/// What one look sees.
struct Ground<'a> {
    memory: &'static Memory,
    mailbox: &'a Mailbox,
    known: &'a Known,
    source: Source<'a>,
    filler: u8,
    has_missed: bool,
    readable: FxHashMap<Extent, PageSet>,
    patience: usize,
    stretches: usize,
    /// The stretch in which the list last grew, and its length then.
    last_find: (usize, usize),
}

impl Ground<'_> {
    fn is_readable(&mut self, page: Page) -> bool {
        let (mut memory, extent) = (self.memory, page.extent());
        let pages = self.readable.entry(extent).or_insert_with(|| {
            let lent = memory.shard(extent).protocol.lent(extent);
            memory.present(extent).readable - lent
        });
        pages.contains(page.slot()) && !self.memory.window.split().contains(page)
    }
}

impl Terrain for Ground<'_> {
    fn sight(&mut self, instruction: Addr, page: Page) -> Sight {
        let is_in_table = self.known.tables.iter().any(|it| it.0.contains(page.addr()));
        let is_reader = self.known.readers.contains(&instruction);
        match () {
            () if self.has_missed => Sight::Absent,
            // Only a survey counts the lines of pages that are here.
            () if is_reader && !matches!(self.source, Source::Lines(_)) => Sight::Table,
            () if is_in_table && self.known.borrowers.contains(&instruction) => Sight::Table,
            () if self.is_readable(page) => Sight::Readable,
            () if is_in_table || is_reader => Sight::Table,
            () => Sight::Absent,
        }
    }

    fn read(&mut self, from: Addr, into: &mut [u8]) -> bool {
        self.memory.window.try_read(from, into).is_ok()
    }

    fn line(&mut self, line: Addr, sight: Sight) -> Option<Bytes> {
        let may_be_here = match (sight, self.source) {
            _ if self.has_missed => return None,
            (Sight::Table, Source::Lines(held)) => return held.lock().read(line, Access::Read),
            (Sight::Table, _) => self.is_readable(line.page()),
            _ => self.memory.window.split().contains(line.page()),
        };
        self.has_missed = !may_be_here && matches!(self.source, Source::PagesUntilMiss);
        may_be_here.then_some(())?;
        let mut bytes = [0; LINE_SIZE as usize];
        // Of a split page, the node may have only some words.
        for (nth, word) in (0..).zip(bytes.chunks_mut(8)) {
            self.read(line + 8 * nth, word);
        }
        Some(bytes)
    }

    fn filler(&self) -> u8 {
        self.filler
    }

    fn goes_on(&mut self, listed: usize) -> bool {
        self.stretches += 1;
        if listed > self.last_find.1 {
            self.last_find = (self.stretches, listed);
        }
        // Other nodes' requests must not wait for the whole look.
        self.mailbox.admission().take_interrupt();
        self.stretches < MOST_STRETCHES.min(self.last_find.0 + self.patience)
            && !self.has_missed
            && !self.mailbox.status.is_wanted()
    }
}
