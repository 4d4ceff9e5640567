//! The pages that this node had when the last epoch ended. They spare it reading its part again, and
//! copying the tables that it had copied.
//!
//! They are only a cache. Nobody knows when one was last written, so its bytes count only if they have
//! the sum that the checkpoint gives them. That is why memory from before and after cannot mix.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tessellate_checkpoint::{Chunk, in_parallel, read_index, try_in_parallel};
use tessellate_store::Reader;
use tessellate_sys::HUGE_PAGE_SIZE;
use tessellate_sys::process::trustee;
use tessellate_types::{Addr, Block, Extent, NodeId, PAGE_SIZE, PageSet};

use super::Parts;
use super::holding::Holding;
use crate::huge::collapse_copy;
use crate::mailbox::Mailbox;
use crate::memory::Memory;
use crate::messages::{Content, DirectoryMessage, Peer, PeerReply, unpack};

/// Finding out whose pages we have copies of takes a read of every index. The call for one counts as so
/// many bytes, and the copies must be this many times as large as all that.
const CALL_BYTES: u64 = 16 << 10;
const WORTH: u64 = 4;
const INDEX_READERS: usize = 4;
/// Each thread that restores copies takes so many neighbours at a time.
const CHUNKS_AT_ONCE: usize = 32;
const EXTENTS_PER_MESSAGE: usize = 2048;
/// A link brings little in so long.
const LOOK: Duration = Duration::from_millis(5);

type Copies = Vec<(Extent, PageSet)>;

/// For a worker that is about to be killed.
pub fn leave(memory: &Memory, least_bytes: u64) {
    if memory.frames.reserved() * PAGE_SIZE >= least_bytes {
        // Without a trustee, the next worker only has more to read.
        let _ = trustee::leave(&memory.survey(|extent, has, _| Some((extent, has.framed()))));
    }
}

/// The same, where no worker will follow. Its end then need not wait until the kernel has freed them.
pub fn abandon(memory: &Memory, least_bytes: u64) {
    if memory.frames.reserved() * PAGE_SIZE >= least_bytes {
        let _ = trustee::leave(&[]);
    }
}

pub struct Remains {
    pub holding: Arc<Holding>,
    /// Other nodes' chunks, of which we may have copies.
    copies: Vec<Chunk>,
}

impl Remains {
    /// If they may not be used, their memory is free when this returns.
    pub fn take(&Parts { link, memory, .. }: &Parts, may_be_used: bool) -> Option<Remains> {
        let holding = Arc::new(Holding::take(may_be_used)?);
        let weak = Arc::downgrade(&holding);
        // Nodes that have too much to load pass pages on to this one, until all have loaded.
        link.spawn("kept-pages", move || {
            while weak.upgrade().map(|it| it.give_way(memory)).is_some() {
                thread::sleep(LOOK);
            }
        });
        Some(Remains { holding, copies: Vec::new() })
    }

    /// The chunk's stored pages, if we have just those bytes. They can be had only once.
    fn take_chunk(&self, chunk: &Chunk) -> Option<Content> {
        let bytes = self.holding.give(chunk.extent, chunk.stored, chunk.pages)?;
        chunk.has_bytes(&bytes).then(|| Content::from_parts(chunk.stored, bytes))
    }

    fn may_have(&self, chunk: &Chunk) -> bool {
        chunk.sum.is_some()
            && !chunk.stored.is_empty()
            && self.holding.has(chunk.extent, chunk.stored)
    }

    /// For when this node's own shares are loaded. An index that cannot be read only costs those copies.
    pub fn find_copies(&mut self, parts: &Parts, reader: &Reader, indexes: &[Block]) {
        let (memory, me) = (parts.memory, parts.link.id);
        if self.holding.bytes() < WORTH * indexes.iter().map(|it| it.len + CALL_BYTES).sum::<u64>()
        {
            return;
        }
        let found = Mutex::new(Vec::new());
        // A first touch is granted its whole extent, so we may hold pages that another is yet to load.
        let is_copy = |it: &Chunk| {
            self.may_have(it) && !memory.holdings(it.extent).resident.overlaps(it.stored)
        };
        let _ = try_in_parallel(INDEX_READERS, &in_turn(indexes, me), |index| {
            let blocks = read_index(reader, index)?.blocks;
            reader.hang_up();
            let mut copies =
                Vec::from_iter(blocks.iter().flat_map(|it| it.live_chunks()).filter(is_copy));
            found.lock().append(&mut copies);
            Ok::<(), String>(())
        });
        self.copies = found.into_inner();
        self.copies.sort_unstable_by_key(|it| it.extent);
    }

    /// Every node has loaded its shares, and none starts a transfer. Returns the bytes of the copies.
    pub fn restore_copies(self, parts: &Parts) -> u64 {
        let Parts { link, memory, mailboxes, .. } = *parts;
        let (installed, frames) = (Mutex::new(Copies::new()), &memory.frames);
        let runs = Vec::from_iter(self.copies.chunks(CHUNKS_AT_ONCE));
        in_parallel(link.cores.allowed().len(), &runs, |run| {
            for chunk @ &Chunk { extent, stored, .. } in *run {
                let has_room =
                    frames.reserved() + u64::from(stored.count()) <= frames.marks.tight();
                if let Some(content) = has_room.then(|| self.take_chunk(chunk)).flatten() {
                    let pages = memory
                        .step(extent, |it, host| it.restore_copy(host, extent, stored, &content));
                    installed.lock().push((extent, pages));
                }
            }
        });
        self.holding.end();
        let (installed, mailbox) = (installed.into_inner(), mailboxes.open());
        let at_homes =
            installed.iter().map(|&(extent, pages)| (extent.home(link.plan.nodes), extent, pages));
        let replies = ask_each(parts, &mailbox, at_homes, DirectoryMessage::ListSharer);
        let listed = replies.into_iter().flat_map(|it| unpack!(it, PeerReply::Owners(all) => all));
        let listed = Vec::from_iter(listed);
        ask_each(parts, &mailbox, listed.iter().copied(), DirectoryMessage::Share);

        let mut unlisted = FxHashMap::<Extent, PageSet>::default();
        installed
            .into_iter()
            .for_each(|(extent, pages)| *unlisted.entry(extent).or_default() |= pages);
        listed
            .iter()
            .for_each(|(_, extent, pages)| *unlisted.entry(*extent).or_default() -= *pages);
        for (extent, pages) in unlisted.into_iter().filter(|it| !it.1.is_empty()) {
            let dropped = memory.step(extent, |it, host| it.drop_spares(host, extent, pages));
            assert_eq!(dropped, pages, "a copy stays that its home does not know of");
        }
        if link.plan.shortcuts.huge_pages {
            let block =
                |it: &(_, Extent, _)| Addr(it.1.span().start.0 / HUGE_PAGE_SIZE * HUGE_PAGE_SIZE);
            let blocks = BTreeSet::from_iter(listed.iter().map(block));
            link.spawn("huge-copies", move || give_huge_frames(memory, blocks));
        }
        listed.iter().map(|it| u64::from(it.2.count()) * PAGE_SIZE).sum()
    }
}

/// Each node begins at another, or all of them would queue at one store's link after another.
fn in_turn(indexes: &[Block], me: NodeId) -> Vec<Block> {
    let (before, after) = indexes.split_at(me.index().min(indexes.len()));
    [after, before].concat()
}

/// Sends each node its extents, and waits for all the replies.
fn ask_each(
    parts: &Parts,
    mailbox: &Mailbox,
    all: impl Iterator<Item = (NodeId, Extent, PageSet)>,
    message: fn(tessellate_protocol::mapping::Asker, Copies) -> DirectoryMessage,
) -> Vec<PeerReply> {
    let mut lists = BTreeMap::<NodeId, Copies>::new();
    all.for_each(|(node, extent, pages)| lists.entry(node).or_default().push((extent, pages)));
    let (asker, mut sent) = (mailbox.asker(), 0);
    for (node, list) in lists {
        for piece in list.chunks(EXTENTS_PER_MESSAGE) {
            parts.link.tell(node, Peer::Directory(message(asker, piece.into())));
            sent += 1;
        }
    }
    (0..sent).map(|_| mailbox.peer_reply()).collect()
}

/// As the copier would have. A block can have one only once the threads run, and have asked for their rights.
fn give_huge_frames(memory: &'static Memory, blocks: BTreeSet<Addr>) {
    tessellate_sys::thread::mark_batch();
    while memory.is_refusing_offers() {
        thread::sleep(Duration::from_secs(1));
    }
    blocks.into_iter().for_each(|block| collapse_copy(memory, block));
}
