//! Filling a fresh worker from a checkpoint.
//!
//! Pages are acquired and filled as if they were being touched for the first time. So the directory
//! is rebuilt by the protocol itself, for any number of nodes, and the evictor deals with overflow.

use std::thread;

use rustc_hash::FxHashMap;
use tessellate_checkpoint::{Base, Chunk, Loader};
use tessellate_protocol::coherence::{Goal, Need, NoRoom, Outcome};
use tessellate_protocol::mapping::Regions;
use tessellate_store::Home;
use tessellate_types::{Extent, NodeId, PageSet, Sharing};
use tessellate_wire::{Load, Loaded, Share};

use super::Parts;
use super::holding::Holding;
use super::remains::Remains;
use crate::mailbox::{Mail, Mailbox};
use crate::memory::{MOST_NEEDED_PAGES, Memory, ROOM_RETRY};
use crate::messages::{Content, unpack};

pub fn load(
    parts: &Parts,
    store: &Home,
    load: Load,
    shares: Vec<Share>,
    kept: &mut Option<Remains>,
) -> Result<(Base, Loaded), String> {
    let Parts { link, memory, .. } = *parts;
    parts.mappings.authority.lock().restore(&load.regions, load.heap);
    load.huge.iter().for_each(|&span| parts.huge.advice.set(span, true));
    memory.footprint.note(load.peak_bytes);
    if link.id == NodeId(0) {
        *parts.accounting.earlier_cpu_time.lock() = load.cpu_time;
        // Every node is about to touch pages.
        parts.directory.keep_here(false);
    }
    *kept = Remains::take(parts, load.indexes.is_some());
    let reader = store.reader(load.catalog);
    let mut regions = Regions::default();
    load.regions.iter().for_each(|&region| regions.insert(region));
    let node = Filling { parts, regions, kept: kept.as_ref().map(|it| &*it.holding) };
    let (base, loaded) =
        tessellate_checkpoint::load(&reader, shares, link.cores.allowed().len(), &node)?;
    kept.iter_mut()
        .for_each(|it| it.find_copies(parts, &reader, load.indexes.as_deref().unwrap_or_default()));
    Ok((base, Loaded { damaged: reader.damaged(), ..loaded }))
}

struct Filling<'a> {
    parts: &'a Parts,
    regions: Regions,
    kept: Option<&'a Holding>,
}

impl Loader for Filling<'_> {
    fn expect(&self, chunks: &mut dyn Iterator<Item = Chunk>) {
        let Some(kept) = self.kept else { return };
        let mut wanted = FxHashMap::<Extent, PageSet>::default();
        chunks.for_each(|it| *wanted.entry(it.extent).or_default() |= it.stored);
        kept.prefer(&wanted);
    }

    /// The homes answer while the block is being read.
    fn foresee(&self, chunks: &[Chunk]) {
        let memory = self.parts.memory;
        memory.with_actions(|actions| {
            let wanted = chunks.iter().map(|&it| (it.extent, to_install(it, &self.regions)));
            for (extent, pages) in wanted.filter(|(_, pages)| !pages.is_empty()) {
                memory.prefetch_with(actions, extent, Goal::Write, pages);
            }
        });
    }

    fn recall(&self, chunk: &Chunk) -> Option<Vec<u8>> {
        self.kept?.give(chunk.extent, chunk.stored, chunk.pages)
    }

    fn install(&self, &chunk: &Chunk, bytes: Vec<u8>) {
        let Parts { memory, mailboxes, .. } = *self.parts;
        let content = Content::from_parts(chunk.stored, bytes);
        self.kept.inspect(|it| it.give_way(memory));
        install(memory, mailboxes.open(), chunk.extent, to_install(chunk, &self.regions), &content);
    }
}

/// Zeroes are left out where their mapping supplies them again. A child's snapshot is the exception:
/// there a page of zeroes differs from one that was never touched.
fn to_install(Chunk { extent, pages, stored, .. }: Chunk, regions: &Regions) -> PageSet {
    let anonymous = regions
        .within(extent.span())
        .filter(|it| it.mapping.file().is_none() && it.mapping.sharing != Sharing::Forked);
    pages - (anonymous.map(|it| extent.pages_in(it.span)).collect::<PageSet>() - stored)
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
