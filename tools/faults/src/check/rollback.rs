//! Whether a slight fault cost work.
//!
//! A rollback shows twice: as a new epoch, and as a line that the ledger writes again. That line
//! waits for the ledger to finish a round, by when another fault may have been struck. So its time
//! alone does not say which fault is to blame.

use std::ops::Range;

use super::{Mark, Promise, Report};
use crate::fault::Fault;
use crate::history::{Entry, Event};

/// `window` lasts from the fault until the next.
pub fn check(
    history: &[Entry],
    marks: &[Mark],
    fault: Fault,
    window: Range<f64>,
    report: &mut Report,
) {
    let mut breach = |evidence| {
        let how = format!("{fault} at {:.3} rolled the job back: {evidence}", window.start);
        report.breach(Promise::SlightFaultsOnlyStall, how);
    };
    let sightings = sightings(history);
    if let Some(epoch) = unasked_epoch(&sightings, &window).filter(|_| !fault.is_handover()) {
        breach(format!("epoch {epoch} began"));
    }
    let owed = owed_repeat(history, &sightings, marks, &window);
    let is_blamed = |&index: &usize| window.contains(&marks[index].at) && Some(index) != owed;
    if let Some(index) = repeats(marks).find(is_blamed) {
        breach(format!("line {} was written again", marks[index].line));
    }
}

/// What `tessellate status` said.
struct Sighting {
    at: f64,
    epoch: u64,
    members: usize,
    /// The epoch's threads have started.
    is_up: bool,
}

fn sightings(history: &[Entry]) -> Vec<Sighting> {
    let sighting = |Entry { at, event }: &Entry| {
        let Event::Status { state, epoch, members } = event else { return None };
        let is_up = state == "running" || state == "finished";
        Some(Sighting { at: *at, epoch: *epoch, members: members.len(), is_up })
    };
    history.iter().filter_map(sighting).collect()
}

/// An epoch that replaced one which ran in the window, and not so that a node could join.
fn unasked_epoch(sightings: &[Sighting], window: &Range<f64>) -> Option<u64> {
    let at_first = sightings.iter().rfind(|it| it.at < window.start);
    let later = sightings.iter().filter(|it| window.contains(&it.at));
    let up: Vec<_> = at_first.into_iter().chain(later).filter(|it| it.is_up).collect();
    let is_unasked =
        |pair: &&[&Sighting]| pair[1].epoch > pair[0].epoch && pair[1].members <= pair[0].members;
    up.windows(2).find(is_unasked).map(|pair| pair[1].epoch)
}

/// The marks that go back on the one before.
fn repeats(marks: &[Mark]) -> impl Iterator<Item = usize> {
    (1..marks.len()).filter(|&index| marks[index].line <= marks[index - 1].line)
}

/// The one repeat that an earlier, graver fault accounts for: the first line since the recovery
/// from it, provided that no epoch began in the window.
fn owed_repeat(
    history: &[Entry],
    sightings: &[Sighting],
    marks: &[Mark],
    window: &Range<f64>,
) -> Option<usize> {
    let (struck_at, fault) = history.iter().rev().find_map(|entry| match entry.event {
        Event::Struck { fault, .. } if entry.at < window.start => {
            (!fault.is_slight() || fault.is_handover()).then_some((entry.at, fault))
        }
        _ => None,
    })?;
    let recovered = sightings.iter().find(|it| it.is_up && it.at > struck_at)?;
    let epoch_before = |time| sightings.iter().rfind(|it| it.at < time).map(|it| it.epoch);
    let index = repeats(marks).find(|&index| marks[index].at > struck_at)?;
    let is_owed = !fault.is_slight()
        && marks[index - 1].at < recovered.at
        && recovered.at < window.start
        && epoch_before(window.start) == epoch_before(window.end);
    is_owed.then_some(index)
}
