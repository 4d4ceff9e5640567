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
    /// One store's segments are damaged, a checkpoint is confirmed, and another machine is lost.
    DamageThenLoss,
    DamagedLedger,
    ClockJump,
    /// Followed by `resume`, unless there is a standby.
    KillLauncher,
    /// The launcher dies, and the job's directory with it. It is resumed from the nodes' copies.
    LoseRecord,
    /// The launcher dies, and the job's directory comes back as it was before the last checkpoint.
    OldDirectory,
    /// The launcher dies, and its command is run again.
    Rerun,
    /// SIGTERM, and then the same command.
    Stop,
    /// SIGHUP, and then `resume`.
    HangUp,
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
        matches!(self, KillLauncher | Rerun | PauseLauncher) || self.loses_record()
    }

    pub fn loses_record(self) -> bool {
        matches!(self, LoseRecord | OldDirectory)
    }

    /// The launcher's exit status, if it is to stop the job in good order.
    pub fn status_of_stop(self) -> Option<i32> {
        match self {
            Stop => Some(143),
            HangUp => Some(129),
            _ => None,
        }
    }

    /// Whether it brings a new epoch even when all goes well.
    pub fn is_handover(self) -> bool {
        matches!(self, Drain | Stop | HangUp)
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
            || matches!(self, ClockJump | DamagedLedger)
            || self.is_handover()
    }

    /// How soon threads must run again, in seconds.
    pub fn longest_stall(self) -> f64 {
        match self {
            // With no record of the launcher, nobody can tell its death from a silent cut-off.
            LoseRecord | OldDirectory => 20.0,
            KillLauncher | Rerun | Stop | HangUp | Drain => 10.0,
            KillWorker | KillNode | OldDisk | EmptyDisk => 10.0,
            CorruptOneCopy | CorruptEveryCopy | DamageThenLoss => 10.0,
            _ => 20.0,
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.to_possible_value().expect("none is hidden").get_name())
    }
}
