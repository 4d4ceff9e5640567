//! A child's address space: changing it, reaching into it, and running code in it.

use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tessellate_linux::calls::{Area, Layout, ProcessCall};
use tessellate_linux::{Errno, Machine, Place};
use tessellate_sys::{Cause, Finding, PageFault, Trap};
use tessellate_types::{
    Access, Addr, LONGEST_INSTRUCTION, Mapping, Page, Prot, Region, Registers, Span, Tid,
    USER_SPACE,
};

use super::areas::{Areas, new_area};
use super::cache::Cache;
use super::contest::{Contest, Swap};
use super::runner::{CpuState, Order, Ran, Runner};
use super::shared::{self, Commit, Copies, Found};
use super::{Child, Cuts, ask_origin};
use crate::discard::file_changes;
use crate::faults::{Originals, Refusal};
use crate::guest::Guest;

const ZERO_FLAG: u64 = 1 << 6;
const CPU_REPORT: Duration = Duration::from_millis(250);
/// How long the job stands still for a compare-and-swap, in accesses or time slices.
const LONGEST_ATTEMPT: usize = 16;

pub struct Space {
    id: Tid,
    pub areas: Areas,
    pub heap: Span,
    pub cpu_time: Duration,
    /// How many threads are in calls that the child's code must not see half done.
    pub pauses: u32,
    /// What the running thread's `rdtscp` must give, if not the real core.
    pub core: Option<u32>,
    /// Generated code that waits for a verdict.
    pub barred: Option<(Page, Finding)>,
    cache: Cache,
    contest: Contest,
    /// What the last access that stored nothing left. A thread that spins leaves the same again.
    last_load: Option<Registers>,
    /// As of the pages of files that are in the cache.
    file_changes: usize,
    cuts: Cuts,
}

impl Space {
    pub fn load(guest: &mut Guest, &Child { id, ref cuts, .. }: &Child) -> Space {
        let layout: Layout = ask_origin(guest, id, ProcessCall::LoadLayout(id));
        let mut areas = Areas::default();
        layout.areas.into_iter().for_each(|area| areas.insert(area));
        let memory = guest.services.faults.memory;
        let cache = Cache::new(guest.mailbox.block_on(|| Runner::start(guest.link, memory)));
        Space {
            id,
            areas,
            heap: layout.heap,
            cpu_time: layout.cpu_time,
            pauses: 0,
            core: None,
            barred: None,
            cache,
            contest: Contest::default(),
            last_load: None,
            file_changes: 0,
            cuts: cuts.clone(),
        }
    }

    /// The origin must know at once what is shared. The rest it needs only for a checkpoint.
    pub fn save_layout(&self, guest: &mut Guest) {
        let Space { id, heap, cpu_time, .. } = *self;
        let layout = Layout { areas: self.areas.within(USER_SPACE), heap, cpu_time };
        ask_origin(guest, id, ProcessCall::SaveLayout(id, layout))
    }

    pub fn write_back(&mut self, guest: &mut Guest, span: Span) {
        self.drop_cut_pages(guest);
        self.cache.write_back(guest, span.intersect(USER_SPACE));
    }

    /// From the job's memory too, since they may have been written back during the cut.
    fn drop_cut_pages(&mut self, guest: &mut Guest) {
        let cuts = std::mem::take(&mut *self.cuts.lock());
        for Range { start, end } in cuts {
            for span in self.private_files_kept_in(Span { start, end }) {
                self.discard(guest, span);
            }
        }
    }

    /// By their addresses in the child.
    fn private_files_kept_in(&self, kept: Span) -> Vec<Span> {
        let is_there = |it: &Area| it.region.mapping.is_private_file() && it.kept().overlaps(kept);
        let in_child = |area: Area| {
            let part = area.kept().intersect(kept);
            Span::at(area.region.span.start + (part.start - area.kept_at), part.len())
        };
        self.areas.within(USER_SPACE).into_iter().filter(is_there).map(in_child).collect()
    }

    /// Runs the thread for a time slice at most. Faults are served, and never returned.
    pub fn run(&mut self, guest: &mut Guest, registers: &mut Registers) -> Trap {
        let goes_on = |trap| matches!(trap, Trap::Stepped | Trap::Kicked);
        let (mut trap, mut swap) = self.run_to_access(guest, registers);
        let is_due = swap.take().is_some_and(|it| self.contest.on_swap(it));
        if is_due && goes_on(trap) && guest.stop_others().is_ok() {
            let mut has_won = false;
            for _ in 0..LONGEST_ATTEMPT {
                (trap, swap) = self.run_to_access(guest, registers);
                has_won |= swap == Some(Swap::Won);
                if matches!(swap, Some(Swap::Lost { .. }))
                    || !goes_on(trap)
                    || has_won && trap == Trap::Kicked
                {
                    break;
                }
            }
            guest.resume_others();
            self.contest.on_attempt_alone(has_won);
        }
        trap
    }

    pub fn excuse(&mut self, page: Page, finding: Finding) {
        self.cache.runner.tell(Order::Excuse(page, finding));
    }

    /// It ends after one access to shared memory. Says how that went, if it was a compare-and-swap.
    fn run_to_access(
        &mut self,
        guest: &mut Guest,
        registers: &mut Registers,
    ) -> (Trap, Option<Swap>) {
        if self.cache.is_full(guest) {
            self.write_back(guest, USER_SPACE);
        }
        for changed in file_changes(&mut self.file_changes) {
            for span in self.private_files_kept_in(changed) {
                self.write_back(guest, span);
            }
        }
        self.drop_cut_pages(guest);
        let mut copies = Copies::default();
        let mut state = CpuState { registers: *registers, vectors: guest.vector_state() };
        let mut trap = self.run_once(guest, &mut state, false);
        let before = state.clone();
        while let Trap::Fault(fault) = trap {
            trap = match self.serve(guest, fault, &mut copies) {
                Err(refusal) => Trap::Exception(refusal.exception(fault)),
                Ok(()) if copies.is_empty() => Trap::Kicked,
                Ok(()) => self.run_once(guest, &mut state, true),
            };
        }
        let has_accessed = !copies.is_empty() && state.registers.rip != before.registers.rip;
        let stores = copies.take_back(guest, &mut self.cache.runner);
        let mut code = [0; LONGEST_INSTRUCTION];
        if has_accessed || !stores.is_empty() {
            // Its mapping may end sooner than the longest would.
            let _ = self.read_code(guest, Addr(before.registers.rip), &mut code);
        }
        // It keeps its core from one access to the next, which whoever it waits for may need.
        if has_accessed
            && stores.is_empty()
            && self.last_load.replace(state.registers) == Some(state.registers)
        {
            guest.yield_now();
        }
        let (mut has_won, expected) = (false, before.registers.rax);
        match shared::commit(guest, &stores, &code, [&before.registers, &state.registers]) {
            Commit::Done => has_won = state.registers.rflags & ZERO_FLAG != 0,
            Commit::Failed => (state, trap) = (before, Trap::Kicked),
            Commit::Overtaken(found) => state = self.run_again(guest, before, found),
        }
        *registers = state.registers;
        guest.set_vector_state(&state.vectors).expect("it came from this machine");
        let swap = if has_won { Swap::Won } else { Swap::Lost { expected } };
        (trap, (has_accessed && shared::is_swap(&code)).then_some(swap))
    }

    /// Returns the registers after an instruction that has had its effect on memory already.
    fn run_again(&mut self, guest: &mut Guest, mut state: CpuState, found: Found) -> CpuState {
        let (mut copies, rip) = (Copies::showing(found), state.registers.rip);
        while state.registers.rip == rip {
            if let Trap::Fault(fault) = self.run_once(guest, &mut state, true)
                && self.serve(guest, fault, &mut copies).is_err()
            {
                guest.halt("fork: a file that a child shares has been cut short");
            }
        }
        copies.take_back(guest, &mut self.cache.runner);
        state
    }

    fn run_once(&mut self, guest: &mut Guest, state: &mut CpuState, one_instruction: bool) -> Trap {
        let clock_offset_ns = guest.link.mesh.clock_offset_ns().load(Ordering::Acquire);
        let order = Order::Run {
            state: Box::new(state.clone()),
            one_instruction,
            clock_offset_ns,
            core: self.core,
        };
        let ran: Ran = self.cache.runner.ask(&guest.mailbox, order);
        let steps = |time: Duration| time.as_millis() / CPU_REPORT.as_millis();
        let before = self.cpu_time;
        self.cpu_time += ran.cpu_time;
        // By this the origin tells an orphan that is at work from one that will never end.
        if steps(self.cpu_time) != steps(before) {
            self.save_layout(guest);
        }
        guest.cpu_time_elsewhere += ran.cpu_time;
        *state = ran.state;
        self.barred = self.barred.or(ran.barred);
        ran.trap
    }

    fn serve(
        &mut self,
        guest: &mut Guest,
        fault: PageFault,
        copies: &mut Copies,
    ) -> Result<(), Refusal> {
        self.drop_cut_pages(guest);
        let area = self.areas.at(fault.addr).ok_or(Refusal::Unmapped)?;
        let Region { span, mapping: Mapping { prot, .. } } = area.region;
        if !prot.allows(fault.access) || fault.fetch && !prot.covers(Prot::EXEC) {
            return Err(Refusal::Forbidden);
        }
        if fault.cause == Cause::Denied {
            let is_guarded = guest.services.faults.memory.cached_mappings.guards_code()
                && area.region.mapping.may_have_generated_code();
            let order = if is_guarded { Order::Guard } else { Order::Protect };
            self.cache.runner.tell(order(span, prot));
        }
        let area = self.areas.with_room(guest, fault.addr).expect("it is mapped");
        match area.is_shared() {
            true => copies.lend(guest, &mut self.cache.runner, area, fault.addr),
            false => self.cache.fill(guest, area, fault.addr, fault.access),
        }
    }

    /// Where the byte at `addr` is kept, and how many of the next `len` follow it there. They are up
    /// to date, and the runner has no copy.
    pub fn reach(
        &mut self,
        guest: &mut Guest,
        addr: Addr,
        len: usize,
        access: Access,
    ) -> Result<(Addr, usize), Errno> {
        let area = self.areas.with_room(guest, addr);
        let area = area.filter(|area| area.region.mapping.prot.allows(access));
        let area = area.ok_or(Errno::EFAULT)?;
        let span = Span::at(addr, len as u64).intersect(area.region.span);
        self.write_back(guest, span);
        Ok((area.kept_address(addr), span.len() as usize))
    }

    /// As [`Space::read`], but leaves the runner its copy if that cannot differ.
    fn read_code(&mut self, guest: &mut Guest, from: Addr, into: &mut [u8]) -> Result<(), Errno> {
        let is_fixed = |Area { region, .. }: &Area| {
            !region.mapping.prot.covers(Prot::WRITE)
                && region.span.covers(Span::at(from, into.len() as u64))
        };
        let is_dirty =
            [from, from + (into.len() as u64 - 1)].into_iter().any(|it| self.cache.is_dirty(it));
        match self.areas.with_room(guest, from).filter(is_fixed).filter(|_| !is_dirty) {
            Some(area) => guest.read(area.kept_address(from), into),
            None => self.read(guest, from, into),
        }
    }

    pub fn read(&mut self, guest: &mut Guest, from: Addr, into: &mut [u8]) -> Result<(), Errno> {
        let mut done = 0;
        while done < into.len() {
            let (at, len) =
                self.reach(guest, from + done as u64, into.len() - done, Access::Read)?;
            guest.read(at, &mut into[done..][..len])?;
            done += len;
        }
        Ok(())
    }

    pub fn write(&mut self, guest: &mut Guest, to: Addr, bytes: &[u8]) -> Result<(), Errno> {
        let mut done = 0;
        while done < bytes.len() {
            let (at, len) =
                self.reach(guest, to + done as u64, bytes.len() - done, Access::Write)?;
            guest.write(at, &bytes[done..][..len])?;
            done += len;
        }
        Ok(())
    }

    pub fn map(
        &mut self,
        guest: &mut Guest,
        place: Place,
        len: u64,
        mapping: Mapping,
    ) -> Result<Addr, Errno> {
        let start = match place {
            Place::Anywhere => self.areas.find_gap(len).ok_or(Errno::ENOMEM)?,
            Place::Vacant(start) | Place::Over(start) => start,
        };
        let region = Region { span: Span::at(start, len), mapping };
        if !guest.can_map(region.span) {
            return Err(Errno::ENOMEM);
        }
        if matches!(place, Place::Vacant(_)) && !self.areas.within(region.span).is_empty() {
            return Err(Errno::EEXIST);
        }
        let (kept_at, is_new) = match mapping.sharing.is_shared() {
            true => shared::find_in_job(guest, region)?,
            false => (new_area(guest, region)?.kept_at, true),
        };
        self.unmap(guest, region.span);
        let area = Area { region, kept_at };
        self.areas.insert(area);
        if area.is_shared() {
            self.save_layout(guest);
            // The job has it only for its children's sake.
            if is_new {
                ask_origin::<bool>(guest, self.id, ProcessCall::Abandon(area.kept()));
            }
        }
        Ok(start)
    }

    pub fn unmap(&mut self, guest: &mut Guest, span: Span) {
        let (shared, private): (Vec<Area>, _) =
            self.areas.within(span).into_iter().partition(|area| area.is_shared());
        self.areas.remove(span);
        self.cache.forget(span);
        self.cache.runner.tell(Order::Protect(span, Prot::NONE));
        private
            .into_iter()
            .filter(|area| area.has_room())
            .for_each(|area| guest.unmap(area.kept()));
        if !shared.is_empty() {
            self.save_layout(guest);
        }
    }

    pub fn protect(&mut self, guest: &mut Guest, span: Span, prot: Prot) -> Result<(), Errno> {
        let areas = self.areas.within(span);
        if areas.iter().map(|area| area.region.span.len()).sum::<u64>() < span.len() {
            return Err(Errno::ENOMEM);
        }
        for area in areas.iter().filter(|area| area.is_shared()) {
            if !guest.regions(area.kept()).iter().all(|it| shared::allows(it.mapping.prot, prot)) {
                guest.warn("mprotect: more rights to shared memory in a child than in its parent are not supported");
                return Err(Errno::EACCES);
            }
        }
        for mut area in areas {
            area.region.mapping.prot = prot;
            self.areas.insert(area);
        }
        self.cache.runner.tell(Order::Protect(span, prot));
        Ok(())
    }

    pub fn discard(&mut self, guest: &mut Guest, span: Span) {
        self.cache.forget(span);
        for area in self.areas.within(span).into_iter().filter(|area| area.has_room()) {
            guest.discard(area.kept());
        }
    }

    pub fn move_touched(&mut self, guest: &mut Guest, from: Span, to: Addr) -> Result<(), Errno> {
        self.write_back(guest, from);
        self.areas.within(from).into_iter().try_for_each(|area| {
            let to = to + (area.region.span.start - from.start);
            self.areas.fill(guest, area, to, Originals::Discarded)
        })
    }
}
