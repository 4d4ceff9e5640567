//! The ways to serve a fault of the program's own code, in the order in which they are tried.
//!
//! To add one, write a function and put it in [`WAYS`]. It either serves the fault or passes it to
//! the [`Rest`], and it may act before and after them. `docs/a-miss.md` follows a fault through all.
//!
//! A [`Miss::Refused`] becomes the program's signal, so it may only come of the fault's own access. Whatever
//! makes another access on a guess returns whether it has served the fault, and fails only if it is interrupted.

use tessellate_linux::{Machine, Thread};
use tessellate_sys::{PageFault, Trap};
use tessellate_types::Region;

use super::{Guest, telltales};
use crate::faults::{Miss, Wait, note_lock_wait, steps, take_pages, take_stripe};
use crate::lines::Borrowed;
use crate::mailbox::Patience;

/// A fault that none of them serves gets its [`whole_page`].
const WAYS: &[Way] = &[
    pass_gate,
    borrow_excerpt,
    borrow_line,
    sit_out_lull,
    await_cohort,
    take_turn,
    fetch_stripe,
    heed_unsaved_stores,
    watch_producer,
    learn_needs_of_stay,
    visit,
    watch_for_stall,
    fetch_parts,
    take_huge_frame,
];

/// These follow, in this order, if the thread had to wait for its whole page.
const AFTER_A_WAIT: &[steps::Lesson] = &[steps::join_cohort, steps::weigh_split];

type Way = fn(&mut Guest, &mut Fault, Rest) -> Result<Served, Miss>;

pub(super) enum Served {
    /// The thread may run, and faults again if it must.
    Ready,
    /// It has run already, and has met this.
    Ran(Trap),
}

/// One fault, on its way down the list.
struct Fault<'a> {
    thread: &'a mut Thread,
    at: PageFault,
    wait: Wait,
    region: Option<Region>,
}

impl Fault<'_> {
    /// Fails unless the program may make the access, and nodes may hold the page.
    fn region(&mut self, guest: &mut Guest) -> Result<Region, Miss> {
        match self.region {
            Some(region) => Ok(region),
            None => Ok(*self.region.insert(steps::region(&mut guest.faults, self.at)?)),
        }
    }
}

/// The ways that have yet to be tried.
struct Rest(&'static [Way]);

impl Rest {
    fn serve(self, guest: &mut Guest, fault: &mut Fault) -> Result<Served, Miss> {
        match self.0 {
            [way, rest @ ..] => way(guest, fault, Rest(rest)),
            [] => whole_page(guest, fault),
        }
    }
}

pub(super) fn serve(guest: &mut Guest, thread: &mut Thread, at: PageFault) -> Result<Served, Miss> {
    let wait = Patience::UntilWanted.into();
    Rest(WAYS).serve(guest, &mut Fault { thread, at, wait, region: None })
}

fn pass_gate(guest: &mut Guest, fault: &mut Fault, rest: Rest) -> Result<Served, Miss> {
    match telltales::pass_gate(guest, fault.at, fault.thread.registers.rip) {
        true => Ok(Served::Ready),
        false => rest.serve(guest, fault),
    }
}

fn borrow_excerpt(guest: &mut Guest, fault: &mut Fault, rest: Rest) -> Result<Served, Miss> {
    let may_borrow = !guest.faults.is_forked_child() && fault.thread.separate_child.is_none();
    let (vcpu, registers) = (&mut guest.host.vcpu, &fault.thread.registers);
    match may_borrow && guest.reader.on_fault(vcpu, registers, fault.at)? {
        true => Ok(Served::Ready),
        false => rest.serve(guest, fault),
    }
}

fn borrow_line(guest: &mut Guest, fault: &mut Fault, rest: Rest) -> Result<Served, Miss> {
    let (vcpu, may_borrow) = (&mut guest.host.vcpu, !guest.faults.is_forked_child());
    match guest.borrowing.on_fault(vcpu, &mut fault.thread.registers, fault.at, may_borrow) {
        Borrowed::Ready => Ok(Served::Ready),
        Borrowed::Ran(trap) => Ok(Served::Ran(trap)),
        Borrowed::Not => {
            let served = rest.serve(guest, fault);
            guest.borrowing.on_resume(&guest.host.vcpu, &fault.thread.registers);
            served
        }
    }
}

fn sit_out_lull(guest: &mut Guest, fault: &mut Fault, rest: Rest) -> Result<Served, Miss> {
    guest.faults.sit_out_lull()?;
    rest.serve(guest, fault)
}

fn await_cohort(guest: &mut Guest, fault: &mut Fault, rest: Rest) -> Result<Served, Miss> {
    guest.faults.await_cohort(&fault.thread.registers, fault.at)?;
    rest.serve(guest, fault)
}

/// One that has gone to a lock in person, or that plays a child, holds others up and so does not wait.
fn take_turn(guest: &mut Guest, fault: &mut Fault, rest: Rest) -> Result<Served, Miss> {
    let may_wait = guest.traveller.stay.is_none() && !guest.faults.is_forked_child();
    let lock = guest.taker.lock_at(&fault.thread.registers, fault.at).filter(|_| may_wait);
    if let Some(lock) = lock
        && guest.taker.take(&mut guest.faults, lock)?
    {
        return Ok(Served::Ready);
    }
    let PageFault { addr, access, .. } = fault.at;
    if may_wait
        && guest.taker.must_stay_whole(addr.page())
        && take_pages(&mut guest.faults, addr, access, &[])?
    {
        return Ok(Served::Ready);
    }
    let Some(lock) = lock else { return rest.serve(guest, fault) };
    let before = guest.thread_cpu_time();
    let served = rest.serve(guest, fault);
    guest.taker.on_served(lock, [before, guest.thread_cpu_time()]);
    served
}

fn fetch_stripe(guest: &mut Guest, fault: &mut Fault, rest: Rest) -> Result<Served, Miss> {
    let served = match take_stripe(&mut guest.faults, &fault.thread.registers, fault.at) {
        true => Ok(Served::Ready),
        false => rest.serve(guest, fault),
    };
    note_lock_wait(&mut guest.faults);
    served
}

/// The rest give up if they need a page of a private mapping whose file may have unsaved stores.
fn heed_unsaved_stores(guest: &mut Guest, fault: &mut Fault, rest: Rest) -> Result<Served, Miss> {
    guest.faults.heed_bar();
    let served = rest.serve(guest, fault);
    if !guest.faults.take_was_barred() {
        return served;
    }
    // A thread that plays a child is given no errand.
    if fault.thread.caller().process != guest.faults.caller().process {
        let _ = guest.read(fault.at.addr, &mut [0]);
    }
    Err(Miss::Interrupted)
}

/// A thread that is starved by those that it hands tasks to calls a lull.
fn watch_producer(guest: &mut Guest, fault: &mut Fault, rest: Rest) -> Result<Served, Miss> {
    let watch = guest.faults.watch_producer(&fault.thread.registers, fault.at.addr.page());
    let served = rest.serve(guest, fault);
    watch.into_iter().for_each(|watch| guest.faults.on_producer_served(watch));
    served
}

fn learn_needs_of_stay(guest: &mut Guest, fault: &mut Fault, rest: Rest) -> Result<Served, Miss> {
    let is_need = match &guest.traveller.stay {
        // The instruction faults again at home, if it must.
        Some(stay) if stay.is_over() => return Ok(Served::Ready),
        stay => stay.as_ref().is_some_and(|stay| stay.is_need(fault.at)),
    };
    let served = rest.serve(guest, fault);
    if is_need && let Some(stay) = &mut guest.traveller.stay {
        stay.on_need(fault.at);
    }
    served
}

/// Sends the section to its lock, or has the thread set out in person. One that has done so visits no other.
fn visit(guest: &mut Guest, fault: &mut Fault, rest: Rest) -> Result<Served, Miss> {
    let Guest { traveller, faults, host, .. } = guest;
    if traveller.stay.is_some() {
        return rest.serve(guest, fault);
    }
    let served = match traveller.try_visit(faults, &mut host.vcpu, fault.thread, fault.at) {
        true => Ok(Served::Ready),
        false => rest.serve(guest, fault).inspect(|_| guest.traveller.on_fetched()),
    };
    guest.traveller.on_resume();
    served
}

/// Notices a thread that only spins, or that keeps losing one page while it waits for another.
fn watch_for_stall(guest: &mut Guest, fault: &mut Fault, rest: Rest) -> Result<Served, Miss> {
    let instruction = steps::look_at(&mut guest.faults, &fault.thread.registers, fault.at);
    fault.wait.is_spinning = instruction.is_spinning;
    let served = rest.serve(guest, fault);
    instruction.conclude(&mut guest.faults, &fault.thread.registers, fault.at, served.is_ok());
    served
}

fn fetch_parts(guest: &mut Guest, fault: &mut Fault, rest: Rest) -> Result<Served, Miss> {
    let (region, registers) = (fault.region(guest)?, &fault.thread.registers);
    match steps::fetch_parts(&mut guest.faults, registers, fault.at, region, fault.wait)? {
        true => Ok(Served::Ready),
        false => rest.serve(guest, fault),
    }
}

fn take_huge_frame(guest: &mut Guest, fault: &mut Fault, rest: Rest) -> Result<Served, Miss> {
    let region = fault.region(guest)?;
    guest.faults.speculate_on_block(fault.at, region);
    rest.serve(guest, fault)
}

fn whole_page(guest: &mut Guest, fault: &mut Fault) -> Result<Served, Miss> {
    let (region, registers) = (fault.region(guest)?, &fault.thread.registers);
    let fetched = steps::fetch_page(&mut guest.faults, registers, fault.at, region, fault.wait)?;
    if !fetched.waited.is_zero() {
        AFTER_A_WAIT.iter().for_each(|learn| learn(&mut guest.faults, registers, &fetched));
    }
    Ok(Served::Ready)
}
