//! Looking into the program: at its threads while it runs, and at all of it once it has crashed.

use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, Region, Registers, Span, Tid, VectorState};

/// So that a [`Finding::Pages`] fits in one message.
pub const MOST_PIECES: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Inquiry {
    /// Each of these threads that is on the node sends its own, when it next can.
    Portraits(Vec<Tid>),
    Regions,
    /// This and the rest are only for a program that has ended. It stops the node's threads for good.
    Remains,
    Touched(Span),
    /// Each piece lies in one extent.
    Pages(Vec<Span>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Finding {
    Portrait(Box<Portrait>),
    /// In ascending order.
    Regions(Vec<Region>),
    Remains(Vec<LastState>, Option<Box<Crash>>),
    /// They leave out only pages that nobody has touched.
    Touched(Vec<Span>),
    Pages(Vec<Bytes>),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bytes {
    pub start: Addr,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// All that a backtrace needs of a thread.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Portrait {
    pub thread: Tid,
    pub registers: Registers,
    /// Its innermost part.
    pub stack: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastState {
    pub thread: Tid,
    pub registers: Registers,
    pub vector_state: VectorState,
}

/// A thread took a signal that ends the program and, on Linux, dumps its core.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Crash {
    pub signal: i32,
    /// If an instruction raised it: its `si_code`, and the address.
    pub fault: Option<(i32, Addr)>,
    pub portrait: Portrait,
}
