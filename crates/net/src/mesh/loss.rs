use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Why a peer cannot be talked to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// Its daemon says that it no longer exists, or it said farewell itself.
    Ended(String),
    /// Nothing listens at its address, and workers die with their daemons. A
    /// firewall can say the same, so act on this at once, but rest no safety on it.
    Deserted(String),
    /// What was sent to it has gone unanswered for this long. The mesh keeps trying and loses
    /// nothing, so if the peer is only slow, it is for the handler to choose to wait.
    Unreachable(Duration),
}

impl Loss {
    pub fn is_known_dead(&self) -> bool {
        !matches!(self, Loss::Unreachable(_))
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Loss::Ended(why) | Loss::Deserted(why) => f.write_str(why),
            Loss::Unreachable(silence) => write!(f, "silent for {silence:?}"),
        }
    }
}
