//! Descriptors and paths.

use std::os::fd::OwnedFd;

use tessellate_linux::calls::{Caller, FileCall, FileReply};
use tessellate_linux::{Errno, Interrupted};
use tessellate_types::Tid;

use crate::Job;
use crate::cancel::Cancel;

/// The descriptor tables, working directories and umasks of the job's process and of the children
/// that have not yet called `execve`.
pub(crate) struct Files {}

/// What a real child starts with.
pub(crate) struct Inheritance {
    /// The guest's descriptors that are not close-on-exec: its number, and a duplicate.
    pub descriptors: Vec<(i32, OwnedFd)>,
    pub cwd: OwnedFd,
    pub umask: u32,
}

impl Files {
    /// Gives `process` the launcher's standard streams, working directory and umask.
    pub fn new(_process: Tid) -> Files {
        Files {}
    }

    /// Runs on a pool thread, so it may block, if it watches `cancel` meanwhile.
    pub fn serve(
        &self,
        _job: &Job,
        _caller: Caller,
        call: FileCall,
        _cancel: &Cancel,
    ) -> Result<FileReply, Interrupted> {
        let _ = call;
        Ok(FileReply::Failed(Errno::ENOSYS))
    }

    /// Gives `child` a copy of what `parent` has.
    pub fn fork(&self, _parent: Tid, _child: Tid) {}

    /// Closes the descriptors that are close-on-exec.
    pub fn exec(&self, _process: Tid) {}

    /// Closes everything and forgets the process.
    pub fn exit(&self, _process: Tid) {}

    pub fn inheritance(&self, _process: Tid) -> Result<Inheritance, Errno> {
        Err(Errno::ENOSYS)
    }
}
