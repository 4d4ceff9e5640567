//! A file that the job appends to gets a new inode where it cannot be cut. Whoever is reading the old one
//! would get a part of the output and a clean end, so what the job adds is appended there too.
//!
//! Nothing there is ever cut or written over. Undone lines that the job writes again are passed over.
//! From the first line that differs, the reader gets the new ones after the old.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Weak};
use std::thread::sleep;
use std::time::Duration;

use rustix::fs::{OFlags, statvfs};
use tessellate_hostfs::disk::may_be_remote;
use tessellate_hostfs::{Location, reopen_as_owner, start_thread};

use super::Tracker;
use crate::blocks::BLOCK;
use crate::file::Tracked;
use crate::saved::Key;

const PAUSE: Duration = Duration::from_millis(200);
/// The job needs its room more than a reader needs its lines, so one takes no more than these.
const MOST_BYTES: u64 = 256 << 20;
const LARGEST_SHARE_OF_FREE_ROOM: u64 = 16;

pub struct Echo {
    pub key: Key,
    /// It is opened for each use, so that the user can remove it and have its room.
    old: Location,
    /// How much of the job's file it has.
    fed: u64,
    /// Where in the old inode that ends.
    at: u64,
    /// The old inode's length, as we left it.
    end: Option<u64>,
    room: u64,
}

impl Echo {
    /// The job's file is to begin with the old one's first `len` bytes.
    pub fn new(key: Key, old: Location, len: u64) -> Echo {
        let disk = statvfs(&*old).ok().filter(|it| it.f_blocks > 0);
        let free = disk.map_or(u64::MAX, |it| it.f_bavail.saturating_mul(it.f_frsize));
        let end = old.metadata().ok().map(|it| it.len());
        Echo {
            key,
            old,
            fed: len,
            at: len,
            end,
            room: MOST_BYTES.min(free / LARGEST_SHARE_OF_FREE_ROOM),
        }
    }

    /// The job's file has gone back to that length.
    pub fn go_back(&mut self, len: u64) {
        let undone = self.fed.saturating_sub(len);
        (self.fed, self.at) = (self.fed - undone, self.at.saturating_sub(undone));
    }

    /// `bytes` come next in the job's file.
    fn feed(&mut self, mut old: &File, bytes: &[u8]) -> io::Result<()> {
        let len = old.metadata()?.len();
        // On a server, two who append at once can write over each other.
        if *self.end.get_or_insert(len) != len && may_be_remote(old) {
            return Err(io::Error::other("another process is appending to it"));
        }
        let mut undone = vec![0; len.saturating_sub(self.at).min(bytes.len() as u64) as usize];
        old.read_exact_at(&mut undone, self.at)?;
        let same = match undone.iter().zip(bytes).position(|(old, new)| old != new) {
            None => undone.len(),
            Some(at) => bytes[..at].iter().rposition(|&it| it == b'\n').map_or(0, |it| it + 1),
        };
        self.at += same as u64;
        if let new @ [_, ..] = &bytes[same..] {
            self.room =
                self.room.checked_sub(new.len() as u64).ok_or(io::ErrorKind::FileTooLarge)?;
            io::Write::write_all(&mut old, new)?;
            self.at = io::Seek::stream_position(&mut old)?;
            self.end = Some(self.at);
        }
        self.fed += bytes.len() as u64;
        Ok(())
    }
}

impl Tracker {
    pub(crate) fn start_echoes(self: &Arc<Tracker>, echoes: Vec<Echo>) {
        if echoes.is_empty() {
            return;
        }
        *self.echoes.lock() = echoes;
        let tracker = Arc::downgrade(self);
        start_thread("origin-echo", move || {
            while Weak::upgrade(&tracker).is_some_and(|it| it.echo(false)) {
                sleep(PAUSE);
            }
        });
    }

    /// Only a `thorough` look finds what a child or another process has added. Returns whether any is left.
    pub(super) fn echo(&self, is_thorough: bool) -> bool {
        let mut echoes = self.echoes.lock();
        echoes.retain_mut(|echo| {
            let Some(file) = self.ledger.lock().named.get(&echo.key).cloned() else { return false };
            let is_idle =
                !is_thorough && file.state.lock().watch.imprint.file_len() == Some(echo.fed);
            let warn = |error, old: &Location| {
                let old = old.display();
                self.observer.warn(&format!(
                    "whoever reads {old} gets no more of the job's output: {error}"
                ));
            };
            is_idle
                || self
                    .catch_up(echo, &file)
                    .unwrap_or_else(|error| (warn(error, &echo.old), false).1)
        });
        !echoes.is_empty()
    }

    /// Returns whether there is more to come.
    fn catch_up(&self, echo: &mut Echo, file: &Tracked) -> io::Result<bool> {
        let names_stand_still = self.ledger.lock();
        let (Some(found), Some(old)) = (file.find(), echo.old.find()?) else { return Ok(false) };
        drop(names_stand_still);
        let old = File::from(reopen_as_owner(old, OFlags::RDWR | OFlags::APPEND)?);
        loop {
            let mut state = file.state.lock();
            if state.tail.is_none() {
                return Ok(false);
            }
            let mut bytes = vec![0; BLOCK as usize];
            let count = state.read(&found, |it| it.read_at(&mut bytes, echo.fed))?;
            drop(state);
            if count == 0 {
                return Ok(true);
            }
            echo.feed(&old, &bytes[..count])?;
        }
    }
}

#[test]
fn a_reader_gets_each_line_once_unless_the_job_writes_others() {
    let trial = |old: &str, later: &[&str]| {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, old).unwrap();
        let open = File::options().read(true).append(true).open(&file).unwrap();
        let mut echo = Echo::new(Key { epoch: 0, serial: 1 }, file.path().into(), 2);
        for &part in later {
            if part.is_empty() {
                echo.go_back(4)
            } else {
                echo.feed(&open, part.as_bytes()).unwrap()
            }
        }
        std::fs::read_to_string(&file).unwrap().replace('\n', " ")
    };
    assert_eq!(trial("a\nb\nc\n", &["b\n", "c\nd\n"]), "a b c d ");
    assert_eq!(trial("a\nb\ncx\n", &["b\ncy\n", "d\n"]), "a b cx cy d ");
    assert_eq!(trial("a\nx\n", &["b\nc\n", "", "c\nd\n"]), "a x b c d ");
}
