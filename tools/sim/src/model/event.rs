use std::time::Duration;

use tessellate_protocol::Ticket;
use tessellate_protocol::coherence::{HomeEntries, Message, Need, Shootdown};
use tessellate_protocol::mapping::{Asker, Reply, Request};
use tessellate_types::{Extent, NodeId, Page, PageSet, Span};

use super::excerpts::Loan;
use super::keeping::Lending;
use super::page::Content;
use super::remains::Restoration;
use super::visit::Stage;
use crate::coverage::Mark;

/// A thread's place in [`super::Plan::threads`].
pub type ThreadId = usize;

/// One indivisible step of the cluster.
#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Event {
    /// These may overtake each other.
    Coherence {
        from: NodeId,
        to: NodeId,
        message: Message<Content>,
    },
    HomeEntries {
        from: NodeId,
        to: NodeId,
        batch: HomeEntries,
    },
    /// These keep their order between each pair of nodes.
    Mapping {
        from: NodeId,
        to: NodeId,
        note: Note,
    },
    /// A node that is out of room asks another to take over a page.
    Adopt {
        from: NodeId,
        to: NodeId,
        extent: Extent,
        pages: PageSet,
    },
    Run(ThreadId),
    Visit(NodeId, Stage),
    Lending(NodeId, Lending),
    /// Its lender hears that this reader has given an excerpt back.
    ExcerptBack(NodeId, Asker),
    /// A thread that has run gets round to releasing a pin.
    Unpin(NodeId, Ticket),
    /// The protocol asked for it.
    Timer(NodeId, Extent),
    /// A node gets round to a shootdown that it has put off.
    ShootDown(NodeId, Shootdown),
    /// Its pager hears of that.
    ShotDown(NodeId, Shootdown),
    TimeOut(Ticket),
    /// A node takes the launcher's next step in a checkpoint round.
    Order(NodeId),
    /// The background saver reaches an extent.
    Preserve(NodeId, Extent),
    /// A loader of a checkpoint takes its next step.
    Load(usize),
    /// A node takes its next step in splitting or joining a page.
    Convert(NodeId),
    Disturb(Disturbance),
    Restoration(NodeId, Restoration),
}

/// Something that a policy may do at any time, and that progress must never depend on.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Disturbance {
    Migrate(ThreadId, NodeId),
    Prefetch(NodeId, Need),
    CopyAlongChain(NodeId, Extent, PageSet),
    ProtectAhead(NodeId, Extent),
    Excerpt(NodeId, Loan),
    DropSpares(NodeId, Extent, PageSet),
    ForgetRights(NodeId),
    Split(NodeId, Page),
    Join(NodeId, Page),
    /// A node sends its directory entries to the central node, or the central node sends them back.
    HandOver(NodeId),
    /// The plan's next round begins.
    Checkpoint,
    /// The plan's next restart.
    Crash,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Note {
    Request(Asker, Request),
    Reply(Ticket, Reply),
    Revoke(Asker, Span),
    Revoked(Ticket),
    /// To an extent's home, before discarding these pages of it.
    IsTouched(Asker, Extent, PageSet),
    Touched(Ticket, Extent, PageSet, bool),
    Finish(Asker),
}

/// Whatever drives the cluster: it is told what can happen next, and makes the policy's choices.
pub trait Driver {
    /// The event must happen once, at some later time.
    fn post(&mut self, event: Event);
    /// Nothing that was posted will happen, and there are now this many nodes.
    fn start_afresh(&mut self, nodes: u16);
    fn note(&mut self, mark: Mark);

    /// The pages to ask for, or to fill, besides those that are needed.
    fn want(&mut self) -> PageSet;
    fn withhold(&mut self) -> PageSet;
    /// How long to hold a recall back.
    fn hold(&mut self) -> Duration;
    /// A number below `count`.
    fn pick(&mut self, count: usize) -> usize;
    fn adopter(&mut self, nodes: u16) -> NodeId;
    /// Whether another thread of the node stores just now, in the middle of a protocol step.
    fn races(&mut self) -> bool;
    /// Whether a pin may be released before the thread has retried its instruction.
    fn dawdles(&mut self) -> bool;
    /// Whether a node handles a message to itself within the step that made it.
    fn loops_back(&mut self) -> bool;
    /// Whether a shootdown is put off until after its step.
    fn delays_shootdown(&mut self) -> bool;

    fn note_if(&mut self, happened: bool, mark: Mark) {
        if happened {
            self.note(mark);
        }
    }
}
