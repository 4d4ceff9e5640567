//! Progress for an instruction that needs several pages at once.
//!
//! Served one fault at a time, such an instruction can lose each page while it waits for the next,
//! for ever. So a thread that keeps faulting with the same registers pins every page that it has
//! faulted on, runs that one instruction, and lets go.

use smallvec::SmallVec;
use tessellate_protocol::coherence::{Need, PinSet};
use tessellate_sys::{Cause, PageFault, Trap, Vcpu, Window};
use tessellate_types::{Access, Page, Registers, Span};

use crate::mailbox::Mailbox;

/// An unlucky instruction faults this often even when nobody is fighting it for its pages.
const TOLERATED_FAULTS: u32 = 4;
/// Code, source and destination can each straddle two pages. A gather may touch more, but keeps
/// what it has done so far.
const MOST_PAGES: usize = 8;

#[derive(Default)]
pub struct Stall {
    registers: Registers,
    faults: u32,
    has_straddled: bool,
    /// Oldest first.
    pages: Vec<(Page, Access)>,
    /// Of split pages.
    parts: Vec<(Page, Access)>,
}

impl Stall {
    pub fn on_fault(&mut self, registers: &Registers, fault: PageFault) {
        if self.registers != *registers {
            self.registers = *registers;
            self.reset();
        }
        self.faults += 1;
        self.has_straddled |= fault.cause == Cause::Straddles;
        let entry = (fault.addr.page(), fault.access);
        // A page may be split or joined meanwhile, and only the latest news of it counts.
        if let Cause::Parts { len } = fault.cause {
            self.pages.retain(|(page, _)| *page != entry.0);
            for (extent, parts) in Span::at(fault.addr, len.into()).parts() {
                self.parts.extend(parts.slots().map(|slot| (extent.page(slot), fault.access)));
            }
            self.parts.sort_unstable();
            return self.parts.dedup();
        }
        self.parts.retain(|(part, _)| part.extent().split_page() != Some(entry.0));
        if !self.pages.contains(&entry) {
            if self.pages.len() == MOST_PAGES {
                self.pages.remove(0);
            }
            self.pages.push(entry);
        }
    }

    pub fn is_stuck(&self) -> bool {
        self.faults > TOLERATED_FAULTS
    }

    /// Whether nothing has changed since the thread's last fault.
    pub fn is_repeat(&self, registers: &Registers) -> bool {
        self.registers == *registers
    }

    pub fn has_straddled(&self) -> bool {
        self.has_straddled
    }

    pub fn needs(&self) -> SmallVec<[Need; 2]> {
        PinSet::needs(self.pages().into_iter().map(|(page, access)| (page, access.into())))
    }

    pub fn pages(&self) -> Vec<(Page, Access)> {
        [&self.pages[..], &self.parts].concat()
    }

    pub fn reset(&mut self) {
        (self.faults, self.has_straddled) = (0, false);
        self.pages.clear();
        self.parts.clear();
    }
}

/// For a thread that has pinned what its instruction needs. It keeps trying, or a kick or a recall's
/// interrupt could always come just ahead of the instruction.
pub fn step_once(
    mailbox: &Mailbox,
    vcpu: &mut Vcpu,
    window: &Window,
    registers: &mut Registers,
    has_lease: impl Fn() -> bool,
) -> Trap {
    let before = *registers;
    let mut trap = vcpu.step(window, registers);
    while (trap == Trap::Interrupted || trap == Trap::Kicked && *registers == before)
        && !mailbox.status.is_wanted()
        && has_lease()
    {
        mailbox.admission().take_interrupt();
        trap = vcpu.step(window, registers);
    }
    trap
}
