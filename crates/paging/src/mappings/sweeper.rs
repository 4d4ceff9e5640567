//! Discarding the pages of unmapped spans, after `munmap` has returned.
//!
//! No node has rights to such a span, and its authority holds up every request about it until the
//! change is finished. So nobody can tell that its pages are still there.

use std::sync::mpsc::{self, Receiver, Sender};

use tessellate_protocol::mapping::Asker;
use tessellate_types::{NodeId, Span};

use crate::discard::Discarder;
use crate::mailbox::{Mailbox, Mailboxes};
use crate::messages::{Peer, PeerReply};

pub enum Sweep {
    /// A change whose revocations have all been confirmed.
    Change { authority: NodeId, asker: Asker, discard: Vec<Span> },
    /// Answered by `Ack`, once the changes before it have been finished.
    Marker(Asker),
}

pub fn start(mailboxes: &'static Mailboxes, discarder: &'static Discarder) -> Sender<Sweep> {
    let (sender, queue) = mpsc::channel();
    discarder.link.spawn("sweeper", move || serve(discarder, &mailboxes.open(), &queue));
    sender
}

/// All that has queued up takes the same few round trips, and neighbours take one search.
fn serve(discarder: &Discarder, mailbox: &Mailbox, queue: &Receiver<Sweep>) {
    for first in queue {
        let batch = Vec::from_iter([first].into_iter().chain(queue.try_iter()));
        let mut spans = Vec::new();
        for sweep in &batch {
            if let Sweep::Change { discard, .. } = sweep {
                spans.extend_from_slice(discard);
            }
        }
        spans.sort_unstable();
        let runs = spans.chunk_by(|one, next| one.end == next.start);
        let joined = runs.map(|run| Span { start: run[0].start, end: run[run.len() - 1].end });
        discarder.discard(mailbox, &Vec::from_iter(joined));
        for sweep in batch {
            match sweep {
                Sweep::Change { authority, asker, .. } => {
                    discarder.link.tell(authority, Peer::FinishMapping(asker))
                }
                Sweep::Marker(asker) => discarder.link.reply(asker, PeerReply::Ack),
            }
        }
    }
}
