//! A node's part in measuring lines against pages: see [`Judge`].

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tessellate_policy::tables::{Judge, REPORT_EVERY, Report, Tally};
use tessellate_types::{JobTime, NodeId};

use crate::faults::Parts;
use crate::messages::{LinesMessage, Peer};
use crate::stats::Counter;

pub const JUDGE: NodeId = NodeId(0);

#[derive(Default)]
pub struct Trial {
    lends: AtomicBool,
    /// These are as in [`Tally`].
    pub lines: Counter,
    waits: Counter,
    lines_after_waits: Counter,
    pub lines_written: Counter,
    /// The totals at the last report or verdict.
    last: Mutex<(JobTime, Tally)>,
    judge: Mutex<Judge>,
}

impl Trial {
    pub fn lends(&self) -> bool {
        self.lends.load(Relaxed)
    }

    pub fn begin(&self, parts: &Parts, lends: bool) {
        self.lends.store(lends, Relaxed);
        *self.last.lock() = (parts.link.now(), self.totals(parts));
        *parts.memory.kept.tables.write() = Default::default();
    }

    pub fn on_wait(&self, lines_after: usize) {
        self.waits.add(1);
        self.lines_after_waits.add(lines_after as u32);
    }

    /// What there is to report, if that is due.
    pub fn take(&self, parts: &Parts, now: JobTime) -> Option<Tally> {
        let mut last = self.last.try_lock().filter(|it| now >= it.0 + REPORT_EVERY)?;
        let (then, before) = std::mem::replace(&mut *last, (now, self.totals(parts)));
        let (seconds, link) = (now.since(then).as_secs_f64(), parts.link);
        let core_seconds = seconds * f64::from(link.plan.capacities[link.id.index()].cores);
        Some(Tally { seconds, core_seconds, ..last.1.zip(before, |a, b| a - b) })
    }

    pub fn judge(&self, Parts { link, .. }: &Parts, from: NodeId, report: Report) {
        let mut judge = self.judge.lock();
        let (verdict, correction) =
            (judge.hear(from, report, link.now()), judge.correction(report));
        drop(judge);
        let tell = |to, verdict| link.tell(to, Peer::Lines(LinesMessage::Verdict(verdict)));
        match (verdict, correction) {
            (Some(verdict), _) => link.all().for_each(|to| tell(to, verdict)),
            (None, Some(verdict)) => tell(from, verdict),
            (None, None) => {}
        }
    }

    fn totals(&self, Parts { stats, .. }: &Parts) -> Tally {
        Tally {
            lines: self.lines.get() as f64,
            waits: self.waits.get() as f64,
            lines_after_waits: self.lines_after_waits.get() as f64,
            useful_seconds: stats.useful_micros.get() as f64 / 1e6,
            pages_kept: stats.pages_kept.get() as f64 - stats.pages_closed.get() as f64,
            lines_written: self.lines_written.get() as f64,
            ..Tally::default()
        }
    }
}
