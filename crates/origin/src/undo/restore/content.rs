//! Getting each file's content ready, before any name changes.

use std::fs::{self, File};
use std::io::{self, Seek};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{
    MemfdFlags, Mode, OFlags, SealFlags, fcntl_add_seals, fcntl_getfl, fstat, memfd_create,
};
use rustix::stdio::{dup2_stderr, stderr};

use super::{Plan, Wanted};
use crate::files::{Description, Inode, Kind, reopen};
use crate::given::Role;
use crate::image::Source;
use crate::undo::Tracker;
use crate::undo::fence::remove_if_there;
use crate::undo::file::{BLOCK, block_len};
use crate::undo::kept::{self, Form};
use crate::undo::saved::{Entry, Key, Location};
use crate::{Events, disk};

/// The way to a file. There may be more files than we can have open.
pub enum Way {
    /// A temporary name, which its first real name replaces.
    Draft(PathBuf),
    Name(PathBuf),
    Open(Arc<Description>),
}

pub struct Staged {
    pub inode: Inode,
    pub way: Way,
    /// The launcher's descriptor that leads to it.
    pub given: Option<i32>,
    /// The file that is to have its names, if that is another.
    pub twin: Option<Box<Staged>>,
}

impl Staged {
    pub fn new(way: Way) -> Result<Staged> {
        Ok(Staged { inode: Inode::of(&fstat(way.open()?)?), way, given: None, twin: None })
    }

    fn held_open(file: impl AsFd) -> Result<Staged> {
        Staged::new(Way::Open(Description::new(reopen(file, OFlags::PATH)?)?))
    }
}

impl Way {
    /// It only marks the file.
    pub fn open(&self) -> rustix::io::Result<OwnedFd> {
        match self {
            Way::Draft(path) | Way::Name(path) => rustix::fs::open(
                path,
                OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC,
                Mode::empty(),
            ),
            Way::Open(file) => reopen(file, OFlags::PATH),
        }
    }
}

impl Plan<'_> {
    /// `None` if nothing needs the file.
    pub(super) fn stage(
        &self,
        key: Key,
        wanted: &Wanted,
        last: Option<&Tracker>,
        mut source: Option<&mut (dyn Source + '_)>,
        events: &dyn Events,
    ) -> Result<Option<Staged>> {
        if let Some(staged) = self.stage_given(key, wanted, source.as_deref_mut(), events)? {
            return Ok(Some(staged));
        }
        let name = wanted.names.first();
        Ok(Some(match (&wanted.saved.content, wanted.kept, name) {
            (Some(_), _, _) => match last.and_then(|last| self.unchanged(key, wanted, last)) {
                Some(staged) => staged,
                None => self.build(key, wanted, source)?,
            },
            (None, _, None) => return Ok(None),
            (None, Some(Form::Copy), _) => self.build(key, wanted, source)?,
            (None, Some(Form::Link), _) => {
                Staged::new(Way::Name(kept::path(self.fence, key, Form::Link)))?
            }
            (None, None, Some(name)) => {
                let status = name.status()?.context("it is missing")?;
                let is_same = matches!(Kind::of(&status), Kind::Regular(_))
                    && (status.st_size as u64 == wanted.saved.len || self.child_ran);
                ensure!(is_same, "it has changed");
                Staged::new(Way::Name(name.to_path_buf()))?
            }
        }))
    }

    /// Our own last epoch has stopped for certain, so a file that it left alone is still right.
    fn unchanged(&self, key: Key, wanted: &Wanted, last: &Tracker) -> Option<Staged> {
        let file = last.ledger.lock().named.get(&key).cloned()?;
        let name = wanted.names.first().filter(|_| !wanted.is_logged && !self.child_ran)?;
        let status = name.status().ok()??;
        let (inode, way) = (Inode::of(&status), Way::Name(name.to_path_buf()));
        let is_same = inode == file.inode && status.st_size as u64 == wanted.saved.len;
        is_same.then_some(Staged { inode, way, given: None, twin: None })
    }

    /// Whoever gave us the descriptor holds its inode, so it is restored in place if that is safe.
    fn stage_given(
        &self,
        key: Key,
        wanted: &Wanted,
        mut source: Option<&mut (dyn Source + '_)>,
        events: &dyn Events,
    ) -> Result<Option<Staged>> {
        let Some(number) = wanted.saved.given else { return Ok(None) };
        let slot = self.host.given.get(number).ok().filter(|slot| slot.role == Role::Written);
        let Some(slot) = slot.filter(|slot| slot.key.is_none_or(|own| own == key)) else {
            match (self.image, wanted.names.first()) {
                (None, _) => {}
                (Some(_), None) => bail!("descriptor {number} must be a file, as it was before"),
                (Some(_), Some(name)) => {
                    events.warn(&format!("the program's output goes on into {}", name.display()));
                }
            }
            return Ok(None);
        };
        let has_name = wanted.names.iter().any(|name| name.leads_to(slot.inode));
        let is_new_to_us = slot.key.is_none();
        if is_new_to_us && !has_name && self.image.is_none() {
            return Ok(None);
        }
        // An earlier takeover gave the name to a new file, and whoever started us still had the old.
        let had_name = is_new_to_us && wanted.names.iter().any(|name| name.once_led_to(&slot.file));
        ensure!(
            !is_new_to_us || has_name || had_name || fstat(&slot.file)?.st_size == 0,
            "descriptor {number} must be that same file, or an empty one"
        );
        let mut staged = if had_name || is_new_to_us && has_name && !self.is_only_launcher()? {
            events.warn(&format!(
                "an earlier launcher may still have {} open, so a new file takes its name",
                wanted.names[0].display()
            ));
            self.build(key, wanted, source.as_deref_mut())?
        } else {
            self.host.given.update(slot.leader, |slot| slot.key = Some(key));
            let file = File::from(reopen(&slot.file, OFlags::RDWR)?);
            self.fill(&file, key, wanted, source.as_deref_mut())?;
            Staged::held_open(file)?
        };
        if let Way::Draft(_) = staged.way {
            let flags = fcntl_getfl(&slot.file)? & (OFlags::ACCMODE | OFlags::APPEND);
            let file = Arc::new(reopen(staged.way.open()?, flags)?);
            let inode = Inode::of(&fstat(&file)?);
            // Or our own messages would go to a file that has no name.
            let is_our_log = fstat(stderr()).is_ok_and(|it| Inode::of(&it) == slot.inode);
            if is_our_log && flags.contains(OFlags::APPEND) {
                dup2_stderr(&file)?;
            }
            self.host.given.update(slot.leader, |it| (it.file, it.inode) = (file.clone(), inode));
            self.host.given.update(slot.leader, |slot| slot.key = Some(key));
        } else if !has_name && !wanted.names.is_empty() && self.home(&wanted.names[0]).is_ok() {
            staged.twin = Some(Box::new(self.build(key, wanted, source)?));
        }
        if is_new_to_us {
            self.host.given.update(slot.leader, |it| it.first_offset = Some(wanted.saved.len));
        }
        Ok(Some(Staged { given: Some(slot.leader), ..staged }))
    }

    fn is_only_launcher(&self) -> Result<bool> {
        Ok(self.has_log && self.host.is_only_launcher()?)
    }

    /// A new inode, which no old writer has open.
    fn build(
        &self,
        key: Key,
        wanted: &Wanted,
        source: Option<&mut (dyn Source + '_)>,
    ) -> Result<Staged> {
        let (file, draft) = match wanted.names.first() {
            None => (self.nameless(wanted.saved.last_name.as_ref())?, None),
            Some(name) => {
                let draft_name = format!(".tessellate-restoring-{key}");
                // An attempt that was cut short may have had fewer of the directories.
                for directory in name.ancestors().skip(1) {
                    let _ = remove_if_there(&self.fence.through(&directory.join(&draft_name)));
                }
                let draft = self.fence.through(&self.home(name)?.join(draft_name));
                let mut options = File::options();
                (
                    options.read(true).write(true).create_new(true).mode(0o600).open(&draft)?,
                    Some(draft),
                )
            }
        };
        let filled = self.fill(&file, key, wanted, source);
        if let (Err(_), Some(draft)) = (&filled, &draft) {
            let _ = fs::remove_file(draft);
        }
        filled?;
        if let Some(seals) = wanted.saved.seals.filter(|_| draft.is_none()) {
            // A seal may fix the mode. Files on tmpfs have one already, and take no more.
            wanted.saved.attributes.apply(&file)?;
            let _ = fcntl_add_seals(&file, SealFlags::from_bits_retain(seals));
        }
        draft.map_or_else(|| Staged::held_open(file), |draft| Staged::new(Way::Draft(draft)))
    }

    /// The nearest directory above the name that exists, and will stay.
    fn home(&self, name: &Location) -> Result<Location> {
        for directory in name.ancestors().skip(1).map(Location::from) {
            let exists = directory.status()?.is_some_and(|it| Kind::of(&it) == Kind::Directory);
            match self.names.get(&directory) {
                None if exists => return Ok(directory),
                None => bail!("{} is missing", directory.display()),
                Some(Entry::Directory(_)) if exists => {
                    self.unlock_directory(&directory)?;
                    return Ok(directory);
                }
                Some(_) => {}
            }
        }
        bail!("it is not in a directory")
    }

    fn nameless(&self, last_name: Option<&Location>) -> Result<File> {
        let text = last_name.map(|name| name.to_string_lossy()).unwrap_or_default();
        if let Some(label) = text.strip_prefix("/memfd:") {
            let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
            return Ok(memfd_create(label.trim_end_matches(" (deleted)"), flags)?.into());
        }
        // On the file system that it was on, if possible.
        let mut directories = last_name.into_iter().flat_map(|name| name.ancestors().skip(1));
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
        let made =
            directories.find(|it| it.is_dir()).map(|it| rustix::fs::open(it, flags, Mode::RWXU));
        Ok(made
            .and_then(Result::ok)
            .map_or_else(|| self.fence.scratch_file(), |it| Ok(it.into()))?)
    }

    /// Fetches only the blocks that the file does not have already. It is synced, since it takes the
    /// place of one that may have been, and since NFS reports a lack of room no sooner.
    fn fill(
        &self,
        mut file: &File,
        key: Key,
        wanted: &Wanted,
        source: Option<&mut (dyn Source + '_)>,
    ) -> Result<()> {
        let (Some(blocks), Some(source)) = (&wanted.saved.content, source) else {
            let mut copy = File::open(kept::path(self.fence, key, Form::Copy))?;
            file.rewind()?;
            file.set_len(io::copy(&mut copy, &mut file)?)?;
            return Ok(disk::sync(file)?);
        };
        let (old_len, len) = (file.metadata()?.len(), wanted.saved.len);
        file.set_len(len)?;
        let old_blocks = old_len.min(len).div_ceil(BLOCK);
        for index in (0..old_blocks).chain(blocks.range(old_blocks..).map(|(&index, _)| index)) {
            let mut bytes = vec![0; block_len(index, len)];
            if index < old_blocks {
                file.read_exact_at(&mut bytes, index * BLOCK)?;
            }
            match blocks.get(&index) {
                Some(block) if index < old_blocks && blake3::hash(&bytes) == block.blake3 => {
                    continue;
                }
                Some(block) => bytes = source.read(block)?,
                None if bytes.iter().all(|&byte| byte == 0) => continue,
                None => bytes.fill(0),
            }
            ensure!(bytes.len() == block_len(index, len), "a block has the wrong length");
            file.write_all_at(&bytes, index * BLOCK)?;
        }
        Ok(disk::sync(file)?)
    }
}
