//! What an operator or the steward asks of a running job.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};

use crate::options::Name;
use crate::pool::Joiner;

pub struct Order {
    pub operation: Operation,
    /// The user gave it, and not the [steward](crate::steward).
    pub is_asked: bool,
    /// Set once the pool has lost or gained this node. Only the copies are then left to be made.
    pub carried_out_on: OnceLock<Name>,
    pub setback: OnceLock<String>,
    pub reply: Sender<Answer>,
}

#[derive(Clone)]
pub enum Operation {
    Checkpoint,
    /// A checkpoint, after which no thread runs.
    Stop,
    Drain(Name),
    Join(Joiner),
}

/// A line for the operator, either way.
pub type Answer = Result<String, String>;

impl Order {
    pub fn new(operation: Operation, is_asked: bool) -> (Arc<Order>, Receiver<Answer>) {
        let ((reply, answer), (carried_out_on, setback)) = (mpsc::channel(), Default::default());
        (Arc::new(Order { operation, is_asked, carried_out_on, setback, reply }), answer)
    }
}
