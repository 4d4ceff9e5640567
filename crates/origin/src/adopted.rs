//! The files that an origin takes over from a process that was started natively.

use std::os::fd::OwnedFd;

use anyhow::Result;
use tessellate_linux::calls::{Fd, Image};
use tessellate_types::{FileId, Span};

use crate::Origin;

pub struct AdoptedFiles {
    /// Those that the job can open or make again by itself, and its connections. The host has the others.
    pub own: Vec<(Fd, OwnedFd)>,
    /// Among all of them.
    pub close_on_exec: Vec<Fd>,
    pub non_blocking: Vec<Fd>,
    pub has_locks: bool,
    /// Their ids are their places here.
    pub mapped: Vec<AdoptedMapping>,
    pub spans: Vec<(FileId, Span)>,
    pub generates_code: bool,
    pub cwd: OwnedFd,
    pub umask: u32,
    pub limit: u64,
    pub image: Image,
}

pub struct AdoptedMapping {
    pub reader: OwnedFd,
    pub writer: Option<OwnedFd>,
    /// Of its longest shared mapping, if it has any.
    pub shared_len: u64,
}

impl Origin {
    /// For the first epoch of a host that is adopting, before any call.
    pub fn adopt_files(&self, files: AdoptedFiles) -> Result<()> {
        self.0.table.lock().saves_at_end = files.mapped.iter().any(|it| it.writer.is_some());
        self.0.table.lock().generates_code = files.generates_code;
        let cwd = tessellate_hostfs::Location::shown(&files.cwd);
        self.0.files.adopt(self.0.pid, files)?;
        self.0.files.was_adopted(&cwd)
    }
}
