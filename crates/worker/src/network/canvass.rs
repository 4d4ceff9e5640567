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

use super::peer::{Peer, Response};
use crate::memory::custody::Search;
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
pub struct Canvasses(Mutex<State>);

#[derive(Default)]
struct State {
    /// Of the last ticket that was issued.
    serial: u64,
    open: FxHashMap<Ticket, Canvass>,
}

struct Canvass {
    asker: Asker,
    /// By [`weight`].
    awaited: u32,
    so_far: Option<Response>,
}

impl Node {
    /// `asker` gets one response, for all of `nodes`. There is at least one, and none twice.
    pub fn canvass(&'static self, asker: Asker, question: Question, nodes: Vec<NodeId>) {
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
        let us = self.asker(self.canvasses.open(Canvass { asker, awaited, so_far: None }));
        for (next, nodes) in ways {
            self.tell(next, Peer::Canvass(us, question, nodes));
        }
    }

    fn answer(&'static self, asker: Asker, question: Question) {
        match question {
            Question::Usage => self.respond(asker, Response::Usage(self.lifetime_usage())),
            Question::Mapping(request) => self.tell(self.id, Peer::Mapping(asker, request)),
            Question::Touched(span) => {
                self.list_touched(asker, span, vec![Search::of(self.id, span)])
            }
        }
    }

    pub fn on_canvassed(&'static self, ticket: Ticket, response: Response) {
        let mut state = self.canvasses.0.lock();
        let mut canvass = state.open.remove(&ticket).expect("it awaits this");
        canvass.awaited -= weight(&response);
        let all = canvass.so_far.into_iter().fold(response, merge);
        if canvass.awaited > 0 {
            state.open.insert(ticket, Canvass { so_far: Some(all), ..canvass });
        } else {
            drop(state);
            self.respond(canvass.asker, all);
        }
    }
}

impl Canvasses {
    pub fn issued(ticket: Ticket) -> bool {
        ticket.0 & OURS != 0
    }

    fn open(&self, canvass: Canvass) -> Ticket {
        let State { serial, open } = &mut *self.0.lock();
        *serial += 1;
        open.insert(Ticket(*serial | OURS), canvass);
        Ticket(*serial | OURS)
    }
}

/// A home's entries may be in several hands, which answer apart.
fn weight(response: &Response) -> u32 {
    if let Response::Touched { searched, .. } = response { *searched } else { 1 }
}

fn merge(one: Response, other: Response) -> Response {
    use Response::{Mapping, Touched, Usage};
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
