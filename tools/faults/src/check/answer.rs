//! What the program wrote: its files, its standard output, and the work that it was told was safe.

use std::collections::BTreeMap;

use super::{Mark, Promise, Report};
use crate::history::{Entry, Event, FNV_START, Remains, fnv};

/// Lines of the old epoch may still be on their way to us when `status` first shows the new one.
const STRAGGLERS_S: f64 = 0.1;
/// How long a change may take to show in the history: two questions that time out, and a third.
const STATUS_LAG_S: f64 = 3.0;

pub fn check(history: &[Entry], marks: &[Mark], has_finished: bool, report: &mut Report) {
    let (mut native, mut ended) = (None, None);
    let mut piped: BTreeMap<usize, String> = BTreeMap::new();
    for Entry { event, .. } in history {
        match event {
            Event::Began { native: remains } => native = remains.as_ref(),
            Event::Ended { remains } => ended = Some(remains),
            Event::Piped { launcher, text } => piped.entry(*launcher).or_default().push_str(text),
            // Even in an epoch that was then rolled back.
            Event::Stderr { line, .. } if line.contains("ledger broken") => {
                report.breach(Promise::RightAnswer, line);
            }
            _ => {}
        }
    }
    let Some(remains) = ended else {
        return report.breach(Promise::RightAnswer, "the history is incomplete");
    };
    let piped: String = piped.into_values().collect();
    let stdout = remains.stdout.as_ref().unwrap_or(&piped);
    let right_stdout = native.map_or(&remains.journal, |it| it.stdout.as_ref().unwrap_or(stdout));
    if !has_finished {
        // Files may be anywhere between checkpoints, but nothing can take back what was piped.
        if native.is_some() && !right_stdout.starts_with(&piped) {
            report.breach(Promise::OutputOnce, difference(&piped, right_stdout));
        } else if let (None, Err(how)) = (native, chains(&piped)) {
            report.breach(Promise::OutputOnce, how);
        }
        return;
    }

    if stdout != right_stdout {
        report.breach(Promise::OutputOnce, difference(stdout, right_stdout));
    }
    match (native, chains(&remains.journal)) {
        (Some(native), _) => compare_trees(&native.tree, remains, report),
        (None, Ok(chains)) => {
            compare_trees(&listed_tree(&remains.journal), remains, report);
            trace_checkpoints(history, marks, &chains, report);
        }
        (None, Err(how)) => report.breach(Promise::RightAnswer, format!("the journal: {how}")),
    }
}

fn difference(got: &str, right: &str) -> String {
    let same = got.lines().zip(right.lines()).take_while(|(got, right)| got == right).count();
    let [got, right] = [got, right].map(|text| text.lines().nth(same));
    format!("line {same} of standard output is {got:?}, and should be {right:?}")
}

/// Each line's chain, if all follow from each other.
fn chains(text: &str) -> Result<Vec<&str>, String> {
    let (mut chains, mut hash) = (Vec::new(), FNV_START);
    for (number, line) in text.lines().enumerate() {
        let (body, chain) = line.rsplit_once(' ').unwrap_or_default();
        hash = fnv(hash, body.as_bytes());
        if chain != format!("{hash:016x}") {
            return Err(format!("line {number} does not follow from the last: {line:?}"));
        }
        chains.push(chain);
    }
    Ok(chains)
}

type Tree = BTreeMap<String, Option<String>>;

/// What the ledger says, from its memory, that it left on disk.
fn listed_tree(journal: &str) -> Tree {
    let mut tree = Tree::new();
    for line in journal.lines() {
        match line.split(' ').collect::<Vec<_>>()[..] {
            [_, "directory", path, _] => tree.insert(path.into(), None),
            [_, "file", path, hash, _] => tree.insert(path.into(), Some(hash.into())),
            [_, "end", _] => {
                let hash = fnv(FNV_START, journal.as_bytes());
                tree.insert("journal".into(), Some(format!("{hash:016x}")))
            }
            _ => None,
        };
    }
    tree
}

fn compare_trees(right: &Tree, Remains { tree, .. }: &Remains, report: &mut Report) {
    let differs = |path: &&String| tree.get(*path) != right.get(*path);
    if let Some(path) = tree.keys().chain(right.keys()).find(differs) {
        let how = format!("{path} is {:?}, and should be {:?}", tree.get(path), right.get(path));
        report.breach(Promise::RightAnswer, how);
    }
}

/// A line that stood when `tessellate checkpoint` was run must be in the answer, whichever epoch
/// confirmed it. Had its round been run again, its chain would be another.
fn trace_checkpoints(history: &[Entry], marks: &[Mark], chains: &[&str], report: &mut Report) {
    let mut running_since = BTreeMap::new();
    for Entry { at, event } in history {
        match event {
            Event::Status { state, epoch, .. } if state == "running" => {
                running_since.entry(*epoch).or_insert(at + STRAGGLERS_S);
            }
            &Event::Confirmed { asked_at, epoch } => {
                let epochs = epoch.into_iter().chain(epoch_running_at(history, asked_at));
                let since = epochs.filter_map(|it| running_since.get(&it).copied());
                let Some(since) = since.min_by(f64::total_cmp) else { continue };
                let Some(mark) = marks.iter().rfind(|it| (since..asked_at).contains(&it.at)) else {
                    continue;
                };
                report.checkpoints_traced += 1;
                if chains.get(mark.line) != Some(&mark.chain) {
                    let how = format!("line {} was confirmed at {at:.3}, and lost", mark.line);
                    report.breach(Promise::ConfirmedIsKept, how);
                }
            }
            _ => {}
        }
    }
}

/// The epoch that was last seen to run, unless an earlier fault may just have ended it unseen.
fn epoch_running_at(history: &[Entry], time: f64) -> Option<u64> {
    let (before, after) = history.split_at(history.partition_point(|it| it.at < time));
    let is_status = |it: &Entry| matches!(it.event, Event::Status { .. });
    let next = after.iter().find(|it| is_status(it) || matches!(it.event, Event::Struck { .. }));
    let is_in_doubt = next.is_some_and(|it| is_status(it) && it.at < time + STATUS_LAG_S);
    match &before.iter().rfind(|it| is_status(it))?.event {
        Event::Status { state, epoch, .. } if state == "running" && !is_in_doubt => Some(*epoch),
        _ => None,
    }
}
