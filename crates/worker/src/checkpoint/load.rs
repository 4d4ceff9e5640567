//! Filling a fresh worker from a checkpoint.
//!
//! Pages are acquired and filled as if they were being touched for the first time. So the directory
//! is rebuilt by the protocol itself, for any number of nodes, and the evictor deals with overflow.

use std::collections::BTreeSet;
use std::thread;

use tessellate_protocol::coherence::{Goal, Need, NoRoom, Outcome};
use tessellate_store::Home;
use tessellate_types::{Extent, NodeId, PAGE_SIZE, PageSet, Segment};
use tessellate_wire::{Chunk, Index, Load, Share};

use super::{Parts, try_in_parallel};
use crate::mailbox::{Mail, Mailbox};
use crate::memory::{MOST_NEEDED_PAGES, Memory, ROOM_RETRY};
use crate::messages::{Content, unpack};

/// Each loader waits for a store and then for a home, so there are more of them than cores.
const LOADERS_PER_CORE: usize = 2;
/// On all nodes together: enough to fill a link, and far fewer than a store lets dial at once.
const LOADERS_PER_SHARED_PART: usize = 96;

/// Returns the copies that were found damaged.
pub fn load(
    parts: &Parts,
    store: &Home,
    load: Load,
    shares: Vec<Share>,
) -> Result<BTreeSet<(Segment, String)>, String> {
    let Parts { link, memory, mailboxes, .. } = *parts;
    parts.mappings.authority.lock().restore(&load.regions, load.heap);
    load.huge.iter().for_each(|&span| parts.huge.advice.set(span, true));
    if link.id == NodeId(0) {
        *parts.accounting.earlier_cpu_time.lock() = load.cpu_time;
        // Every node is about to touch pages.
        parts.directory.keep_here(false);
    }
    let reader = store.reader(load.catalog);
    let read = |block: &_| reader.read(block).map_err(|error| error.to_string());

    // A part that many nodes share out comes from one store, over one link. So it is begun at
    // once, beside this node's own, and few loaders are enough.
    let loaders = link.cores.allowed().len() * LOADERS_PER_CORE;
    let (mut own, mut shared_out, mut sharing_loaders) = (Vec::new(), Vec::new(), 0);
    for share in shares {
        let index: Index =
            tessellate_formats::decode(tessellate_formats::Kind::INDEX, &read(&share.index)?)
                .map_err(|error| format!("cannot understand {}: {error}", share.index.segment))?;
        // Neighbours stay together, since one thread probably uses them all.
        let bound = |number| index.chunks.len() * usize::from(number) / usize::from(share.of);
        let (start, end) = (bound(share.number), bound(share.number + 1));
        let chunks = if share.of == 1 { &mut own } else { &mut shared_out };
        chunks.extend(index.chunks.into_iter().take(end).skip(start));
        if share.of > 1 {
            sharing_loaders =
                loaders.min(sharing_loaders + LOADERS_PER_SHARED_PART.div_ceil(share.of.into()));
        }
    }
    for chunks in [&mut own, &mut shared_out] {
        chunks.sort_unstable_by_key(|(_, chunk)| chunk.block);
    }

    let load_one = |(extent, chunk): &(Extent, Chunk)| {
        let len = chunk.stored.count() as usize * PAGE_SIZE as usize;
        let bytes = tessellate_net::unpack(chunk.packing, read(&chunk.block)?, len)
            .map_err(|error| format!("cannot understand {}: {error}", chunk.block.segment))?;
        install(
            memory,
            mailboxes.open(),
            *extent,
            chunk.pages,
            &Content::from_parts(chunk.stored, bytes),
        );
        Ok(())
    };
    let groups = [(loaders, own), (sharing_loaders, shared_out)];
    try_in_parallel(groups.len(), &groups, |(threads, chunks)| {
        try_in_parallel(*threads, chunks, load_one)
    })?;
    Ok(reader.damaged())
}

fn install(
    memory: &'static Memory,
    mailbox: Mailbox,
    extent: Extent,
    mut left: PageSet,
    content: &Content,
) {
    while !left.is_empty() {
        let (ticket, pages) = (mailbox.ticket(), left.take(MOST_NEEDED_PAGES));
        let need = Need { extent, goal: Goal::Write, pages, want: left };
        memory.step(extent, |shard, host| shard.acquire(host, ticket, need));
        let outcome = unpack!(mailbox.wait(), Mail::Pages(outcome) => outcome);

        let filled = memory.step(extent, |shard, host| {
            let has = shard.holdings(extent);
            assert!(!has.resident.overlaps(left), "two parts hold the same page");
            // Only what no other node has an unpopulated copy of.
            let want = left & has.writable;
            let filled = match outcome {
                Outcome::Pinned { .. } => shard.fill(host, extent, pages, want, content),
                _ => Err(NoRoom),
            };
            left -= shard.holdings(extent).resident;
            shard.release(host, extent, ticket);
            filled
        });
        if filled.is_err() {
            thread::sleep(ROOM_RETRY);
        }
    }
}
