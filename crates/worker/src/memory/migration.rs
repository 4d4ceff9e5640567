//! Keeping the directory on the node of a gathered job, so that its first touches and discards need
//! no message: see [`tessellate_protocol::coherence::CENTRAL`].

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_protocol::coherence::{CENTRAL, HomeEntries, towards};
use tessellate_protocol::mapping::Asker;
use tessellate_types::{Extent, NodeId, Span};

use super::{Memory, SHARDS, shard_index};
use crate::network::peer::{Peer, PeerReply};
use crate::node::Node;

/// Once a message has this many, the next shard's go in another.
const ENTRIES_PER_MESSAGE: usize = 4096;

#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// From the central node: send me your entries.
    Collect,
    /// Each with the number of its shard.
    Entries(Vec<(u8, HomeEntries)>),
    /// Which extents of the span have been touched? Each node answers for the entries that it has.
    ListTouched(Asker, Span, Search),
}

/// The shards in which one home's entries have yet to be looked through, a bit for each.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Search {
    home: NodeId,
    shards: u128,
}

impl Search {
    /// A short span, such as the stack that every thread discards as it ends, is in few shards.
    pub fn of(home: NodeId, span: Span) -> Search {
        let shards = match span.len() / Extent::SIZE < SHARDS as u64 {
            true => Extent::covering(span).fold(0, |shards, it| shards | 1 << shard_index(it)),
            false => u128::MAX >> (u128::BITS as usize - SHARDS),
        };
        Search { home, shards }
    }

    /// How many shards are left.
    pub fn size(searches: &[Search]) -> u32 {
        searches.iter().map(|search| search.shards.count_ones()).sum()
    }
}

impl Node {
    /// On the central node: sends for the whole directory, or sends it home.
    pub fn keep_directory(&'static self, keep: bool) {
        assert_eq!(self.id, CENTRAL);
        // Held while sending, so that a `Collect` cannot overtake the batches that it asks for.
        let mut keeping = self.memory.keeping_directory.lock();
        match (std::mem::replace(&mut *keeping, keep), keep) {
            (false, true) => (self.all().filter(|home| *home != CENTRAL))
                .for_each(|home| self.tell(home, Peer::Directory(Message::Collect))),
            (true, false) => self.hand_over(),
            _ => {}
        }
    }

    /// Whether a first touch here is likely to need no message.
    pub fn keeps_directory(&self) -> bool {
        self.plan.nodes == 1 || (self.id == CENTRAL && *self.memory.keeping_directory.lock())
    }

    pub fn on_directory(&'static self, message: Message) {
        match message {
            Message::Collect => self.hand_over(),
            Message::Entries(batches) => {
                let keeping = self.memory.keeping_directory.lock();
                for (shard, batch) in batches {
                    self.memory.shards[usize::from(shard)].lock().protocol.take_over(batch);
                }
                if self.id == CENTRAL && !*keeping {
                    self.hand_over();
                }
            }
            Message::ListTouched(asker, span, search) => {
                self.list_touched(asker, span, vec![search]);
            }
        }
    }

    /// Answers for the entries that are here, and passes the question on for the rest.
    pub fn list_touched(&'static self, asker: Asker, span: Span, mut searches: Vec<Search>) {
        let size = Search::size(&searches);
        let extents = self.memory.touched(span, &mut searches);
        let searched = size - Search::size(&searches);
        for search in searches.into_iter().filter(|search| search.shards != 0) {
            let question = Message::ListTouched(asker, span, search);
            self.tell(towards(search.home, self.id), Peer::Directory(question));
        }
        if searched > 0 {
            self.respond(asker, PeerReply::Touched { extents, searched });
        }
    }

    fn hand_over(&'static self) {
        let send = |to, batches| self.tell(to, Peer::Directory(Message::Entries(batches)));
        let mut parcels = BTreeMap::<NodeId, (usize, Vec<_>)>::new();
        for (index, shard) in (0..).zip(&self.memory.shards) {
            let leaving = shard.lock().protocol.hand_over();
            for (to, batch) in leaving {
                let (entries, batches) = parcels.entry(to).or_default();
                if *entries >= ENTRIES_PER_MESSAGE {
                    send(to, std::mem::take(batches));
                    *entries = 0;
                }
                *entries += batch.entries();
                batches.push((index, batch));
            }
        }
        parcels.into_iter().for_each(|(to, (_, batches))| send(to, batches));
    }
}

impl Memory {
    /// The touched extents of `span` whose entries are here. Strikes off what it has looked through.
    fn touched(&self, span: Span, searches: &mut [Search]) -> Vec<Extent> {
        let (first, last) = (span.start.page().extent(), (span.end - 1).page().extent());
        let mut touched = Vec::new();
        for (index, shard) in self.shards.iter().enumerate() {
            if searches.iter().all(|search| search.shards & 1 << index == 0) {
                continue;
            }
            let protocol = &shard.lock().protocol;
            touched.extend(protocol.touched(first, last));
            for search in searches.iter_mut().filter(|search| protocol.keeps(search.home)) {
                search.shards &= !(1 << index);
            }
        }
        touched
    }
}
