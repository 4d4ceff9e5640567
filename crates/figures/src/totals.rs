use std::ops::{AddAssign, Index, IndexMut};

use serde::{Deserialize, Serialize};

/// At any moment a thread is doing exactly one of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Doing {
    Computing,
    /// Ready to run, on a node whose cores are all taken.
    Core,
    Page,
    /// Waiting for a page that keeps being taken away again.
    FoughtPage,
    /// Asleep on a mutex.
    Lock,
    /// Asleep on any other futex: a condition variable, a barrier or a join.
    Threads,
    /// In a call to the launching machine.
    Call,
    /// Waiting for a change of mapping, for room or for a fork.
    Runtime,
    Checkpoint,
    Sleep,
}

impl Doing {
    pub const ALL: [Doing; 10] = {
        use Doing::*;
        [Computing, Core, Page, FoughtPage, Lock, Threads, Call, Runtime, Checkpoint, Sleep]
    };

    pub fn is_for_page(self) -> bool {
        matches!(self, Doing::Page | Doing::FoughtPage)
    }

    pub fn is_for_futex(self) -> bool {
        matches!(self, Doing::Lock | Doing::Threads)
    }
}

/// Sums over some threads and some time. Indexing gives the microseconds of one activity.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    micros: [u64; Doing::ALL.len()],
    /// For how long nodes were looked at, and for how much of that they had a thread at work.
    pub watched_micros: u64,
    pub occupied_micros: u64,
    pub remote_faults: u64,
    pub pages_sent: u64,
    /// CPU time in which the program got on; and the rest, which went to spinning, faults and messages.
    #[serde(default)]
    pub useful_micros: u64,
    #[serde(default)]
    pub wasted_micros: u64,
    /// Calls that read or wrote something.
    #[serde(default)]
    pub transfers: u64,
    /// Misses of pages that the node had evicted.
    #[serde(default)]
    pub refetches: u64,
}

impl Totals {
    pub fn seconds(&self, doings: &[Doing]) -> f64 {
        doings.iter().map(|&doing| self[doing]).sum::<u64>() as f64 / 1e6
    }
}

impl Index<Doing> for Totals {
    type Output = u64;
    fn index(&self, doing: Doing) -> &u64 {
        &self.micros[doing as usize]
    }
}

impl IndexMut<Doing> for Totals {
    fn index_mut(&mut self, doing: Doing) -> &mut u64 {
        &mut self.micros[doing as usize]
    }
}

impl AddAssign for Totals {
    fn add_assign(&mut self, other: Totals) {
        Doing::ALL.into_iter().for_each(|doing| self[doing] += other[doing]);
        self.watched_micros += other.watched_micros;
        self.occupied_micros += other.occupied_micros;
        self.remote_faults += other.remote_faults;
        self.pages_sent += other.pages_sent;
        self.transfers += other.transfers;
        self.refetches += other.refetches;
        self.useful_micros += other.useful_micros;
        self.wasted_micros += other.wasted_micros;
    }
}

impl std::iter::Sum for Totals {
    fn sum<I: Iterator<Item = Totals>>(parts: I) -> Totals {
        let mut sum = Totals::default();
        parts.for_each(|part| sum += part);
        sum
    }
}
