//! What the mesh says for itself, beside the messages.

use serde::{Deserialize, Serialize};
use tessellate_types::{JobTime, NodeId};

use super::Lane;
use super::queueing::Timing;

/// Begins every frame of a stream.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Header {
    /// How much of the opposite stream has arrived, in bytes of whole frames.
    pub received: u64,
    pub high_water: u64,
    /// The sender has been waiting, and has lately heard nothing of that stream.
    pub is_deaf: bool,
    pub kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// A message follows.
    Message,
    /// A message follows, which leaves the slow link's card at this time.
    Delayed(JobTime),
    /// There was nothing for the acknowledgement to ride on. It is not itself waited for.
    Ack,
    /// Asks for an acknowledgement at once.
    Ping,
    /// Asks the receiver to hang up, since the connection is idle. It is not waited for.
    Rest,
    /// Goes up the tree: this node has something for the launcher, which it cannot dial.
    Knock(NodeId, Lane),
    /// The sender has closed its mesh.
    Farewell,
    /// Some bytes of a message that is too large for a frame. After the last piece comes the frame
    /// that it would have had, with nothing in it.
    Piece,
    /// Ends a write. It is not waited for.
    Timing(Timing),
}

impl Kind {
    pub fn is_awaited(self) -> bool {
        !matches!(self, Kind::Ack | Kind::Rest | Kind::Timing(_))
    }
}

/// What each end sends first on a connection, under the connection's own keys. Its stream follows.
#[derive(Serialize, Deserialize)]
pub struct Preamble {
    /// What the stream has been sealed with since its first frame.
    pub key: [u8; 32],
    /// Where in the stream this connection takes it up.
    pub position: u64,
}
