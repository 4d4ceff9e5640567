//! What policy is told, and what it is asked. No answer can break a promise.

use std::time::Duration;

use tessellate_protocol::coherence::Holdings;
use tessellate_types::{Access, Addr, Extent, JobTime, Page, PageSet};

use crate::Miss;

/// If an extent is of parts, so are the sets of pages.
#[derive(Clone, Copy)]
pub enum Event<'a> {
    /// With a way to find out what is held of any extent.
    Missed(&'a Miss, &'a dyn Fn(Extent) -> Holdings),
    /// A thread is about to run with the page.
    Resumed(Page, Access),
    /// The pages go, or the right to write them does.
    Taken(Extent, PageSet),
    /// These whole pages are about to be dropped, and can still be read.
    Leaving(Extent, PageSet),
    Writable(Extent, PageSet),
    /// The page's marker has come.
    FoundSplit(Page),
    /// The page's shadow has come, or gone.
    Shadow(Page, bool),
    /// Threads have reached these parts, and may use them.
    Reached(Extent, PageSet),
    /// A thread is about to wait on a word, which is kept at `place`.
    Waiting {
        place: Addr,
        expected: u32,
    },
}

/// For a pager that runs on the machine `M`.
pub trait Policy<M> {
    fn observe(&mut self, machine: &M, now: JobTime, event: Event);

    /// Which of these pages, that another node wants and does not need, should stay as they are.
    fn withhold(&mut self, machine: &mut M, now: JobTime, at: Extent, wanted: PageSet) -> PageSet;

    /// How much longer to keep these pages, which another node needs.
    fn hold(&mut self, machine: &mut M, now: JobTime, at: Extent, needed: PageSet) -> Duration;

    /// Which of these parts, that have just come, threads may use without a miss.
    fn expose(&mut self, at: Extent, parts: PageSet, access: Access) -> PageSet;
}
