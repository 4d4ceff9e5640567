use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tessellate_types::{Access, Extent, NodeId, PageSet};

use crate::Ticket;
use crate::futex::{Answer, FutexRequest, Queue};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Goal {
    /// Get a copy.
    Read,
    /// Become the owner, with the only copy.
    Write,
    /// Become the owner, so that the old one is rid of its copy. Sharers keep theirs.
    Adopt,
    /// Destroy every copy, so that the pages are as if never touched.
    Discard,
}

impl From<Access> for Goal {
    fn from(access: Access) -> Goal {
        match access {
            Access::Read => Goal::Read,
            Access::Write => Goal::Write,
        }
    }
}

/// What somebody on this node is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Need {
    pub extent: Extent,
    pub goal: Goal,
    /// All of these, at the same moment.
    pub pages: PageSet,
    /// And these too, if a request must be sent anyway and they are easy to get.
    pub want: PageSet,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Message<C> {
    pub extent: Extent,
    pub body: Body<C>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Body<C> {
    /// Requester to home.
    Request(Request),
    /// Home to holder.
    Recall(Recall),
    /// Home to a requester: a recall of the page that it is waiting for, or has just been given.
    ForwardedRecall(Recall),
    /// Home to a sharer, for a read: answer in the owner's place, or else pass the recall on to it.
    Supply { owner: NodeId, recall: Recall },
    /// Home or sharer to sharer.
    Branch(Branch),
    /// Sharer to the sharer that sent it a branch: every copy in it is gone, bar these.
    Ack { grant: Grant, still_shared: PageSet },
    /// Holder to requester; or home to requester, if no holder has to be asked.
    Response(Response<C>),
    /// Requester to home.
    Done(Done),
    /// To the home: pass this on to the page's owner.
    Route(FutexRequest),
    /// Between a home and the central node: one of the three messages for a home, and who sent it.
    Redirected(NodeId, Box<Body<C>>),
    /// To the owner. If the page has moved on, it is routed again.
    Futex(FutexRequest),
    /// From a discard of a split page to an extent of its parts, within one node.
    DiscardParts(Ticket, PageSet),
    /// The answer to that.
    PartsDiscarded(Ticket),
    /// To the node where these futex operations started.
    Answer(SmallVec<[Ticket; 2]>, Answer),
}

impl<C> Message<C> {
    /// The most pages that its receiver may have to send or to install.
    pub fn pages_to_copy(&self) -> u32 {
        match &self.body {
            _ if self.extent.is_parts() => 0,
            Body::Request(request) if request.goal != Goal::Discard => {
                ((request.need | request.want) - request.has).count()
            }
            Body::Recall(recall) | Body::Supply { recall, .. } => recall.send.count(),
            _ => self.content_pages(),
        }
    }

    pub fn content_of_pages(&mut self) -> Option<&mut C> {
        match &mut self.body {
            _ if self.extent.is_parts() => None,
            Body::Response(Response { content: Some((_, content)), .. }) => Some(content),
            _ => None,
        }
    }

    /// How many pages' content it carries.
    pub fn content_pages(&self) -> u32 {
        match &self.body {
            _ if self.extent.is_parts() => 0,
            Body::Response(Response { content: Some((pages, _)), .. }) => pages.count(),
            _ => 0,
        }
    }
}

/// A node's transfers never need the same page, so `need` also serves as a transfer's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Request {
    pub goal: Goal,
    pub need: PageSet,
    pub want: PageSet,
    /// The copies that the requester had when it asked. It will not drop them unasked.
    pub has: PageSet,
    /// A read that may wait its turn in a chain: see `supply`.
    pub is_chained: bool,
}

/// The home's decision. It rides on every recall and response, so it needs no message of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Grant {
    pub requester: NodeId,
    pub goal: Goal,
    pub need: PageSet,
    /// What the requester gets, less whatever holders keep back.
    pub pages: PageSet,
    /// Those of `pages` that have sharers who are not being recalled.
    pub still_shared: PageSet,
    /// How many responses the requester must wait for.
    pub responses: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Recall {
    pub grant: Grant,
    /// For a read, share these. For any other goal, give them up.
    pub pages: PageSet,
    /// Those that the requester has no copy of.
    pub send: PageSet,
}

/// A recall of several sharers' copies, for the first of them to see to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Branch {
    pub grant: Grant,
    /// Who collects the acknowledgement. Without one, it goes to the requester as a response.
    pub parent: Option<NodeId>,
    pub sharers: Vec<(NodeId, PageSet)>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Response<C> {
    pub grant: Grant,
    /// Pages that their owner kept back: the requester gains nothing.
    pub refused: PageSet,
    /// Pages that a sharer kept back: the requester may own them, but not write them.
    pub still_shared: PageSet,
    /// Pages that were to be sent and are neither in here nor split are unpopulated.
    pub content: Option<(PageSet, C)>,
    /// Of the pages that their owner gave up for writing, those that held no store.
    pub unwritten: PageSet,
    /// The markers that were sent, or that a discard destroyed.
    pub split: PageSet,
    /// The futex waiters on pages whose owner changes.
    pub queue: Queue,
}

impl<C> Response<C> {
    pub(super) fn empty(grant: Grant) -> Self {
        let none = PageSet::EMPTY;
        Response {
            grant,
            refused: none,
            still_shared: none,
            unwritten: none,
            content: None,
            split: none,
            queue: Queue::default(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Done {
    pub need: PageSet,
    /// The pages for which the goal was met.
    pub gained: PageSet,
    /// Those of them that no other node has a copy of any more.
    pub sole: PageSet,
}
