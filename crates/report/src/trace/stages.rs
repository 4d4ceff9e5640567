//! Where a miss's time went. The path is followed backwards from the thread's wake-up, through
//! the last message that each node was waiting for, so the stages add up to the whole miss.

use std::collections::HashMap;

use tessellate_trace::file::{Entry, Trace};
use tessellate_trace::{Event, Kind, Message, Work};
use tessellate_types::{Extent, JobTime, NodeId, Page};

use super::Miss;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Asking,
    RequestInTransit,
    QueuedAtHome,
    RecallInTransit,
    QueuedAtHolder,
    Held,
    GivingUp,
    ResponseInTransit,
    Installing,
    Waking,
    Local,
}

impl Stage {
    pub const ALL: [(Stage, &str); 11] = [
        (Stage::Asking, "before the request is sent"),
        (Stage::RequestInTransit, "request in transit"),
        (Stage::QueuedAtHome, "at the home, behind other transfers"),
        (Stage::RecallInTransit, "recall in transit"),
        (Stage::QueuedAtHolder, "at a node that awaits the page itself"),
        (Stage::Held, "at the holder: pinned, held or locked"),
        (Stage::GivingUp, "at the holder: protect, copy, unmap"),
        (Stage::ResponseInTransit, "response in transit"),
        (Stage::Installing, "installing"),
        (Stage::Waking, "from the wake-up until it runs"),
        (Stage::Local, "no response: waiting for its own node"),
    ];
}

/// Nanoseconds, by [`Stage`].
pub type Stages = [u64; Stage::ALL.len()];

pub struct Paths<'a> {
    by_extent: HashMap<Extent, Vec<&'a Entry>>,
    /// The last for each ticket.
    wakes: HashMap<(NodeId, u64), JobTime>,
}

impl<'a> Paths<'a> {
    pub fn of(trace: &'a Trace) -> Paths<'a> {
        let (mut by_extent, mut wakes) = (HashMap::<_, Vec<_>>::new(), HashMap::new());
        for entry in &trace.entries {
            match entry.record.event {
                Event::Sent { message: Message { extent, .. }, .. }
                | Event::Received { message: Message { extent, .. }, .. }
                | Event::Work { extent, .. } => by_extent.entry(extent).or_default().push(entry),
                Event::Wake { ticket } => _ = wakes.insert((entry.node, ticket), entry.record.at),
                _ => {}
            }
        }
        Paths { by_extent, wakes }
    }

    pub fn woken(&self, node: NodeId, ticket: u64) -> Option<JobTime> {
        self.wakes.get(&(node, ticket)).copied()
    }

    pub fn stages(&self, miss: &Miss) -> Stages {
        let (Entry { node, record, .. }, page) = (miss.entry, miss.unit);
        let woken = self.woken(*node, miss.ticket).unwrap_or(record.end());
        let events = self.by_extent.get(&page.extent()).map_or(&[][..], Vec::as_slice);
        let events = &events[..events.partition_point(|it| it.record.at <= woken)];
        let events = &events[events.partition_point(|it| it.record.at < record.at)..];
        let mut walk =
            Walk { events, page, began: record.at, now: record.end(), stages: Stages::default() };
        walk.book(Stage::Waking, woken);
        let first = walk.follow(*node);
        walk.book(first, record.at);
        walk.stages
    }
}

/// A walk back in time through one miss.
struct Walk<'a> {
    /// Those of the page's extent, from the beginning of the miss until `now`.
    events: &'a [&'a Entry],
    page: Page,
    began: JobTime,
    now: JobTime,
    stages: Stages,
}

impl Walk<'_> {
    /// Returns the stage that the transfer was in when the miss began: it may have been asked for
    /// by another thread.
    fn follow(&mut self, requester: NodeId) -> Stage {
        let response = self.last_received(requester, requester, |kind| kind == Kind::Response);
        let Some(mut received) = response else { return Stage::Local };
        let mut node = requester;
        loop {
            let (index, from, message) = received;
            let (after, transit) = match message.kind {
                Kind::Request => (Stage::QueuedAtHome, Stage::RequestInTransit),
                Kind::Recall => (Stage::Held, Stage::RecallInTransit),
                _ => (Stage::Installing, Stage::ResponseInTransit),
            };
            if after == Stage::Held {
                self.book_holder(node, index);
            }
            self.go_back(after, index);
            let is_its_sending = |it: &&Entry| match it.record.event {
                Event::Sent { to, message: sent } => (it.node, to, sent) == (from, node, message),
                _ => false,
            };
            let Some(sent) = self.events.iter().rposition(is_its_sending) else { return transit };
            self.go_back(transit, sent);
            node = from;
            if message.kind == Kind::Request && node == requester {
                return Stage::Asking;
            }
            let is_cause = |kind| matches!(kind, Kind::Request | Kind::Recall);
            received = match self.last_received(node, requester, is_cause) {
                Some(cause) => cause,
                None if message.kind == Kind::Response => {
                    self.book_holder(node, 0);
                    return Stage::Held;
                }
                None => return Stage::QueuedAtHome,
            };
        }
    }

    /// Books a holder's time since the event at `recalled`, bar what is left for [`Stage::Held`].
    fn book_holder(&mut self, holder: NodeId, recalled: usize) {
        let own_response = self.last_received(holder, holder, |kind| kind == Kind::Response);
        let arrived = own_response.map(|(index, ..)| index).filter(|&index| index >= recalled);
        let giving_up = self.events[arrived.unwrap_or(recalled)..].iter().filter(|it| {
            let is_giving_up = |work| matches!(work, Work::Protect | Work::Copy | Work::Remove);
            it.node == holder
                && matches!(it.record.event, Event::Work { work, .. } if is_giving_up(work))
        });
        // Only the total matters, so it is booked as if it had all come last.
        let nanos: u64 = giving_up.map(|it| it.record.nanos).sum();
        let time = |index: usize| self.events.get(index).map_or(self.now, |it| it.record.at);
        let (recalled, could_begin) = (time(recalled), time(arrived.unwrap_or(recalled)));
        self.book(Stage::GivingUp, could_begin.max(JobTime(self.now.0.saturating_sub(nanos))));
        if arrived.is_some() {
            self.book(Stage::Held, could_begin);
            self.book(Stage::QueuedAtHolder, recalled);
        }
    }

    fn last_received(
        &self,
        node: NodeId,
        requester: NodeId,
        is_wanted: impl Fn(Kind) -> bool,
    ) -> Option<(usize, NodeId, Message)> {
        self.events.iter().enumerate().rev().find_map(|(index, entry)| {
            let Event::Received { from, message } = entry.record.event else { return None };
            let is_ours =
                message.requester == requester && message.pages.contains(self.page.slot());
            (entry.node == node && is_ours && is_wanted(message.kind))
                .then_some((index, from, message))
        })
    }

    fn go_back(&mut self, stage: Stage, index: usize) {
        self.book(stage, self.events[index].record.at);
        self.events = &self.events[..index];
    }

    fn book(&mut self, stage: Stage, from: JobTime) {
        let from = from.clamp(self.began, self.now);
        self.stages[stage as usize] += self.now.0 - from.0;
        self.now = from;
    }
}

#[cfg(test)]
mod tests {
    use tessellate_trace::Record;
    use tessellate_types::{Access, Addr, Tid};

    use super::*;

    const ADDR: Addr = Addr(0x10_3008);

    fn entry(node: u16, at: u64, nanos: u64, event: Event) -> Entry {
        Entry {
            node: NodeId(node),
            host_thread: 0,
            record: Record { at: JobTime(at), nanos, event },
        }
    }

    fn hop(kind: Kind, requester: u16, from: (u16, u64), to: (u16, u64)) -> [Entry; 2] {
        let (extent, pages) = (ADDR.page().extent(), ADDR.page().as_set());
        let message = Message { kind, extent, pages, requester: NodeId(requester), carried: 0 };
        [
            entry(from.0, from.1, 0, Event::Sent { to: NodeId(to.0), message }),
            entry(to.0, to.1, 0, Event::Received { from: NodeId(from.0), message }),
        ]
    }

    /// Node 0 asks home 1, which recalls the page from node 2 before that has it from node 3.
    fn stages_of_a_miss_from(began: u64) -> Stages {
        let miss = Event::Miss { thread: Tid(1), addr: ADDR, access: Access::Write, ticket: 9 };
        let mut entries = vec![
            entry(0, began, 55 - began, miss),
            entry(2, 21, 7, Event::Work { work: Work::Protect, extent: ADDR.page().extent() }),
            entry(0, 45, 0, Event::Wake { ticket: 9 }),
        ];
        entries.extend(hop(Kind::Request, 0, (0, 1), (1, 3)));
        entries.extend(hop(Kind::Recall, 0, (1, 6), (2, 10)));
        entries.extend(hop(Kind::Response, 2, (3, 12), (2, 15)));
        entries.extend(hop(Kind::Response, 0, (2, 28), (0, 36)));
        entries.sort_by_key(|it| it.record.at);
        let trace = Trace { entries, ..Trace::default() };
        Paths::of(&trace).stages(&super::super::misses(trace.entries.iter())[0])
    }

    #[test]
    fn each_stage_gets_its_own_time() {
        assert_eq!(stages_of_a_miss_from(0), [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 0]);
    }

    #[test]
    fn a_thread_that_joins_a_transfer_is_charged_only_the_rest() {
        assert_eq!(stages_of_a_miss_from(8), [0, 0, 0, 2, 5, 6, 7, 8, 9, 10, 0]);
    }
}
