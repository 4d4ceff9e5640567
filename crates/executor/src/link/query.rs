//! Scatter-gather: putting one question to many nodes, for one merged answer.
//!
//! A few are asked directly. More are reached along the launcher's tree, whose connections are open
//! anyway. Each node on the way asks itself and those beyond it under a ticket of its own.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tessellate_protocol::Ticket;
use tessellate_protocol::mapping::{Asker, Reply};
use tessellate_types::NodeId;

use super::Link;
use crate::messages::{Peer, PeerReply, Question, Search};

/// Set in our tickets, and in no mailbox's.
const OURS: u64 = 1 << 63;

pub struct Queries {
    link: &'static Link,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Of the last ticket that was issued.
    serial: u64,
    open: FxHashMap<Ticket, Query>,
}

struct Query {
    asker: Asker,
    /// By [`weight`].
    awaited: u32,
    so_far: Option<PeerReply>,
}

impl Queries {
    pub fn new(link: &'static Link) -> Queries {
        Queries { link, state: Mutex::default() }
    }

    /// `asker` gets one reply, for all of `nodes`. There is at least one, and none twice.
    pub fn ask(&self, asker: Asker, question: Question, nodes: Vec<NodeId>) {
        if nodes == [self.link.id] {
            return self.link.tell(self.link.id, Peer::Query(asker, question, nodes));
        }
        let is_few =
            asker.node == self.link.id && nodes.len() <= self.link.mesh.limits().fan_out.into();
        let mut ways = BTreeMap::<NodeId, Vec<NodeId>>::new();
        for &node in &nodes {
            let next =
                if is_few { node } else { self.link.mesh.tree().next_hop(self.link.id, node) };
            ways.entry(next).or_default().push(node);
        }
        let awaited = match question {
            Question::Touched(span) => {
                nodes.len() as u32 * Search::size(&[Search::of(self.link.id, span)])
            }
            _ => ways.len() as u32,
        };
        let us = self.link.asker(self.open(Query { asker, awaited, so_far: None }));
        for (next, nodes) in ways {
            self.link.tell(next, Peer::Query(us, question, nodes));
        }
    }

    pub fn on_reply(&self, ticket: Ticket, reply: PeerReply) {
        let mut state = self.state.lock();
        let mut query = state.open.remove(&ticket).expect("it awaits this");
        query.awaited -= weight(&reply);
        let all = query.so_far.into_iter().fold(reply, merge);
        if query.awaited > 0 {
            state.open.insert(ticket, Query { so_far: Some(all), ..query });
        } else {
            drop(state);
            self.link.reply(query.asker, all);
        }
    }

    pub fn issued(ticket: Ticket) -> bool {
        ticket.0 & OURS != 0
    }

    fn open(&self, query: Query) -> Ticket {
        let State { serial, open } = &mut *self.state.lock();
        *serial += 1;
        open.insert(Ticket(*serial | OURS), query);
        Ticket(*serial | OURS)
    }
}

/// A home's entries may be in several hands, which answer apart.
fn weight(reply: &PeerReply) -> u32 {
    if let PeerReply::Touched { searched, .. } = reply { *searched } else { 1 }
}

fn merge(one: PeerReply, other: PeerReply) -> PeerReply {
    use PeerReply::{Ack, Mapping, Room, Touched, Usage};
    match (one, other) {
        (Ack, Ack) => Ack,
        (Usage(a), Usage(b)) => {
            let peak_resident_bytes = a.peak_resident_bytes.max(b.peak_resident_bytes);
            Usage(tessellate_types::Usage { peak_resident_bytes, ..[a, b].into_iter().sum() })
        }
        (Room(a), Room(b)) => Room([a, b].concat()),
        (Mapping(Reply::Regions(a)), Mapping(Reply::Regions(b))) => {
            Mapping(Reply::Regions([a, b].concat()))
        }
        (Mapping(Reply::Spans(a)), Mapping(Reply::Spans(b))) => {
            Mapping(Reply::Spans([a, b].concat()))
        }
        (Touched { extents: a, searched: m }, Touched { extents: b, searched: n }) => {
            Touched { extents: [a, b].concat(), searched: m + n }
        }
        both => unreachable!("answers to different questions: {both:?}"),
    }
}
