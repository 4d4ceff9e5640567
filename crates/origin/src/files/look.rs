//! Calls that learn about a file without changing it, and the working directory.

use std::ffi::OsString;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStringExt;

use rustix::fs::{self, Access, AtFlags, Mode, OFlags, StatxFlags, StatxTimestamp};
use serde_bytes::ByteBuf;
use tessellate_hostfs::{FileIdentity, Kind, examine_at};
use tessellate_identity::Look;
use tessellate_linux::Errno;
use tessellate_linux::calls::{FileReply, Status, Subject, Timestamp};
use tessellate_rollback::OpenFile;

use super::Description;
use super::made_up::Node;
use super::request::{DONE, Outcome, Request, Stop, done};
use super::resolve::{Name, Target};

impl Request<'_> {
    /// Whether it is there may decide the job's answer.
    pub fn seeking(
        &self,
        subject: &Subject,
        look: Look,
        call: impl FnOnce(Target) -> Outcome,
    ) -> Outcome {
        match self.target(subject)? {
            Target::Real(name) => {
                self.looking_for(&name.clone(), look, || call(Target::Real(name)))
            }
            made_up => call(made_up),
        }
    }

    pub fn status(&self, target: Target) -> Outcome {
        if let Target::Real(name) = &target
            && name.path.is_empty()
        {
            self.files.will_measure(&name.from);
        }
        let made_up =
            if let Target::MadeUp(path, _) = &target { Some(inode_of(path)) } else { None };
        let Name { from, path, flags } = self.lookalike(target)?;
        let wanted = StatxFlags::BASIC_STATS | StatxFlags::BTIME;
        let look = || examine_at(&from, &path, flags | AtFlags::NO_AUTOMOUNT);
        let real = self.files.tracker().map_or_else(look, |it| it.without_our_link(look))?;
        let stamp = |(seconds, nanoseconds)| Timestamp { seconds, nanoseconds };
        let time = |time: StatxTimestamp| stamp((time.tv_sec, time.tv_nsec.into()));
        let identity = FileIdentity::of(&real);
        self.settle_size(Kind::Regular(identity.inode))?;
        let FileIdentity { inode, born, changed } = self.files.translation().identity(identity);
        Ok(FileReply::Status(Box::new(Status {
            known: real.stx_mask & wanted.bits(),
            block_size: real.stx_blksize,
            links: real.stx_nlink,
            user: real.stx_uid,
            group: real.stx_gid,
            mode: real.stx_mode.into(),
            inode: made_up.unwrap_or(inode.number),
            size: real.stx_size,
            blocks: real.stx_blocks,
            accessed: time(real.stx_atime),
            born: stamp(born),
            changed: stamp(changed),
            modified: time(real.stx_mtime),
            special_device: (real.stx_rdev_major, real.stx_rdev_minor),
            device: (fs::major(inode.device), fs::minor(inode.device)),
        })))
    }

    pub fn file_system(&self, target: Target) -> Outcome {
        let place = locate(&self.lookalike(target)?, OFlags::empty())?;
        // `rustix` shows the id only through `statvfs`, and the type only through `statfs`.
        let (real, id) = (fs::fstatfs(&place)?, fs::fstatvfs(&place)?.f_fsid);
        Ok(FileReply::FileSystem([
            real.f_type as u64,
            real.f_bsize as u64,
            real.f_blocks,
            real.f_bfree,
            real.f_bavail,
            real.f_files,
            real.f_ffree,
            id,
            real.f_namelen as u64,
            real.f_frsize as u64,
            real.f_flags as u64,
        ]))
    }

    pub fn access(&self, target: Target, mode: u32, effective: bool) -> Outcome {
        let name = self.lookalike(target)?;
        let mode = Access::from_bits(mode).filter(|_| mode < 8).ok_or(Errno::EINVAL)?;
        let mut flags = name.flags - AtFlags::EMPTY_PATH;
        flags.set(AtFlags::EACCESS, effective);
        let path = if name.path.is_empty() { name.absolute() } else { name.path };
        done(fs::accessat(name.from, path, mode, flags))
    }

    pub fn read_link(&self, target: Target) -> Outcome {
        let target = match target {
            Target::Real(name) => {
                self.files.will_read_link(&name);
                as_first_named(fs::readlinkat(name.from, name.path, Vec::new())?.into_bytes())
            }
            Target::MadeUp(_, Node::Link(target)) => target,
            Target::MadeUp(_, Node::Descriptor(file)) => as_first_named(file.shown_path()?),
            Target::MadeUp(..) => return Err(Errno::EINVAL.into()),
        };
        Ok(FileReply::Bytes(target.into()))
    }

    pub fn attribute(&self, target: Target, key: Option<&ByteBuf>) -> Outcome {
        if let Target::Real(name) = &target {
            self.files.will_read_attribute(name, key.map(|it| &it[..]));
        }
        /// Linux's limit on a value, and on the list of names.
        const MOST_BYTES: usize = 1 << 16;
        let name = self.lookalike(target)?;
        let mut value = vec![0; MOST_BYTES];
        let len = match (key, name.follows()) {
            (Some(key), true) => fs::getxattr(name.absolute(), &key[..], &mut value),
            (Some(key), false) => fs::lgetxattr(name.absolute(), &key[..], &mut value),
            (None, true) => fs::listxattr(name.absolute(), &mut value),
            (None, false) => fs::llistxattr(name.absolute(), &mut value),
        }?;
        value.truncate(len);
        Ok(FileReply::Bytes(value.into()))
    }

    pub fn change_directory(&self, target: Target) -> Outcome {
        let name = match target {
            Target::Real(name) => name,
            Target::MadeUp(path, _) => {
                let what = format!("working in {}", String::from_utf8_lossy(&path));
                return Err(Stop::Refused(what, Errno::EACCES));
            }
        };
        // Looking up `.` in it needs the same right as entering it.
        let place = locate(&name, OFlags::DIRECTORY)?;
        let entered = fs::openat(place, ".", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let cwd = Description::new(entered)?;
        self.files.has_reached(&name, &cwd);
        self.with_table(|table| Ok(table.enter(cwd)))?;
        Ok(DONE)
    }

    pub fn working_directory(&self) -> Outcome {
        let cwd = self.with_table(|table| Ok(table.cwd.clone()))?;
        if fs::fstat(&cwd)?.st_nlink == 0 {
            return Err(Errno::ENOENT.into());
        }
        Ok(FileReply::Bytes(as_first_named(cwd.path()?).into()))
    }
}

/// A descriptor that only marks a place, so opening and closing it has no effect on the file.
pub fn locate(name: &Name, flags: OFlags) -> Outcome<OwnedFd> {
    let mut flags = flags | OFlags::PATH | OFlags::CLOEXEC;
    flags.set(OFlags::NOFOLLOW, !name.follows());
    Ok(fs::open(name.absolute(), flags, Mode::empty())?)
}

/// The inode number of a file that we make up.
pub fn inode_of(path: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(path) >> 16 | 1
}

fn as_first_named(path: Vec<u8>) -> Vec<u8> {
    tessellate_hostfs::scratch::to_first(OsString::from_vec(path)).into_vec()
}
