//! What can go wrong, and what each may cost.

use std::fmt;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    KillWorker,
    /// The daemon and its workers. It comes back with its disk.
    KillNode,
    /// It dies in silence, and loses what it had not synced.
    PowerLoss,
    /// Every node loses power at once, so that only what was synced is left.
    Blackout,
    OldDisk,
    EmptyDisk,
    ShortPause,
    LongPause,
    /// Cut off from everyone, for a moment.
    ShortPartition,
    /// Cut off from everyone.
    Isolate,
    /// It hears nobody, but is heard.
    Deafen,
    /// It hears everyone, but is not heard.
    Mute,
    /// Two nodes are cut off from each other, and from nobody else.
    SplitPair,
    SplitPairOneWay,
    /// A node is cut off from the launcher, and from nobody else.
    SplitFromLauncher,
    SplitFromLauncherOneWay,
    /// Every connection of a node is reset.
    DropConnections,
    FullDisk,
    SlowDisk,
    /// One store's segments are damaged, and then the job has to roll back.
    CorruptOneCopy,
    CorruptEveryCopy,
    ClockJump,
    /// Followed by `resume`, unless there is a standby.
    KillLauncher,
    /// The launcher dies, and the job's directory with it. It is resumed from the nodes' copies.
    LoseRecord,
    /// Until another has taken over.
    PauseLauncher,
    ShortPauseLauncher,
    Drain,
}

use Fault::*;

impl Fault {
    /// Whether it takes network namespaces or a file system of its own, and so root.
    pub fn needs_sandbox(self) -> bool {
        matches!(self, PowerLoss | Blackout | FullDisk | SlowDisk | ClockJump | DropConnections)
            || self.is_partition()
    }

    pub fn is_partition(self) -> bool {
        matches!(self, ShortPartition | Isolate | Deafen | Mute | SplitPair | SplitPairOneWay)
            || matches!(self, SplitFromLauncher | SplitFromLauncherOneWay)
    }

    pub fn ends_launcher(self) -> bool {
        matches!(self, KillLauncher | LoseRecord | PauseLauncher)
    }

    /// Among the faults that come in pairs: whether a store is out of reach until it is mended.
    pub fn takes_a_machine_away(self) -> bool {
        matches!(self, KillNode | PowerLoss | Isolate | LongPause)
    }

    /// Damage that nobody has read stays, and would make a double failure of the next.
    pub fn must_be_last(self) -> bool {
        matches!(self, CorruptOneCopy | CorruptEveryCopy)
    }

    /// Whether the job may at most stall, and must lose no work.
    pub fn is_slight(self) -> bool {
        matches!(self, ShortPause | ShortPartition | DropConnections | ShortPauseLauncher)
            || matches!(self, ClockJump | Drain)
    }

    /// How soon threads must run again, in seconds.
    pub fn longest_stall(self) -> Option<f64> {
        match self {
            // The promise is only that the job ends well.
            KillLauncher | LoseRecord | PauseLauncher | Blackout | CorruptEveryCopy => None,
            KillWorker | KillNode | OldDisk | EmptyDisk | CorruptOneCopy | Drain => Some(10.0),
            _ => Some(20.0),
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.to_possible_value().expect("none is hidden").get_name())
    }
}
