//! Which misses are served by lines, and how far to look ahead of them.
//!
//! A node [`Finder`] samples each instruction's scattered misses. The area that they cover becomes a *table*
//! if no node could copy it, or if it is written beside another table. A look ahead must also show that most
//! of the pages to come are absent and barely used, which is not so when threads append to bins.
//!
//! That only starts a trial: the [`Judge`] has lines lent for as long as they are measured to beat pages.
//! Every instruction in a table then borrows, unless its [`Gait`] shows that it streams.
//! A table that is strewn over many heaps has no area, and is known by its [`Readers`] instead.

mod judge;
mod readers;

use std::time::Duration;

pub use judge::{Judge, REPORT_EVERY, Report, Tally, Verdict};
pub use readers::{Filler, Finding, Readers};
use rustc_hash::FxHashMap;
use tessellate_types::{Access, Addr, JobTime, PAGE_SIZE, Span};

/// Their ends then miss a table's by 1% of it.
const SAMPLES: usize = 128;
/// Sharing in less is left to split pages and visits, unless it goes with a table, as an array of its locks does.
const SMALLEST: u64 = 16 << 20;
const SMALLEST_COMPANION: u64 = 128 << 10;
/// A reader's look must find so many. With a dozen for each wait, lines halved an overlapper's pace.
const FEWEST_PAGES: usize = 32;
const LINE: u64 = 64;
/// A gap of so many times the median ends an area. One in 65,000 does so by chance.
const WIDEST_GAP: u64 = 16;
/// So many more looks must speak for a table than against, where one against counts twice.
const VOTES: i8 = 2;
const MOST_DOUBT: i8 = 8;
/// A table is forgotten when no thread has borrowed from it for this long.
pub const LIFE: Duration = Duration::from_secs(3);
/// An instruction's evidence is forgotten after a pause of this long, such as when the job was gathered.
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// A thread that runs for longer between misses, and for longer than it waits, would lose more in translated code than lines saved it.
const LONGEST_RUN: Duration = Duration::from_millis(1);
/// No stream is fetched further ahead.
const LONGEST_STRIDE: u64 = 8 << 20;
/// A loop seldom has more instructions that miss.
const GAITS: usize = 16;
const MOST_CONVICTION: i8 = 3;
/// A list has room for so many times as many lines as the thread has been using from one.
const OPTIMISM: f32 = 6.;
/// A thread whose lists have been useless still tries a longer one this often.
const RETRY_EVERY: u32 = 32;
const RETRY_LINES: usize = 8;
/// The longer all lists are, the more of their lines two threads want at once, and each of those costs a
/// round trip. Beyond so many in a list, that outweighs the trips that its length saves.
pub const MISSES_PER_LIST: usize = 8;

#[derive(Default)]
pub struct Finder(FxHashMap<Addr, Sample>);

#[derive(Default)]
struct Sample {
    /// In order.
    lines: Vec<u64>,
    last: JobTime,
    /// Since when each of its samples has covered an area.
    since: Option<JobTime>,
    votes: i8,
}

/// An area that may be a table.
#[derive(Clone, Copy, Debug)]
pub struct Suspect {
    pub span: Span,
    pub age: Duration,
}

/// What a look ahead has found in a suspect.
#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    pub lines: usize,
    pub pages: usize,
    pub missing_pages: usize,
    pub is_written: bool,
}

impl Finder {
    /// For a miss that is far from the last of its instruction and thread. That thread's `last_wait` is no pause.
    pub fn on_leap(
        &mut self,
        instruction: Addr,
        addr: Addr,
        now: JobTime,
        last_wait: Duration,
    ) -> Option<Suspect> {
        let sample = self.0.entry(instruction).or_default();
        if now > std::mem::replace(&mut sample.last, now) + LONGEST_PAUSE + last_wait {
            *sample = Sample { last: now, ..Sample::default() };
        }
        if let Err(place) = sample.lines.binary_search(&(addr.0 / LINE)) {
            sample.lines.insert(place, addr.0 / LINE);
        }
        if sample.lines.len() < SAMPLES {
            return None;
        }
        let span = main_area(&std::mem::take(&mut sample.lines));
        sample.since = span.map(|_| sample.since.unwrap_or(now));
        Some(Suspect { span: span?, age: now.since(sample.since?) })
    }

    /// For the verdict on the instruction's last suspect. Returns whether that settles it.
    pub fn vote(&mut self, instruction: Addr, is_table: bool) -> bool {
        let votes = &mut self.0.entry(instruction).or_default().votes;
        *votes = (*votes + if is_table { 1 } else { -2 }).clamp(-MOST_DOUBT, VOTES);
        *votes == VOTES
    }
}

fn main_area(lines: &[u64]) -> Option<Span> {
    let mut gaps = Vec::from_iter(lines.windows(2).map(|pair| pair[1] - pair[0]));
    let widest = *gaps.select_nth_unstable(SAMPLES / 2).1 * WIDEST_GAP;
    let area = lines.chunk_by(|a, b| b - a <= widest).max_by_key(|area| area.len())?;
    let span = Span { start: Addr(area[0] * LINE), end: Addr((area.last()? + 1) * LINE) };
    (area.len() >= SAMPLES / 4 && span.len() >= SMALLEST_COMPANION)
        .then(|| Span { start: span.start.page_floor(), end: span.end.page_ceil() })
}

impl Suspect {
    /// `room` is the most bytes that the node could copy.
    pub fn is_worth_a_look(&self, room: u64, has_table: bool) -> bool {
        let len = self.span.len();
        has_table || len >= SMALLEST && len > room
    }

    /// If it was worth a look.
    pub fn is_table(&self, room: u64, outlook: Outlook) -> bool {
        (self.span.len() > room || outlook.is_written) && outlook.wastes_pages()
    }
}

impl Outlook {
    /// Only look-ups that come in long batches do. A list that is walked shows just its next block.
    pub fn suits_a_reader(self) -> bool {
        !self.is_written && self.pages >= FEWEST_PAGES && self.wastes_pages()
    }

    pub fn wastes_pages(self) -> bool {
        self.lines <= 4 * self.pages && 4 * self.missing_pages > self.pages
    }
}

/// For how long one thread runs between its misses.
#[derive(Default)]
pub struct Tempo {
    pub resumed: JobTime,
    missed: JobTime,
    /// Moving averages.
    run: Duration,
    wait: Duration,
}

impl Tempo {
    pub fn last_wait(&self) -> Duration {
        self.resumed.since(self.missed)
    }

    /// Returns whether its misses are frequent enough to count towards a table.
    pub fn on_miss(&mut self, now: JobTime) -> bool {
        self.run = (7 * self.run + now.since(self.resumed).min(LONGEST_PAUSE)) / 8;
        self.wait = (7 * self.wait + self.last_wait().min(LONGEST_PAUSE)) / 8;
        self.missed = now;
        self.run < LONGEST_RUN.max(self.wait)
    }
}

/// How one thread's instructions move from miss to miss. The latest is first.
#[derive(Default)]
pub struct Gaits([Gait; GAITS]);

#[derive(Clone, Copy, Default)]
pub struct Gait {
    instruction: Addr,
    pub last: Addr,
    /// Positive if it has mostly leapt, and negative if it has mostly gone on to a page nearby.
    conviction: i8,
    pub has_leapt: bool,
    went_down: bool,
    /// How the last look ahead from here saw the missed line used.
    pub access: Option<Access>,
}

impl Gaits {
    /// `table` is the one that the address is in.
    pub fn on_miss(&mut self, instruction: Addr, addr: Addr, table: Option<Span>) -> Gait {
        let known = self.0.iter().position(|it| it.instruction == instruction);
        self.0[..=known.unwrap_or(GAITS - 1)].rotate_right(1);
        let gait = &mut self.0[0];
        if known.is_none() {
            *gait = Gait { instruction, last: addr, ..Gait::default() };
        }
        let stride = table.map_or(LONGEST_STRIDE, |it| LONGEST_STRIDE.min(it.len() / 32));
        let (distance, goes_down) = (addr.0.abs_diff(gait.last.0), addr < gait.last);
        // A stream seldom turns round.
        gait.has_leapt =
            distance > if goes_down == gait.went_down { stride } else { 2 * PAGE_SIZE };
        if addr.page() != gait.last.page() {
            gait.went_down = goes_down;
            let conviction = gait.conviction + if gait.has_leapt { 1 } else { -1 };
            gait.conviction = conviction.clamp(-MOST_CONVICTION, MOST_CONVICTION);
        }
        gait.last = addr;
        *gait
    }

    pub fn latest(&mut self) -> &mut Gait {
        &mut self.0[0]
    }
}

impl Gait {
    /// `has_borrowed` says whether the instruction has, in any thread.
    pub fn is_scattered(&self, has_borrowed: bool) -> bool {
        self.conviction >= if has_borrowed { 0 } else { 1 }
    }
}

/// How many lines one thread lists.
pub struct Reach {
    /// A moving average, without the line that was missed.
    used: f32,
    /// And of the lines that were listed and yet missed.
    missed: f32,
    looks: u32,
}

impl Default for Reach {
    fn default() -> Reach {
        Reach { used: 4., missed: 0., looks: 0 }
    }
}

impl Reach {
    /// `used` counts the lines of the last list, but for its first, that the thread went on to use.
    pub fn next(&mut self, used: usize, missed: usize, most: usize) -> usize {
        self.used += (used as f32 - self.used) / 4.;
        self.missed += (missed as f32 - self.missed) / 4.;
        self.looks = self.looks.wrapping_add(1);
        let least = if self.looks.is_multiple_of(RETRY_EVERY) { RETRY_LINES } else { 1 };
        let factor = OPTIMISM.min(MISSES_PER_LIST as f32 / self.missed);
        (1 + ((self.used + self.missed) * factor) as usize).clamp(least, most)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: Span = Span { start: Addr(1 << 40), end: Addr((1 << 40) + (1 << 30)) };
    const SPARSE: Outlook = Outlook { lines: 64, pages: 64, missing_pages: 48, is_written: false };

    fn scattered(nth: u64) -> Addr {
        TABLE.start + (nth.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 34)
    }

    /// The last of those that a miss in each millisecond raises. One miss in eight is far from the table.
    fn suspect_after(milliseconds: u64) -> Suspect {
        let mut finder = Finder::default();
        let suspects = (0..milliseconds).filter_map(|nth| {
            let addr = if nth % 8 == 0 { Addr(nth << 20) } else { scattered(nth) };
            finder.on_leap(Addr(1), addr, JobTime(nth * 1_000_000), Duration::ZERO)
        });
        *Vec::from_iter(suspects).last().unwrap()
    }

    #[test]
    fn an_area_is_a_table_if_it_is_too_large_and_its_pages_are_of_little_use() {
        let (young, old) = (suspect_after(300), suspect_after(3000));
        assert!(TABLE.covers(young.span) && young.span.len() > TABLE.len() / 10 * 9);
        let (small, large) = (TABLE.len() / 2, TABLE.len() * 2);
        let written = Outlook { is_written: true, ..SPARSE };
        assert!(young.is_worth_a_look(small, false) && young.is_table(small, SPARSE));
        assert!(!old.is_worth_a_look(large, false) && old.is_table(large, written));
        assert!(!old.is_table(large, SPARSE));
        assert_eq!([false, true].map(|it| young.is_worth_a_look(large, it)), [false, true]);
        assert!(!old.is_table(small, Outlook { missing_pages: 2, ..written }));
        assert!(!old.is_table(small, Outlook { pages: 4, missing_pages: 4, ..written }));
    }

    #[test]
    fn only_long_batches_of_loads_suit_a_reader() {
        let (short, walk) =
            (Outlook { pages: 16, ..SPARSE }, Outlook { lines: 1, pages: 1, ..SPARSE });
        let all = [SPARSE, short, walk, Outlook { is_written: true, ..SPARSE }];
        assert_eq!(all.map(Outlook::suits_a_reader), [true, false, false, false]);
    }

    #[test]
    fn a_borrower_that_begins_to_stream_takes_pages_even_when_it_changes_slice() {
        let mut gaits = Gaits::default();
        let mut borrows = |addr| gaits.on_miss(Addr(1), addr, Some(TABLE)).is_scattered(true);
        assert!((1..100).all(|nth| borrows(scattered(nth))));
        let mut slice = |nth| (0..9).filter(|page| borrows(scattered(nth) + page * 4096)).count();
        assert_eq!([slice(200), slice(201)], [4, 0]);
    }

    #[test]
    fn lists_grow_while_they_are_used_and_all_but_end_in_a_walk() {
        let mut reach = Reach::default();
        assert_eq!((0..10).fold(1, |listed, _| reach.next(listed - 1, 0, 512)), 512);
        assert!((0..200).map(|_| reach.next(0, 0, 512)).skip(100).sum::<usize>() < 130);
        assert_eq!((0..50).fold(1, |listed, _| reach.next(listed - 1, 0, 512)), 512);
        let fought = |listed: usize, _| reach.next(listed - 1 - listed / 4, listed / 4, 512);
        assert!((24..48).contains(&(0..50).fold(512, fought)));
    }
}
