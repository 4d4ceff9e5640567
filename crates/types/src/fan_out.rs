use serde::{Deserialize, Serialize};

/// How much one node does by itself for a page that many nodes use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FanOut {
    /// The most sharers that a node invalidates directly. More are reached over a tree.
    pub recalls: u16,
    /// A node gets no further reads of an extent to serve while it has this many pages of it to
    /// send. With zero there is no limit, and the owner serves them all.
    pub supplied_pages: u32,
    /// How many queued writers of a page are told in advance whom to pass it to.
    pub successors: u8,
}

impl FanOut {
    /// The home invalidates every sharer, starts every transaction, and has the owner serve every reader.
    pub const FLAT: FanOut = FanOut { recalls: u16::MAX, supplied_pages: 0, successors: 0 };
}

impl Default for FanOut {
    fn default() -> FanOut {
        FanOut { recalls: 32, supplied_pages: 128, successors: 6 }
    }
}
