//! Where every message is handled. Nothing here waits.

use std::process;
use std::sync::OnceLock;

use serde::de::DeserializeOwned;
use tessellate_net::{Handler, Lane, Loss};
use tessellate_protocol::Ticket;
use tessellate_protocol::mapping::{Asker, Authority, Effect, Reply};
use tessellate_types::NodeId;
use tessellate_wire::{Answer, Down, Order, ToLauncher, ToWorker};

use super::errands;
use super::peer::{Peer, PeerReply};
use super::query::Queries;
use crate::mailbox::Mail;
use crate::node::{Node, Surroundings};
use crate::{guest, memory};

pub struct Inbox {
    pub surroundings: Surroundings,
    /// Set by the plan. No peer sends anything until every node has said that it is ready.
    pub node: OnceLock<&'static Node>,
}

impl Handler for Inbox {
    fn on_message(&self, from: NodeId, bytes: &[u8]) {
        if from != NodeId::LAUNCHER {
            return match decode(from, bytes) {
                Peer::Down(orders) => self.on_orders(orders),
                Peer::Up(news) => self.surroundings.relay.on_child(news),
                Peer::Coherence(message) if self.node().must_postpone(&message) => {
                    self.node().postpone(from, message);
                }
                message => self.node().on_peer(from, message),
            };
        }
        match decode(from, bytes) {
            ToWorker::Tree(orders) => self.on_orders(orders),
            ToWorker::Launch(program) => guest::launch(self.node(), program),
            ToWorker::Reply(call, reply) => {
                self.node().mailboxes.deliver(Ticket(call.0), Mail::Origin(reply));
            }
            ToWorker::Loan(file, message) => self.node().on_lender(file, message),
            ToWorker::Packed { packing, bytes, len } => {
                self.node().stats.input_bytes_saved.add((len - bytes.len()) as u32);
                let bytes = tessellate_net::unpack(packing, bytes, len);
                self.on_message(from, &bytes.expect("the same build packed it"));
            }
            ToWorker::Poke(tid) => self.node().threads.poke(tid),
            ToWorker::Migrate(_, to) if to == self.node().id => {}
            ToWorker::Migrate(tid, to) => self.node().threads.send_away(tid, to),
            ToWorker::RandomMigrate(tid, to) if self.node().threads.has_had_its_turn(tid) => {
                self.node().threads.send_away(tid, to);
            }
            ToWorker::RandomMigrate(..) => {}
        }
    }

    fn on_lull(&self) {
        self.node.get().inspect(|node| errands::on_lull(node));
    }

    fn on_lost(&self, peer: NodeId, loss: Loss) {
        if peer == NodeId::LAUNCHER && loss.is_known_dead() {
            // The job is over. If the launcher is only out of reach, our daemon decides.
            process::exit(0);
        }
        if peer != NodeId::LAUNCHER {
            self.surroundings.mesh.send(
                NodeId::LAUNCHER,
                Lane::Urgent,
                &ToLauncher::Lost(peer, loss),
            );
        }
    }
}

impl Inbox {
    fn on_orders(&self, orders: Down) {
        self.surroundings.relay.pass_down(orders).into_iter().for_each(|order| self.obey(order));
    }

    fn obey(&self, order: Order) {
        let Surroundings { mesh, lease, relay, .. } = &self.surroundings;
        match order {
            Order::Plan(plan) => {
                let node = Node::start(self.surroundings.clone(), plan.for_node(mesh.id()));
                assert!(self.node.set(node).is_ok(), "a second plan");
                relay.answer(Answer::Ready);
            }
            Order::Lease { asked_at, term } => lease.renew(asked_at, term),
            Order::Checkpoint(step) => {
                self.node().checkpoint_steps.send(step).expect("that thread never ends");
            }
            Order::Finish => {
                let node = self.node();
                node.threads.halt();
                node.note_overhead();
                crate::tracing::flush(mesh);
                relay.add_figures(node.sampler.take_last(node));
                let decisions = node.placer.decisions.lock().clone();
                relay
                    .answer(Answer::Finished(Box::new(node.stats.report(node.usage(), decisions))));
            }
        }
    }

    fn node(&self) -> &'static Node {
        self.node.get().expect("a message arrived before the plan")
    }
}

/// Senders are authenticated and run this same build, so garbage is a bug of ours.
fn decode<T: DeserializeOwned>(from: NodeId, bytes: &[u8]) -> T {
    tessellate_net::decode(bytes).unwrap_or_else(|error| panic!("from {from}: {error}"))
}

impl Node {
    pub fn on_peer(&'static self, from: NodeId, message: Peer) {
        match message {
            Peer::Coherence(message) => self.on_coherence(from, message),

            Peer::Down(_) | Peer::Up(_) => unreachable!("the inbox keeps these"),

            Peer::Mapping(asker, request) => {
                self.with_authority(|zones, effects| zones.on_request(asker, request, effects));
            }
            Peer::FinishMapping(asker) => {
                self.with_authority(|zones, effects| zones.on_finish(asker, effects));
            }
            Peer::RecallLease(asker) => self.return_leases(Some(asker)),
            Peer::LeaseReturn(lease_return) => {
                self.with_authority(|zones, effects| zones.on_lease_return(lease_return, effects));
            }
            Peer::Revoke(asker, span) => {
                self.cached_mappings.revoke(span);
                self.respond(asker, PeerReply::Ack);
            }

            Peer::Directory(message) => self.on_directory(message),
            Peer::Offer { asker, pages, stuck } => {
                self.respond(asker, PeerReply::Adopting(memory::adopt(self, pages, stuck)));
            }
            Peer::Query(asker, question, nodes) => self.query(asker, question, nodes),

            Peer::Thread(image) => guest::receive(self, *image),
            Peer::Placement(message) => self.on_placement(message),
            Peer::BeginFork(asker, tid) => self.begin_fork(asker, tid),
            Peer::EndFork => self.end_fork(),
            Peer::Freeze(asker, tid) => self.threads.freeze(self, asker, tid),
            Peer::Thaw => self.threads.thaw(),

            Peer::Reply(ticket, response) if Queries::issued(ticket) => {
                self.on_query_reply(ticket, response);
            }
            Peer::Reply(ticket, PeerReply::Mapping(Reply::RangeLease(region))) => {
                self.leaseholder.lock().on_lease(from, self.asker(ticket), region);
            }
            Peer::Reply(ticket, response) => {
                // Here and not in the thread that asked, or a revocation could come between.
                if let PeerReply::Mapping(Reply::Rights(Some(region))) = response {
                    self.cached_mappings.grant(region);
                }
                self.mailboxes.deliver(ticket, Mail::Peer(response));
            }
        }
    }

    /// See [`tessellate_protocol::mapping::Leaseholder::return_leases`].
    pub fn return_leases(&'static self, which: Option<Asker>) {
        let lease_returns = self.leaseholder.lock().return_leases(which);
        lease_returns.into_iter().for_each(|(to, it)| self.tell(to, Peer::LeaseReturn(it)));
    }

    /// The effects are sent under the lock, which keeps them in order.
    fn with_authority(&'static self, step: impl FnOnce(&mut Authority, &mut Vec<Effect>)) {
        let (mut authority, mut effects) = (self.authority.lock(), Vec::new());
        step(&mut authority, &mut effects);
        for effect in effects {
            match effect {
                Effect::Reply(asker, reply) => self.respond(asker, PeerReply::Mapping(reply)),
                Effect::RecallLease(asker) => self.tell(asker.node, Peer::RecallLease(asker)),
                Effect::Revoke { node, span, asker } => self.tell(node, Peer::Revoke(asker, span)),
            }
        }
    }
}
