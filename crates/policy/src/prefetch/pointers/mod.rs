//! A thread that goes through a list of records, and misses at what each of them points to.
//!
//! The one that collects a pool's results does so, and finds each in another worker's heap. Running
//! ahead seldom gets as far as the next, since the way there depends on what is missing. But the word that
//! led to a miss, its *source*, can mostly be found by a [`search`].
//! **Once a miss has its source just after the last one's, the pointers that follow are fetched
//! too**, twice as many each time that the thread has got through them.
//!
//! A worker that takes every *n*th record finds its sources a fixed step apart. It gets only those tasks' input.

mod search;
#[cfg(test)]
mod tests;

pub use search::Trails;
use tessellate_types::{Addr, Extent, PAGE_SIZE, Page, Registers};

const WORD: u64 = 8;
pub const PAGE_WORDS: usize = (PAGE_SIZE / WORD) as usize;
const LISTS: usize = 4;
/// It takes so many more misses to tell whether a first source was in a list.
const TRIAL_MISSES: u8 = 3;
/// The next source may be any of so many after those that were fetched.
const SPARE_POINTERS: usize = 2;
/// In pages that are asked for.
const FIRST_WINDOW: usize = 4;
const LARGEST_WINDOW: usize = 256;
/// The results of one worker share pages, so most records point to nothing new.
const MOST_SCANNED_PAGES: u64 = 128;
/// A target that begins so near the end of its page may well go on in the next.
const LIKELY_LEN: u64 = 512;
/// In tasks, any of which another worker may yet steal.
const LARGEST_STEPPED_WINDOW: usize = 16;
/// A thousand records of 64 bytes.
const LONGEST_STEP_PAGES: u64 = 16;

/// The guest's memory, as far as it can be read without waiting.
pub trait Words {
    fn read(&mut self, page: Page) -> Option<[u64; PAGE_WORDS]>;
    /// Whether it is in the same mapping as the miss.
    fn may_fetch(&self, addr: Addr) -> bool;
    /// Whether it may be fetched, and the thread would wait for it.
    fn is_away(&mut self, page: Page) -> bool;
}

/// One thread's lists, with the latest first.
#[derive(Default)]
pub struct Pointers {
    lists: [List; LISTS],
    /// An instruction whose source has been found, and how many more are to be searched for.
    trial: (Addr, u8),
}

#[derive(Clone, Copy, Default)]
struct List {
    instruction: Addr,
    source: Addr,
    /// The first pointer that has not been fetched, and the last that may be the next source.
    next: Addr,
    reach: Addr,
    window: usize,
    /// From the source before this one, unless the thread uses all that lie between.
    step: u64,
    is_stepped: bool,
    /// Where the spare pointers lead.
    expected: [Option<Page>; SPARE_POINTERS],
}

#[derive(Default)]
pub struct Foreseen {
    pub source: Option<Addr>,
    /// The miss went on with a list.
    pub is_confirmed: bool,
    /// More of the list, which could not be read.
    pub records: Vec<Page>,
    pub targets: Vec<Page>,
    /// In place of those: the blocks that the thread's next tasks will read.
    pub inputs: Vec<Addr>,
}

impl Pointers {
    /// Whether this miss may well go on with a list.
    pub fn expects(&mut self, instruction: Addr, page: Page) -> bool {
        let is_on_trial = self.trial.0 == instruction && self.trial.1 > 0;
        self.trial.1 -= u8::from(is_on_trial);
        is_on_trial || self.lists.iter().any(|it| it.expected.contains(&Some(page)))
    }

    pub fn begin_trial(&mut self, instruction: Addr) {
        self.trial = (instruction, TRIAL_MISSES);
    }

    /// The thread is waiting to use `target`. `trails` are searched if it has no better clue.
    pub fn follow(
        &mut self,
        registers: &Registers,
        target: Addr,
        trails: &[Extent],
        memory: &mut impl Words,
    ) -> Foreseen {
        let instruction = Addr(registers.rip);
        let last = self.lists.iter().position(|it| it.instruction == instruction);
        let onwards = last
            .into_iter()
            .flat_map(|it| (self.lists[it].source.page().0..).take(LONGEST_STEP_PAGES as usize));
        let clues = self.lists.iter().map(|it| it.next.page()).chain(onwards.map(Page)).collect();
        let source = search::find_source(registers, target, clues, trails, memory);
        let found = source.map(|source| self.go_on(instruction, source, last, memory));
        Foreseen { source, ..found.unwrap_or_default() }
    }

    /// `last` is the list that the instruction was in before.
    fn go_on(
        &mut self,
        instruction: Addr,
        source: Addr,
        last: Option<usize>,
        memory: &mut impl Words,
    ) -> Foreseen {
        let known = self.lists.iter().position(|it| it.source < source && source <= it.reach);
        self.lists[..=known.or(last).unwrap_or(LISTS - 1)].rotate_right(1);
        let list = &mut self.lists[0];
        let (window, step) = match (known, last) {
            (Some(_), _) => ((2 * list.window).clamp(FIRST_WINDOW, LARGEST_WINDOW), 0),
            (None, None) => (0, 0),
            (None, Some(_)) => {
                if let Some(found) = list.step_to(source, memory) {
                    return found;
                }
                // Each task may have a short list of its own.
                let window = if list.is_stepped { 0 } else { list.window / 2 };
                (window, source.0.saturating_sub(list.source.0))
            }
        };
        *list = List {
            instruction,
            source,
            next: source,
            reach: source,
            window,
            step,
            ..List::default()
        };
        Foreseen { is_confirmed: known.is_some(), ..list.scan(memory) }
    }
}

impl List {
    /// If `source` is a few steps on. Those whose targets were here already caused no miss.
    fn step_to(&mut self, source: Addr, memory: &mut impl Words) -> Option<Foreseen> {
        let gap = source.0.checked_sub(self.source.0)?;
        let (step, longer) = (gap.min(self.step), gap.max(self.step));
        let fetched = if self.is_stepped { self.window } else { 0 };
        let is_near = longer.checked_div(step)? <= (fetched + FIRST_WINDOW) as u64;
        if !is_near || !longer.is_multiple_of(step) || step > LONGEST_STEP_PAGES * PAGE_SIZE {
            return None;
        }
        let window = (2 * fetched).clamp(FIRST_WINDOW, LARGEST_STEPPED_WINDOW);
        let next = source + (window as u64 + 1) * step;
        let instruction = self.instruction;
        *self =
            List { instruction, source, next, window, step, is_stepped: true, ..List::default() };
        let mut found = Foreseen { is_confirmed: true, ..Foreseen::default() };
        // The records of the next window are asked for now, so that they can be read then.
        for (nth, at) in (1..=2 * window as u64).map(|nth| source + nth * step).enumerate() {
            let Some(words) = memory.read(at.page()) else {
                found.records.extend(memory.is_away(at.page()).then_some(at.page()));
                continue;
            };
            let target = Addr(words[(at.offset_in_page() / WORD) as usize]);
            match nth.checked_sub(window) {
                None => found.inputs.extend(memory.may_fetch(target).then_some(target)),
                Some(spare @ ..SPARE_POINTERS) => self.expected[spare] = Some(target.page()),
                Some(_) => {}
            }
        }
        Some(found)
    }

    fn scan(&mut self, memory: &mut impl Words) -> Foreseen {
        let (mut found, first) = (Foreseen::default(), self.source.page());
        let pages = MOST_SCANNED_PAGES.min(self.window as u64 + 1);
        let mut tails = Vec::new();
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
                    let tail = (value + LIKELY_LEN).page();
                    if found.targets.len() <= self.window
                        && tail != value.page()
                        && memory.is_away(tail)
                    {
                        tails.push(tail);
                    }
                    if found.targets.len() == self.window + SPARE_POINTERS {
                        break 'pages;
                    }
                }
            }
        }
        self.expected = std::array::from_fn(|nth| found.targets.get(self.window + nth).copied());
        found.targets.truncate(self.window);
        found.targets.extend(tails);
        found
    }
}

/// Each word's address, and its value.
fn placed(page: Page, words: &[u64; PAGE_WORDS]) -> impl Iterator<Item = (Addr, Addr)> {
    (0..).zip(words).map(move |(nth, &value)| (page.addr() + nth * WORD, Addr(value)))
}
