//! How many descriptors the program may have. Each is one of ours, and the last of ours are kept back,
//! or the job could neither take a checkpoint nor recover.

use std::collections::HashSet;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, getrlimit};
use tessellate_linux::Errno;
use tessellate_linux::calls::Fd;

use super::Files;
use super::request::{Outcome, Request, Stop};

/// For what a checkpoint or a recovery opens, unless that is over a sixteenth of all.
const FOR_CHECKPOINTS: u64 = 64;
/// Without checkpoints, only what one call may take.
const FOR_A_CALL: u64 = 4;

/// The share of a program that starts on so many nodes, under this limit.
pub fn most_descriptors(limit: u64, nodes: u64) -> u64 {
    // Our own files, a checkpoint's, the connections to the nodes, and the first one's lines.
    let needed = 40 + FOR_CHECKPOINTS + 5 * nodes + nodes.min(32) + (limit / 32).min(128);
    limit.saturating_sub(needed.max((limit / 4).min(1024))).max(limit / 4)
}

impl Request<'_> {
    /// Fails before anything is created.
    ///
    /// The program is refused only once it has had its whole share. If we run short before that, because
    /// of more nodes or a lower limit than the job began with, it must not take that for its own limit.
    pub fn will_open(&self) -> Outcome<()> {
        let cwd = self.with_table(|table| table.first_free(Fd(0)).map(|_| table.cwd.clone()))?;
        let Some(limit) = getrlimit(Resource::Nofile).current else { return Ok(()) };
        let lowest_free = fcntl_dupfd_cloexec(cwd, 0).map_or(limit, |it| it.as_raw_fd() as u64);
        let (share, is_saved) = (self.job.cluster.most_descriptors, self.files.tracker().is_some());
        let kept_back = if is_saved { FOR_CHECKPOINTS.min(limit / 16) } else { FOR_A_CALL };
        let is_short = lowest_free + kept_back >= limit;
        if !is_short && (lowest_free < share || !is_saved) {
            return Ok(());
        }
        let held = self.files.count_descriptions();
        if held >= share {
            let given = self.job.cluster.limit(libc::RLIMIT_NOFILE)[1];
            let what = format!("with `ulimit -Hn` at {given}, having so many files open");
            return Err(Stop::Refused(what, Errno::EMFILE));
        }
        if !is_short {
            return Ok(());
        }
        self.job.events.halt(&format!(
            "the program may have {share} files open, but the launcher has room for only {held}: \
             raise `ulimit -Hn`, which is {limit}"
        ));
        // So the call is made again if the job is resumed.
        Err(Stop::Interrupted)
    }
}

impl Files {
    /// Those that the program's processes have open or mapped.
    fn count_descriptions(&self) -> u64 {
        let mut all = HashSet::<_>::from_iter(self.mapped.descriptions().iter().map(Arc::as_ptr));
        for table in Vec::from_iter(self.tables.read().values().cloned()) {
            all.extend(table.lock().iter().map(|(_, slot)| Arc::as_ptr(&slot.file)));
        }
        all.len() as u64
    }
}
