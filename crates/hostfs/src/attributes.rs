//! What a file has besides its content and names, and giving that back without widening access.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsFd;

use rustix::fs::{self, AtFlags, FileType, Gid, Mode, Statx, Timespec, Uid, XattrFlags};
use rustix::io::{Errno, Result};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{FileIdentity, Time, Translation, examine, magic_link, time};

const ACLS: [&str; 3] = ["system.posix_acl_access", "system.posix_acl_default", "system.nfs4_acl"];

/// Whether an extended attribute belongs to the file, and not to its inode, its file system or us.
fn is_users(name: &str) -> bool {
    name.starts_with("user.") && !name.starts_with("user.tessellate.")
        || ["security.selinux", "security.capability"].contains(&name)
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Attributes {
    /// With the file's type.
    pub mode: u32,
    pub user: u32,
    group: u32,
    pub links: u32,
    /// With its other extended attributes.
    acls: BTreeMap<String, ByteBuf>,
    /// During a restore: the names of extended attributes that the job may have set or removed since.
    #[serde(skip)]
    pub changed: BTreeSet<String>,
    accessed: Time,
    pub modified: Time,
    /// As the guest sees it.
    pub identity: FileIdentity,
    pub real: FileIdentity,
}

impl Attributes {
    /// Without its ACLs.
    pub fn of(status: &Statx, translation: &Translation) -> Attributes {
        let real = FileIdentity::of(status);
        Attributes {
            mode: status.stx_mode.into(),
            user: status.stx_uid,
            group: status.stx_gid,
            links: status.stx_nlink,
            acls: BTreeMap::new(),
            changed: BTreeSet::new(),
            accessed: time(status.stx_atime),
            modified: time(status.stx_mtime),
            identity: translation.identity(real),
            real,
        }
    }

    pub fn with_acls(mut self, file: impl AsFd) -> Result<Attributes> {
        if !matches!(self.file_type(), FileType::RegularFile | FileType::Directory) {
            return Ok(self);
        }
        let path = magic_link(&file);
        if matches!(fs::listxattr(&path, &mut [0u8; 1]), Ok(0) | Err(Errno::NOTSUP)) {
            return Ok(self);
        }
        let (mut names, mut value) = (vec![0; 1 << 16], vec![0; 1 << 16]);
        let len = fs::listxattr(&path, &mut names[..]).unwrap_or(0);
        let names = names[..len].split(|&it| it == 0).flat_map(str::from_utf8);
        for name in names.filter(|it| is_users(it)).chain(ACLS) {
            match fs::getxattr(&path, name, &mut value[..]) {
                Ok(len) => drop(self.acls.insert(name.into(), value[..len].to_vec().into())),
                // The last is for one that we may not read, and so could not set either.
                Err(Errno::NODATA | Errno::NOTSUP | Errno::ACCESS) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(self)
    }

    /// Whether that extended attribute would come back after it is set to `value`, or removed, or
    /// would not be changed anyway.
    pub fn can_return(file: impl AsFd, name: &[u8], value: Option<&[u8]>) -> bool {
        let kind = fs::fstat(&file).map(|it| FileType::from_raw_mode(it.st_mode));
        let mut old = vec![0; 1 << 16];
        let now = fs::getxattr(magic_link(&file), name, &mut old[..]);
        let name = str::from_utf8(name).unwrap_or_default();
        let is_forbidden = (name.starts_with("security.") || name.starts_with("trusted."))
            && !is_users(name)
            && rustix::thread::capabilities(None).is_ok_and(|it| it.effective.is_empty());
        match (kind, now) {
            _ if is_forbidden => true,
            (_, Ok(len)) if value == Some(&old[..len]) && !is_users(name) => true,
            (_, Err(Errno::NODATA)) if value.is_none() && !is_users(name) => true,
            (_, Err(Errno::NOTSUP | Errno::RANGE)) => true,
            (Ok(FileType::RegularFile | FileType::Directory), now) => {
                matches!(now, Ok(_) | Err(Errno::NODATA))
                    && (is_users(name) || ACLS.contains(&name))
            }
            _ => name.starts_with("user."),
        }
    }

    pub fn file_type(&self) -> FileType {
        FileType::from_raw_mode(self.mode)
    }

    /// Whether these were noted of the inode that is `now` so. Another machine numbers devices
    /// differently, and not every file system knows when a file was born.
    pub fn are_of(&self, now: &Statx, is_at_own_name: bool) -> bool {
        let (then, real) = (self.real, FileIdentity::of(now));
        let is_near = is_at_own_name || real.inode.device == then.inode.device;
        let (is_as_old, has_birth) = (real.born == then.born, real.born != Time::default());
        // Another user can get a deleted file's number, and set the time that it had.
        let looks_alike = now.stx_uid == self.user
            && (is_as_old && is_near || time(now.stx_mtime) == self.modified);
        real.inode.number == then.inode.number
            && FileType::from_raw_mode(now.stx_mode.into()) == self.file_type()
            && (is_as_old && has_birth || looks_alike)
    }

    /// Without that, a new inode may pass for the deleted one whose number it has got.
    pub fn has_birth_of(&self, now: &Statx) -> bool {
        self.real.born != Time::default() && self.real.born == FileIdentity::of(now).born
    }

    /// Before old content returns: the job may since have opened the file to others.
    pub fn close_up(&self, file: impl AsFd) {
        let (gained, now) = (0o077 & !self.mode, fs::fstat(&file).map_or(0, |it| it.st_mode));
        if now & gained != 0 {
            let _ = fs::chmod(magic_link(&file), Mode::from_raw_mode(now & !gained));
        }
    }

    /// Returns whether those who had access have it again. A copy of somebody else's file cannot
    /// be given back to them, and then the mode is cut down so that nobody gains by that.
    pub fn apply(&self, file: impl AsFd) -> Result<bool> {
        let look = || Ok::<_, Errno>(Attributes::of(&examine(&file)?, &Translation::default()));
        let mut now = look()?;
        if (now.user, now.group) != (self.user, self.group) {
            let (user, group) = (Uid::from_raw(self.user), Gid::from_raw(self.group));
            // Apart, since the one may be allowed and the other not.
            let _ = fs::chownat(&file, "", None, Some(group), AtFlags::EMPTY_PATH);
            let _ = fs::chownat(&file, "", Some(user), None, AtFlags::EMPTY_PATH);
            now = look()?;
        }
        if (now.accessed, now.modified) != (self.accessed, self.modified) {
            let [last_access, last_modification] = [self.accessed, self.modified]
                .map(|(tv_sec, tv_nsec)| Timespec { tv_sec, tv_nsec });
            let times = fs::Timestamps { last_access, last_modification };
            let _ = fs::utimensat(&file, "", &times, AtFlags::EMPTY_PATH);
        }
        if self.file_type() == FileType::Symlink {
            return Ok(true);
        }
        let (has_user, has_group) = (now.user == self.user, now.group == self.group);
        let is_ours = now.user == geteuid().as_raw();
        self.undo_changes(&file, now.mode)?;
        // An ACL speaks of the file's group, and would let another one in.
        let has_none = self.acls.keys().all(|it| is_users(it));
        let present = now.with_acls(&file).map(|it| it.acls);
        let has_rest = present.as_ref().is_ok_and(|it| self.add_lacking(&file, it));
        let has_acls =
            (has_group || has_none) && present.and_then(|it| self.set_acls(&file, &it)).is_ok();
        let mut mode = if has_user { self.mode } else { self.mode & !libc::S_ISUID };
        if !has_acls {
            mode &= !(libc::S_ISGID | 0o077);
        } else if !has_group {
            let of_both = mode & mode >> 3 & 0o007;
            mode = mode & !(libc::S_ISGID | 0o077) | of_both << 3 | of_both;
        }
        if fs::fstat(&file)?.st_mode != mode {
            match fs::chmod(magic_link(&file), Mode::from_raw_mode(mode)) {
                // Then the job cannot have set its mode either.
                Err(Errno::PERM) if !is_ours => return Ok(true),
                changed => changed?,
            }
        }
        Ok(has_user && has_group && has_acls && has_rest)
    }

    fn undo_changes(&self, file: impl AsFd, mode: u32) -> Result<()> {
        let path = magic_link(&file);
        for name in self.changed.iter().filter(|it| is_users(it)) {
            // Even its owner needs these rights. The mode is set afterwards.
            if mode & 0o600 != 0o600 {
                let _ = fs::chmod(&path, Mode::from_raw_mode(mode | 0o600));
            }
            let mut value = vec![0; 1 << 16];
            match (fs::getxattr(&path, name, &mut value[..]), self.acls.get(name)) {
                (Err(Errno::NODATA | Errno::NOTSUP), None) => {}
                (Ok(len), Some(old)) if value[..len] == old[..] => {}
                (_, Some(old)) => fs::setxattr(&path, name, old, XattrFlags::empty())?,
                (_, None) => fs::removexattr(&path, name)?,
            }
        }
        Ok(())
    }

    /// The extended attributes besides its ACLs. Returns whether it has them all.
    fn add_lacking(&self, file: impl AsFd, present: &BTreeMap<String, ByteBuf>) -> bool {
        let lacking =
            self.acls.iter().filter(|it| is_users(it.0) && present.get(it.0) != Some(it.1));
        let path = magic_link(&file);
        lacking.filter(|it| fs::setxattr(&path, it.0, it.1, XattrFlags::empty()).is_err()).count()
            == 0
    }

    /// Takes over what others may have set since. Unless `is_altered` the job has set nothing, and
    /// otherwise perhaps the mode, the owner, the ACLs and those that are `changed`.
    pub fn follow(&mut self, now: Attributes, is_altered: bool) {
        let is_jobs =
            |name: &String| is_altered && (!is_users(name) || self.changed.contains(name));
        self.acls.retain(|name, _| is_jobs(name));
        self.acls.extend(now.acls.into_iter().filter(|it| !is_jobs(&it.0)));
        if !is_altered {
            (self.mode, self.user, self.group) = (now.mode, now.user, now.group);
        }
    }

    /// A new file may have inherited some from its directory.
    fn set_acls(&self, file: impl AsFd, present: &BTreeMap<String, ByteBuf>) -> Result<()> {
        if self.acls.contains_key(tessellate_formats::UNKNOWN) {
            return Ok(());
        }
        let path = magic_link(&file);
        for name in ACLS.into_iter().filter(|&name| present.get(name) != self.acls.get(name)) {
            match self.acls.get(name) {
                Some(value) => fs::setxattr(&path, name, value, XattrFlags::empty())?,
                // On NFS 4 every file has one.
                None if name == ACLS[2] => {}
                None => fs::removexattr(&path, name)?,
            }
        }
        Ok(())
    }
}
