//! Describing the descriptors, while the guest is stopped.

use std::collections::{BTreeMap, HashMap};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{Access, AtFlags, CWD, FileType, OFlags, accessat, fcntl_getfl, fstat, tell};
use rustix::process::geteuid;
use tessellate_hostfs::{Attributes, Inode, Location, Translation, examine, magic_link};
use tessellate_linux::calls::{Caller, Fd};
use tessellate_rollback::{OpenFile, OpenFiles, Role};
use tessellate_types::{FileId, Span};

use super::channels::{SavedPipe, SavedSocket};
use super::kernel::Info;
use super::{Index, Object, SavedDescription, SavedDescriptors, SavedTable};
use crate::files::description::{Former, Made};
use crate::files::sockets::SavedEndpoint;
use crate::files::{Description, Files, Rollback, Table};

/// Gives each description an index, however many descriptors share it.
#[derive(Default)]
struct Census {
    files: Vec<Arc<Description>>,
    by_real_number: HashMap<i32, Index>,
}

impl Census {
    fn index(&mut self, file: &Arc<Description>) -> Index {
        *self.by_real_number.entry(file.as_raw_fd()).or_insert_with(|| {
            self.files.push(file.clone());
            self.files.len() - 1
        })
    }

    fn table(&mut self, table: &Table) -> SavedTable {
        let slots = table.iter().map(|(fd, it)| (fd, self.index(&it.file), it.close_on_exec));
        let (slots, &Table { umask, limit, has_posix_locks, .. }) = (slots.collect(), table);
        let (cwd, views) = (self.index(&table.cwd), Vec::new());
        SavedTable { slots, cwd, umask, limit, has_posix_locks, views }
    }

    /// Once it has every table. A description that is in none can never be locked.
    fn views(&self, table: &Table) -> Vec<(FileId, Span, Index)> {
        let index = |it: Arc<Description>| self.by_real_number.get(&it.as_raw_fd()).copied();
        table.views.live().filter_map(|(file, span, it)| Some((file, span, index(it)?))).collect()
    }
}

struct Capture<'a> {
    rollback: &'a Rollback,
    census: &'a Census,
    translation: Arc<Translation>,
    has_locks: bool,
    pipes: BTreeMap<u64, SavedPipe>,
    sockets: BTreeMap<u64, SavedSocket>,
    open: OpenFiles,
}

impl Files {
    /// Returns once the disks that a cut will look at have answered. Errors are left for the cut to find.
    pub fn await_disks(&self) {
        let Some(Rollback { tracker, .. }) = &self.rollback else { return };
        let mut census = Census::default();
        let live = self.tables.read().clone();
        live.values().for_each(|table| drop(census.table(&table.lock())));
        self.mapped.all().0.into_iter().for_each(|(_, it)| _ = census.index(&it.reader));
        census.files.iter().for_each(|file| _ = examine(file));
        let written = census.files.iter().filter(|it| it.file_type.is_file());
        let written = written.filter(|it| tracker.ledger.lock().files.contains_key(&it.inode));
        tracker.await_disks(written.filter_map(Location::of));
    }

    /// Whether it is a pipe or a device of which a cut saves nothing, as standard error may be.
    pub fn is_passed_stream(&self, caller: Caller, fd: Fd) -> bool {
        let file = self.table(caller.process).ok().and_then(|it| it.lock().get(fd).ok());
        file.zip(self.rollback.as_ref()).is_some_and(|(file, Rollback { host, .. })| {
            matches!(file.file_type, FileType::Fifo | FileType::CharacterDevice)
                && host.given.passed(file.inode).is_some()
        })
    }

    pub fn capture(&self) -> Result<(SavedDescriptors, OpenFiles)> {
        let is_idle = self.reads.lock().is_empty() && self.writes.lock().is_empty();
        ensure!(is_idle, "a long read or write is under way");
        let mut census = Census::default();
        let live = self.tables.read().clone();
        let tables = live.iter().map(|(&process, table)| (process, census.table(&table.lock())));
        let mut tables: BTreeMap<_, _> = tables.collect();
        tables.iter_mut().for_each(|(process, it)| it.views = census.views(&live[process].lock()));
        ensure!(!tables.is_empty(), "the job has ended");
        let (mapped, next_mapped) = self.mapped.all();
        let rollback = self.rollback.as_ref().expect("checkpoints are on");
        let checked = mapped.keys().try_for_each(|&id| self.mapped.check_if_program(id));
        checked.inspect_err(|why| _ = rollback.tracker.halt(why.to_string()))?;
        let mapped = mapped.into_iter().map(|(id, it)| {
            let (reader, writer) =
                (census.index(&it.reader), it.writer.map(|it| census.index(&it)));
            (id, (reader, writer, it.was_shared, it.was_copied, it.has_lock_bytes))
        });
        let mapped = mapped.collect();

        let mut capture = Capture {
            rollback,
            census: &census,
            translation: self.translation(),
            has_locks: self.has_locks.load(Relaxed),
            pipes: BTreeMap::new(),
            sockets: BTreeMap::new(),
            open: OpenFiles::default(),
        };
        // First, since it decides how other descriptions of the same file are saved.
        census.files.iter().try_for_each(|file| capture.adopt_if_orphan(file))?;
        let descriptions = census.files.iter().map(|file| capture.description(file));
        let saved = SavedDescriptors {
            descriptions: descriptions.collect::<Result<_>>()?,
            pipes: capture.pipes,
            sockets: capture.sockets,
            tables,
            has_used_network: self.network.was_used.load(Relaxed),
            mapped,
            direct: self.mapped.direct_files(),
            baselines: self.mapped.baselines.lock().clone(),
            served: self.mapped.served.lock().clone(),
            next_mapped,
            loaded: self.image.lock().clone(),
        };
        Ok((saved, capture.open))
    }
}

impl Capture<'_> {
    fn adopt_if_orphan(&mut self, file: &Description) -> Result<()> {
        let is_real = file.made_up.is_none() && self.passed(file).is_none();
        if is_real && file.file_type.is_file() && Location::of(file).is_none() {
            // Held, so that the next checkpoint finds the same one, and saves only what changed.
            file.hold(&self.rollback.tracker)?.state.lock().is_orphan = true;
        }
        Ok(())
    }

    fn passed(&self, file: &Description) -> Option<i32> {
        let given = &self.rollback.host.given;
        let own = file.given.filter(|&it| given.get(it).is_ok_and(|it| it.role == Role::Passed));
        let has_own_name = file.file_type.is_char_device();
        own.or_else(|| given.passed(file.inode).filter(|_| !has_own_name))
    }

    fn description(&mut self, file: &Arc<Description>) -> Result<SavedDescription> {
        let (name, shown) = (Location::of(file), file.shown_path()?);
        let is_name =
            name.as_ref().is_some_and(|name| name.as_os_str().as_encoded_bytes() == shown);
        let may_have_locks = self.has_locks || self.rollback.host.given.came_locked(file.inode);
        Ok(SavedDescription {
            object: self.object(file, name)?,
            former: Former { flags: file.shown_flags()?, path: (!is_name).then(|| shown.into()) },
            attributes: Attributes::of(&examine(file)?, &self.translation),
            offset: tell(file).ok(),
            unread: file.unread.lock().clone().into(),
            listing: file.copy_listing(self.rollback)?,
            locks: if may_have_locks { Info::of(file)?.locks()? } else { Vec::new() },
        })
    }

    fn object(&mut self, file: &Arc<Description>, name: Option<Location>) -> Result<Object> {
        if let Some(made_up) = &file.made_up {
            let (text, has_been_read) = made_up.state()?;
            let path = made_up.path.clone().into();
            return Ok(Object::MadeUp { path, text: text.into(), has_been_read });
        }
        if let Some(number) = self.passed(file) {
            if file.given.is_none() && file.file_type.is_file() {
                let is_at_end = tell(file).is_ok_and(|it| file.len().is_ok_and(|len| it >= len));
                return Ok(Object::Reopened { number, is_at_end });
            }
            return Ok(Object::Passed(number));
        }
        if let Some(number) = self.rollback.host.streams.number_of(file.inode) {
            return Ok(Object::Stream(number));
        }
        match file.made {
            Some(Made::Socket { peer, ref has_shut_writing, ref options }) => {
                let (has_shut_writing, options) = (has_shut_writing.load(Relaxed), options.lock());
                let saved = SavedSocket::of(file, peer, has_shut_writing, options.clone())?;
                self.sockets.insert(file.inode.number, saved);
                return Ok(Object::Socket(file.inode.number));
            }
            Some(Made::Endpoint(_)) => {
                return Ok(Object::Endpoint(SavedEndpoint::of(file)?.into()));
            }
            Some(Made::Counter { is_semaphore }) => {
                return Info::of(file)?.counter(is_semaphore).context("an eventfd is unreadable");
            }
            Some(Made::Timer(ref schedule)) => return Ok(Object::Timer(*schedule.lock())),
            Some(Made::Epoll(_)) => return self.epoll(file),
            None => {}
        }
        match (file.file_type, name) {
            (FileType::RegularFile, name) => self.regular(file, name),
            (FileType::Fifo, Some(name)) => bail!("the named pipe {} is open", name.display()),
            (FileType::Fifo, None) if file.path()?.starts_with(b"pipe:") => {
                ensure!(!file.has_later_writer()?, "a named pipe has a new writer");
                self.pipes.insert(file.inode.number, SavedPipe::of(file)?);
                Ok(Object::Pipe(file.inode.number))
            }
            (_, Some(name)) => named(file, name),
            (_, None) => bail!("{} is in use", String::from_utf8_lossy(&file.path()?)),
        }
    }

    fn regular(&mut self, file: &Arc<Description>, name: Option<Location>) -> Result<Object> {
        // On overlayfs it may have got another inode since it was opened.
        let status = fstat(file)?;
        let tracked = self.rollback.tracker.ledger.lock().known(Inode::of(&status), name.as_ref());
        let tracked = tracked.filter(|tracked| tracked.state.lock().is_saved());
        if let Some(tracked) = tracked {
            self.open.saved.push((file.clone(), name.clone()));
            return Ok(Object::File { key: tracked.key, given: file.given, name });
        }
        let name = name.context("an open file has just been deleted")?;
        if !name.is_kernels() {
            self.open.inputs.push((name.clone(), status));
        }
        Ok(match (named(file, name)?, file.given) {
            (Object::Named(name), Some(number)) => Object::Input(number, name),
            (object, _) => object,
        })
    }

    fn epoll(&self, set: &Description) -> Result<Object> {
        let disarmed = set.disarmed_watches().into_iter();
        let disarmed = disarmed.map(|(file, event)| (file.as_raw_fd(), file.inode.number, event));
        // A watch outlives its number if the launcher has the file open too.
        let index = |(real, inode, event)| {
            let index = *self.census.by_real_number.get(&real)?;
            (self.census.files[index].inode.number == inode).then_some((index, event))
        };
        let watched = Info::of(set)?.watched()?.into_iter().chain(disarmed);
        Ok(Object::Epoll(watched.filter_map(index).collect()))
    }
}

impl Description {
    /// The numbers of the inodes in it, if it is an epoll set.
    pub fn watched_inodes(&self) -> Result<Vec<u64>> {
        let Some(Made::Epoll(_)) = self.made else { return Ok(Vec::new()) };
        let disarmed = self.disarmed_watches().into_iter().map(|(file, _)| file.inode.number);
        Ok(Info::of(self)?.watched()?.into_iter().map(|it| it.1).chain(disarmed).collect())
    }
}

/// Fails unless a restore could open it again.
fn named(file: &Description, name: Location) -> Result<Object> {
    // These describe the machine, so any launcher's will do.
    if let Ok(rest) = name.strip_prefix(format!("/proc/{}", std::process::id()))
        && ["mounts", "mountinfo", "cgroup", "net"].iter().any(|it| rest.starts_with(it))
    {
        return Ok(Object::Named(std::path::Path::new("/proc/self").join(rest).into()));
    }
    let process = name.strip_prefix("/proc").ok().and_then(|rest| rest.iter().next()?.to_str());
    let may_vanish = process.is_some_and(|it| it.parse::<u32>().is_ok());
    let access = match fcntl_getfl(file)? & (OFlags::ACCMODE | OFlags::PATH) {
        OFlags::PATH => Access::EXISTS,
        OFlags::RDONLY => Access::READ_OK,
        OFlags::WRONLY => Access::WRITE_OK,
        _ => Access::READ_OK | Access::WRITE_OK,
    };
    // An owner can give itself the right.
    let may_open = fstat(file)?.st_uid == geteuid().as_raw()
        || accessat(CWD, magic_link(file), access, AtFlags::EACCESS).is_ok();
    let is_hidden = matches!(name.find(), Ok(None));
    ensure!(
        may_open && !is_hidden && !may_vanish,
        "{} is open, and might not open again",
        name.display()
    );
    Ok(Object::Named(name))
}
