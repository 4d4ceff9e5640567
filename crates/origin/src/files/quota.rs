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

/// Half is for the connections that we always have, and half for those of a checkpoint or a recovery.
const MOST_KEPT_BACK: u64 = 1024;
/// Without checkpoints, only what one call may take.
const LEAST_KEPT_BACK: u64 = 4;

fn kept_back(limit: u64) -> u64 {
    MOST_KEPT_BACK.min(limit / 4)
}

impl Request<'_> {
    /// Fails before anything is created.
    ///
    /// The program is refused only once it has had its whole share. If we run short before that, because
    /// of many nodes or a lower limit than the job began with, it must not take that for its own limit.
    pub fn will_open(&self) -> Outcome<()> {
        let cwd = self.with_table(|table| table.first_free(Fd(0)).map(|_| table.cwd.clone()))?;
        let Some(limit) = getrlimit(Resource::Nofile).current else { return Ok(()) };
        let lowest_free = fcntl_dupfd_cloexec(cwd, 0).map_or(limit, |it| it.as_raw_fd() as u64);
        let (free, is_saved) = (limit - lowest_free, self.files.tracker().is_some());
        if free > if is_saved { kept_back(limit) } else { LEAST_KEPT_BACK } {
            return Ok(());
        }
        let given = self.job.cluster.limit(libc::RLIMIT_NOFILE)[1].max(limit);
        let (held, share) = (self.files.count_descriptions(), given - kept_back(given));
        if held >= share {
            let what = format!("with `ulimit -Hn` at {given}, having so many files open");
            return Err(Stop::Refused(what, Errno::EMFILE));
        }
        if is_saved && free > kept_back(limit) / 2 {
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
