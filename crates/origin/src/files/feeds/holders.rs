//! How the job's real processes have a pipe open.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::os::unix::ffi::OsStringExt;
use std::sync::Arc;
use std::{fs, io};

use tessellate_sys::child::Mark;
use tessellate_sys::process::{FdInfo, Stat};

use crate::files::Description;

/// Those that have it open, and those that would not wait if it were full: they are neither their
/// ancestors, nor before them in a pipeline.
pub fn of(pipe: &Description, mark: Mark) -> io::Result<(Vec<i32>, BTreeSet<i32>)> {
    let path = pipe.path()?;
    let mut others = BTreeMap::from_iter(mark.living()?.into_iter().map(|it| (it, ends_of(it))));
    // One that cannot be looked at may have it.
    let has_it = |_: &i32, ends: &mut io::Result<Ends>| {
        ends.as_ref().map_or(true, |all| all.iter().any(|it| it.0 == path))
    };
    let mut waiting = Vec::from_iter(others.extract_if(.., has_it));
    let writers = waiting.iter().map(|it| it.0).collect();
    while let Some((pid, ends)) = waiting.pop() {
        let parent = Stat::of(pid).map(|it| it.relatives()[0]);
        let mut read = ends.unwrap_or_default();
        read.retain(|(name, only_writes)| !only_writes && name.starts_with(b"pipe:"));
        let is_input = |end: &(Vec<u8>, bool)| end.1 && read.iter().any(|it| it.0 == end.0);
        waiting.extend(others.extract_if(.., |&other, ends| {
            Some(other) == parent || ends.iter().flatten().any(is_input)
        }));
    }
    Ok((writers, others.into_keys().collect()))
}

pub fn has(pid: i32, pipe: &Description) -> bool {
    // It may be closing others meanwhile.
    let entries = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let mut targets = entries.flat_map(|it| fs::read_link(it.path()));
    pipe.path().is_ok_and(|path| targets.any(|it| it.into_os_string().into_vec() == path))
}

/// Keeps the pipes that one of them writes, not in packets, and that none can read.
pub fn keep_only_written(pipes: &mut Vec<Arc<Description>>, mark: Mark) -> io::Result<()> {
    if pipes.is_empty() {
        return Ok(());
    }
    let living = BTreeSet::from_iter(mark.living()?);
    let ends = living.iter().map(|&pid| ends_of(pid)).collect::<io::Result<Vec<_>>>();
    // One that has forked or ended meanwhile may have passed an end on. There will be another try.
    let is_whole = BTreeSet::from_iter(mark.living()?).is_subset(&living);
    let ends = ends.ok().filter(|_| is_whole).unwrap_or_default().concat();
    pipes.retain(|pipe| {
        let path = pipe.path().unwrap_or_default();
        let mut own = ends.iter().filter(|(target, _)| *target == path).peekable();
        own.peek().is_some() && own.all(|&(_, only_writes)| only_writes)
    });
    Ok(())
}

/// What `/proc` calls each of its files, and whether that end only writes plain bytes.
type Ends = Vec<(Vec<u8>, bool)>;

fn ends_of(pid: i32) -> io::Result<Ends> {
    let mut ends = Vec::new();
    for entry in fs::read_dir(format!("/proc/{pid}/fd"))? {
        let entry = entry?;
        let target = fs::read_link(entry.path())?.into_os_string().into_vec();
        let mode =
            open_flags(pid, entry.file_name().display())? & (libc::O_ACCMODE | libc::O_DIRECT);
        ends.push((target, mode == libc::O_WRONLY));
    }
    Ok(ends)
}

/// Of another process's descriptor.
fn open_flags(pid: i32, number: impl Display) -> io::Result<i32> {
    FdInfo::at(format!("/proc/{pid}/fdinfo/{number}"))?.flags()
}
