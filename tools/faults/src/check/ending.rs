//! How the job ended, and what it left lying about.

use tessellate_harness::ensure_no_panic;

use super::{Promise, Report};
use crate::fault::Fault;
use crate::history::{
    ASKS_FOR_COUNT, ASKS_FOR_REMOVAL, Entry, Event, asks_for_reset, asks_for_trust,
};

pub const OWN_FAILURE: i32 = 125;
const SAYS_OUTDATED: &str = "older than the nodes' stores";
/// A store may hold so many times the guest's memory: its own pages and another's, in a committed
/// checkpoint and in the next.
const STORE_PER_GUEST_BYTE: u64 = 4;
const STORE_ALLOWANCE_BYTES: u64 = 16 << 20;

/// Returns whether the program ran to its end.
pub fn check(history: &[Entry], report: &mut Report) -> bool {
    let (mut has_finished, mut may_halt, mut may_never_finish) = (false, false, false);
    let is_pause = |fault| fault == Fault::PauseLauncher;
    for (index, Entry { event, .. }) in history.iter().enumerate() {
        match event {
            Event::Struck { fault, is_second, .. } => {
                may_never_finish |= *fault == Fault::CorruptEveryCopy;
                may_halt = *is_second || *fault == Fault::Blackout || may_never_finish;
            }
            Event::Exited { status: Some(0), .. } => has_finished = true,
            &Event::Exited { launcher, status } => {
                let words = last_words(&history[..index], launcher);
                let is_orderly = status == Some(OWN_FAILURE) && !words.contains("internal error");
                let is_excused = match status {
                    None => was_struck(history, |it| it.ends_launcher()),
                    _ if words.starts_with("tessellate: stopped") => {
                        was_struck(history, |it| it.status_of_stop() == status)
                    }
                    _ if is_orderly && words.contains(SAYS_OUTDATED) => {
                        was_struck(history, |it| it == Fault::OldDirectory)
                    }
                    _ if is_orderly && words.contains(ASKS_FOR_COUNT) => launcher > 0,
                    _ if is_orderly && words.contains(ASKS_FOR_REMOVAL) => {
                        was_struck(history, Fault::loses_record)
                    }
                    _ if is_orderly && asks_for_trust(words) => {
                        let has_forgotten = |it: &Entry| matches!(it.event, Event::Forgot { .. });
                        was_struck(history, Fault::loses_record)
                            && history[..index].iter().any(has_forgotten)
                    }
                    _ if is_orderly && asks_for_reset(words) => {
                        was_struck(&history[..index], |it| {
                            !it.is_slight() || it.status_of_stop().is_some()
                        })
                    }
                    _ => is_orderly && (may_halt || was_struck(history, is_pause)),
                };
                if !is_excused || (is_orderly && words.is_empty()) {
                    let how = format!("launcher {launcher} ended with {status:?}: {words}");
                    report.breach(Promise::Finishes, how);
                }
            }
            _ => check_tidiness(event, report),
        }
    }
    report.has_halted = !has_finished && may_never_finish;
    if !has_finished && !may_never_finish {
        report.breach(Promise::Finishes, "the job never finished");
    }
    has_finished
}

fn was_struck(history: &[Entry], is_meant: impl Fn(Fault) -> bool) -> bool {
    history.iter().any(|it| matches!(it.event, Event::Struck { fault, .. } if is_meant(fault)))
}

fn last_words(history: &[Entry], speaker: usize) -> &str {
    let words = history.iter().rev().find_map(|entry| match &entry.event {
        Event::Stderr { launcher, line } if *launcher == speaker => {
            line.starts_with("tessellate").then_some(line.as_str())
        }
        _ => None,
    });
    words.unwrap_or_default()
}

fn check_tidiness(event: &Event, report: &mut Report) {
    match event {
        Event::Stderr { line, .. } => {
            if let Err(panic) = ensure_no_panic(line) {
                report.breach(Promise::NoPanic, panic.to_string());
            }
        }
        Event::GaveUp { waiting_for } => {
            report.breach(Promise::NoHang, format!("gave up waiting for {waiting_for}"));
        }
        Event::Strays { pids } if !pids.is_empty() => {
            report.breach(Promise::NoStrays, format!("workers {pids:?} outlived the job"));
        }
        Event::Stored { store_bytes, guest_bytes, exposed } => {
            if *store_bytes > STORE_PER_GUEST_BYTE * guest_bytes + STORE_ALLOWANCE_BYTES {
                let how = format!("a store held {store_bytes} bytes for a guest of {guest_bytes}");
                report.breach(Promise::DiskUseIsBounded, how);
            }
            if let Some(file) = exposed.first() {
                report.breach(Promise::StoresArePrivate, format!("others could read {file}"));
            }
        }
        _ => {}
    }
}
