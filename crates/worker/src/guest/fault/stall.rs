//! Progress for an instruction that needs several pages at once.
//!
//! Served one fault at a time, such an instruction can lose each page while it waits for the next,
//! for ever. So a thread that keeps faulting with the same registers pins every page that it has
//! faulted on, runs that one instruction, and lets go.

use std::collections::BTreeMap;

use tessellate_policy::SHORTEST_HOLD;
use tessellate_policy::placement::has_pause;
use tessellate_protocol::coherence::{Goal, Need};
use tessellate_sys::{PageFault, Trap};
use tessellate_types::{Access, Addr, Page, PageSet, Registers};

use crate::guest::{Guest, Patience};

/// An unlucky instruction faults this often even when nobody is fighting it for its pages.
const TOLERATED_FAULTS: u32 = 4;
/// Code, source and destination can each straddle two pages. A gather may touch more, but keeps
/// what it has done so far.
const MOST_PAGES: usize = 8;

#[derive(Default)]
pub struct Stall {
    registers: Registers,
    faults: u32,
    /// Oldest first.
    pages: Vec<(Page, Access)>,
}

impl Stall {
    pub fn on_fault(&mut self, registers: &Registers, fault: PageFault) {
        if self.registers != *registers {
            self.registers = *registers;
            self.reset();
        }
        self.faults += 1;
        let entry = (fault.addr.page(), fault.access);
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

    fn reset(&mut self) {
        self.faults = 0;
        self.pages.clear();
    }
}

/// One need for each extent, in the order in which they must be pinned.
pub fn needs(pages: &[(Page, Access)]) -> Vec<Need> {
    let mut needs = BTreeMap::new();
    for &(page, access) in pages {
        let (extent, none) = (page.extent(), PageSet::EMPTY);
        let need = Need { extent, goal: Goal::Read, pages: none, want: none };
        let need = needs.entry(extent).or_insert(need);
        need.pages |= page.as_set();
        need.goal = need.goal.max(access.into());
    }
    needs.into_values().collect()
}

impl Guest {
    /// Nothing has changed since the thread's last fault, or it is next to a `pause`.
    pub fn looks_like_spinning(&self, registers: &Registers) -> bool {
        let mut code = [0; 48];
        let _ = self.node.window.try_read(Addr(registers.rip) - 24, &mut code);
        self.stall.registers == *registers || has_pause(&code)
    }

    pub fn force_one_instruction(&mut self, registers: &mut Registers) -> Trap {
        // If a page has been unmapped, the instruction finds that out for itself.
        let Ok(pins) = self.pin_filled(&needs(&self.stall.pages), Patience::UntilWanted) else {
            self.stall.reset();
            return Trap::Kicked;
        };
        let trap = self.vcpu.step(self.node.window, registers);
        if !matches!(trap, Trap::Fault(_)) {
            self.stall.reset();
            pins.hold(SHORTEST_HOLD);
        }
        trap
    }
}
