//! Puts what this node does into the terms of the event trace, and sends that to the launcher.

use std::thread;
use std::time::Duration;

use tessellate_net::{Lane, Mesh};
use tessellate_protocol::coherence::{Body, Message};
use tessellate_trace::{self as trace, Event, Kind, Span, Work};
use tessellate_types::{Extent, NodeId, PageSet};
use tessellate_wire::ToLauncher;

/// All that a job which is killed loses of its trace.
const SEND_EVERY: Duration = Duration::from_millis(50);

/// Turns the trace on. Returns the work of a thread that keeps sending it.
pub fn start(mesh: &Mesh) -> impl FnOnce() + use<> {
    let (clock, mesh) = (mesh.clone(), mesh.clone());
    trace::start(move || clock.now());
    move || {
        loop {
            thread::sleep(SEND_EVERY);
            flush(&mesh);
        }
    }
}

/// On the urgent lane, so that the last of it arrives before this node says that it has finished.
pub fn flush(mesh: &Mesh) {
    trace::drain(|batch| mesh.send(NodeId::LAUNCHER, Lane::Urgent, &ToLauncher::Trace(batch)));
}

pub fn work(work: Work, extent: Extent) -> Span {
    trace::span(|| Event::Work { work, extent })
}

/// A message to this very node is received as it is sent.
pub fn sent<C>(from: NodeId, to: NodeId, message: &Message<C>) {
    trace::emit(|| Event::Sent { to, message: describe(from, message) });
    if to == from {
        received(from, message);
    }
}

pub fn received<C>(from: NodeId, message: &Message<C>) {
    trace::emit(|| Event::Received { from, message: describe(from, message) });
}

pub fn handling<C>(from: NodeId, message: &Message<C>) -> Span {
    trace::span(|| Event::Handled { message: describe(from, message) })
}

fn describe<C>(from: NodeId, message: &Message<C>) -> trace::Message {
    let (kind, pages, requester) = purpose(from, &message.body);
    let (extent, carried) = (message.extent, message.content_pages());
    trace::Message { kind, extent, pages, requester, carried }
}

fn purpose<C>(from: NodeId, body: &Body<C>) -> (Kind, PageSet, NodeId) {
    let (kind, grant) = match body {
        Body::Redirected(from, body) => return purpose(*from, body),
        Body::Request(request) => return (Kind::Request, request.need | request.want, from),
        Body::Done(done) => return (Kind::Done, done.gained, from),
        Body::Route(_) | Body::Futex(_) | Body::Answer(..) => {
            return (Kind::Futex, PageSet::EMPTY, from);
        }
        Body::DiscardParts(_, parts) => return (Kind::Request, *parts, from),
        Body::PartsDiscarded(_) => return (Kind::Done, PageSet::EMPTY, from),
        Body::Recall(recall) | Body::ForwardedRecall(recall) | Body::Supply { recall, .. } => {
            (Kind::Recall, &recall.grant)
        }
        Body::Branch(branch) => (Kind::Recall, &branch.grant),
        Body::Ack { grant, .. } => (Kind::Recall, grant),
        Body::Response(reply) => (Kind::Response, &reply.grant),
    };
    (kind, grant.pages, grant.requester)
}
