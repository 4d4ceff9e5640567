//! What follows from steps of the protocol, kept until their shards are unlocked.

use tessellate_protocol::coherence::Action;

use super::Memory;
use super::arrivals::Shootdowns;
use super::copies::Stepper;
use crate::mailbox::Mail;
use crate::messages::{Content, ExcerptMessage, LinesMessage, Peer};

/// See [`Memory::with_actions`](super::Memory::with_actions).
#[derive(Default)]
pub struct Actions {
    pub(super) list: tessellate_pager::Actions<Content>,
    pub(super) stepper: Stepper,
    /// How many [`arrivals`](super::arrivals) have been added, and so must be handled.
    pub(super) arrivals: usize,
    /// Otherwise each is done within its step.
    pub(super) gathers_shootdowns: bool,
    /// See [`Memory::adopt`].
    pub(super) is_desperate: bool,
}

impl Actions {
    /// Messages are only queued, and shootdowns are left to the caller.
    pub(super) fn carry_out(&mut self, memory: &Memory) -> Shootdowns {
        let (Memory { link, mailboxes, timers, .. }, mut shootdowns) = (memory, Shootdowns::new());
        for action in self.list.drain(..) {
            match action {
                Action::Resolve(ticket, outcome) => mailboxes.deliver(ticket, Mail::Pages(outcome)),
                Action::Answer(ticket, answer) => mailboxes.deliver(ticket, Mail::Futex(answer)),
                Action::SetTimer(extent, time) => timers.set(extent, time),
                Action::Shootdown(shootdown) => shootdowns.push(shootdown),
                Action::Close(extent, pages) => {
                    link.tell(link.id, Peer::Lines(LinesMessage::Close(extent, pages)))
                }
                Action::RecallExcerpt(reader) => {
                    link.tell(reader.node, Peer::Excerpts(ExcerptMessage::Recall(reader.ticket)))
                }
                Action::Send(to, mut message) => {
                    message.content_of_pages().into_iter().for_each(Content::pack);
                    let message = Peer::Coherence(message);
                    link.mesh.queue(to, link.lane(to, &message), &message);
                }
            }
        }
        shootdowns
    }
}
