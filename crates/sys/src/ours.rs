//! Whether a directory, file or peer is our user's. Nothing that another user made, or can write,
//! is trusted.
//!
//! A path is followed one descriptor at a time. What it ends at must be ours, and closed to other
//! writers. What lies on the way may be another's, as a project's directory is, unless it is in a
//! directory where anyone could have made it first.

use std::fmt::Display;
use std::fs::{self, DirBuilder, File, Metadata};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, Read};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use libc::{S_IROTH, S_ISVTX, S_IWGRP, S_IWOTH, S_IXOTH};
use rustix::fs::{CWD, Mode, OFlags, getxattr, openat, readlinkat};
use rustix::io::Errno;
use rustix::process::geteuid;

const MOST_LINKS: usize = 40;

/// In a user namespace, the one number that stands for all the users whom it does not map.
static ANYONE: LazyLock<Option<u32>> = LazyLock::new(|| {
    let map = fs::read_to_string("/proc/self/uid_map").ok()?;
    let counts = map.split_whitespace().skip(2).step_by(3).flat_map(str::parse::<u64>);
    let number = fs::read_to_string("/proc/sys/kernel/overflowuid").unwrap_or_default();
    (counts.sum::<u64>() < u32::MAX.into()).then(|| number.trim().parse().unwrap_or(65534))
});

/// Whether the other end of a Unix socket is surely our user's.
pub fn is_peer(socket: impl AsFd) -> bool {
    peer_user(socket).is_some_and(|it| it == geteuid().as_raw() && Some(it) != *ANYONE)
}

pub fn peer_user(socket: impl AsFd) -> Option<u32> {
    Some(peer(socket)?.uid)
}

pub fn peer_process(socket: impl AsFd) -> Option<i32> {
    Some(peer(socket)?.pid)
}

/// Not by `rustix`, which has no room for the pid 0 of a peer outside our namespace.
fn peer(socket: impl AsFd) -> Option<libc::ucred> {
    let (mut peer, mut len) =
        (libc::ucred { pid: 0, uid: 0, gid: 0 }, size_of::<libc::ucred>() as u32);
    let (socket, place) =
        (std::os::fd::AsRawFd::as_raw_fd(&socket.as_fd()), (&raw mut peer).cast());
    // SAFETY: the structure is as long as we say.
    let failed =
        unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERCRED, place, &mut len) };
    (failed == 0).then_some(peer)
}

/// Makes a private directory, with any that are missing above it, or accepts one that passes
/// [`check`].
pub fn make_directory(path: &Path) -> io::Result<()> {
    check(path)?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    // Another user may have been quicker.
    check(path)
}

/// Refuses a path that another user made or can write, naming it and them. One that is missing
/// passes, if the way to it does.
///
/// A sticky directory of ours or root's passes too, so each name that is used in it needs a check.
pub fn check(path: &Path) -> io::Result<()> {
    follow(path)?.map_or(Ok(()), |found| found.check())
}

/// A directory that has passed [`check`], under a name that nobody else can point elsewhere.
pub struct Held {
    pub path: PathBuf,
    _handle: Option<File>,
}

/// If others can rename a directory on the way, as in a project's, the name leads through a descriptor.
pub fn hold(path: &Path) -> io::Result<Held> {
    let found = follow(&std::path::absolute(path)?)?.ok_or(Errno::NOENT)?;
    found.check()?;
    Ok(match found.is_movable {
        true => Held { path: found.own_name().into(), _handle: Some(found.handle) },
        false => Held { path: path.into(), _handle: None },
    })
}

/// Like [`read`], it checks the very file that is opened.
pub fn open_to_write(path: &Path) -> io::Result<File> {
    let found = Found::at(path, OFlags::WRONLY | OFlags::NONBLOCK)?;
    if found.is_ours() { Ok(found.handle) } else { Err(found.foreign()) }
}

/// A name for a directory in a place like `/var/tmp`, which is the same each time once that has been made.
/// Anyone can take the `usual` one first, and must gain nothing by that.
pub fn untaken(usual: PathBuf) -> PathBuf {
    let is_ours =
        |path: &PathBuf| Found::open(None, path).is_ok_and(|it| it.facts.is_dir() && it.is_ours());
    if is_ours(&usual) {
        return usual;
    }
    let prefix = format!("{}+", usual.display());
    let all = fs::read_dir(usual.with_file_name(""))
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| entry.path());
    let earlier = all.filter(|it| it.to_string_lossy().starts_with(&prefix)).filter(is_ours).min();
    let is_taken = usual.symlink_metadata().is_ok() && !is_ours(&usual);
    let another = || format!("{prefix}{:016x}", RandomState::new().hash_one(())).into();
    earlier.unwrap_or_else(|| if is_taken { another() } else { usual })
}

/// Like [`check`], for what is the program's own, and so may have any mode.
pub fn check_owner(path: &Path) -> io::Result<()> {
    follow(path)?.filter(|found| !found.is_ours()).map_or(Ok(()), |found| Err(found.foreign()))
}

/// For what may be a colleague's: it refuses only what anyone could have planted.
pub fn check_way(path: &Path) -> io::Result<()> {
    follow(path).map(drop)
}

/// Refuses a directory in which any user could replace what we make.
pub fn check_place(path: &Path) -> io::Result<()> {
    match follow(path)? {
        Some(found) if found.facts.mode() & (S_IWOTH | S_ISVTX) == S_IWOTH => {
            let name = path.display();
            Err(found
                .refusal(format_args!("and anyone can replace what is in it: `chmod +t {name}`")))
        }
        _ => Ok(()),
    }
}

/// Fails if any user could take the path away, by renaming it or a directory above it.
pub fn check_above(path: &Path) -> io::Result<()> {
    let Ok(real) = path.canonicalize() else { return Ok(()) };
    let is_passable = |it: &&Path| it.metadata().is_ok_and(|it| it.mode() & S_IXOTH != 0);
    let above = Vec::from_iter(real.ancestors().skip(1));
    above.into_iter().rev().take_while(is_passable).try_for_each(check_place)
}

/// For a secret: refuses a file that other users can reach and read. One without a name, such as a
/// pipe, passes.
pub fn check_unreadable(path: &Path) -> io::Result<()> {
    let Ok(real) = path.canonicalize() else { return Ok(()) };
    for directory in real.ancestors().skip(1) {
        if !Found::open(None, directory)?.lets_others(S_IXOTH) {
            return Ok(());
        }
    }
    if Found::open(None, &real)?.lets_others(S_IROTH) {
        let why = format!("other users can read it: `chmod 600 {}`", real.display());
        return Err(io::Error::new(ErrorKind::PermissionDenied, why));
    }
    Ok(())
}

/// Opens a file or directory of ours or root's to read it. Another user's FIFO does not hold it up.
pub fn open(path: &Path) -> io::Result<File> {
    let handle = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?;
    let found = Found { path: path.into(), facts: handle.metadata()?, handle, is_movable: false };
    let is_good = (found.facts.is_file() || found.facts.is_dir())
        && (found.facts.uid() == 0 || found.is_ours());
    if is_good { Ok(found.handle) } else { Err(found.refusal("and is no file of yours")) }
}

/// Reads a file of our own. The owner is that of the very file that is read, whatever others rename.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    let found = Found::at(path, OFlags::NONBLOCK)?;
    if found.is_ours() { found.read() } else { Err(found.foreign()) }
}

/// Like [`read`], for what a launcher leaves in a job's directory, which may be a colleague's.
pub fn read_note(path: &Path) -> io::Result<Vec<u8>> {
    Found::left_at(path, OFlags::NONBLOCK)?.read()
}

/// Like [`read_note`], for the launcher's socket. Its path may be of any length.
pub fn connect(path: &Path) -> io::Result<UnixStream> {
    let found = Found::left_at(path, OFlags::PATH)?;
    UnixStream::connect(found.own_name())
}

/// `None` if the path leads nowhere.
fn follow(path: &Path) -> io::Result<Option<Found>> {
    let backwards = |path: &Path| Vec::from_iter(path.iter().rev().map(PathBuf::from));
    let (mut here, mut ahead, mut links) = (None::<Found>, backwards(path), 0);
    let mut is_in_doubt = false;
    if path.is_relative() {
        ahead.push(".".into());
    }
    while let Some(name) = ahead.pop() {
        let next = match Found::open(here.as_ref(), &name) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            next => next?,
        };
        if next.facts.uid() != 0 && !next.is_ours() {
            let is_exposed =
                name.file_name().is_some() && here.as_ref().is_some_and(Found::is_open_to_all);
            let is_planted = if Some(next.facts.uid()) == *ANYONE && next.facts.is_dir() {
                // It may be root's. Another user would have to leave a way in for us.
                is_in_doubt |= is_exposed;
                is_in_doubt && next.is_open_to_all()
            } else {
                is_exposed || ahead.is_empty() && next.facts.is_symlink()
            };
            if is_planted {
                return Err(next.foreign());
            }
        }
        if !next.facts.is_symlink() {
            here = Some(next);
        } else if links < MOST_LINKS {
            links += 1;
            let target = readlinkat(&next.handle, "", Vec::new())?.into_bytes();
            ahead.extend(backwards(std::ffi::OsString::from_vec(target).as_ref()));
        } else {
            return Err(Errno::LOOP.into());
        }
    }
    Ok(here)
}

struct Found {
    path: PathBuf,
    handle: File,
    facts: Metadata,
    /// Others can rename it, or something on the way to it. Only [`follow`] finds that out.
    is_movable: bool,
}

impl Found {
    fn open(parent: Option<&Found>, name: &Path) -> io::Result<Found> {
        let at = parent.map_or(CWD, |it| it.handle.as_fd());
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        // Only asking for a directory wakes an automounter.
        let handle = File::from(match openat(at, name, flags | OFlags::DIRECTORY, Mode::empty()) {
            Err(Errno::NOTDIR) => openat(at, name, flags, Mode::empty())?,
            handle => handle?,
        });
        let path = parent.map_or(name.into(), |it| it.path.join(name));
        let is_movable = parent.is_some_and(|it| it.is_movable || it.lets_others_rename());
        Ok(Found { path, facts: handle.metadata()?, handle, is_movable })
    }

    fn at(path: &Path, flags: OFlags) -> io::Result<Found> {
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let handle = File::from(openat(CWD, path, flags, Mode::empty())?);
        Ok(Found { path: path.into(), facts: handle.metadata()?, handle, is_movable: false })
    }

    /// It must be ours, or else belong to the owner of a directory that is not sticky.
    fn left_at(path: &Path, flags: OFlags) -> io::Result<Found> {
        let found = Found::at(path, flags)?;
        let is_keeper = |it: Metadata| it.uid() == found.facts.uid() && it.mode() & S_ISVTX == 0;
        let is_good = found.is_ours() || is_keeper(path.with_file_name(".").metadata()?);
        if is_good { Ok(found) } else { Err(found.foreign()) }
    }

    fn check(&self) -> io::Result<()> {
        if !(self.is_ours() || self.is_sticky() && self.facts.uid() == 0) {
            return Err(self.foreign());
        }
        if !self.is_sticky() && self.has_other_writers() {
            let name = self.path.display();
            return Err(self.refusal(format_args!("but others can write it: `chmod go-w {name}`")));
        }
        Ok(())
    }

    fn read(mut self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.handle.read_to_end(&mut bytes).map(|_| bytes)
    }

    fn is_ours(&self) -> bool {
        let owner = self.facts.uid();
        owner == geteuid().as_raw() && (Some(owner) != *ANYONE || self.kernel_says_it_is_ours())
    }

    /// Only an owner may open a file so, and the kernel goes by the real users.
    fn kernel_says_it_is_ours(&self) -> bool {
        let flags = OFlags::NOATIME | OFlags::NONBLOCK | OFlags::CLOEXEC;
        (self.facts.is_dir() || self.facts.is_file())
            && openat(CWD, self.own_name(), flags, Mode::empty()).is_ok()
    }

    fn own_name(&self) -> String {
        format!("/proc/thread-self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&self.handle))
    }

    fn is_sticky(&self) -> bool {
        self.facts.is_dir() && self.facts.mode() & S_ISVTX != 0
    }

    fn lets_others_rename(&self) -> bool {
        self.facts.uid() != 0 && !self.is_ours() || !self.is_sticky() && self.has_other_writers()
    }

    fn is_open_to_all(&self) -> bool {
        self.facts.mode() & S_IWOTH != 0
    }

    fn has_other_writers(&self) -> bool {
        self.is_open_to_all()
            || self.facts.mode() & S_IWGRP != 0
                && (self.has_list() || !is_only_us(self.facts.gid()))
    }

    /// Then the group's bits stand for everyone who is on it.
    fn has_list(&self) -> bool {
        getxattr(self.own_name(), "system.posix_acl_access", &mut [0; 0]).is_ok()
    }

    /// `right` is one of the lowest three bits. A list on root's file is how systemd lends it to a service.
    fn lets_others(&self, right: u32) -> bool {
        let (owner, group, mode) = (self.facts.uid(), self.facts.gid(), self.facts.mode());
        let is_shared = || group != 0 && !is_only_us(group) || owner != 0 && self.has_list();
        mode & right != 0 || mode & right << 3 != 0 && is_shared()
    }

    fn foreign(&self) -> io::Error {
        self.refusal("not to you")
    }

    fn refusal(&self, rest: impl Display) -> io::Error {
        let (path, owner) = (self.path.display(), self.facts.uid());
        let name = entry("/etc/passwd", owner).map_or(String::new(), |it| format!(" ({})", it[0]));
        let why = format!("{path} belongs to user {owner}{name}, {rest}");
        io::Error::new(ErrorKind::PermissionDenied, why)
    }
}

/// Many systems give each user a group of their own name, and a umask that lets it write.
fn is_only_us(group: u32) -> bool {
    let both = entry("/etc/passwd", geteuid().as_raw()).zip(entry("/etc/group", group));
    both.is_some_and(|(user, group)| {
        user[0] == group[0] && user[3] == group[2] && ["", &user[0]].contains(&&*group[3])
    })
}

/// The fields of the line with this number.
fn entry(table: &str, number: u32) -> Option<Vec<String>> {
    let text = fs::read_to_string(table).ok()?;
    let mut lines = text.lines().map(|line| Vec::from_iter(line.split(':').map(String::from)));
    lines.find(|fields| fields.len() >= 4 && fields[2].parse() == Ok(number))
}

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::{PermissionsExt, lchown, symlink};

    use super::*;

    fn chmod(path: &Path, mode: u32) {
        fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    }

    #[test]
    fn a_directory_that_others_can_write_is_refused_unless_it_is_sticky() {
        let scratch = tempfile::tempdir().unwrap();
        let (path, link) = (scratch.path().join("a/b"), scratch.path().join("link"));
        make_directory(&path).unwrap();
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o700);
        symlink("a/../a/b", &link).unwrap();
        check(&link).unwrap();
        chmod(&path, 0o777);
        assert!(check(&link).unwrap_err().to_string().contains("chmod go-w"));
        check_owner(&link).unwrap();
        chmod(&path, 0o1777);
        check(&link).unwrap();
    }

    #[test]
    fn a_path_below_an_open_directory_is_noticed_unless_that_is_sticky_or_out_of_reach() {
        let scratch = tempfile::tempdir_in("/tmp").unwrap();
        let [open, path] = ["open", "open/a/b"].map(|it| scratch.path().join(it));
        make_directory(&path).unwrap();
        for (top, mode, is_safe) in
            [(0o755, 0o777, false), (0o755, 0o1777, true), (0o700, 0o777, true)]
        {
            chmod(scratch.path(), top);
            chmod(&open, mode);
            assert_eq!(check_above(&path).is_ok(), is_safe, "{top:o} {mode:o}");
        }
    }

    #[test]
    fn a_held_directory_stays_the_same_whatever_others_rename() {
        let scratch = tempfile::tempdir().unwrap();
        let [top, moved, path] = ["a", "moved", "a/b"].map(|it| scratch.path().join(it));
        make_directory(&path).unwrap();
        chmod(scratch.path(), 0o777);
        let held = hold(&path).unwrap();
        fs::rename(top, &moved).and_then(|()| make_directory(&path)).unwrap();
        fs::write(held.path.join("file"), "").unwrap();
        assert!(moved.join("b/file").exists() && !path.join("file").exists());
    }

    #[test]
    fn what_another_user_planted_is_refused_and_left_alone() {
        let scratch = tempfile::tempdir().unwrap();
        let [ours, theirs, link] = ["ours", "theirs", "link"].map(|it| scratch.path().join(it));
        make_directory(&ours).and(make_directory(&theirs)).and(symlink(&ours, &link)).unwrap();
        if lchown(&theirs, Some(61002), None).and(lchown(&link, Some(61002), None)).is_err() {
            return eprintln!("skipped: it takes root to be two users");
        }
        for path in [&theirs, &link] {
            assert!(check(path).unwrap_err().to_string().contains("belongs to user 61002"));
            check_owner(path).unwrap_err();
            check(&path.join("below")).unwrap();
        }
        chmod(scratch.path(), 0o1777);
        for path in [&theirs, &link] {
            make_directory(&path.join("below")).unwrap_err();
            assert!(!path.join("below").exists());
        }
    }
}
