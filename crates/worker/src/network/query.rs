//! Putting one question to many nodes, for one merged answer.
//!
//! A few are asked directly. More are reached along the launcher's tree, whose connections are open
//! anyway. Each node on the way asks itself and those beyond it under a ticket of its own.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tessellate_protocol::Ticket;
use tessellate_protocol::mapping::{Asker, Reply, Request};
use tessellate_types::{NodeId, Span};

use super::peer::{Peer, PeerReply};
use crate::memory::migration::Search;
use crate::node::Node;

/// Set in our tickets, and in no mailbox's.
const OURS: u64 = 1 << 63;

/// None of them changes anything.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Question {
    Usage,
    /// For `Regions`, or what is `Exposed`.
    Mapping(Request),
    Touched(Span),
}

#[derive(Default)]
pub struct Queries(Mutex<State>);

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

impl Node {
    /// `asker` gets one response, for all of `nodes`. There is at least one, and none twice.
    pub fn query(&'static self, asker: Asker, question: Question, nodes: Vec<NodeId>) {
        if nodes == [self.id] {
            return self.answer(asker, question);
        }
        let is_few = asker.node == self.id && nodes.len() <= self.mesh.limits().fan_out.into();
        let mut ways = BTreeMap::<NodeId, Vec<NodeId>>::new();
        for &node in &nodes {
            let next = if is_few { node } else { self.mesh.tree().next_hop(self.id, node) };
            ways.entry(next).or_default().push(node);
        }
        let awaited = match question {
            Question::Touched(span) => {
                nodes.len() as u32 * Search::size(&[Search::of(self.id, span)])
            }
            _ => ways.len() as u32,
        };
        let us = self.asker(self.queries.open(Query { asker, awaited, so_far: None }));
        for (next, nodes) in ways {
            self.tell(next, Peer::Query(us, question, nodes));
        }
    }

    fn answer(&'static self, asker: Asker, question: Question) {
        match question {
            Question::Usage => self.respond(asker, PeerReply::Usage(self.lifetime_usage())),
            Question::Mapping(request) => self.tell(self.id, Peer::Mapping(asker, request)),
            Question::Touched(span) => {
                self.list_touched(asker, span, vec![Search::of(self.id, span)])
            }
        }
    }

    pub fn on_query_reply(&'static self, ticket: Ticket, response: PeerReply) {
        let mut state = self.queries.0.lock();
        let mut query = state.open.remove(&ticket).expect("it awaits this");
        query.awaited -= weight(&response);
        let all = query.so_far.into_iter().fold(response, merge);
        if query.awaited > 0 {
            state.open.insert(ticket, Query { so_far: Some(all), ..query });
        } else {
            drop(state);
            self.respond(query.asker, all);
        }
    }
}

impl Queries {
    pub fn issued(ticket: Ticket) -> bool {
        ticket.0 & OURS != 0
    }

    fn open(&self, query: Query) -> Ticket {
        let State { serial, open } = &mut *self.0.lock();
        *serial += 1;
        open.insert(Ticket(*serial | OURS), query);
        Ticket(*serial | OURS)
    }
}

/// A home's entries may be in several hands, which answer apart.
fn weight(response: &PeerReply) -> u32 {
    if let PeerReply::Touched { searched, .. } = response { *searched } else { 1 }
}

fn merge(one: PeerReply, other: PeerReply) -> PeerReply {
    use PeerReply::{Mapping, Touched, Usage};
    match (one, other) {
        (Usage(a), Usage(b)) => Usage([a, b].into_iter().sum()),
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
