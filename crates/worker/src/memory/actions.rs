//! What follows from steps of the protocol, kept until their shards are unlocked.

use tessellate_protocol::coherence::Action;

use super::copies::Stepper;
use super::timers::Timers;
use crate::link::Link;
use crate::mailbox::{Mail, Mailboxes};
use crate::messages::{Content, Peer};

/// See [`Memory::with_actions`](super::Memory::with_actions).
#[derive(Default)]
pub struct Actions {
    pub(super) list: tessellate_pager::Actions<Content>,
    pub(super) stepper: Stepper,
}

impl Actions {
    /// Each peer is written to once, and on a saturated node not before the next poll.
    pub(super) fn carry_out(self, link: &Link, mailboxes: &Mailboxes, timers: &Timers) {
        for action in self.list {
            match action {
                Action::Resolve(ticket, outcome) => mailboxes.deliver(ticket, Mail::Pages(outcome)),
                Action::Answer(ticket, answer) => mailboxes.deliver(ticket, Mail::Futex(answer)),
                Action::SetTimer(extent, time) => timers.set(extent, time),
                Action::Shootdown(_) => unreachable!("each is done within its step"),
                Action::Send(to, message) => {
                    let message = Peer::Coherence(message);
                    link.mesh.queue(to, link.lane(to, &message), &message);
                }
            }
        }
        if !link.cores.is_coalescing() {
            link.mesh.send_queued();
        }
    }
}
