//! Calls on descriptors and paths.

use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub enum FileCall {}

#[derive(Debug, Serialize, Deserialize)]
pub enum FileReply {}
