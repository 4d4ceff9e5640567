//! What the notary heard. Only `--reset-connections` lets a job repeat itself or lose a connection,
//! and even then it must not repeat itself on the same one.

use std::ops::Range;

use super::{Promise, Report};
use crate::history::{ASKS_FOR_RESET, Entry, Event, asks_for_reset};

pub fn check(history: &[Entry], report: &mut Report) {
    // The option of the first command stays with the job. That of a resume is for one launcher.
    let (mut job_may_reset, mut may_reset, mut may_repeat) = (false, false, false);
    for Entry { at, event } in history {
        match event {
            Event::Launched { launcher, arguments } => {
                may_reset = job_may_reset || arguments.iter().any(|it| it == ASKS_FOR_RESET);
                job_may_reset |= may_reset && *launcher == 0;
                // The ledger may not come to the notary again until a later launcher has the job.
                may_repeat |= may_reset;
            }
            &Event::Notarized { is_last_receipt, is_new_connection } => {
                if !(is_last_receipt || is_new_connection && may_repeat) {
                    let how = format!("the notary was shown an old receipt at {at:.3}");
                    report.breach(Promise::TrafficStands, how);
                }
                may_repeat = may_reset;
            }
            Event::Stderr { line, .. } if line.starts_with("ledger reset") && !may_repeat => {
                report.breach(Promise::TrafficStands, format!("a connection was lost at {at:.3}"));
            }
            _ => {}
        }
    }
}

/// Whether a launcher stopped at that time to ask for the option.
pub fn has_halted(history: &[Entry], time: Range<f64>) -> bool {
    let asks = |event: &Event| matches!(event, Event::Stderr { line, .. } if asks_for_reset(line));
    history.iter().any(|entry| time.contains(&entry.at) && asks(&entry.event))
}
