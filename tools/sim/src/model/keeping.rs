//! A node's keeper of lent lines: it fetches pages, keeps them, and gives them back.

use std::collections::BTreeMap;

use tessellate_lines::{Body, Bytes, Frames, Keeper, Line, News, Post, Record};
use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{Goal, Need, Outcome};
use tessellate_types::{Access, Extent, NodeId, Page, PageSet};

use super::node::Node;
use super::page::{Words, pages_of, word};
use super::thread::ticket;
use super::{Event, Step, ThreadId};
use crate::coverage::Mark;

/// Stands for a thread in the tickets of fetches.
pub const KEEPER: ThreadId = u32::MAX as ThreadId / 4;

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Lending {
    /// From that node.
    Record(NodeId, Record),
    Close(Extent, PageSet),
    News(News),
    /// A fetch ends, having tried the first pages and wanted the second.
    Keep(Extent, [PageSet; 2]),
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct KeptFrames(pub BTreeMap<Page, Words>);

/// The words that lie in a line: the index of each in its page, and its place among the line's.
fn words_in(line: Line) -> impl Iterator<Item = (usize, usize)> {
    let words = (0..4).map(move |index| (index, word(line.page(), index)));
    words
        .filter(move |it| Line::of(it.1) == line)
        .map(move |it| (it.0, (it.1 - line.addr()) as usize / 4))
}

impl Frames for KeptFrames {
    fn read(&self, line: Line) -> Bytes {
        let (mut bytes, words): (Bytes, _) = ([0; _], self.0[&line.page()]);
        words_in(line)
            .for_each(|(index, at)| bytes.as_chunks_mut().0[at] = words[index].to_le_bytes());
        bytes
    }

    fn write(&mut self, line: Line, bytes: &Bytes) {
        // If its page has gone, the oracle will miss the stores.
        let Some(words) = self.0.get_mut(&line.page()) else { return };
        words_in(line)
            .for_each(|(index, at)| words[index] = u32::from_le_bytes(bytes.as_chunks().0[at]));
    }
}

fn keepers_ticket(extent: Extent) -> Ticket {
    ticket(KEEPER, extent.0 as u32)
}

impl Step<'_> {
    pub(super) fn on_lending(&mut self, me: NodeId, event: Lending) {
        match event {
            Lending::Record(from, record) if record.is_for_keeper() => {
                let node = &self.nodes[me.index()];
                let is_stopped = node.checkpointer.refusing_offers;
                let is_store = matches!(record.body, Body::Written(_));
                self.driver.note_if(is_store && is_stopped, Mark::LineCameBackForCut);
                self.driver.note_if(
                    is_store && node.memory.saving.is_some(),
                    Mark::LineWrittenWhileSaving,
                );
                self.with_keeper(me, |it, frames, post| it.receive(from, &record, frames, post));
            }
            Lending::Record(_, record) => self.on_record_for_borrower(me, record),
            Lending::Close(extent, pages) => {
                self.with_keeper(me, |it, frames, post| it.close(extent, pages, frames, post));
            }
            Lending::News(News::Wished { extent, .. }) => self.begin_fetch(me, extent),
            Lending::News(News::Closed(extent)) => self.make_whole(me, extent),
            Lending::Keep(extent, pages) => self.keep(me, extent, pages),
        }
    }

    pub(super) fn with_keeper<T>(
        &mut self,
        me: NodeId,
        step: impl FnOnce(&mut Keeper, &mut KeptFrames, &mut Post) -> T,
    ) -> T {
        let (Node { keeper, memory, .. }, mut post) =
            (&mut *self.nodes[me.index()], Post::default());
        let result = step(keeper, &mut memory.kept, &mut post);
        keeper.take_news().for_each(|it| self.driver.post(Event::Lending(me, Lending::News(it))));
        self.send_records(me, post);
        result
    }

    pub(super) fn send_records(&mut self, me: NodeId, mut post: Post) {
        for (to, records) in post.drain() {
            let events = records.into_iter().map(|it| Event::Lending(to, Lending::Record(me, it)));
            events.for_each(|event| self.driver.post(event));
        }
    }

    fn begin_fetch(&mut self, me: NodeId, extent: Extent) {
        let keeper = &mut self.nodes[me.index()].keeper;
        let Some(wished) = keeper.begin_fetch(extent) else { return };
        let open = keeper.open(extent);
        let (pages, want) = ((wished - open).take(1), (wished | self.driver.want()) - open);
        let need = Need { extent, goal: Goal::Write, pages, want };
        match pages.is_empty() {
            true => self.on_keeper_resolved(me, need),
            false => self.acquire(me, keepers_ticket(extent), need),
        }
    }

    pub(super) fn on_keeper_resolved(&mut self, me: NodeId, need: Need) {
        self.driver.post(Event::Lending(me, Lending::Keep(need.extent, [need.pages, need.want])));
    }

    fn keep(&mut self, me: NodeId, extent: Extent, [tried, pages]: [PageSet; 2]) {
        let Node { claims, memory, .. } = &*self.nodes[me.index()];
        if let Some(claim) = claims.get(&keepers_ticket(extent)) {
            let may_fill =
                pages_of(extent, tried).all(|it| memory.has_right(it.addr(), Access::Read));
            if may_fill && claim.outcome != Some(Outcome::NoRoom) {
                // If there is no room, the page is not kept.
                let _ = self.fill(me, extent, tried);
            }
            self.release(me, keepers_ticket(extent), false);
        }
        let lent = self.call(me, &[extent], |shard, host| shard.lend(host, extent, pages));
        let (gained, content) = lent.unwrap_or_default();
        self.driver.note_if(!gained.is_empty(), Mark::PageKept);
        self.with_keeper(me, |keeper, frames, post| {
            frames.0.extend(content.into_iter().map(|(slot, words)| (extent.page(slot), words)));
            keeper.end_fetch(extent, [tried, gained], frames, post);
        });
    }

    fn make_whole(&mut self, me: NodeId, extent: Extent) {
        let Node { keeper, memory, .. } = &mut *self.nodes[me.index()];
        let pages = keeper.take_closed(extent);
        if !pages.is_empty() {
            self.driver.note(Mark::KeptPageClosed);
            memory.has_protected_ahead = true;
            let take = |page: Page| (page.slot(), memory.kept.0.remove(&page).expect("it is kept"));
            let content = pages_of(extent, pages).map(take).collect();
            self.call(me, &[extent], |shard, host| shard.end_loan(host, extent, (pages, content)));
        }
    }
}
