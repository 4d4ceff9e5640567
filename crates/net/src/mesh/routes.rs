//! Finding a route's channel, and getting it a connection.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};

use antidote::Mutex;
use tessellate_types::NodeId;

use super::batch::Unsent;
use super::clock::Clock;
use super::header::Kind;
use super::inbox::Tally;
use super::outbox::Outbox;
use super::slow_link::Shaper;
use super::{Channel, Lane, Membership, Route, Shared};
use crate::bulk::Packers;
use crate::bulk::credits::Credits;
use crate::{Credentials, Hatch, Session};

impl Shared {
    pub(super) fn new(
        id: NodeId,
        membership: Membership,
        credentials: Credentials,
        clock: Clock,
        hatch: Option<Hatch>,
    ) -> Shared {
        let nodes = membership.addresses.len().try_into().expect("node ids have 16 bits");
        let credits = Arc::new(Credits::new(membership.limits.queued_bytes));
        let outbox = |lane: Lane| Mutex::new(Outbox::new(lane.is_bulk().then(|| credits.clone())));
        let channels: Vec<_> = NodeId::all(nodes)
            .chain([NodeId::LAUNCHER])
            .flat_map(|peer| Lane::every().map(move |lane| Route { peer, lane }))
            .map(|route| Channel {
                route,
                outbox: outbox(route.lane),
                inbox: Mutex::default(),
                has_more: AtomicBool::new(false),
                tally: Tally::default(),
                turn: Mutex::default(),
            })
            .collect();
        let (to_dial, dial_queue) = mpsc::channel();
        Shared {
            id,
            shaper: membership.slow_link.map(Shaper::new),
            tree: membership.tree(),
            membership,
            credentials,
            clock,
            unsent: Unsent::new(channels.len()),
            channels,
            newly_used: Mutex::default(),
            credits,
            narrowed_until: 0.into(),
            packers: Packers::default(),
            pollers: Mutex::default(),
            closed: AtomicBool::new(false),
            is_held_up: AtomicBool::new(false),
            is_behind: AtomicBool::new(false),
            hatch,
            to_dial,
            dial_queue: Mutex::new(Some(dial_queue)),
        }
    }

    pub(super) fn nodes(&self) -> u16 {
        self.membership.addresses.len() as u16
    }

    pub(super) fn is_closed(&self) -> bool {
        self.closed.load(Ordering::Acquire)
    }

    pub(super) fn is_member(&self, peer: NodeId) -> bool {
        peer == NodeId::LAUNCHER || peer.0 < self.nodes()
    }

    pub(super) fn is_neighbour(&self, peer: NodeId) -> bool {
        self.tree.are_neighbours(self.id, peer)
    }

    pub(super) fn index(&self, Route { peer, lane }: Route) -> usize {
        assert!(self.is_member(peer), "{peer} is not in this job");
        peer.index().min(self.nodes().into()) * Lane::COUNT + lane.index()
    }

    pub(super) fn channel(&self, route: Route) -> &Channel {
        &self.channels[self.index(route)]
    }

    /// The launcher counts as being on node 0's machine.
    pub(super) fn shaper_for(&self, peer: NodeId) -> Option<&Shaper> {
        let machine = |node| if node == NodeId::LAUNCHER { NodeId(0) } else { node };
        self.shaper.as_ref().filter(|_| machine(peer) != machine(self.id))
    }

    pub(super) fn signal(&self, route: Route, kind: Kind) {
        let Channel { outbox, tally, .. } = self.channel(route);
        let mut outbox = outbox.lock();
        outbox.signal(tally, kind);
        self.demand(route, &mut outbox);
    }

    pub(super) fn note_use(&self, route: Route, outbox: &mut Outbox) {
        if !std::mem::replace(&mut outbox.is_in_use, true) {
            self.newly_used.lock().push(self.index(route));
        }
    }

    /// Has the route dialled, if that is needed and not under way.
    pub(super) fn demand(&self, route: Route, outbox: &mut Outbox) {
        self.note_use(route, outbox);
        if outbox.needs_connection() && !outbox.dial.is_under_way {
            outbox.dial.is_under_way = true;
            // The dialling thread ends only when the mesh is closed.
            let _ = self.to_dial.send(Some(route));
        }
    }

    /// Makes `session` the route's connection.
    pub(super) fn attach(&self, route: Route, outbox: &mut Outbox, session: Session) {
        if !outbox.is_closed {
            self.note_use(route, outbox);
            outbox.connect(&self.channel(route).tally, session);
            self.watch(route, outbox);
        }
    }

    pub(super) fn watch(&self, route: Route, outbox: &mut Outbox) {
        if let Some(pollers) = &*self.pollers.lock() {
            outbox.watch(|connection| pollers.watch_for(route, self.index(route), connection));
        }
    }
}
