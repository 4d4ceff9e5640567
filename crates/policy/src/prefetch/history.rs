//! One thread's recent faults.

use tessellate_types::{Addr, Extent, Page};

/// A loop seldom walks more arrays than this at once.
const STREAMS: usize = 8;
/// In pages. Slabs of other sizes lie between those that a thread goes through.
const LONGEST_GAP: u64 = 64;
/// 16 MiB: a thread takes several round trips to fill that.
const MOST_CLAIMS: u64 = 64;

#[derive(Clone, Debug, Default)]
pub struct History {
    /// Most recent first.
    streams: [Stream; STREAMS],
    /// The last fault, if it was served as a load.
    pub(super) last_load: Option<(Addr, Page)>,
    /// The latest first misses of parts that were served as loads: the instruction, and the part.
    pub(super) part_loads: [Option<(Addr, Page)>; STREAMS],
    last_first_touch: u64,
    claims: u64,
}

/// Faults that climb through memory, by page number.
#[derive(Clone, Copy, Debug, Default)]
struct Stream {
    first: u64,
    last: u64,
    /// The first page that has not been asked for.
    end: u64,
}

impl History {
    /// A fault at `page` is about to be followed, and so many pages just below it needed none. A stream
    /// that has reached those goes on from here, though they do not count towards its length.
    pub fn skip_to(&mut self, page: Page, present: impl FnOnce() -> u64) {
        let is_near = |it: &&mut Stream| (1..=LONGEST_GAP).contains(&page.0.wrapping_sub(it.end));
        if let Some(stream) = self.streams.iter_mut().filter(is_near).max_by_key(|it| it.end)
            && page.0 - stream.end <= present()
        {
            (stream.first, stream.last, stream.end) =
                (stream.first + page.0 - stream.end, page.0, page.0);
        }
    }

    /// If the fault continues a stream, returns how many pages that has come.
    pub(super) fn follow(&mut self, page: Page) -> Option<u64> {
        let index = self.streams.iter().position(|it| (it.last..=it.end).contains(&page.0));
        self.streams[..=index.unwrap_or(STREAMS - 1)].rotate_right(1);
        let stream = &mut self.streams[0];
        if index.is_none() {
            (stream.first, stream.end) = (page.0, page.0);
        }
        stream.last = page.0;
        Some(page.0 - stream.first).filter(|&come| come > 0)
    }

    /// This many pages have been asked for, from that of the last fault.
    pub fn extend(&mut self, pages: u64) {
        let stream = &mut self.streams[0];
        stream.end = stream.end.max(stream.last + pages);
    }

    /// The thread has touched an extent that this node had no part of. Returns the extents after
    /// it that are worth claiming, in case they too are untouched: that costs no memory, and takes
    /// the round trip out of their first touch.
    pub fn on_first_touch(&mut self, extent: Extent) -> impl Iterator<Item = Extent> + use<> {
        let is_near = extent.0.abs_diff(self.last_first_touch) <= 2 * MOST_CLAIMS;
        self.claims =
            if is_near { (self.claims * 2).clamp(1, MOST_CLAIMS) } else { self.claims / 2 };
        self.last_first_touch = extent.0;
        (1..=self.claims).map(move |step| Extent(extent.0 + step))
    }
}
