//! What a launcher must guard against if it stands in for a lost one, unknown to the user.
//!
//! A path may lead elsewhere on its machine. And the user may give the job's command again, whose
//! shell then empties the output.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, Weak};

use anyhow::Result;
use parking_lot::Mutex;
use rustix::fs::{Advice, OFlags, fadvise};
use tessellate_hostfs::world::{self, Need};
use tessellate_hostfs::{Inode, Location, magic_link, reopen};
use tessellate_linux::calls::{Change, Fd, FileCall};
use tessellate_rollback::{Role, Tracker};
use tessellate_sys::child::{Sighting, Use, kill};

use super::guard::Extent;
use super::request::{Outcome, Request, Stop};
use super::resolve::Name;
use super::{Description, Rollback};
use crate::OriginState;

pub const GO_HOME: &str = "go on there, or wherever the job's files are, with `tessellate resume`";
const HEAD_BYTES: usize = 4096;

/// What the call does with the paths that it names.
pub fn need_of(call: &FileCall) -> Need {
    const WRITING: u32 = (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) as u32;
    match call {
        FileCall::Change(Change::MakeDirectory { .. }) => Need::Make,
        FileCall::Change(_) => Need::Change,
        FileCall::Open { flags, .. } if flags & WRITING != 0 => Need::Change,
        _ => Need::Look,
    }
}

impl Request<'_> {
    pub fn check_world(&self, name: &Name) -> Outcome<()> {
        self.check_path(&name.from, &name.path, self.need)
    }

    pub fn check_listing(&self, fd: Fd) -> Outcome<()> {
        self.check_path(&*self.with_table(|table| table.get(fd))?, b"", Need::List)
    }

    fn check_path(&self, from: &Description, path: &[u8], need: Need) -> Outcome<()> {
        if !world::is_visited() {
            return Ok(());
        }
        let start =
            if path.starts_with(b"/") { Vec::new() } else { from.path().unwrap_or_default() };
        let whole = Path::new(OsStr::from_bytes(&start)).join(OsStr::from_bytes(path));
        world::check(&whole, need).map_err(|doubt| self.go_home(doubt))
    }

    pub(super) fn go_home(&self, doubt: impl std::fmt::Display) -> Stop {
        let why = format!("{doubt}: {GO_HOME}");
        self.files.tracker().inspect(|it| _ = it.halt(why.clone()));
        self.halt(&why)
    }
}

/// Otherwise the job is halted, and the child killed before it makes the call.
pub fn child_may(
    Sighting { thread, usage, path, overwrites }: &Sighting,
    tracker: &Tracker,
    job: &Weak<OriginState>,
) -> bool {
    let check = |need| world::check(path.as_ref(), need);
    let checked = match usage {
        Use::Seek | Use::Read | Use::Signal => check(Need::Look),
        Use::Make => check(Need::Make),
        Use::List => check(Need::List),
        Use::Write | Use::Replace => check(Need::Change),
        // Nothing comes of what a child hears once its epoch has gone.
        Use::Reach => job.upgrade().map_or(Ok(()), |it| it.check_peer(path.as_bytes())),
    };
    let Err(doubt) = checked else {
        job.upgrade().filter(|_| *overwrites).inspect(|it| it.files.heads.lend(path.as_ref()));
        return true;
    };
    tracker.halt(format!("{doubt}: {GO_HOME}"));
    let _ = kill(*thread, libc::SIGKILL);
    false
}

/// The first bytes of each file that the job was given to write, as the job left them. Its length
/// would not show that it has been emptied, since the next write makes it long again.
#[derive(Default)]
pub struct Heads {
    all: OnceLock<Vec<Head>>,
    /// The user has given the job's command again.
    are_in_doubt: AtomicBool,
}

struct Head {
    inode: Inode,
    reader: rustix::io::Result<File>,
    bytes: Mutex<Vec<u8>>,
    /// One of the job's commands may be writing it anew.
    is_lent: AtomicBool,
    tracker: Arc<Tracker>,
}

impl Heads {
    /// For when the files have just been restored.
    pub fn watch(&self, Rollback { host, tracker }: &Rollback) {
        if !world::is_visited() && !host.settings.is_standby {
            return;
        }
        let slots = host.given.slots().into_iter();
        let given = slots.filter(|(number, it)| it.role == Role::Written && it.leader == *number);
        let named = host.given.outputs_by_name().into_iter().filter_map(|name| {
            let file = name.find().ok()??;
            Some((Inode::of(&rustix::fs::fstat(&file).ok()?), Arc::new(file)))
        });
        let outputs = BTreeMap::from_iter(given.map(|(_, it)| (it.inode, it.file)).chain(named));
        let heads = outputs.into_iter().map(|(inode, file)| Head {
            inode,
            reader: reopen(&file, OFlags::RDONLY).map(File::from),
            bytes: Mutex::default(),
            is_lent: false.into(),
            tracker: tracker.clone(),
        });
        self.all.get_or_init(|| heads.inspect(|it| it.check(&mut it.bytes.lock())).collect());
    }

    fn all(&self) -> impl Iterator<Item = &Head> {
        self.all.get().into_iter().flatten()
    }

    /// Lets the job itself `change` a file, within that `extent`.
    pub fn around<T>(&self, file: &Description, extent: &Extent, change: impl FnOnce() -> T) -> T {
        let Some(head) = self.all().find(|it| it.inode == file.inode) else { return change() };
        let start = match extent {
            Extent::Bytes(bytes) => bytes.start,
            Extent::AtOffset(_) => rustix::fs::tell(file).unwrap_or(0),
            Extent::Appended(_) => u64::MAX,
        };
        let mut bytes = head.bytes.lock();
        if bytes.len() == HEAD_BYTES && start >= HEAD_BYTES as u64 {
            return change();
        }
        head.check(&mut bytes);
        bytes.truncate(start as usize);
        let outcome = change();
        head.check(&mut bytes);
        outcome
    }

    /// For when a command is about to open this path, and write over what it has.
    fn lend(&self, path: &Path) {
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
            // Another machine has done it, so our cache must not answer.
            if let Ok(reader) = &head.reader {
                let _ = fadvise(reader, 0, None, Advice::DontNeed);
                tessellate_sys::revalidate(magic_link(reader).as_ref());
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
    /// Halts the job unless the file still begins with the `known` bytes. Those then grow to what it has.
    fn check(&self, known: &mut Vec<u8>) {
        let mut now = vec![0; HEAD_BYTES];
        let reader = self.reader.as_ref().map_err(|&errno| errno.into());
        let why = match reader.and_then(|it| Ok((it, it.read_at(&mut now, 0)?))) {
            Ok((_, len)) if now[..len].starts_with(known) => return *known = now[..len].into(),
            // Had it been emptied under the command, it would be empty still, or begin with a hole.
            Ok((_, len)) if self.is_lent.load(SeqCst) && now[0] != 0 => {
                return *known = now[..len].into();
            }
            Ok((file, _)) => format!(
                "another process has emptied or changed {}",
                Location::shown(file).display()
            ),
            Err::<_, std::io::Error>(error) => format!("cannot read the job's output: {error}"),
        };
        self.tracker
            .halt(format!("{why}: the job's command, or `tessellate resume`, brings it back"));
    }
}
