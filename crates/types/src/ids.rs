use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($int:ty), $noun:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                write!(f, concat!($noun, " {}"), self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }
    };
}

id! {
    /// A node's place in the membership of one epoch, counted from zero.
    NodeId(u16), "node"
}
id! {
    /// A guest thread's id. It is ours, not the kernel's, so it survives migration.
    /// A process is known by the id of its first thread.
    Tid(i32), "thread"
}
id! {
    /// One life of a job's workers. Membership is fixed within it.
    Epoch(u32), "epoch"
}
id! {
    /// A checkpoint's number. Within an epoch each attempt, even a failed one, has a higher one.
    Checkpoint(u64), "checkpoint"
}
id! {
    /// Chosen at random when a job starts.
    JobId(u64), "job"
}
id! {
    /// A file on the launching machine that backs a mapping. It outlives the descriptor.
    FileId(u32), "file"
}

impl NodeId {
    /// The launcher's address on the network. It holds no pages and runs no threads.
    pub const LAUNCHER: NodeId = NodeId(u16::MAX);

    pub fn index(self) -> usize {
        self.0.into()
    }

    /// The members of a cluster of `count` nodes.
    pub fn all(count: u16) -> impl Iterator<Item = NodeId> + Clone {
        (0..count).map(NodeId)
    }
}
