//! Notices if an output is emptied under the job, as by the shell of a user who gives its command again.
//!
//! The file's length would not show that, since the next write makes it long again. So a few of its
//! bytes, its *head*, are remembered as the job left them. A launcher that stands in for a lost one,
//! unknown to the user, lets nobody change them. Any other heeds only what would leave a hole.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use anyhow::Result;
use parking_lot::Mutex;
use rustix::fs::{Advice, OFlags, fadvise, fcntl_getfl, tell};
use tessellate_hostfs::terminal::SIGNATURE;
use tessellate_hostfs::{Inode, Location, disk, magic_link, reopen, world};
use tessellate_rollback::{Locks, Role, Tracker};

use super::guard::Extent;
use super::{Description, Rollback};

const HEAD_BYTES: usize = 4096;

/// Of the files that the job was given to write.
#[derive(Default)]
pub struct Heads {
    all: OnceLock<Vec<Head>>,
    /// The user has given the job's command again.
    are_in_doubt: AtomicBool,
}

struct Head {
    inode: Inode,
    file: Arc<OwnedFd>,
    /// Where the bytes are. A second run of a script would write its own first lines again.
    start: u64,
    bytes: Mutex<Vec<u8>>,
    is_abroad: bool,
    /// Otherwise it may be only a script's lock.
    is_written: AtomicBool,
    /// One of the job's commands may be writing it anew.
    is_lent: AtomicBool,
    tracker: Arc<Tracker>,
    locks: Locks,
}

impl Heads {
    /// For when the files have just been restored.
    pub fn watch(&self, Rollback { host, tracker }: &Rollback) {
        let is_abroad = world::is_visited() || host.settings.is_standby;
        // Without a directory, a second command is a job of its own, and fills the file again.
        let is_at_risk = |file: &OwnedFd| {
            let way = fcntl_getfl(file).map(|it| it & (OFlags::ACCMODE | OFlags::APPEND));
            is_abroad || tracker.fence.is_durable && way == Ok(OFlags::WRONLY)
        };
        let slots = host.given.slots().into_iter().filter(|(_, it)| is_at_risk(&it.file));
        let given = slots.filter(|(number, it)| it.role == Role::Written && it.leader == *number);
        let names = if is_abroad { host.given.outputs_by_name() } else { Vec::new() };
        let named = names.into_iter().filter_map(|name| {
            let file = name.find().ok()??;
            Some((Inode::of(&rustix::fs::fstat(&file).ok()?), Arc::new(file)))
        });
        let outputs = BTreeMap::from_iter(given.map(|(_, it)| (it.inode, it.file)).chain(named));
        let heads = outputs.into_iter().map(|(inode, file)| {
            let tracked = tracker.ledger.lock().known(inode, None);
            let offset = if is_abroad { 0 } else { tell(&file).unwrap_or(0) };
            Head {
                inode,
                file,
                start: offset.saturating_sub(HEAD_BYTES as u64 / 2),
                bytes: Mutex::default(),
                is_abroad,
                is_written: tracked.is_some_and(|it| it.state.lock().is_written).into(),
                is_lent: false.into(),
                tracker: tracker.clone(),
                locks: host.locks.clone(),
            }
        });
        self.all.get_or_init(|| heads.inspect(|it| it.check(&mut it.bytes.lock())).collect());
    }

    fn all(&self) -> impl Iterator<Item = &Head> {
        self.all.get().into_iter().flatten()
    }

    /// Lets the job itself `change` a file, within that `extent`.
    pub fn around<T>(&self, file: &Description, extent: &Extent, change: impl FnOnce() -> T) -> T {
        let Some(head) = self.all().find(|it| it.inode == file.inode) else { return change() };
        let (start, end) = match extent {
            Extent::Bytes(bytes) => (bytes.start, bytes.end),
            Extent::AtOffset(len) => {
                tell(file).map_or((0, u64::MAX), |it| (it, it.saturating_add(*len)))
            }
            Extent::Appended(_) => (u64::MAX, u64::MAX),
        };
        let (mut bytes, start) = (head.bytes.lock(), start.saturating_sub(head.start));
        if end < head.start || bytes.len() == HEAD_BYTES && start >= HEAD_BYTES as u64 {
            head.is_written.store(true, SeqCst);
            return change();
        }
        head.check(&mut bytes);
        head.is_written.store(true, SeqCst);
        bytes.truncate(start as usize);
        let outcome = change();
        head.check(&mut bytes);
        outcome
    }

    /// A command is about to be started with it.
    pub fn will_be_shared(&self, file: &Description) {
        for head in self.all().filter(|it| it.inode == file.inode) {
            head.check(&mut head.bytes.lock());
            head.is_written.store(true, SeqCst);
        }
    }

    /// For when a command is about to open this path, and write over what it has.
    pub(super) fn lend(&self, path: &Path) {
        let inode = self.all().next().and_then(|_| rustix::fs::stat(path).ok());
        for head in self.all().filter(|it| Some(it.inode) == inode.as_ref().map(Inode::of)) {
            let mut bytes = head.bytes.lock();
            head.check(&mut bytes);
            head.is_lent.store(!self.are_in_doubt.load(SeqCst), SeqCst);
        }
    }

    /// From now on no change is put down to a command.
    pub fn doubt(&self) {
        self.are_in_doubt.store(true, SeqCst);
        for head in self.all() {
            let _no_lending = head.bytes.lock();
            head.is_lent.store(false, SeqCst);
        }
    }

    /// Call it after the files have been read for a checkpoint or an exit, and before that counts.
    pub fn check(&self, has_descendant: impl Fn() -> bool) -> Result<()> {
        self.all().try_for_each(|head| {
            // Another machine may have done it, so our cache must not answer.
            if head.is_abroad || disk::may_be_remote(&head.file) {
                let _ = head.with_reader(|reader| {
                    let len = (head.start + 2 * HEAD_BYTES as u64).try_into().ok();
                    let _ = fadvise(reader, 0, len.filter(|_| !head.is_abroad), Advice::DontNeed);
                    tessellate_sys::revalidate(magic_link(reader).as_ref());
                    Ok(())
                });
            }
            let mut bytes = head.bytes.lock();
            let is_back = head.is_lent.load(SeqCst) && !has_descendant();
            head.check(&mut bytes);
            head.is_lent.fetch_and(!is_back, SeqCst);
            head.tracker.check()
        })
    }
}

impl Head {
    /// One that stayed open would be in a rollback's way.
    fn with_reader<T>(&self, read: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
        let reader = Arc::new(File::from(reopen(&self.file, OFlags::RDONLY)?));
        let outcome = read(&reader);
        self.locks.close(self.inode, reader);
        outcome
    }

    /// Halts the job unless the file still has the `known` bytes. Those then become what it has.
    fn check(&self, known: &mut Vec<u8>) {
        let mut now = vec![0; HEAD_BYTES];
        let why = match self.with_reader(|it| it.read_at(&mut now, self.start)) {
            Ok(len) if self.may_have_become(known, &now[..len]) => {
                return *known = now[..len].into();
            }
            Ok(_) => {
                let name = Location::shown(&self.file);
                format!("another process has emptied or changed {}", name.display())
            }
            Err(_) if !self.is_abroad => return known.clear(),
            Err(error) => format!("cannot read the job's output: {error}"),
        };
        self.tracker
            .halt(format!("{why}: the job's command, or `tessellate resume`, brings it back"));
    }

    fn may_have_become(&self, known: &[u8], now: &[u8]) -> bool {
        let is_lent = self.is_lent.load(SeqCst);
        if self.is_abroad || now.starts_with(known) {
            // Had it been emptied under a command, it would be empty still, or begin with a hole.
            return now.starts_with(known) || is_lent && now.first().is_some_and(|&it| it != 0);
        }
        // After `2>&1`, the refusal of the second command may cover all that there was.
        let is_emptied = now.len() < known.len()
            || known.iter().zip(now).any(|(&known, &now)| now == 0 && known != 0)
            || now.windows(SIGNATURE.len()).enumerate().any(|(at, it)| {
                it == SIGNATURE.as_bytes() && at < known.len() && !known[at..].starts_with(it)
            });
        is_lent || !self.is_written.load(SeqCst) || !is_emptied
    }
}
