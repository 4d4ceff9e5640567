//! Which files other processes have mapped shared. Those of other users and machines cannot be seen.

use std::collections::HashMap;
use std::fs;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use rustix::fs::Stat;

use super::stamp::is_settled_at;

/// Searches take no more than this share of the time.
const REST_PER_SEARCH: u32 = 10;

#[derive(Default)]
pub struct Sharers(Mutex<Option<Search>>);

struct Search {
    /// Whether any mapping is writable, by inode number. Some file systems show another device in
    /// `/proc` than to `stat`, and a chance match costs only speed.
    files: HashMap<u64, bool>,
    began: SystemTime,
    next_allowed: Instant,
}

impl Sharers {
    /// As of a moment ago.
    pub fn has_any(&self, inode: u64) -> bool {
        Search::recent(&mut self.0.lock()).files.contains_key(&inode)
    }

    /// Whether a store could leave the file's times as they are. The first through a new mapping does not.
    pub fn may_store_unseen(&self, status: &Stat) -> bool {
        let is_clear = |search: &Search| {
            is_settled_at(status, search.began) && search.files.get(&status.st_ino) != Some(&true)
        };
        let mut last = self.0.lock();
        !last.as_ref().is_some_and(is_clear) && !is_clear(Search::recent(&mut last))
    }
}

impl Search {
    fn recent(last: &mut Option<Search>) -> &Search {
        last.take_if(|it| Instant::now() >= it.next_allowed);
        last.get_or_insert_with(Search::new)
    }

    fn new() -> Search {
        let (began, start, mut files) = (SystemTime::now(), Instant::now(), HashMap::new());
        let own = fs::read_link("/proc/self").unwrap_or_default();
        let processes = fs::read_dir("/proc").into_iter().flatten().flatten().filter(|it| {
            let name = it.file_name();
            name != own && name.as_encoded_bytes().iter().all(u8::is_ascii_digit)
        });
        for text in processes.filter_map(|it| fs::read(it.path().join("maps")).ok()) {
            for (inode, is_writable) in String::from_utf8_lossy(&text).lines().filter_map(shared) {
                *files.entry(inode).or_default() |= is_writable;
            }
        }
        let rest: Duration = start.elapsed() * REST_PER_SEARCH;
        Search { files, began, next_allowed: Instant::now() + rest }
    }
}

fn shared(line: &str) -> Option<(u64, bool)> {
    let mut fields = line.split_whitespace();
    let rights = fields.nth(1).filter(|it| it.ends_with('s'))?;
    Some((fields.nth(2)?.parse().ok()?, rights.contains('w')))
}
