//! Holds a real script to what its rehearsal has shown.
//!
//! A command that it has no [leave](super::rehearsal::Leave) for may be a question, as `grep` is, or
//! a helper that submits the job again. So it runs, until it would change a file or call a server.

use std::collections::{BTreeMap, BTreeSet};
use std::iter;
use std::path::{Path, PathBuf};

use tessellate_sys::child::{Sighting, Use};
use tessellate_sys::process::status;
use tessellate_sys::trace::Call;

use super::rehearsal::{Forecast, Leave, Step};
use super::{family, heed, marker};

#[derive(Default)]
pub struct Hold {
    pub forecast: Forecast,
    /// The commands that are running, each with whether it may touch anything.
    commands: BTreeMap<i32, bool>,
    /// The names of the run's [markers](marker), until another run may have earned one.
    pub markers: Vec<String>,
    /// The files that it had open already, and can change with no [`Step`].
    ledgers: BTreeSet<PathBuf>,
}

impl Hold {
    pub fn new(forecast: Forecast) -> Hold {
        // One that tells a failure from a success may be marking another sample, which has finished.
        let is_blind =
            forecast.leaves.values().all(|it| it.as_ref().is_some_and(|it| !it.sees_status));
        let markers = forecast.leaves.keys().flat_map(|&it| heed::markers(it));
        let markers = markers.filter(|it| is_blind || !it.contains('$')).collect();
        let ledgers = family::ledgers(&Vec::from_iter(forecast.leaves.keys().copied()));
        Hold { forecast, commands: BTreeMap::new(), markers, ledgers }
    }

    pub fn is_marker_made_by(&self, seen: &Sighting) -> bool {
        let path = Path::new(&seen.path);
        let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
        self.markers.iter().any(|it| marker::may_be(it, &name))
            && matches!(seen.usage, Use::Write | Use::Make)
            && !path.exists()
    }

    /// `is_reaction` says that some run's failure has led to `step`.
    pub fn forbids(&mut self, thread: i32, step: &Step, call: Call, is_reaction: bool) -> bool {
        let is_allowed = is_reaction
            || self.allows(thread, Some(step))
            || self.forecast.origin.is_come_back_to(thread, step, call);
        if let Step::Command(_) = step {
            self.commands.insert(status(thread).map_or(thread, |it| it.tgid), is_allowed);
            return false;
        }
        !is_allowed
    }

    /// For one that is about to do what no [`Step`] shows.
    pub fn forbids_the_unseen(&self, thread: i32) -> bool {
        !self.allows(thread, None)
    }

    /// No rehearsal notes a write to a ledger, so only one that has no leave at all is held to that.
    pub fn forbids_write(&self, thread: i32, call: Call) -> bool {
        let has_none = |it: &Leave| !it.heeds && it.grants_nothing();
        let verdict = |pid| match self.commands.get(&pid) {
            Some(true) => Some(false),
            _ => Some(self.forecast.leaves.get(&pid)?.as_ref().is_some_and(has_none)),
        };
        let file = descriptor_written(call).and_then(|it| family::file(thread, it));
        file.is_some_and(|it| self.ledgers.contains(&it))
            && lineage(thread).find_map(verdict).unwrap_or(false)
    }

    pub fn forget(&mut self, pid: i32) {
        self.commands.remove(&pid);
    }

    fn allows(&self, thread: i32, step: Option<&Step>) -> bool {
        let verdict = |pid| {
            let of_script = || {
                let leave = self.forecast.leaves.get(&pid)?.as_ref();
                Some(leave.is_none_or(|leave| step.map_or(leave.heeds, |it| leave.allows(it))))
            };
            self.commands.get(&pid).copied().or_else(of_script)
        };
        lineage(thread).find_map(verdict).unwrap_or(true)
    }
}

/// Its process, and that one's ancestors.
fn lineage(thread: i32) -> impl Iterator<Item = i32> {
    iter::successors(status(thread).ok(), |it| status(it.ppid).ok()).map(|it| it.tgid)
}

#[expect(non_upper_case_globals)]
fn descriptor_written(call: Call) -> Option<i32> {
    use libc::*;
    let Call::Native(number, [first, _, third, ..]) = call else { return None };
    match number {
        SYS_write | SYS_writev | SYS_pwrite64 | SYS_pwritev | SYS_pwritev2 | SYS_sendfile => {
            Some(first as i32)
        }
        SYS_copy_file_range | SYS_splice => Some(third as i32),
        _ => None,
    }
}

/// The C library asks local ones for the names of users.
pub fn calls_a_server(seen: &Sighting) -> bool {
    let family = seen.path.as_encoded_bytes().first().map(|&it| i32::from(it));
    seen.usage == Use::Reach && matches!(family, Some(libc::AF_INET | libc::AF_INET6))
}
