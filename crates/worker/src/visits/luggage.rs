//! Which pages a thread lends: its stack and variables, and what its visits have lacked before.
//!
//! All visits to a lock cross one link, so it sends only the lines that a section is likely to use.

use tessellate_types::{Addr, PAGE_SIZE, Page, Registers, Span, USER_SPACE};
use tessellate_visit::LINE;

/// How far below and above the stack pointer, and the thread's variables, any section reaches.
const STACK: [u64; 2] = [384, 512];
const VARIABLES: [u64; 2] = [128, 0x320];
/// What is sent with a byte that a visit ended for want of.
const NEARBY: [u64; 2] = [64, 128];
const RECORD: u64 = 256;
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
    places: Vec<([u64; 2], Place)>,
}

#[derive(Default)]
struct Place {
    items: Vec<Item>,
    /// The registers that have pointed to a record that it lacked, such as one to be put on a list.
    pointers: Vec<usize>,
}

struct Item {
    page: Page,
    lines: u64,
    visits_left: u8,
}

impl Luggage {
    /// Comes before the other methods, for each miss.
    pub fn begin(&mut self, &Registers { rip, rsp, .. }: &Registers) {
        let known = self.places.iter().position(|(place, _)| *place == [rip, rsp]);
        let place = known.map_or(([rip, rsp], Place::default()), |index| self.places.remove(index));
        if self.places.len() == MOST_PLACES {
            self.places.remove(0);
        }
        self.places.push(place);
    }

    /// Each with some of its lines. A page may come more than once.
    pub fn pages(&mut self, registers: &Registers) -> Vec<(Page, u64)> {
        let usual =
            lines_around(registers.rsp, STACK).chain(lines_around(registers.fs_base, VARIABLES));
        let Place { items, pointers } = self.place();
        let records =
            pointers.iter().flat_map(|&it| lines_around(registers.general()[it], [0, RECORD]));
        usual.chain(records).chain(items.iter().map(|it| (it.page, it.lines))).collect()
    }

    /// Returns false unless a register points to it, and that is news.
    pub fn add_record(&mut self, registers: &Registers, span: Span) -> bool {
        let (general, pointers) = (registers.general(), &mut self.place().pointers);
        let points = |&number: &usize| Span::at(Addr(general[number]), RECORD).covers(span);
        let pointer = (0..general.len()).find(points).filter(|_| !pointers.iter().any(points));
        pointers.extend(pointer);
        pointer.is_some()
    }

    /// Returns false if all of it was there already, or there is no room.
    pub fn add(&mut self, page: Page) -> bool {
        self.add_lines(page, u64::MAX)
    }

    pub fn add_around(&mut self, addr: Addr) {
        lines_around(addr.0, NEARBY).for_each(|(page, lines)| _ = self.add_lines(page, lines));
    }

    fn add_lines(&mut self, page: Page, lines: u64) -> bool {
        let items = self.items();
        if items.len() < MOST_PAGES && items.iter().all(|it| it.page != page) {
            items.push(Item { page, lines: 0, visits_left: 1 });
        }
        let item = items.iter_mut().find(|it| it.page == page && lines & !it.lines != 0);
        item.map(|it| it.lines |= lines).is_some()
    }

    pub fn on_visit(&mut self, was_used: impl Fn(Page) -> bool) {
        let patience = if self.items().len() > LIGHT { 1 } else { MOST_UNUSED };
        self.items().retain_mut(|it| {
            it.visits_left = if was_used(it.page) { patience } else { it.visits_left - 1 };
            it.visits_left > 0
        });
    }

    fn items(&mut self) -> &mut Vec<Item> {
        &mut self.place().items
    }

    fn place(&mut self) -> &mut Place {
        &mut self.places.last_mut().expect("a miss has begun").1
    }
}

fn lines_around(at: u64, [below, above]: [u64; 2]) -> impl Iterator<Item = (Page, u64)> {
    let span = Span::at(Addr(at.saturating_sub(below)), below + above).intersect(USER_SPACE);
    pages_from(span, 0).filter(move |_| !span.is_empty()).map(move |page| {
        let span = span.intersect(page.span());
        let [first, last] = [span.start, span.end - 1].map(|it| it.offset_in_page() / LINE as u64);
        (page, u64::MAX << first & u64::MAX >> (63 - last))
    })
}

pub fn is_own(registers: &Registers, addr: Addr) -> bool {
    addr.0.abs_diff(registers.rsp) < OWN || registers.fs_base.wrapping_sub(addr.0) < OWN
}

/// The pages of `span`, and so many more.
pub fn pages_from(span: Span, more: u64) -> impl Iterator<Item = Page> {
    (span.start.page().0..span.end.0.div_ceil(PAGE_SIZE) + more).map(Page)
}
