//! What an operator or the steward asks of a running job.

use std::sync::atomic::AtomicBool;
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
    pub exchange: Exchange,
    /// Its last checkpoint failed only because of what the program was doing just then.
    pub was_put_off: AtomicBool,
    /// It was taken up with a checkpoint that was due anyway, and before its own time.
    pub is_early: AtomicBool,
    pub reply: Sender<Answer>,
}

/// What else changes with an order of the steward's.
#[derive(Default)]
pub struct Exchange {
    /// These leave: with a drain, or of their own accord after a checkpoint.
    pub leaving: Vec<Name>,
    /// So many take their places.
    pub spares: usize,
    /// These come back with the one that joins.
    pub returning: Vec<Joiner>,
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
        Order::with(operation, is_asked, Exchange::default())
    }

    pub fn with(
        operation: Operation,
        is_asked: bool,
        exchange: Exchange,
    ) -> (Arc<Order>, Receiver<Answer>) {
        let (reply, answer) = mpsc::channel();
        let (carried_out_on, setback, was_put_off, is_early) = Default::default();
        let order = Order {
            operation,
            is_asked,
            carried_out_on,
            setback,
            exchange,
            was_put_off,
            is_early,
            reply,
        };
        (Arc::new(order), answer)
    }
}
