//! Finding the pages of anonymous memory that are all zeroes, which their mapping can supply again.
//!
//! Such a page is filled as writable even for a load, or on a guess, so only reading it tells.

use std::mem::take;
use std::time::{Duration, Instant};

use tessellate_protocol::coherence::Shard;
use tessellate_types::{Backing, Extent, Page, PageSet};

use super::SCRAPS;
use crate::memory::{Driver, Memory};
use crate::messages::Content;

/// A round of the evictor searches for no longer than this.
const SLICE: Duration = Duration::from_millis(10);
/// A search that nobody waits for follows the last after this many times as long as that took.
const REST_PER_WORK: u32 = 16;
/// A page with no rights here can be read only by way of a signal and a system call. For so many in
/// one extent, it is cheaper to fetch the rights.
const MANY_WITHOUT_RIGHTS: u32 = 16;
/// A large node would take minutes to read all its pages. If so many extents in a row, drawn at
/// random, have no zeroes, then the odds that one in a thousand has any are one in ten million.
const SAMPLE_EXTENTS: u32 = 16_384;

/// Goes through all of a node's own pages in random order, a slice at a time.
pub struct Search {
    memory: &'static Memory,
    pass: Pass,
    passes: u64,
    /// The node has been brimful ever since the pass began, so if it finds nothing, nothing can be done.
    is_last_hope: bool,
    next: Instant,
}

#[derive(Default)]
struct Pass {
    left: Vec<Extent>,
    /// Their rights or their lent lines have been sent for, and they get a second visit in the next slice.
    again: Vec<Extent>,
    /// Since it last found more than scraps.
    fruitless: Fruitless,
}

#[derive(Default)]
struct Fruitless {
    extents: u32,
    scraps: u32,
    time: Duration,
}

impl Search {
    pub fn new(memory: &'static Memory) -> Search {
        Search {
            memory,
            pass: Pass::default(),
            passes: 0,
            is_last_hope: false,
            next: Instant::now(),
        }
    }

    /// The node has room again.
    pub fn abandon(&mut self) {
        self.is_last_hope = false;
        self.memory.frames.set_searched(false);
    }

    /// Whether the job's fate may be waiting for it.
    pub fn is_urgent(&self) -> bool {
        self.is_last_hope && !self.pass.left.is_empty()
    }

    /// Returns how many pages went.
    pub fn go_on(&mut self, is_needed: bool) -> u32 {
        let frames = &self.memory.frames;
        let is_brimful = frames.present_marks().is_brimful(self.memory.tally().dirty);
        if !is_brimful {
            self.abandon();
        } else if !self.is_last_hope && !frames.is_searched() {
            self.begin();
            self.is_last_hope = true;
        }
        if !is_needed && frames.reserved() <= frames.present_marks().high() {
            return 0;
        }
        if self.pass.is_over() {
            if !is_needed && Instant::now() < self.next {
                return 0;
            }
            self.begin();
        }
        let dropped = self.pass.read_slice(self.memory, is_needed || is_brimful);
        let (is_over, fruitless) = (self.pass.is_over(), &mut self.pass.fruitless);
        if fruitless.scraps > SCRAPS {
            *fruitless = Fruitless::default();
            frames.set_searched(false);
        }
        self.next = Instant::now() + fruitless.time * REST_PER_WORK;
        if (is_over || fruitless.extents >= SAMPLE_EXTENTS) && take(&mut self.is_last_hope) {
            frames.set_searched(true);
        }
        dropped
    }

    fn begin(&mut self) {
        let mut left = self.memory.survey(|it, has, _| (!has.dirty().is_empty()).then_some(it));
        self.passes += 1;
        left.sort_unstable_by_key(|it| Extent(it.hash() ^ self.passes).hash());
        self.pass = Pass { left, ..Pass::default() };
    }
}

impl Pass {
    fn is_over(&self) -> bool {
        self.left.is_empty() && self.again.is_empty()
    }

    fn read_slice(&mut self, memory: &'static Memory, takes_kept: bool) -> u32 {
        let (began, mut dropped) = (Instant::now(), 0);
        let mut again = take(&mut self.again);
        while memory.frames.excess() > 0
            && began.elapsed() < SLICE
            && let Some((extent, is_first)) =
                again.pop().map(|it| (it, false)).or_else(|| Some((self.left.pop()?, true)))
        {
            let dirty = memory.holdings(extent).dirty();
            let is_closing = takes_kept && close_zeroes(memory, extent);
            match send_for_rights(memory, extent, dirty, is_first) || is_closing {
                true if is_first => self.again.push(extent),
                true => {}
                false => self.fruitless.extents += 1,
            }
            let gone = drop_known(memory, extent, dirty);
            if !gone.is_empty() {
                memory.shard(extent).policy.extents.on_evicted(extent, gone);
                dropped += gone.count();
            }
        }
        self.again.append(&mut again);
        self.fruitless.scraps += dropped;
        self.fruitless.time += began.elapsed();
        dropped
    }
}

/// Returns those of the pages that went.
pub fn drop_zeroes(memory: &'static Memory, extent: Extent, pages: PageSet) -> PageSet {
    if pages.is_empty() {
        return pages;
    }
    send_for_rights(memory, extent, pages, true);
    drop_known(memory, extent, pages)
}

/// A keeper of lines fills untouched pages on a guess too. They can be dropped once they are whole
/// again. Returns whether there are any.
fn close_zeroes(memory: &'static Memory, extent: Extent) -> bool {
    let pages = memory.kept.zeroes(extent);
    if !pages.is_empty() {
        memory.step(extent, |shard, host| shard.close(host, extent, pages));
    }
    !pages.is_empty()
}

/// Of the pages whose mapping is known here.
fn drop_known(memory: &'static Memory, extent: Extent, mut pages: PageSet) -> PageSet {
    let (rights, mut dropped) = (&memory.cached_mappings, PageSet::EMPTY);
    pages &= rights.pages(extent, |region| region.mapping.backing == Backing::Zeroes);
    while let Some(slot) = pages.slots().next()
        && let Some(region) = rights.region(extent.page(slot).addr())
    {
        let (region, these) = (region.clip(extent.span()), pages & extent.pages_in(region.span));
        pages -= these;
        let drop = |shard: &mut Shard<Content>, host: &mut Driver| {
            // A first look, so that pages in real use keep the right to be written.
            let mapped = shard.holdings(extent).framed() - shard.withdrawn(extent);
            let here = (these & mapped).slots();
            let zeroes = here.filter(|&slot| is_zeroes(memory, extent.page(slot)));
            let zeroes: PageSet = zeroes.map(PageSet::single).collect();
            shard.drop_unwritten(host, extent, zeroes, |content| zeroes - content.stored())
        };
        if region.mapping.backing == Backing::Zeroes {
            let step = |shard: &mut _, host: &mut Driver| {
                rights.while_mapped(region, || drop(shard, host))
            };
            dropped |= memory.step(extent, step).unwrap_or_default();
        }
    }
    dropped
}

/// Rights go with any change to a mapping, and no thread here may ever ask for them again. If some
/// of these pages are zeroes, a later visit must know whether they have a file. Returns whether it sent.
fn send_for_rights(memory: &'static Memory, extent: Extent, pages: PageSet, unseen: bool) -> bool {
    let unknown = pages - memory.cached_mappings.pages(extent, |_| true);
    if unknown.is_empty() || extent.is_parts() {
        return false;
    }
    let is_worth_it = unseen && unknown.count() >= MANY_WITHOUT_RIGHTS;
    let shard = memory.shard(extent);
    let mapped = shard.holdings(extent).framed() - shard.protocol.withdrawn(extent);
    let mut here = (unknown & mapped).slots().map(|slot| extent.page(slot));
    let page = here.find(|&page| is_worth_it || is_zeroes(memory, page));
    drop(shard);
    page.inspect(|page| memory.cached_mappings.send_for(page.addr(), memory.link.id)).is_some()
}

/// Most pages give themselves away at once.
fn is_zeroes(memory: &Memory, page: Page) -> bool {
    const FIRST_LOOK: usize = 128;
    let (mut start, zeroes) = ([0; FIRST_LOOK], [0; FIRST_LOOK]);
    memory.window.copy_out(page.addr(), &mut start);
    start == zeroes
        && Content::copy(memory.window, page.extent(), page.as_set()).stored().is_empty()
}
