//! How the job's real processes have a pipe open.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Display;
use std::os::unix::ffi::OsStringExt;
use std::sync::Arc;
use std::{fs, io};

use tessellate_sys::child::{Mark, is_twin};
use tessellate_sys::process::{FdInfo, Stat};

use crate::files::Description;

/// The writers of one pipe of a pipeline.
pub struct Stage {
    /// How many pipes come after it.
    pub depth: u32,
    /// What `/proc` calls it.
    pub name: Vec<u8>,
    pub writers: Vec<i32>,
}

/// Those that have it open, and those before them in a pipeline. Then the others that would not wait
/// if it were full, since they are not their ancestors either.
pub fn of(pipe: &Description, mark: Mark) -> io::Result<(Vec<Stage>, BTreeSet<i32>)> {
    let name = pipe.path()?;
    let mut others = BTreeMap::from_iter(mark.living()?.into_iter().map(|it| (it, ends_of(it))));
    // One that cannot be looked at may have it.
    let has_it = |_: &i32, ends: &mut io::Result<Ends>| {
        ends.as_ref().map_or(true, |all| all.iter().any(|it| it.0 == name))
    };
    let mut waiting = VecDeque::from_iter(others.extract_if(.., has_it).map(|it| (0, it)));
    let writers = waiting.iter().map(|(_, it)| it.0).collect();
    let mut stages = vec![Stage { depth: 0, name, writers }];
    while let Some((depth, (pid, ends))) = waiting.pop_front() {
        let mut read = ends.unwrap_or_default();
        read.retain(|(name, only_writes)| !only_writes && name.starts_with(b"pipe:"));
        for (name, _) in read {
            let is_input = |end: &(Vec<u8>, bool)| end.1 && end.0 == name;
            let found = others.extract_if(.., |_, ends| ends.iter().flatten().any(is_input));
            let found = Vec::from_iter(found.map(|it| (depth + 1, it)));
            let writers = found.iter().map(|(_, it)| it.0).collect();
            stages.extend((!found.is_empty()).then_some(Stage { depth: depth + 1, name, writers }));
            waiting.extend(found);
        }
        let parent = Stat::of(pid).and_then(|it| others.remove_entry(&it.relatives()[0]));
        waiting.extend(parent.map(|it| (depth, it)));
    }
    Ok((stages, others.into_keys().collect()))
}

impl Stage {
    /// Without those that could not be looked at, and the copies on which a tracer tries signals.
    pub fn certain_writers(&self) -> Vec<i32> {
        let has_it = |pid: &i32| {
            // It may be closing others meanwhile.
            let entries = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
            let mut targets = entries.flat_map(|it| fs::read_link(it.path()));
            targets.any(|it| it.into_os_string().into_vec() == self.name)
                && !is_twin(*pid)
                && Stat::of(pid).is_some()
        };
        self.writers.iter().copied().filter(has_it).collect()
    }

    /// That of its inode, if it has no other name.
    pub fn number(&self) -> Option<u64> {
        str::from_utf8(&self.name).ok()?.strip_prefix("pipe:[")?.strip_suffix(']')?.parse().ok()
    }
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
