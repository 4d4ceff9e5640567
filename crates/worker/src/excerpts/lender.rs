//! The owner's side: following a list, and keeping its pages sealed until the excerpt is back.

use std::sync::Once;
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tessellate_lines::LINE_SIZE;
use tessellate_policy::lists::Walk;
use tessellate_protocol::mapping::Asker;
use tessellate_sys::ExcerptTable;
use tessellate_types::{Addr, Extent, JobTime, Page, Span};

use crate::faults::Parts;
use crate::memory::Actions;
use crate::messages::{Excerpt, ExcerptMessage, Peer};

/// No loan begins while so many bytes are out, or that share of the node's memory. They may all be waiting for the link.
const MOST_OUT: (u64, u64) = (32 << 20, 32);
/// A loan is recalled once it is this old, so that a thread that sleeps holds nothing up for long.
const TERM: Duration = Duration::from_millis(500);
/// As in the allocator's slabs.
const LONGEST_BLOCK: u64 = 32 << 10;
const MOST_BLOCKS: usize = 4096;

pub struct Lender {
    parts: Parts,
    /// No other lock is taken while this one is held.
    books: Mutex<Books>,
    has_loans: Condvar,
    clock: Once,
}

#[derive(Default)]
struct Books {
    /// The oldest first.
    loans: Vec<Loan>,
    /// With those that are being made.
    bytes_out: u64,
    /// The last is served first. Otherwise all readers would stay in step, and use one lender at a time.
    waiting: Vec<(Asker, Walk)>,
}

struct Loan {
    reader: Asker,
    extents: Vec<Extent>,
    bytes: u64,
    due: JobTime,
}

impl Lender {
    pub fn new(parts: Parts) -> Lender {
        Lender { parts, books: Mutex::default(), has_loans: Condvar::new(), clock: Once::new() }
    }

    pub fn on_ask(&'static self, reader: Asker, walk: Walk) {
        self.clock.call_once(|| self.parts.link.spawn("lender", || self.recall_old_loans()));
        self.books.lock().waiting.push((reader, walk));
        self.serve();
    }

    pub fn on_back(&self, reader: Asker) {
        let mut books = self.books.lock();
        books.waiting.retain(|it| it.0 != reader);
        let Some(index) = books.loans.iter().position(|it| it.reader == reader) else { return };
        let Loan { extents, bytes, .. } = books.loans.remove(index);
        books.bytes_out -= bytes;
        drop(books);
        let memory = self.parts.memory;
        memory.as_handler(|actions| {
            for extent in extents {
                memory
                    .shard(extent)
                    .step(actions, |shard, host| shard.unseal(host, extent, reader));
            }
        });
        self.serve();
    }

    fn serve(&self) {
        let Parts { link, memory, stats, .. } = self.parts;
        let most_out = MOST_OUT.0.min(link.plan.memory_budget_bytes / MOST_OUT.1);
        loop {
            let mut books = self.books.lock();
            let has_room = books.bytes_out <= most_out;
            let Some((reader, walk)) = books.waiting.pop_if(|_| has_room) else { return };
            books.bytes_out += walk.most_bytes;
            drop(books);

            let mut extents = Vec::new();
            let excerpt =
                memory.as_handler(|actions| self.follow(actions, reader, walk, &mut extents));
            extents.sort_unstable();
            extents.dedup();
            stats.excerpts.add((!excerpt.blocks.is_empty()).into());
            stats.excerpt_blocks.add(excerpt.blocks.len() as u32);
            stats.excerpt_bytes.add(excerpt.bytes.len() as u32);

            let (bytes, mut books) = (excerpt.bytes.len() as u64, self.books.lock());
            books.bytes_out = books.bytes_out + bytes - walk.most_bytes;
            books.loans.push(Loan { reader, extents, bytes, due: link.now() + TERM });
            drop(books);
            self.has_loans.notify_one();
            let lent = ExcerptMessage::Lent(reader.ticket, Box::new(excerpt));
            link.tell(reader.node, Peer::Excerpts(lent));
        }
    }

    /// Adds to `extents` those that it seals anything of.
    fn follow(
        &self,
        actions: &mut Actions,
        reader: Asker,
        walk: Walk,
        extents: &mut Vec<Extent>,
    ) -> Excerpt {
        let Walk { first, link, block_len, most_bytes, within } = walk;
        let most_bytes = most_bytes.min(ExcerptTable::MOST_BYTES - 2 * LONGEST_BLOCK);
        let mut excerpt = Excerpt { next: first, block_len, ..Excerpt::default() };
        while within.contains(excerpt.next) && (excerpt.next != first || excerpt.blocks.is_empty())
        {
            if excerpt.bytes.len() as u64 >= most_bytes || excerpt.blocks.len() == MOST_BLOCKS {
                return Excerpt { is_full: true, ..excerpt };
            }
            let block = excerpt.next;
            let len = self.block_len(block).unwrap_or(excerpt.block_len).clamp(1, LONGEST_BLOCK);
            let end = Addr((block.0 + len).next_multiple_of(LINE_SIZE));
            let wanted = Span { start: block - block.0 % LINE_SIZE, end }.intersect(within);
            let span = self.seal(actions, reader, wanted, extents);
            if span.is_empty() {
                break;
            }
            let offset = excerpt.bytes.len();
            excerpt.bytes.resize(offset + span.len() as usize, 0);
            self.parts.memory.window.copy_out(span.start, &mut excerpt.bytes[offset..]);
            excerpt.blocks.push(span);
            let pointer = excerpt.bytes.get(offset + (block - span.start + link) as usize..);
            let pointer = pointer.and_then(<[u8]>::first_chunk).map(|it| u64::from_le_bytes(*it));
            (excerpt.next, excerpt.block_len) = (Addr(pointer.unwrap_or(0)), len);
        }
        excerpt
    }

    /// Returns as much of its beginning as could be sealed.
    fn seal(
        &self,
        actions: &mut Actions,
        reader: Asker,
        span: Span,
        extents: &mut Vec<Extent>,
    ) -> Span {
        for extent in Extent::covering(span) {
            let pages = extent.pages_in(span.page_aligned());
            let mut shard = self.parts.memory.shard(extent);
            let sealed = shard.step(actions, |it, host| it.seal(host, extent, reader, pages));
            extents.extend((!sealed.is_empty()).then_some(extent));
            if let Some(slot) = (pages - sealed).slots().next() {
                return Span { end: extent.page(slot).addr().max(span.start), ..span };
            }
        }
        span
    }

    /// By our allocator's records, if they are here.
    fn block_len(&self, block: Addr) -> Option<u64> {
        let memory = self.parts.memory;
        let is_here = |page: Page| memory.holdings(page.extent()).framed().contains(page.slot());
        tessellate_allocator::small_block_len(block.0, |at| {
            let mut byte = [0];
            let is_read =
                is_here(Addr(at).page()) && memory.window.try_read(Addr(at), &mut byte).is_ok();
            is_read.then_some(byte[0])
        })
    }

    fn recall_old_loans(&self) {
        let link = self.parts.link;
        loop {
            let mut books = self.books.lock();
            self.has_loans.wait_while(&mut books, |it| it.loans.is_empty());
            let old = books.loans.iter().take_while(|it| it.due <= link.now());
            let readers = Vec::from_iter(old.map(|it| it.reader));
            drop(books);
            for Asker { node, ticket } in readers {
                link.tell(node, Peer::Excerpts(ExcerptMessage::Recall(ticket)));
            }
            thread::sleep(TERM / 4);
        }
    }
}
