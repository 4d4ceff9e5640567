//! Judges a history. It runs nothing, and knows nothing of the runtime but its promises.

mod answer;
mod ending;
mod rollback;
#[cfg(test)]
mod tests;
mod timing;
mod traffic;

use std::fmt;

use crate::fault::Fault;
use crate::history::{Entry, Event};

/// As in docs/promises.md.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    RightAnswer,
    NoHang,
    Finishes,
    ConfirmedIsKept,
    OutputOnce,
    TrafficStands,
    RunsAgainSoon,
    SlightFaultsOnlyStall,
    OldThreadsStopFirst,
    StoresArePrivate,
    DiskUseIsBounded,
    NoStrays,
    NoPanic,
}

#[derive(Default)]
pub struct Report {
    pub broken: Vec<(Promise, String)>,
    pub blows: Vec<Blow>,
    /// How much evidence there was, since a check with none passes.
    pub checkpoints_traced: usize,
    pub handovers_watched: usize,
    /// With status 125, which the faults excuse.
    has_halted: bool,
}

pub struct Blow {
    pub fault: Fault,
    pub is_second: bool,
    /// The ledger's longest silence after it.
    pub stall_s: Option<f64>,
}

pub fn check(history: &[Entry]) -> Report {
    let mut report = Report::default();
    let marks = marks(history);
    let has_finished = ending::check(history, &mut report);
    answer::check(history, &marks, has_finished, &mut report);
    traffic::check(history, &mut report);
    timing::check(history, &marks, &mut report);
    report
}

/// The ledger said, on standard error, that it had written this line.
struct Mark<'a> {
    at: f64,
    line: usize,
    chain: &'a str,
}

fn marks(history: &[Entry]) -> Vec<Mark<'_>> {
    fn mark(entry: &Entry) -> Option<Mark<'_>> {
        let Event::Stderr { line, .. } = &entry.event else { return None };
        let (line, chain) = line.strip_prefix("ledger at ")?.split_once(' ')?;
        Some(Mark { at: entry.at, line: line.parse().ok()?, chain })
    }
    history.iter().filter_map(mark).collect()
}

impl Report {
    pub fn passed(&self) -> bool {
        self.broken.is_empty()
    }

    fn breach(&mut self, promise: Promise, how: impl Into<String>) {
        self.broken.push((promise, how.into()));
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(if self.passed() { "ok" } else { "FAILED" })?;
        for Blow { fault, is_second, stall_s } in &self.blows {
            write!(f, "{}{fault}", if *is_second { " + " } else { ", " })?;
            stall_s.iter().try_for_each(|stall| write!(f, " {stall:.1}s"))?;
        }
        write!(f, "; {} checkpoints traced", self.checkpoints_traced)?;
        if self.has_halted {
            f.write_str("; halted")?;
        }
        self.broken.iter().try_for_each(|(promise, how)| write!(f, "\n  {promise:?}: {how}"))
    }
}
