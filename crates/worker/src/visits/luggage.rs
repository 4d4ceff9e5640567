//! Which pages a thread lends: its stack and variables, and what its visits have lacked before.

use tessellate_types::{Addr, PAGE_SIZE, Page, Registers, Span};

/// How far below and above the stack pointer, and the thread's variables, any section reaches.
const STACK: [u64; 2] = [256, 256];
const VARIABLES: [u64; 2] = [128, 0x320];
/// Pages this close to either are the thread's own.
const OWN: u64 = 16 << 10;
const MOST_PAGES: usize = 72;
const MOST_PLACES: usize = 8;
/// A page is left behind once so many visits in a row have not used it.
const MOST_UNUSED: u8 = 8;
/// With more than this, it is left at once. Such a buffer may be a new one each time.
const LIGHT: usize = 8;

#[derive(Default)]
pub struct Luggage {
    /// For each instruction and stack pointer that it has missed with, the latest last.
    places: Vec<([u64; 2], Vec<Item>)>,
}

struct Item {
    page: Page,
    visits_left: u8,
}

impl Luggage {
    /// Comes before the other methods, for each miss.
    pub fn begin(&mut self, &Registers { rip, rsp, .. }: &Registers) {
        let known = self.places.iter().position(|(place, _)| *place == [rip, rsp]);
        let place = known.map_or(([rip, rsp], Vec::new()), |index| self.places.remove(index));
        if self.places.len() == MOST_PLACES {
            self.places.remove(0);
        }
        self.places.push(place);
    }

    pub fn pages(&mut self, registers: &Registers) -> Vec<Page> {
        let ends = |at: u64, [below, above]: [u64; 2]| {
            [at.saturating_sub(below), at.saturating_add(above)]
                .map(|it| Addr(it % (1 << 47)).page())
        };
        let usual = [ends(registers.rsp, STACK), ends(registers.fs_base, VARIABLES)];
        usual.into_iter().flatten().chain(self.items().iter().map(|it| it.page)).collect()
    }

    /// Returns false if it was there already, or there is no room.
    pub fn add(&mut self, page: Page) -> bool {
        let items = self.items();
        let is_new = items.len() < MOST_PAGES && items.iter().all(|it| it.page != page);
        items.extend(is_new.then_some(Item { page, visits_left: 1 }));
        is_new
    }

    pub fn on_visit(&mut self, was_used: impl Fn(Page) -> bool) {
        let patience = if self.items().len() > LIGHT { 1 } else { MOST_UNUSED };
        self.items().retain_mut(|it| {
            it.visits_left = if was_used(it.page) { patience } else { it.visits_left - 1 };
            it.visits_left > 0
        });
    }

    fn items(&mut self) -> &mut Vec<Item> {
        &mut self.places.last_mut().expect("a miss has begun").1
    }
}

pub fn is_own(registers: &Registers, addr: Addr) -> bool {
    addr.0.abs_diff(registers.rsp) < OWN || registers.fs_base.wrapping_sub(addr.0) < OWN
}

/// The pages of `span`, and so many more.
pub fn pages_from(span: Span, more: u64) -> impl Iterator<Item = Page> {
    (span.start.page().0..span.end.0.div_ceil(PAGE_SIZE) + more).map(Page)
}
