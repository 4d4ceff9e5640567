//! What one thread's faults say about the pages that it will touch next.

use tessellate_types::{Addr, EXTENT_PAGES, Extent, Page};

/// A loop seldom walks more arrays than this at once.
const STREAMS: usize = 8;
/// Instructions whose habits are remembered.
const SITES: usize = 64;
/// 4 MiB: several round trips' worth on any link.
const LONGEST_WINDOW: u32 = 1024;
const MOST_CLAIMS: u64 = 64;

#[derive(Clone, Debug)]
pub struct ReadAhead {
    /// Most recent first.
    streams: [Stream; STREAMS],
    sites: [Site; SITES],
    last_first_touch: Extent,
    claims: u64,
}

/// Faults that climb through memory.
#[derive(Clone, Copy, Debug, Default)]
struct Stream {
    first: u64,
    last: u64,
    window: u32,
    began_at: Addr,
}

/// The habits of one instruction.
#[derive(Clone, Copy, Debug, Default)]
struct Site {
    instruction: Addr,
    /// How far its streams tend to go, in eighths of a page.
    reach: u32,
}

impl Default for ReadAhead {
    fn default() -> ReadAhead {
        ReadAhead {
            streams: Default::default(),
            sites: [Site::default(); SITES],
            last_first_touch: Extent(0),
            claims: 0,
        }
    }
}

impl ReadAhead {
    /// The thread has touched an extent that this node had no part of. Returns the extents after
    /// it that are worth claiming, in case they too are untouched: that costs no memory, and takes
    /// the round trip out of their first touch.
    pub fn on_first_touch(&mut self, extent: Extent) -> impl Iterator<Item = Extent> + use<> {
        let is_near = extent.0.abs_diff(self.last_first_touch.0) <= 2 * MOST_CLAIMS;
        self.claims =
            if is_near { (self.claims * 2).clamp(1, MOST_CLAIMS) } else { self.claims / 2 };
        self.last_first_touch = extent;
        (1..=self.claims).map(move |step| Extent(extent.0 + step))
    }

    /// Returns how many pages to fetch, starting with the one that faulted.
    pub fn on_fault(&mut self, instruction: Addr, page: Page) -> u32 {
        let continues = |stream: &Stream| {
            (stream.last..=stream.last + u64::from(stream.window)).contains(&page.0)
        };
        let index = self.streams.iter().position(continues);
        let stream = match index.map(|index| self.streams[index]) {
            // A load and then a store to one page is no sign of movement.
            Some(stream) if stream.last == page.0 => stream,
            Some(stream) => {
                // Never further ahead than it has come, so at most half of what is fetched is wasted.
                let come = (page.0 - stream.first + 1).min(LONGEST_WINDOW.into()) as u32;
                let site = self.site(stream.began_at);
                site.reach = (site.reach + 8 * come.min(EXTENT_PAGES)) / 2 + 4;
                Stream { last: page.0, window: come, ..stream }
            }
            None => {
                // A stream that ends within its first window leaves no trace, so the guess decays.
                let site = self.site(instruction);
                site.reach -= site.reach.div_ceil(8);
                let window = (site.reach / 8).max(1);
                Stream { first: page.0, last: page.0, window, began_at: instruction }
            }
        };
        self.streams[..=index.unwrap_or(STREAMS - 1)].rotate_right(1);
        self.streams[0] = stream;
        stream.window
    }

    fn site(&mut self, instruction: Addr) -> &mut Site {
        let site = &mut self.sites[(instruction.0 ^ instruction.0 >> 6) as usize % SITES];
        if site.instruction != instruction {
            *site = Site { instruction, ..Site::default() };
        }
        site
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOAD: Addr = Addr(0x1000);

    /// Reads these pages in turn, and returns how many faults that took and how many pages came.
    fn scan(read_ahead: &mut ReadAhead, pages: std::ops::Range<u64>) -> (u32, u64) {
        let (mut page, mut faults) = (pages.start, 0);
        while page < pages.end {
            page += u64::from(read_ahead.on_fault(LOAD, Page(page)));
            faults += 1;
        }
        (faults, page - pages.start)
    }

    #[test]
    fn a_long_scan_takes_few_faults_and_wastes_little() {
        let (faults, fetched) = scan(&mut ReadAhead::default(), 6400..16_400);
        assert!(faults <= 20 && fetched <= 11_024, "{faults} faults, {fetched} pages");
    }

    #[test]
    fn an_instruction_learns_the_length_of_its_slices() {
        let mut read_ahead = ReadAhead::default();
        let slices = (1..=100).map(|n| scan(&mut read_ahead, n * 1000..n * 1000 + 8));
        let (faults, fetched) = slices.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        assert!(faults < 220 && fetched < 1600, "{faults} faults, {fetched} pages");
    }

    #[test]
    fn scattered_loads_fetch_one_page_each() {
        let mut read_ahead = ReadAhead::default();
        assert!((1..100).all(|n| scan(&mut read_ahead, n * 77..n * 77 + 1) == (1, 1)));
    }
}
