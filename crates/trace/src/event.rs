use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_figures::Place;
use tessellate_types::{Access, Addr, Extent, JobTime, NodeId, PageSet, Tid};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// When it began.
    pub at: JobTime,
    /// Zero for an event that is only a moment.
    pub nanos: u64,
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// From a trap for a page until the thread can run the instruction again.
    Fault(Box<Fault>),
    /// From a thread's asking for a page that is elsewhere until it runs again. It lies within a
    /// fault or a system call. On a split page, the address is [in its part](Addr::in_parts).
    Miss {
        thread: Tid,
        addr: Addr,
        access: Access,
        ticket: u64,
    },
    /// What a thread was waiting for has come.
    Wake {
        ticket: u64,
    },
    /// The protocol has decided to send this. It may yet wait for a batch or a socket.
    Sent {
        to: NodeId,
        message: Message,
    },
    Received {
        from: NodeId,
        message: Message,
    },
    /// The protocol's step for a message, with the wait for its shard's lock.
    Handled {
        message: Message,
    },
    Work {
        work: Work,
        extent: Extent,
    },
    FutexWait {
        thread: Tid,
        word: Addr,
        ticket: u64,
    },
    FutexWake {
        thread: Tid,
        word: Addr,
    },
    /// A system call of the program's. Only slow ones are kept.
    Call {
        thread: Tid,
        number: u64,
        code: Place,
        stack: Addr,
    },
    /// The thread leaves this node.
    Departure {
        thread: Tid,
        to: NodeId,
    },
    /// The thread is about to run on this node, whether it is new or has moved.
    Arrival {
        thread: Tid,
    },
    /// What the placement controller was told of the last tick, with the threads on so many nodes.
    Placement {
        nodes: u16,
        reading: Box<str>,
    },
    /// For experiments: anything else that is worth seeing beside the rest.
    Note {
        text: Box<str>,
        value: u64,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub thread: Tid,
    pub access: Access,
    pub data: Place,
    pub code: Place,
    /// The thread's stack pointer, which tells whose stack a mapping is.
    pub stack: Addr,
}

/// Enough of a message to follow a miss from node to node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub kind: Kind,
    pub extent: Extent,
    /// The pages that were asked for or granted, and the node that is to have them.
    pub pages: PageSet,
    pub requester: NodeId,
    /// How many pages' content it carries.
    pub carried: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    /// From the requester to the home.
    Request,
    /// To a node that has the pages, or is about to: share them or give them up.
    Recall,
    /// To the requester: the pages, or word that a copy is gone.
    Response,
    /// From the requester to the home, which may now start the next transfer.
    Done,
    Futex,
    Other,
}

/// What a node does to an extent, that may have to wait for a lock here or in the kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Work {
    /// Only slow ones are kept.
    LockShard,
    Install,
    Protect,
    Unprotect,
    Copy,
    Remove,
}

impl Record {
    pub fn end(&self) -> JobTime {
        JobTime(self.at.0 + self.nanos)
    }
}

impl Event {
    /// The program's thread that it happened to.
    pub fn thread(&self) -> Option<Tid> {
        match *self {
            Event::Fault(ref fault) => Some(fault.thread),
            Event::Miss { thread, .. }
            | Event::FutexWait { thread, .. }
            | Event::FutexWake { thread, .. }
            | Event::Call { thread, .. }
            | Event::Departure { thread, .. }
            | Event::Arrival { thread } => Some(thread),
            _ => None,
        }
    }

    /// The same for all events that are worth adding up.
    pub fn title(&self) -> String {
        let title = match self {
            Event::Fault(_) => "fault".into(),
            Event::Miss { .. } => "miss".into(),
            Event::Wake { .. } => "wake-up".into(),
            Event::Sent { message, .. } => format!("sent {:?}", message.kind),
            Event::Received { message, .. } => format!("received {:?}", message.kind),
            Event::Handled { message } => format!("handled {:?}", message.kind),
            Event::Work { work: Work::LockShard, .. } => "slow wait for a shard's lock".into(),
            Event::Work { work, .. } => format!("pages: {work:?}"),
            Event::FutexWait { .. } => "futex wait".into(),
            Event::FutexWake { .. } => "futex wake".into(),
            Event::Call { number, .. } => format!("slow system call {number}"),
            Event::Departure { .. } => "departure".into(),
            Event::Arrival { .. } => "arrival".into(),
            Event::Placement { .. } => "placement".into(),
            Event::Note { text, .. } => format!("note: {text}"),
        };
        title.to_lowercase()
    }

    /// Quick ones of some events would be most of the trace, and explain nothing.
    pub(crate) fn shortest_kept(&self) -> Duration {
        match self {
            Event::Call { .. } => Duration::from_micros(50),
            Event::Work { work: Work::LockShard, .. } => Duration::from_micros(5),
            _ => Duration::ZERO,
        }
    }
}
