//! Keeping the directory on the node of a gathered job, so that its first touches and discards need
//! no message: see [`tessellate_protocol::coherence::CENTRAL`].

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver, Sender};

use antidote::Mutex;
use tessellate_protocol::coherence::{CENTRAL, Shard, towards};
use tessellate_protocol::mapping::Asker;
use tessellate_types::{Extent, NodeId, PageSet, Span};

use crate::link::Link;
use crate::memory::{Memory, starts_centralized};
use crate::messages::{DirectoryMessage, Peer, PeerReply, SHARDS, Search, shard_index};

/// Once a message has this many, the next shard's go in another.
const ENTRIES_PER_MESSAGE: usize = 4096;

type Discard = (Asker, Vec<(Extent, PageSet)>);

pub struct Directory {
    link: &'static Link,
    memory: &'static Memory,
    /// On the central node: whether it wants the other homes' entries.
    keeping: Mutex<bool>,
    /// What other nodes have left to this one, as the home.
    discards: (Sender<Discard>, Mutex<Receiver<Discard>>),
}

impl Directory {
    pub fn new(link: &'static Link, memory: &'static Memory) -> Directory {
        let (keeping, (sender, queue)) =
            (Mutex::new(starts_centralized(&link.plan)), mpsc::channel());
        Directory { link, memory, keeping, discards: (sender, Mutex::new(queue)) }
    }

    pub(crate) fn await_discard(&self) -> Discard {
        self.discards.1.lock().recv().expect("it holds both ends")
    }

    /// On the central node: sends for the whole directory, or sends it home.
    pub fn keep_here(&self, keep: bool) {
        assert_eq!(self.link.id, CENTRAL);
        // Held while sending, so that a `Collect` cannot overtake the batches that it asks for.
        let mut keeping = self.keeping.lock();
        match (std::mem::replace(&mut *keeping, keep), keep) {
            (false, true) => (self.link.all().filter(|home| *home != CENTRAL))
                .for_each(|home| self.link.tell(home, Peer::Directory(DirectoryMessage::Collect))),
            (true, false) => self.hand_over(),
            _ => {}
        }
    }

    /// Whether a first touch here is likely to need no message.
    pub fn is_here(&self) -> bool {
        self.link.plan.nodes == 1 || (self.link.id == CENTRAL && *self.keeping.lock())
    }

    pub fn on_message(&self, message: DirectoryMessage) {
        match message {
            DirectoryMessage::Collect => self.hand_over(),
            DirectoryMessage::Entries(batches) => {
                let keeping = self.keeping.lock();
                for (shard, batch) in batches {
                    self.memory.with_shard(shard.into(), |it| it.take_over(batch));
                }
                if self.link.id == CENTRAL && !*keeping {
                    self.hand_over();
                }
            }
            DirectoryMessage::ListTouched(asker, span, search) => {
                self.list_touched(asker, span, vec![search]);
            }
            DirectoryMessage::ListSharer(asker, copies) => {
                let list = |(extent, pages)| {
                    let owners = self.memory.with_shard(shard_index(extent), |it| {
                        it.list_sharer(extent, asker.node, pages)
                    });
                    owners.into_iter().map(move |(owner, pages)| (owner, extent, pages))
                };
                self.link
                    .reply(asker, PeerReply::Owners(copies.into_iter().flat_map(list).collect()));
            }
            DirectoryMessage::Share(asker, copies) => {
                self.memory.as_handler(|actions| {
                    for (extent, pages) in copies {
                        self.memory
                            .shard(extent)
                            .step(actions, |shard, host| shard.share(host, extent, pages));
                    }
                });
                self.link.reply(asker, PeerReply::Ack);
            }
            DirectoryMessage::Discard(asker, pages) => {
                self.discards.0.send((asker, pages)).expect("it holds both ends");
            }
        }
    }

    /// Answers for the entries that are here, and passes the question on for the rest.
    pub fn list_touched(&self, asker: Asker, span: Span, mut searches: Vec<Search>) {
        let size = Search::size(&searches);
        let extents = self.touched(span, &mut searches);
        let searched = size - Search::size(&searches);
        for search in searches.into_iter().filter(|search| search.shards != 0) {
            let question = DirectoryMessage::ListTouched(asker, span, search);
            self.link.tell(towards(search.home, self.link.id), Peer::Directory(question));
        }
        if searched > 0 {
            self.link.reply(asker, PeerReply::Touched { extents, searched });
        }
    }

    fn hand_over(&self) {
        let send =
            |to, batches| self.link.tell(to, Peer::Directory(DirectoryMessage::Entries(batches)));
        let mut parcels = BTreeMap::<NodeId, (usize, Vec<_>)>::new();
        for index in 0..SHARDS {
            for (to, batch) in self.memory.with_shard(index, Shard::hand_over) {
                let (entries, batches) = parcels.entry(to).or_default();
                if *entries >= ENTRIES_PER_MESSAGE {
                    send(to, std::mem::take(batches));
                    *entries = 0;
                }
                *entries += batch.entries();
                batches.push((index as u8, batch));
            }
        }
        parcels.into_iter().for_each(|(to, (_, batches))| send(to, batches));
    }

    /// The touched extents of `span` whose entries are here. Strikes off what it has looked through.
    fn touched(&self, span: Span, searches: &mut [Search]) -> Vec<Extent> {
        let (first, last) = (span.start.page().extent(), (span.end - 1).page().extent());
        let mut touched = Vec::new();
        for index in 0..SHARDS {
            if searches.iter().all(|search| search.shards & 1 << index == 0) {
                continue;
            }
            self.memory.with_shard(index, |protocol| {
                touched.extend(protocol.touched(first, last));
                for search in searches.iter_mut().filter(|search| protocol.keeps(search.home)) {
                    search.shards &= !(1 << index);
                }
            });
        }
        touched
    }
}
