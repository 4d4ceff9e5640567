//! Names for the pieces of a checkpoint. None says where a piece is kept.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Checkpoint, Epoch, JobId, NodeId};

/// An immutable file of blocks. A name is written once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Segment {
    pub job: JobId,
    pub epoch: Epoch,
    pub checkpoint: Checkpoint,
    pub author: Author,
}

/// Who writes a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Author {
    /// The first stripe of a node's part. It ends with the part's index.
    Node(NodeId),
    /// The origin, saving the files that the job wrote.
    Files,
    Manifest,
    /// The copy of the job's record that commit marks point to.
    Record,
    /// A further stripe of a node's part, numbered from 1.
    Stripe(NodeId, u16),
    /// What the disks of the last part of the files had no room for, numbered from 1.
    MoreFiles(u32),
}

impl Author {
    pub fn of_stripe(node: NodeId, stripe: u16) -> Author {
        if stripe == 0 { Author::Node(node) } else { Author::Stripe(node, stripe) }
    }
}

/// Some bytes in a segment. Whoever holds this can tell them from any others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Block {
    pub segment: Segment,
    pub offset: u64,
    pub len: u64,
    pub blake3: [u8; 32],
}

impl fmt::Display for Segment {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.author {
            Author::Node(node) => write!(f, "{node}'s part")?,
            Author::Stripe(node, stripe) => write!(f, "stripe {stripe} of {node}'s part")?,
            Author::Files => f.write_str("the files")?,
            Author::MoreFiles(part) => write!(f, "part {part} of the files")?,
            Author::Manifest => f.write_str("the manifest")?,
            Author::Record => f.write_str("the record")?,
        }
        write!(f, " of {} ({})", self.checkpoint, self.epoch)
    }
}
