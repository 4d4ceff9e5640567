//! A process that was started natively, as it was found.

use serde::{Deserialize, Serialize};
use tessellate_linux::calls::{CpuTimes, Limit, SigAction, SigInfo, TimerSetting};
use tessellate_types::Tid;

pub struct AdoptedProcess {
    pub pid: Tid,
    pub group: Tid,
    pub session: Tid,
    /// Each with its name.
    pub threads: Vec<(Tid, Vec<u8>)>,
    /// The cores that it has confined threads to.
    pub affinities: Vec<(Tid, Vec<u8>)>,
    /// By signal, from the first.
    pub actions: Vec<SigAction>,
    /// On `CLOCK_MONOTONIC`, which the job clock starts from.
    pub alarm: TimerSetting,
    /// Each for one thread, or for any.
    pub pending: Vec<(Option<Tid>, SigInfo)>,
    pub semaphores: Vec<NativeSet>,
    pub limits: Vec<Limit>,
    pub children_cpu: CpuTimes,
}

/// A set of System V semaphores that its machine had, and that it may know of.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct NativeSet {
    pub key: i32,
    pub id: i32,
}
