//! Which files other processes have mapped shared. Those of other users and machines cannot be seen,
//! so this is only a hint.

use std::collections::HashMap;
use std::fs;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::fs::{makedev, stat};
use rustix::process::Pid;

use crate::Inode;

/// Searches take no more than this share of the time.
const REST_PER_SEARCH: u32 = 10;

#[derive(Default)]
pub struct Sharers(Mutex<Option<Search>>);

struct Search {
    /// By inode number.
    files: HashMap<u64, Vec<Mapping>>,
    next_allowed: Instant,
}

struct Mapping {
    device: u64,
    path: String,
    process: Pid,
    is_writable: bool,
}

impl Sharers {
    /// As of a moment ago.
    pub fn has_any(&self, inode: Inode) -> bool {
        Search::recent(&mut self.0.lock()).of(inode).next().is_some()
    }

    /// Those that can store to it.
    pub fn storers(&self, inode: Inode) -> Vec<Pid> {
        let mut last = self.0.lock();
        Search::recent(&mut last)
            .of(inode)
            .filter(|it| it.is_writable)
            .map(|it| it.process)
            .collect()
    }
}

impl Search {
    fn recent(last: &mut Option<Search>) -> &Search {
        last.take_if(|it| Instant::now() >= it.next_allowed);
        last.get_or_insert_with(Search::new)
    }

    fn of(&self, inode: Inode) -> impl Iterator<Item = &Mapping> {
        // Some file systems show another device in `/proc` than to `stat`.
        let has_device = move |it: &&Mapping| {
            it.device == inode.device || stat(&it.path).is_ok_and(|it| it.st_dev == inode.device)
        };
        self.files.get(&inode.number).into_iter().flatten().filter(has_device)
    }

    fn new() -> Search {
        let (start, mut files) = (Instant::now(), HashMap::new());
        let own = fs::read_link("/proc/self").unwrap_or_default();
        let others = fs::read_dir("/proc").into_iter().flatten().flatten();
        let maps = others.filter(|it| it.file_name() != own).filter_map(|it| {
            let process = Pid::from_raw(it.file_name().to_str()?.parse().ok()?)?;
            Some((process, fs::read(it.path().join("maps")).ok()?))
        });
        for (process, text) in maps {
            let text = String::from_utf8_lossy(&text);
            for (inode, mapping) in text.lines().filter_map(|it| shared(process, it)) {
                files.entry(inode).or_insert_with(Vec::new).push(mapping);
            }
        }
        let rest: Duration = start.elapsed() * REST_PER_SEARCH;
        Search { files, next_allowed: Instant::now() + rest }
    }
}

fn shared(process: Pid, line: &str) -> Option<(u64, Mapping)> {
    let mut fields = line.splitn(6, ' ');
    let is_writable = fields.nth(1).filter(|it| it.ends_with('s'))?.contains('w');
    let (major, minor) = fields.nth(1)?.split_once(':')?;
    let device =
        makedev(u32::from_str_radix(major, 16).ok()?, u32::from_str_radix(minor, 16).ok()?);
    let (inode, path) = (fields.next()?.parse().ok()?, fields.next()?.trim_start().into());
    Some((inode, Mapping { device, path, process, is_writable }))
}
