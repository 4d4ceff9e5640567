//! What a thread learns from its own delegations.

use std::time::Duration;

use tessellate_types::{Access, Addr, JobTime, Page, Registers, Update};

use super::Bill;

const PLACES: usize = 8;
/// A trap is timed once in this many.
const TRAPS_PER_PROBE: u32 = 64;
const TRAPS_PER_TAB: u32 = 16;
const LONGEST_HANDLING: Duration = Duration::from_micros(20);
/// In traps.
const MOST_WORK: u32 = 16;

/// Where the thread has lately stored, and what it left there.
#[derive(Default)]
pub struct Habits {
    places: [Place; PLACES],
    next: usize,
}

#[derive(Clone, Copy, Default)]
struct Place {
    addr: Addr,
    left: u64,
    /// How many accesses in a row have found that.
    undisturbed: u8,
}

impl Habits {
    pub fn on_delegation(&mut self, addr: Addr, update: Update, found: u64) {
        let left = update.result(found);
        if let Some(place) = self.places.iter_mut().find(|place| place.addr == addr) {
            let undisturbed = u8::from(found == place.left) * place.undisturbed.saturating_add(1);
            *place = Place { addr, left, undisturbed };
        } else if update.access() == Access::Write {
            self.places[self.next] = Place { addr, left, undisturbed: 0 };
            self.next = (self.next + 1) % PLACES;
        }
    }

    /// Whether only this thread seems to write there, so that its node should keep the word.
    pub fn is_own(&self, addr: Addr) -> bool {
        self.places.iter().any(|place| place.addr == addr && place.undisturbed >= 2)
    }
}

/// How long the kernel takes to deliver a fault and return from it.
///
/// That grows several times over when other threads trap too, so the time between traps says
/// little about how much work was done in it. Now and then a fault is left unserved, so that it
/// comes again with no work between.
#[derive(Default)]
pub struct TrapCost {
    usual: Duration,
    traps: u32,
    last_ended: JobTime,
    probe: Option<(JobTime, Registers)>,
}

impl TrapCost {
    /// Returns whether this trap is to be left unserved.
    pub fn on_trap(&mut self, registers: &Registers, now: JobTime) -> bool {
        if let Some((left_at, _)) = self.probe.take().filter(|(_, then)| then == registers) {
            let took = now.since(left_at);
            self.usual = match self.usual {
                Duration::ZERO => took.min(Duration::from_micros(10)),
                // The thread may have lost its core meanwhile.
                usual => (usual * 3 + took.min(usual * 3)) / 4,
            };
        }
        self.traps = (self.traps + 1) % TRAPS_PER_PROBE;
        self.probe = (self.traps == 1).then_some((now, *registers));
        self.probe.is_some()
    }

    /// The runtime had the thread from `began` to `ended`. Time that it may have spent waiting for
    /// a core is left out, as far as that can be told.
    pub fn bill(&mut self, began: JobTime, wait: Duration, ended: JobTime) -> Bill {
        let away = began.since(std::mem::replace(&mut self.last_ended, ended));
        let trap = self.usual + ended.since(began).saturating_sub(wait).min(LONGEST_HANDLING);
        Bill { work: away.saturating_sub(self.usual).min(trap * MOST_WORK), trap, wait }
    }
}

/// A thread's leave to go on with words that are on its node, without asking the page's account
/// each time: all the node's threads would queue for that.
#[derive(Default)]
pub struct Tab {
    page: Option<Page>,
    traps: u32,
    accesses: u32,
    bill: Bill,
}

impl Tab {
    pub fn open(&mut self, page: Page) {
        self.page = Some(page);
    }

    pub fn is_open(&self, page: Page) -> bool {
        self.page == Some(page)
    }

    /// If it is time to pay, closes the tab and returns its total and its count of accesses.
    pub fn add(&mut self, page: Page, bill: Bill, accesses: u32) -> Option<(Bill, u32)> {
        self.bill.work += bill.work;
        self.bill.trap += bill.trap;
        self.bill.wait += bill.wait;
        (self.traps, self.accesses) = (self.traps + 1, self.accesses + accesses);
        let is_routine = self.is_open(page) && accesses > 0 && bill.wait.is_zero();
        let due = (!is_routine || self.traps == TRAPS_PER_TAB).then(|| std::mem::take(self));
        due.map(|tab| (tab.bill, tab.accesses))
    }
}

#[cfg(test)]
mod tests {
    use tessellate_types::Change;

    use super::*;

    #[test]
    fn a_word_is_a_threads_own_while_nobody_else_changes_it() {
        let (mut habits, add) = (Habits::default(), Update { bytes: 8, change: Change::Add(1) });
        for round in 0..3 {
            habits.on_delegation(Addr(8), add, round);
            habits.on_delegation(Addr(16), add, 2 * round);
            habits.on_delegation(Addr(24), Update { change: Change::Keep, ..add }, 0);
        }
        assert_eq!([8, 16, 24].map(|addr| habits.is_own(Addr(addr))), [true, false, false]);
        habits.on_delegation(Addr(8), add, 9);
        assert!(!habits.is_own(Addr(8)));
    }
}
