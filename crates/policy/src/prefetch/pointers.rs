//! A thread that goes through a list of records, and misses at what each of them points to.
//!
//! The one that collects a pool's results does so, and finds each in another worker's heap. Running
//! ahead seldom gets as far as the next, since the way there depends on what is missing. But the word that
//! led to a miss, its *source*, can mostly be found near something that the thread's registers or stack
//! point to. **Once a miss has its source just after the last one's, the pointers that follow are fetched
//! too**, twice as many each time that the thread has got through them.

use std::collections::VecDeque;

use tessellate_types::{Addr, PAGE_SIZE, Page, Registers, USER_SPACE};

const WORD: u64 = 8;
pub const PAGE_WORDS: usize = (PAGE_SIZE / WORD) as usize;
/// A record that is out of the registers has often been left on the stack by an earlier call.
const STACK_REACH: u64 = 512;
const MOST_SEARCHED_PAGES: usize = 48;
const REMEMBERED_MISSES: usize = 4;
const LISTS: usize = 4;
/// The next source may be any of so many after those that were fetched.
const SPARE_POINTERS: usize = 2;
/// In pages that are asked for.
const FIRST_WINDOW: usize = 4;
const LARGEST_WINDOW: usize = 256;
/// The results of one worker share pages, so most records point to nothing new.
const MOST_SCANNED_PAGES: u64 = 128;

/// The guest's memory, as far as it can be read without waiting.
pub trait Words {
    fn read(&mut self, page: Page) -> Option<[u64; PAGE_WORDS]>;
    /// Whether the thread would wait for the page, which is in the same mapping as the one that it missed.
    fn is_away(&mut self, page: Page) -> bool;
}

/// One thread's lists, with the latest first.
#[derive(Default)]
pub struct Pointers {
    lists: [List; LISTS],
    missed: VecDeque<Page>,
}

#[derive(Clone, Copy, Default)]
struct List {
    instruction: Addr,
    source: Addr,
    /// The first pointer that has not been fetched, and the last that may be the next source.
    next: Addr,
    reach: Addr,
    window: usize,
    /// Where the spare pointers lead.
    expected: [Option<Page>; SPARE_POINTERS],
}

#[derive(Default)]
pub struct Foreseen {
    /// The miss went on with a list.
    pub is_confirmed: bool,
    /// More of the list, which could not be read.
    pub records: Vec<Page>,
    pub targets: Vec<Page>,
}

impl Pointers {
    pub fn on_miss(&mut self, page: Page) {
        self.missed.truncate(REMEMBERED_MISSES - 1);
        self.missed.push_front(page);
    }

    /// Whether a miss there would go on with a list.
    pub fn expects(&self, page: Page) -> bool {
        self.lists.iter().any(|it| it.expected.contains(&Some(page)))
    }

    /// The thread is waiting to use `target`.
    pub fn follow(
        &mut self,
        registers: &Registers,
        target: Addr,
        memory: &mut impl Words,
    ) -> Foreseen {
        let instruction = Addr(registers.rip);
        let Some(source) = self.find_source(registers, target, memory) else {
            return Foreseen::default();
        };
        let known = self.lists.iter().position(|it| it.source < source && source <= it.reach);
        // Each task may have a short list of its own.
        let last = self.lists.iter().position(|it| it.instruction == instruction);
        let window = match known {
            Some(index) => (2 * self.lists[index].window).clamp(FIRST_WINDOW, LARGEST_WINDOW),
            None => last.map_or(0, |index| self.lists[index].window / 2),
        };
        self.lists[..=known.or(last).unwrap_or(LISTS - 1)].rotate_right(1);
        self.lists[0] =
            List { instruction, source, next: source, reach: source, window, ..List::default() };
        Foreseen { is_confirmed: known.is_some(), ..self.lists[0].scan(memory) }
    }

    /// Of the words that point to `target` or a little before it, the one that is nearest.
    fn find_source(
        &self,
        registers: &Registers,
        target: Addr,
        memory: &mut impl Words,
    ) -> Option<Addr> {
        let stack = Addr(registers.rsp.saturating_sub(STACK_REACH))
            ..Addr(registers.rsp.saturating_add(STACK_REACH));
        let stack_pages = stack.start.page().0..=stack.end.page().0;
        let mut clues = Vec::from_iter(self.lists.iter().map(|it| it.next.page()));
        clues.extend(registers.general().map(|it| Addr(it).page()));
        clues.extend(&self.missed);
        for page in stack_pages.clone().map(Page) {
            let words = memory.read(page);
            let near =
                words.iter().flat_map(|it| placed(page, it)).filter(|it| stack.contains(&it.0));
            clues.extend(near.map(|(_, value)| value.page()));
        }

        let (mut tried, mut searched) = (Vec::from_iter(stack_pages.map(Page)), 0);
        let mut best = (PAGE_SIZE, None);
        let is_address = |it: &Page| USER_SPACE.contains(it.addr());
        for page in clues.into_iter().filter(is_address).flat_map(|it| [it, Page(it.0 + 1)]) {
            if best.0 == 0 || searched == MOST_SEARCHED_PAGES {
                break;
            }
            if tried.contains(&page) {
                continue;
            }
            tried.push(page);
            let Some(words) = memory.read(page) else { continue };
            searched += 1;
            for (at, value) in placed(page, &words) {
                if target.0.wrapping_sub(value.0) < best.0 {
                    best = (target.0 - value.0, Some(at));
                }
            }
        }
        best.1
    }
}

impl List {
    fn scan(&mut self, memory: &mut impl Words) -> Foreseen {
        let (mut found, first) = (Foreseen::default(), self.source.page());
        let pages = MOST_SCANNED_PAGES.min(self.window as u64 + 1);
        'pages: for page in (first.0..=first.0 + pages).map(Page) {
            let Some(words) = memory.read(page) else {
                found.records.extend((self.window > 0 && memory.is_away(page)).then_some(page));
                self.reach = page.span().end;
                continue;
            };
            for (at, value) in placed(page, &words).filter(|it| it.0 > self.source) {
                self.reach = at;
                if memory.is_away(value.page()) && !found.targets.contains(&value.page()) {
                    if found.targets.len() <= self.window && found.records.is_empty() {
                        self.next = at;
                    }
                    found.targets.push(value.page());
                    if found.targets.len() == self.window + SPARE_POINTERS {
                        break 'pages;
                    }
                }
            }
        }
        self.expected = std::array::from_fn(|nth| found.targets.get(self.window + nth).copied());
        found.targets.truncate(self.window);
        found
    }
}

/// Each word's address, and its value.
fn placed(page: Page, words: &[u64; PAGE_WORDS]) -> impl Iterator<Item = (Addr, Addr)> {
    (0..).zip(words).map(move |(nth, &value)| (page.addr() + nth * WORD, Addr(value)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const RECORDS: Addr = Addr(1 << 30);
    const RECORD: u64 = 160;
    const TASKS: u64 = 20_000;
    const WORKERS: u64 = 1000;

    /// Four results fill a page of their worker's heap.
    fn result(task: u64) -> Addr {
        Addr((1 << 40) + ((task % WORKERS) << 28) + task / WORKERS * 1024)
    }

    /// Holds the pages of results that have come.
    #[derive(Default)]
    struct Node(BTreeSet<Page>);

    impl Words for Node {
        fn read(&mut self, page: Page) -> Option<[u64; PAGE_WORDS]> {
            let start = page.addr().0.checked_sub(RECORDS.0).filter(|&it| it < TASKS * RECORD)?;
            Some(std::array::from_fn(|nth| match start + nth as u64 * WORD {
                at if at % RECORD == 32 && at < TASKS * RECORD => result(at / RECORD).0,
                _ => u64::MAX,
            }))
        }

        fn is_away(&mut self, page: Page) -> bool {
            (1 << 40..1 << 41).contains(&page.addr().0) && !self.0.contains(&page)
        }
    }

    /// Returns how many pages are missed, and how many come.
    fn collect(tasks: impl Iterator<Item = u64>) -> (usize, usize) {
        let (mut pointers, mut node, mut misses) = (Pointers::default(), Node::default(), 0);
        for task in tasks {
            if node.0.insert(result(task).page()) {
                let record = RECORDS.0 + task * RECORD;
                let registers = Registers {
                    rip: 1,
                    rsp: u64::MAX,
                    rax: u64::MAX,
                    rbx: record,
                    ..Registers::default()
                };
                let found = pointers.follow(&registers, result(task) + 8, &mut node);
                node.0.extend(found.targets);
                misses += 1;
            }
        }
        (misses, node.0.len())
    }

    #[test]
    fn the_results_of_a_thousand_workers_take_a_few_misses() {
        let (misses, pages) = collect(0..TASKS);
        assert!(misses < 30 && pages == 5000, "{misses} misses for {pages} pages");
    }

    #[test]
    fn a_thread_that_uses_one_record_in_many_fetches_no_others() {
        let (misses, pages) = collect((0..TASKS).step_by(33));
        assert_eq!(misses, pages);
    }
}
