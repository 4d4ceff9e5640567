//! Calls on threads, signals, timers and children.

use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub enum ProcessCall {}

#[derive(Debug, Serialize, Deserialize)]
pub enum ProcessReply {}
