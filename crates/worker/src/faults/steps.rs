//! The steps that bring parts or a page for the program's own code. The guest's list of ways puts them in order.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tessellate_policy::spin::has_pause;
use tessellate_policy::splitting::jumps_through_slot;
use tessellate_protocol::coherence::Goal;
use tessellate_sys::PageFault;
use tessellate_types::{Access, Addr, Backing, Region, Registers, Span};

use super::{Faults, Miss, Wait, direct, is_load_from_private_file, split};
use crate::prefetch::FaultPlan;

/// How many bytes of code on either side of a faulting instruction are looked at.
const CODE_REACH: usize = 24;

/// What can be told of the instruction that has faulted.
pub struct Instruction {
    /// Nothing has changed since the thread's last fault, or it is next to a `pause`.
    pub is_spinning: bool,
    jumps_through_slot: bool,
}

/// A whole page that has come.
pub struct Fetched {
    fault: PageFault,
    region: Region,
    plan: FaultPlan,
    pub waited: Duration,
    is_fought: bool,
    is_first_touch: bool,
}

pub type Lesson = fn(&mut Faults, &Registers, &Fetched);

pub fn look_at(faults: &mut Faults, registers: &Registers, fault: PageFault) -> Instruction {
    (faults.pinner.last_fault, faults.last_instruction) = (fault.addr, Addr(registers.rip));
    let mut code = [0; 2 * CODE_REACH];
    let around = Addr(registers.rip) - CODE_REACH as u64;
    let _ = faults.parts.memory.window.try_read(around, &mut code);
    Instruction {
        is_spinning: faults.stall.is_repeat(registers) || has_pause(&code),
        jumps_through_slot: !fault.fetch && jumps_through_slot(&code[CODE_REACH..]),
    }
}

impl Instruction {
    pub fn conclude(
        self,
        faults: &mut Faults,
        registers: &Registers,
        fault: PageFault,
        is_served: bool,
    ) {
        if self.jumps_through_slot {
            faults.parts.splitter.on_jump_slot_miss(fault.addr);
        }
        if is_served {
            faults.stall.on_fault(registers, fault);
        }
    }
}

pub fn region(faults: &mut Faults, fault: PageFault) -> Result<Region, Miss> {
    let region = faults.pinner.region_allowing(fault.addr, fault.access, fault.fetch)?;
    direct::check_not_direct(faults, region).map(|()| region)
}

/// Returns whether the page is split, or has just been, so that the thread should try again.
pub fn fetch_parts(
    faults: &mut Faults,
    registers: &Registers,
    fault: PageFault,
    region: Region,
    wait: Wait,
) -> Result<bool, Miss> {
    match faults.missing_parts(fault) {
        Some(span) => split::serve(faults, registers, fault, span, region, wait),
        None => Ok(faults.is_overtaken(fault) || split::split_neighbour(faults, registers, fault)?),
    }
}

/// With whichever others the prefetcher asks for.
pub fn fetch_page(
    faults: &mut Faults,
    registers: &Registers,
    fault: PageFault,
    region: Region,
    wait: Wait,
) -> Result<Fetched, Miss> {
    let mut plan = faults.prefetcher.plan_fault(registers, fault, region);
    if plan.need.goal == Goal::Write
        && region.mapping.backing == Backing::Zeroes
        && faults.has_lull()
    {
        plan.need.want |=
            plan.need.extent.pages_in(Span { start: fault.addr.page().addr(), ..region.span });
    }
    plan.serial_stretch = faults.parts.meter.map_or(0, |it| it.serial_stretch.load(Relaxed));
    let pins = faults.fault_in(fault, region, &plan, wait)?;
    let (waited, is_fought, is_first_touch) =
        (pins.waited, pins.are_fought, pins.were_unpopulated());
    pins.resume(&[(fault.addr.page(), access_of(&plan))]);
    if plan.need.goal == Goal::Read && !waited.is_zero() && !is_first_touch {
        faults.prefetcher.glean_other_heaps(&plan, fault.addr.page(), region);
    }
    Ok(Fetched { fault, region, plan, waited, is_fought, is_first_touch })
}

fn access_of(plan: &FaultPlan) -> Access {
    if plan.need.goal == Goal::Read { Access::Read } else { Access::Write }
}

pub fn join_cohort(faults: &mut Faults, registers: &Registers, fetched: &Fetched) {
    let Fetched { ref plan, waited, is_fought, is_first_touch, .. } = *fetched;
    if plan.strides && !is_fought && !is_first_touch {
        faults.member.on_miss(Addr(registers.rip), waited, plan.is_in_step);
    }
}

pub fn weigh_split(faults: &mut Faults, registers: &Registers, fetched: &Fetched) {
    let Fetched { fault, region, ref plan, is_fought, .. } = *fetched;
    // A split counts as a store too.
    let access =
        if is_load_from_private_file(fault, region) { fault.access } else { access_of(plan) };
    split::after_page_wait(faults, registers, PageFault { access, ..fault }, region, is_fought);
}
