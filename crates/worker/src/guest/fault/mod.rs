//! From a page fault to a page that the thread can use, or to the signal that Linux would send.

pub mod grip;
pub mod pins;
pub mod stall;

use tessellate_linux::Interrupted;
use tessellate_sys::PageFault;
use tessellate_types::{Access, Addr, Exception, Prot, Region, Registers};

use self::pins::Pins;
use super::ahead::FaultPlan;
use super::{Guest, Patience};

#[derive(Clone, Copy, Debug)]
pub enum Miss {
    Refused(Refusal),
    Interrupted,
}

/// Why the guest may not make an access.
#[derive(Clone, Copy, Debug)]
pub enum Refusal {
    Unmapped,
    Forbidden,
    /// The page of a mapped file is past its end, or cannot be read.
    BeyondFile,
}

impl From<Refusal> for Miss {
    fn from(refusal: Refusal) -> Miss {
        Miss::Refused(refusal)
    }
}

impl From<Interrupted> for Miss {
    fn from(_: Interrupted) -> Miss {
        Miss::Interrupted
    }
}

impl Refusal {
    pub fn exception(self, fault: PageFault) -> Exception {
        const SEGV_MAPERR: i32 = 1;
        const SEGV_ACCERR: i32 = 2;
        const PAGE_FAULT_VECTOR: u64 = 14;
        const FROM_USER_MODE: u64 = 1 << 2;

        let (signal, code) = match self {
            Refusal::Unmapped => (libc::SIGSEGV, SEGV_MAPERR),
            Refusal::Forbidden => (libc::SIGSEGV, SEGV_ACCERR),
            Refusal::BeyondFile => (libc::SIGBUS, libc::BUS_ADRERR),
        };
        let write = u64::from(fault.access == Access::Write) << 1;
        let error_code = FROM_USER_MODE | write | u64::from(fault.fetch) << 4;
        Exception { signal, code, addr: fault.addr, trap_number: PAGE_FAULT_VECTOR, error_code }
    }
}

impl Guest {
    /// Serves a fault of the guest's own code.
    pub fn on_fault(&mut self, registers: &Registers, fault: PageFault) -> Result<(), Miss> {
        self.last_fault = fault.addr;
        self.tighten_grip();
        self.sample_fault(registers);
        self.is_spinning = self.looks_like_spinning(registers);
        let served = self.serve(registers, fault);
        self.is_spinning = false;
        self.loosen_grip();
        served
    }

    fn serve(&mut self, registers: &Registers, fault: PageFault) -> Result<(), Miss> {
        let region = self.region_allowing(fault.addr, fault.access, fault.fetch)?;
        self.speculate_on_block(fault, region);
        let plan = self.plan_fault(registers, fault, region);
        let began = self.node.now();
        let pins = self.fault_in(fault, region, &plan, Patience::UntilWanted)?;
        if let Some(meter) = self.node.placer.meter.as_ref().filter(|_| plan.copies_table) {
            meter.on_table_copy(self.node.now().since(began));
        }
        self.hold(pins, plan.need);
        Ok(())
    }

    /// Makes the access possible, for as long as the result is kept.
    pub fn fault_in(
        &mut self,
        fault: PageFault,
        region: Region,
        plan: &FaultPlan,
        patience: Patience,
    ) -> Result<Pins, Miss> {
        let pins = self.pin_filled(&[plan.need], patience)?;
        if let (Some(undo), Access::Write) = (&mut self.undo, fault.access) {
            undo.before_store(self.node, fault.addr.page(), region);
        }
        self.fetch_further(plan, pins.were_unpopulated);
        Ok(pins)
    }

    pub fn region_allowing(
        &self,
        addr: Addr,
        access: Access,
        fetch: bool,
    ) -> Result<Region, Refusal> {
        let allows = |region: &Region| {
            region.mapping.prot.allows(access) && (!fetch || region.mapping.prot.covers(Prot::EXEC))
        };
        // Cached rights may be out of date only by being too few.
        if let Some(region) = self.node.cached_mappings.region(addr).filter(allows) {
            return Ok(region);
        }
        Some(self.ask_rights(addr).ok_or(Refusal::Unmapped)?)
            .filter(allows)
            .ok_or(Refusal::Forbidden)
    }
}
