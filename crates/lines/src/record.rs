//! What keepers and borrowers say to each other.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessellate_types::{Access, Addr, Extent, NodeId, Page, Span};

pub const LINE_SIZE: u64 = 64;

pub type Bytes = [u8; LINE_SIZE as usize];

/// An address divided by [`LINE_SIZE`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Line(pub u64);

impl Line {
    pub fn of(addr: Addr) -> Line {
        Line(addr.0 / LINE_SIZE)
    }

    /// Every line that `span` touches.
    pub fn covering(span: Span) -> Range<Line> {
        Line::of(span.start)..Line(span.end.max(span.start).0.div_ceil(LINE_SIZE))
    }

    pub fn addr(self) -> Addr {
        Addr(self.0 * LINE_SIZE)
    }

    pub fn page(self) -> Page {
        self.addr().page()
    }

    pub fn extent(self) -> Extent {
        self.page().extent()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Record {
    /// Its number on its own node.
    pub borrower: u16,
    pub line: Line,
    pub body: Body,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Body {
    /// It never waits, and recalls nothing.
    Guess(Access),
    /// It is refused only if the page cannot be kept.
    Need(Access),
    /// Ends a loan under which nothing was stored.
    Back,
    Written(#[serde(with = "serde_bytes")] Bytes),

    Lent(#[serde(with = "serde_bytes")] Bytes),
    Refused,
    /// If it is late, it may end the next loan of that line early, which does no harm.
    Recall,
}

impl Record {
    pub fn is_for_keeper(&self) -> bool {
        matches!(self.body, Body::Guess(_) | Body::Need(_) | Body::Back | Body::Written(_))
    }
}

/// Never the bytes: they are the user's data.
impl fmt::Debug for Body {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Body::Guess(access) => write!(f, "Guess({access:?})"),
            Body::Need(access) => write!(f, "Need({access:?})"),
            Body::Back => f.write_str("Back"),
            Body::Written(_) => f.write_str("Written"),
            Body::Lent(_) => f.write_str("Lent"),
            Body::Refused => f.write_str("Refused"),
            Body::Recall => f.write_str("Recall"),
        }
    }
}

/// Records that are yet to be sent, gathered in one *frame* for each node.
#[derive(Default)]
pub struct Post(Vec<Vec<Record>>);

impl Post {
    pub(crate) fn send(&mut self, to: NodeId, record: Record) {
        if self.0.len() <= to.index() {
            self.0.resize_with(to.index() + 1, Vec::new);
        }
        self.0[to.index()].push(record);
    }

    pub fn take(&mut self, to: NodeId) -> Vec<Record> {
        self.0.get_mut(to.index()).map(std::mem::take).unwrap_or_default()
    }

    pub fn drain(&mut self) -> impl Iterator<Item = (NodeId, Vec<Record>)> {
        (0..).map(NodeId).zip(self.0.drain(..)).filter(|(_, frame)| !frame.is_empty())
    }
}
