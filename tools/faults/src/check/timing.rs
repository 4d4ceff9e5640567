//! When threads ran, and when they did not.

use std::collections::BTreeMap;

use super::{Blow, Mark, Promise, Report, rollback, traffic};
use crate::fault::Fault;
use crate::history::{Entry, Event};

/// With no fault to blame, or none that we were told of.
const LONGEST_STALL_S: f64 = 20.0;

pub fn check(history: &[Entry], marks: &[Mark], report: &mut Report) {
    let struck = history.iter().filter_map(|entry| match entry.event {
        Event::Struck { fault, is_second, .. } => Some((entry.at, fault, is_second)),
        _ => None,
    });
    let struck: Vec<_> = struck.collect();
    let start = history.first().map_or(0.0, |entry| entry.at);
    let first = struck.first().map_or(f64::MAX, |&(at, ..)| at);
    if let Some(stall) = longest_silence(marks, start, first).filter(|&it| it > LONGEST_STALL_S) {
        report.breach(Promise::RunsAgainSoon, format!("a stall of {stall:.1} s"));
    }
    for (index, &(at, fault, is_second)) in struck.iter().enumerate() {
        let (until, next_is_second) =
            struck.get(index + 1).map_or((f64::MAX, false), |&(at, _, second)| (at, second));
        let is_alone = !is_second && !next_is_second;
        let stall_s = longest_silence(marks, at, until).filter(|_| is_alone);
        // A job that has halted waits for its operator.
        let stall_s = stall_s.filter(|_| !traffic::has_halted(history, at..until));
        report.blows.push(Blow { fault, is_second, stall_s });
        check_stall(fault, at, stall_s, report);
        if is_alone && fault.is_slight() {
            rollback::check(history, marks, fault, at..until, report);
        }
    }
    check_handovers(history, report);
}

/// Among the silences that end after `from` and begin before `until`, leaving out the part before
/// `from`, and any that the next fault brought about.
fn longest_silence(marks: &[Mark], from: f64, until: f64) -> Option<f64> {
    let times: Vec<_> = [0.0].into_iter().chain(marks.iter().map(|mark| mark.at)).collect();
    let silences = times.windows(2).filter(|pair| pair[1] > from && pair[0] < until);
    silences.map(|pair| pair[1].min(until) - pair[0].max(from)).max_by(f64::total_cmp)
}

fn check_stall(fault: Fault, from: f64, stall_s: Option<f64>, report: &mut Report) {
    if let Some((stall, limit)) = stall_s.zip(fault.longest_stall())
        && stall > limit
    {
        let how = format!("{fault} at {from:.3} stopped the job for {stall:.1} s");
        report.breach(Promise::RunsAgainSoon, how);
    }
}

fn check_handovers(history: &[Entry], report: &mut Report) {
    let spans = history.iter().filter_map(|entry| match &entry.event {
        Event::Ran { epoch, node, by, after } => Some((*epoch, node, *by, *after)),
        _ => None,
    });
    let mut starts = BTreeMap::new();
    for (epoch, _, by, _) in spans.clone() {
        starts.entry(epoch).and_modify(|start: &mut f64| *start = start.min(by)).or_insert(by);
    }
    report.handovers_watched = starts.len().saturating_sub(1);
    for (old, node, _, after) in spans {
        if let Some((new, start)) = starts.range(old + 1..).find(|(_, start)| after > **start) {
            let how = format!("epoch {old} ran on {node} {:.2} s into epoch {new}", after - start);
            report.breach(Promise::OldThreadsStopFirst, how);
        }
    }
}
