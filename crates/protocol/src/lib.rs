//! The protocols that make many nodes one address space, as state machines.
//!
//! Nothing here opens a socket, touches a page table or reads a clock. The worker drives these
//! machines against the kernel, and the simulator drives the same code against a model.
//! Nothing here chooses what to prefetch, how long to hold a page or what to evict, either:
//! those are arguments, and no value of them can break a promise.

pub mod coherence;
pub mod commit;
pub mod futex;
pub mod loan;
pub mod mapping;

use serde::{Deserialize, Serialize};

/// Names one operation of one node, so that its answer finds it. Never reused while an answer to
/// it could still be on its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket(pub u64);
