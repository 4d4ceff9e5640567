//! Whoever writes the guest's input may be waiting for its output, which waits for a checkpoint.

use std::collections::BTreeSet;
use std::fs;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Arc;

use tessellate_hostfs::magic_link;
use tessellate_sys::process::FdInfo;

use crate::Streams;

pub enum Standstill {
    /// One process has the far ends of both.
    Dialogue,
    /// The writer may only be slow.
    Unexplained,
}

impl Streams {
    /// `None` unless the guest has long waited for input while its output is held.
    pub fn standstill(&self) -> Option<Standstill> {
        let name = |it: Arc<OwnedFd>| fs::read_link(magic_link(&it)).ok();
        let held = self.outputs().into_iter().filter(|it| it.holds_any());
        let held = BTreeSet::from_iter(held.filter_map(|it| name(it.real.clone()?)));
        let inputs = Vec::from_iter(self.inputs.lock().values().cloned());
        let awaited = BTreeSet::from_iter(inputs.iter().filter_map(|it| name(it.long_awaited()?)));
        if held.is_empty() || awaited.is_empty() {
            return None;
        }
        let has_both = |process: PathBuf| {
            has_end(&process, &held, libc::O_RDONLY) && has_end(&process, &awaited, libc::O_WRONLY)
        };
        let mut processes =
            fs::read_dir("/proc").into_iter().flatten().flatten().map(|it| it.path());
        // A socket has one far end.
        let is_dialogue = !held.is_disjoint(&awaited) || processes.any(has_both);
        Some(if is_dialogue { Standstill::Dialogue } else { Standstill::Unexplained })
    }
}

fn has_end(process: &std::path::Path, pipes: &BTreeSet<PathBuf>, access: i32) -> bool {
    fs::read_dir(process.join("fd")).into_iter().flatten().flatten().any(|it| {
        let flags = || FdInfo::at(process.join("fdinfo").join(it.file_name()))?.flags();
        fs::read_link(it.path()).is_ok_and(|name| pipes.contains(&name))
            && flags().is_ok_and(|flags| flags & libc::O_ACCMODE == access)
    })
}
