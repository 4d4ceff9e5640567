//! What other processes on this machine have open.

use std::collections::BTreeMap;
use std::fs;
use std::os::fd::OwnedFd;
use std::path::PathBuf;

use rustix::fs::{Mode, OFlags};
use rustix::process::Pid;
use tessellate_hostfs::{Inode, Location};
use tessellate_sys::process::{FdInfo, Stat};

/// The descriptors of the other processes that we may look into, by the names of their files.
pub struct Descriptors(pub BTreeMap<PathBuf, Vec<Descriptor>>);

#[derive(Clone)]
pub struct Descriptor {
    /// As `/proc` numbers it, which may be of another PID namespace than ours.
    pub process: Pid,
    link: PathBuf,
}

impl Descriptors {
    /// It follows no link, which could lead to a server that does not answer.
    pub fn list() -> Descriptors {
        let (mut all, own) = (BTreeMap::<_, Vec<_>>::new(), own_number());
        for entry in fs::read_dir("/proc").into_iter().flatten().flatten() {
            let number = entry.file_name().to_str().and_then(|it| it.parse().ok());
            let Some(process) = number.and_then(Pid::from_raw).filter(|it| Some(*it) != own) else {
                continue;
            };
            // A launcher's first thread has none of its files. Threads are listed oldest first.
            let threads = fs::read_dir(entry.path().join("task")).into_iter().flatten().flatten();
            let links = threads.take(2).flat_map(|it| fs::read_dir(it.path().join("fd")));
            let links = links.flatten().flatten();
            for link in links.map(|it| it.path()).chain([entry.path().join("cwd")]) {
                if let Ok(name) = fs::read_link(&link) {
                    all.entry(name).or_default().push(Descriptor { process, link });
                }
            }
        }
        Descriptors(all)
    }

    pub fn of(&self, name: &Location) -> impl Iterator<Item = &Descriptor> {
        self.0.get(&**name).into_iter().flatten()
    }

    /// The processes that have the file open, if only to read it.
    pub fn holders(&self, name: &Location) -> impl Iterator<Item = Pid> {
        self.of(name).map(|it| it.process)
    }

    /// Those that can write the file, and still could a moment ago.
    pub fn writers(&self, name: &Location) -> impl Iterator<Item = &Descriptor> {
        self.of(name).filter(|it| it.writes(name))
    }
}

impl Descriptor {
    pub fn writes(&self, name: &Location) -> bool {
        self.written().is_some_and(|it| name.leads_to(it))
    }

    /// Its file, if it can write that.
    pub fn written(&self) -> Option<Inode> {
        rustix::fs::lstat(&self.link).ok().filter(|it| it.st_mode & libc::S_IWUSR != 0)?;
        rustix::fs::stat(&self.link).ok().as_ref().map(Inode::of)
    }

    /// Marks its file.
    pub fn find(&self) -> Option<OwnedFd> {
        rustix::fs::open(&self.link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()
    }

    pub fn holds_lock(&self) -> bool {
        let info = FdInfo::at(self.link.to_string_lossy().replace("/fd/", "/fdinfo/"));
        info.is_ok_and(|info| info.has_lock())
    }
}

pub fn is_of_this_job(process: Pid) -> bool {
    std::iter::successors(Some(process), |&it| parent_of(it)).any(|it| Some(it) == own_number())
}

pub fn parent_of(process: Pid) -> Option<Pid> {
    Pid::from_raw(Stat::of(process)?.relatives()[0])
}

pub fn own_number() -> Option<Pid> {
    Pid::from_raw(fs::read_link("/proc/self").ok()?.to_str()?.parse().ok()?)
}
