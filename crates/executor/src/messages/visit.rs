//! A thread's visit to a lock, and how that ends.

use serde::{Deserialize, Serialize};
use tessellate_protocol::mapping::Asker;
use tessellate_types::{Access, Addr, JobTime, NodeId, Page, Span, Tid};
use tessellate_visit::{Sweep, Terms, Visitor};

/// It is answered exactly once.
#[derive(Debug, Serialize, Deserialize)]
pub struct Visit {
    pub asker: Asker,
    pub process: Tid,
    pub visitor: Visitor,
    pub terms: Terms,
    /// Pages that earlier attempts lacked, and that the thread cannot lend.
    pub to_fetch: Vec<Page>,
}

/// Only the first has had any effect.
#[derive(Debug, Serialize, Deserialize)]
pub enum VisitEnd {
    Done(Box<Homecoming>),
    /// Another node owns the word.
    Elsewhere,
    Lacks(Span, Access),
    /// It was still waiting when it was called back.
    CalledBack,
    Unsuitable,
    /// With how many nodes have lately visited the page.
    Summons(Summons, u32),
}

impl VisitEnd {
    /// For the trace.
    pub fn name(&self) -> &'static str {
        match self {
            VisitEnd::Done(it) if it.is_bystander => "visit done: a bystander",
            VisitEnd::Done(it) if it.is_dense => "visit done: in a tight loop",
            VisitEnd::Done(it) if it.came_for_lock => "visit done: a section",
            VisitEnd::Done(_) => "visit done: no section",
            VisitEnd::Elsewhere => "visit undone: elsewhere",
            VisitEnd::Lacks(..) => "visit undone: lacked a page",
            VisitEnd::CalledBack => "visit undone: called back",
            VisitEnd::Unsuitable => "visit undone: unsuitable",
            VisitEnd::Summons(..) => "visit undone: summoned",
        }
    }
}

/// The thread is to come in person. So are all that miss at that lock `until` then.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Summons {
    pub lock: Addr,
    pub until: JobTime,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Leg {
    Out(Pass),
    Home {
        /// The pages that are to follow it.
        own: Vec<Page>,
        /// The split pages that its section has stored to.
        guarded: Vec<Page>,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pass {
    pub lock: Addr,
    pub home: NodeId,
    /// How many times in a row it may be found outside the section, and stay.
    pub patience: u8,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Homecoming {
    pub visitor: Visitor,
    /// The host's pages and parts that its section stored to.
    pub stored: Vec<Page>,
    /// How many nodes have lately visited the word's page.
    pub crowd: u32,
    /// The word has nothing to do with any lock, or with any other thread.
    pub is_bystander: bool,
    /// These are as in [`tessellate_visit::Commit`].
    pub came_for_lock: bool,
    pub is_dense: bool,
    pub lacked: Option<Addr>,
    pub has_signalled: bool,
    pub sweep: Sweep,
}
