use tessellate_types::{EXTENT_PAGES, Page, PageSet};

/// A loop seldom walks more arrays than this at once.
const STREAMS: usize = 8;

/// Spots one thread's faults climbing through memory, and asks for more each time they do.
#[derive(Clone, Debug, Default)]
pub struct ReadAhead {
    /// Most recent first.
    streams: [Stream; STREAMS],
}

#[derive(Clone, Copy, Debug, Default)]
struct Stream {
    last: u64,
    window: u32,
}

impl ReadAhead {
    /// Returns the pages of the same extent that are worth asking for with this one.
    pub fn on_fault(&mut self, page: Page) -> PageSet {
        let continues = |stream: &Stream| {
            (stream.last..=stream.last + u64::from(stream.window)).contains(&page.0)
        };
        let index = self.streams.iter().position(continues);
        let window = match index.map(|index| self.streams[index]) {
            // A read and then a write of one page is no sign of movement.
            Some(stream) if stream.last == page.0 => stream.window,
            Some(stream) => (stream.window * 2).min(EXTENT_PAGES),
            None => 1,
        };
        self.streams[..=index.unwrap_or(STREAMS - 1)].rotate_right(1);
        self.streams[0] = Stream { last: page.0, window };
        PageSet::run(page.slot()..page.slot() + window)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_grows_to_whole_extents_despite_other_faults() {
        let mut read_ahead = ReadAhead::default();
        let (mut page, mut faults) = (6400, 0);
        while page < 6400 + 640 {
            page += u64::from(read_ahead.on_fault(Page(page)).count());
            assert_eq!(read_ahead.on_fault(Page(1_000_000 + faults * 1000)).count(), 1);
            faults += 1;
        }
        assert_eq!(faults, 16);
    }
}
