//! Where every message is handled. Nothing here waits.

use std::process;
use std::sync::OnceLock;

use serde::de::DeserializeOwned;
use tessellate_net::{Handler, Lane, Loss};
use tessellate_protocol::Ticket;
use tessellate_protocol::mapping::{Authority, Effect, Reply};
use tessellate_types::NodeId;
use tessellate_wire::{ToLauncher, ToWorker};

use crate::mailbox::Mail;
use crate::node::{Node, Surroundings};
use crate::peer::{Peer, Response};
use crate::{errands, guest, memory};

pub struct Inbox {
    pub surroundings: Surroundings,
    /// Set by the plan. No peer sends anything until every node has said that it is ready.
    pub node: OnceLock<&'static Node>,
}

impl Handler for Inbox {
    fn on_message(&self, from: NodeId, bytes: &[u8]) {
        if from != NodeId::LAUNCHER {
            return self.node().on_peer(from, decode(from, bytes));
        }
        match decode(from, bytes) {
            ToWorker::Plan(plan) => {
                let node = Node::start(self.surroundings.clone(), plan);
                assert!(self.node.set(node).is_ok(), "a second plan");
                node.tell_launcher(&ToLauncher::Ready);
            }
            ToWorker::Launch(program) => guest::launch(self.node(), program),
            ToWorker::Reply(call, reply) => {
                self.node().post.deliver(Ticket(call.0), Mail::Origin(reply));
            }
            ToWorker::Loan(file, message) => self.node().on_lender(file, message),
            ToWorker::Packed { packing, bytes, len } => {
                let bytes = tessellate_net::unpack(packing, bytes, len);
                self.on_message(from, &bytes.expect("the same build packed it"));
            }
            ToWorker::Poke(tid) => self.node().roster.poke(tid),
            ToWorker::Migrate(tid, to) => {
                if to != self.node().id {
                    self.node().roster.send_away(tid, to);
                }
            }
            ToWorker::Lease { asked_at, term } => self.surroundings.lease.renew(asked_at, term),
            ToWorker::Checkpoint(step) => {
                self.node().checkpoint_steps.send(step).expect("that thread never ends");
            }
            ToWorker::Finish => {
                let node = self.node();
                node.roster.halt();
                node.note_overhead();
                let decisions = node.placer.decisions.lock().clone();
                node.tell_launcher(&ToLauncher::Finished(
                    node.stats.report(node.usage(), decisions),
                ));
            }
        }
    }

    fn on_lull(&self) {
        self.node.get().inspect(|node| errands::run(node));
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
            Peer::Coherence(message) => {
                let extent = message.extent;
                self.stats.note_arrival(&message);
                self.shard(extent).step(extent, |shard, host| shard.receive(host, from, message));
            }

            Peer::Mapping(asker, request) => {
                self.with_authority(|zones, effects| zones.on_request(asker, request, effects));
            }
            Peer::FinishMapping(asker) => {
                self.with_authority(|zones, effects| zones.on_finish(asker, effects));
            }
            Peer::Revoke(asker, span) => {
                self.view.revoke(span);
                self.respond(asker, Response::Ack);
            }

            Peer::Custody(message) => self.on_custody(message),
            Peer::Offer { asker, pages, stuck } => {
                self.respond(asker, Response::Adopting(memory::adopt(self, pages, stuck)));
            }
            Peer::AskUsage(asker) => self.respond(asker, Response::Usage(self.lifetime_usage())),

            Peer::Thread(traveller) => guest::receive(self, *traveller),
            Peer::Placement(message) => self.on_placement(from, message),
            Peer::BeginFork(asker, tid) => self.begin_fork(asker, tid),
            Peer::EndFork => self.end_fork(),
            Peer::Freeze(asker, tid) => self.roster.freeze(self, asker, tid),
            Peer::Thaw => self.roster.thaw(),

            Peer::Response(ticket, response) => {
                // Here and not in the thread that asked, or a revocation could come between.
                if let Response::Mapping(Reply::Rights(Some(region))) = response {
                    self.view.grant(region);
                }
                self.post.deliver(ticket, Mail::Peer(response));
            }
        }
    }

    /// The effects are sent under the lock, which keeps them in order.
    fn with_authority(&'static self, step: impl FnOnce(&mut Authority, &mut Vec<Effect>)) {
        let (mut authority, mut effects) = (self.authority.lock(), Vec::new());
        step(&mut authority, &mut effects);
        for effect in effects {
            match effect {
                Effect::Reply(asker, reply) => self.respond(asker, Response::Mapping(reply)),
                Effect::Revoke { node, span, asker } => self.tell(node, Peer::Revoke(asker, span)),
            }
        }
    }
}
