//! What nodes say about lent lines.

use serde::{Deserialize, Serialize};
use tessellate_lines::{Line, Record};
use tessellate_policy::tables::{Report, Verdict};
use tessellate_protocol::mapping::Asker;
use tessellate_types::{Addr, Extent, PageSet, Registers, Span};

#[derive(Debug, Serialize, Deserialize)]
pub enum LinesMessage {
    Frame(Vec<Record>),
    /// To the line's keeper. Answered by `Registers`.
    Visit(Box<LineVisit>),
    /// This instruction borrows lines there.
    Table(Addr, Span),
    /// To the node that judges whether lines pay.
    Report(Box<Report>),
    Verdict(Verdict),
    /// From this node's pager, which needs these kept pages whole.
    Close(Extent, PageSet),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LineVisit {
    pub asker: Asker,
    pub line: Line,
    pub registers: Registers,
}
