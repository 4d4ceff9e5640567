//! When threads ran, and when they did not.

use std::collections::BTreeMap;
use std::ops::Range;

use super::ending::OWN_FAILURE;
use super::{Blow, Mark, Promise, Report, rollback, traffic};
use crate::fault::Fault;
use crate::history::{Entry, Event};

/// With no fault to blame, or none that we were told of.
const LONGEST_STALL_S: f64 = 20.0;
/// A standby waits out the dead launcher's lease first.
const LONGEST_TAKEOVER_S: f64 = 30.0;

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
        let first = is_second.then(|| struck[index.saturating_sub(1)].1);
        let stall_s = longest_stall(history, marks, fault, first, at..until);
        report.blows.push(Blow { fault, is_second, stall_s });
        let limit = first.into_iter().chain([fault]).map(|it| limit(history, it, at));
        if let Some(stall) = stall_s.filter(|&it| it > limit.fold(0.0, f64::max)) {
            let how = format!("{fault} at {at:.3} stopped the job for {stall:.1} s");
            report.breach(Promise::RunsAgainSoon, how);
        }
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

/// Leaves out only the time in which the job waits for its operator. `first` is the fault that it
/// had yet to get over.
fn longest_stall(
    history: &[Entry],
    marks: &[Mark],
    fault: Fault,
    first: Option<Fault>,
    window: Range<f64>,
) -> Option<f64> {
    let lacks_machines = fault == Fault::Blackout
        || fault.takes_a_machine_away() && first.is_some_and(Fault::takes_a_machine_away);
    let waits_for_resume = lacks_machines
        || first.is_some()
        || fault.ends_launcher()
        || traffic::has_halted(history, window.clone());
    let (mut spans, mut from) = (Vec::new(), Some(window.start).filter(|_| !lacks_machines));
    for Entry { at, event } in history.iter().filter(|it| window.contains(&it.at)) {
        match event {
            Event::Healed { .. } if lacks_machines => from = Some(*at),
            Event::Exited { status: Some(OWN_FAILURE), .. } if waits_for_resume => {
                spans.extend(from.map(|from| (from, *at)));
                let is_launch = |it: &&Entry| matches!(it.event, Event::Launched { .. });
                let resumed = history.iter().filter(is_launch).find(|it| it.at >= *at);
                let resumed = resumed.map(|it| it.at).filter(|it| window.contains(it));
                from = from.map(|_| resumed.unwrap_or(*at));
            }
            _ => {}
        }
    }
    spans.extend(from.map(|from| (from, window.end)));
    let stalls = spans.into_iter().filter_map(|(from, until)| longest_silence(marks, from, until));
    stalls.max_by(f64::total_cmp)
}

fn limit(history: &[Entry], fault: Fault, at: f64) -> f64 {
    let is_standby = |event: &Event| match event {
        Event::Launched { arguments, .. } => arguments.iter().any(|it| it == "--standby"),
        _ => false,
    };
    let has_standby = history.iter().any(|it| it.at < at && is_standby(&it.event));
    if has_standby && fault.ends_launcher() { LONGEST_TAKEOVER_S } else { fault.longest_stall() }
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
