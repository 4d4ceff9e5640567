//! The process's open files. We get the very ones that it has, with their offsets and locks.

use std::collections::BTreeSet;
use std::fs;
use std::io::IsTerminal;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;

use anyhow::{Context, Result};
use procfs::process::{FDInfo, FDTarget, Process};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, Mode, OFlags, fcntl_getfl, fstat, major, minor};
use rustix::net::{SocketAddrUnix, SocketType, getpeername, sockopt};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use tessellate_linux::calls::Fd;
use tessellate_sys::process::{FdInfo, have_same_description};

use crate::Obstacles;

/// The major number of `/dev/null`, `/dev/urandom` and their like.
const MEMORY_DEVICES: u32 = 1;

/// See [`AdoptedFiles`](tessellate_origin::AdoptedFiles).
#[derive(Default)]
pub struct Descriptors {
    pub given: Vec<(i32, OwnedFd)>,
    pub own: Vec<(Fd, OwnedFd)>,
    pub close_on_exec: Vec<Fd>,
    pub non_blocking: Vec<Fd>,
    pub has_locks: bool,
}

struct Open {
    number: i32,
    file: OwnedFd,
    target: FDTarget,
    inode: (u64, u64),
}

impl Open {
    fn kind(&self) -> Result<FileType> {
        Ok(FileType::from_raw_mode(fstat(&self.file)?.st_mode))
    }

    fn is_for(&self, access: OFlags) -> bool {
        fcntl_getfl(&self.file).is_ok_and(|it| it & OFlags::ACCMODE == access)
    }
}

pub fn take(process: &Process, obstacles: &mut Obstacles) -> Result<Descriptors> {
    let handle = pidfd_open(Pid::from_raw(process.pid).expect("it exists"), PidfdFlags::empty())?;
    let (mut descriptors, mut all) = (Descriptors::default(), Vec::new());
    for entry in process.fd()? {
        let (number, target) = entry.map(|entry| (entry.fd, entry.target))?;
        let file = pidfd_getfd(&handle, number, PidfdGetfdFlags::empty());
        let file = file.with_context(|| format!("cannot take its descriptor {number}"))?;
        let inode = fstat(&file).map(|status| (status.st_dev, status.st_ino))?;
        if fcntl_getfl(&file)?.contains(OFlags::NONBLOCK) {
            descriptors.non_blocking.push(Fd(number));
        }
        if fcntl_getfl(&file)?.contains(OFlags::ASYNC) {
            obstacles.add(format!("its descriptor {number} sends it signals, by O_ASYNC"));
        }
        all.push(Open { number, file, target, inode });
        descriptors.note(process.pid, number, obstacles)?;
    }
    let others = descriptors_of_others(process)?;
    let own_pipes = own_pipes(&all, &others);
    let mut outside = BTreeSet::new();
    for open in &all {
        let is_own_pipe = matches!(open.target, FDTarget::Pipe(it) if own_pipes.contains(&it));
        if feeds_itself(open, &all)? {
            obstacles
                .add(format!("its descriptor {} is a named pipe that it also reads", open.number));
        }
        match leads_outside(open)? {
            Some(true) if !is_own_pipe => _ = outside.insert(open.inode),
            Some(_) if shares_offset(process, open, &others)? => _ = outside.insert(open.inode),
            Some(_) if has_unknown_name(open)? => obstacles.add(format!(
                "its descriptor {} writes to a file that now has only other names",
                open.number
            )),
            Some(_) => {}
            None => {
                let name = fs::read_link(format!("/proc/{}/fd/{}", process.pid, open.number))?;
                obstacles.add(format!("its descriptor {} is {}", open.number, name.display()));
            }
        }
    }
    for Open { number, file, inode, .. } in all {
        // Any launcher can open `/dev/null` again, whoever else has it.
        let is_shared = outside.contains(&inode) && !is_memory_device(&file)?;
        match is_shared || outside.contains(&inode) && number <= libc::STDERR_FILENO {
            true => descriptors.given.push((number, file)),
            false => descriptors.own.push((Fd(number), file)),
        }
    }
    Ok(descriptors)
}

impl Descriptors {
    fn note(&mut self, pid: i32, number: i32, obstacles: &mut Obstacles) -> Result<()> {
        let info = FdInfo::at(format!("/proc/{pid}/fdinfo/{number}"))?;
        if info.flags()? & libc::O_CLOEXEC != 0 {
            self.close_on_exec.push(Fd(number));
        }
        for lock in info.values("lock:") {
            if lock.contains("FLOCK") || lock.contains("OFDLCK") {
                self.has_locks = true;
            } else {
                // Such a one belongs to the process, and not to the open file.
                obstacles.add(format!("its descriptor {number} has an fcntl lock"));
            }
        }
        Ok(())
    }
}

/// Whether a launcher must be given it, as it is its standard streams. `None` if a job cannot have it.
fn leads_outside(Open { number, file, target, .. }: &Open) -> Result<Option<bool>> {
    Ok(match FileType::from_raw_mode(fstat(file)?.st_mode) {
        _ if matches!(target, FDTarget::AnonInode(_)) => None,
        _ if *number <= libc::STDERR_FILENO || file.is_terminal() => Some(true),
        FileType::Fifo => Some(true),
        FileType::RegularFile | FileType::Directory | FileType::Symlink => Some(false),
        FileType::Socket => is_connection(file).then_some(false),
        _ => is_memory_device(file)?.then_some(false),
    })
}

pub fn take_one(pid: Pid, number: i32) -> Option<OwnedFd> {
    pidfd_getfd(pidfd_open(pid, PidfdFlags::empty()).ok()?, number, PidfdGetfdFlags::empty()).ok()
}

/// Whether it is `/dev/zero`, `/dev/full`, `/dev/random` or `/dev/urandom`.
pub fn is_endless(file: OwnedFd) -> bool {
    is_memory_device(&file).unwrap_or(false)
        && fstat(&file).is_ok_and(|it| [5, 7, 8, 9].contains(&minor(it.st_rdev)))
}

/// Whether a call on it waits until it has moved all of its bytes.
pub fn is_blocking_stream(file: &OwnedFd) -> bool {
    let is_stream = fstat(file).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_fifo())
        || sockopt::socket_type(file) == Ok(SocketType::STREAM)
        || file.is_terminal();
    is_stream && fcntl_getfl(file).is_ok_and(|flags| !flags.contains(OFlags::NONBLOCK))
}

/// The same for `sendfile`, which gives a pipe only what fits.
pub fn takes_whole_file(file: &OwnedFd) -> bool {
    let kind = fstat(file).map(|it| FileType::from_raw_mode(it.st_mode));
    kind.is_ok_and(|kind| kind.is_file() || !kind.is_fifo() && is_blocking_stream(file))
}

/// Whether its connection is over. An error that it has is then a real one.
pub fn has_hung_up(file: &OwnedFd) -> bool {
    shows(file, PollFlags::HUP)
}

pub fn is_readable(file: &OwnedFd) -> bool {
    shows(file, PollFlags::IN)
}

fn shows(file: &OwnedFd, event: PollFlags) -> bool {
    let mut watched = [PollFd::new(file, event)];
    poll(&mut watched, Some(&Timespec::default())).is_ok() && watched[0].revents().contains(event)
}

fn is_memory_device(file: &OwnedFd) -> Result<bool> {
    let status = fstat(file)?;
    Ok(FileType::from_raw_mode(status.st_mode).is_char_device()
        && major(status.st_rdev) == MEMORY_DEVICES)
}

/// A peer without a name may be the other end of a pair, which would have to roll back with it.
fn is_connection(socket: &OwnedFd) -> bool {
    let is_named = |peer| !SocketAddrUnix::try_from(peer).is_ok_and(|it| it.is_unnamed());
    sockopt::socket_type(socket) == Ok(SocketType::STREAM)
        && getpeername(socket).ok().flatten().is_some_and(is_named)
}

/// Each with its process's id.
fn descriptors_of_others(process: &Process) -> Result<Vec<(i32, FDInfo)>> {
    let both = [process.pid, std::process::id() as i32];
    let others = procfs::process::all_processes()?.flatten().filter(|it| !both.contains(&it.pid));
    let of =
        |other: Process| other.fd().into_iter().flatten().flatten().map(move |it| (other.pid, it));
    Ok(others.flat_map(of).collect())
}

/// As a script does that has given it a file by `3>`.
fn shares_offset(process: &Process, open: &Open, others: &[(i32, FDInfo)]) -> Result<bool> {
    let is_same = |(pid, theirs): &(i32, FDInfo)| {
        matches!((&theirs.target, &open.target), (FDTarget::Path(a), FDTarget::Path(b)) if a == b)
            // It fails if the other has closed that since.
            && have_same_description([process.pid, *pid], [open.number, theirs.fd]).unwrap_or(false)
    };
    Ok(open.kind()?.is_file() && others.iter().any(is_same))
}

/// As after `link` and `unlink`. A later epoch could write only to a copy.
fn has_unknown_name(open: &Open) -> Result<bool> {
    let FDTarget::Path(shown) = &open.target else { return Ok(false) };
    Ok(shown.as_os_str().as_encoded_bytes().ends_with(b" (deleted)")
        && !shown.metadata().is_ok_and(|it| (it.dev(), it.ino()) == open.inode)
        && open.kind()?.is_file()
        && !open.is_for(OFlags::RDONLY)
        && fstat(&open.file)?.st_nlink > 0)
}

/// What it wrote there would be held until a checkpoint, as output.
fn feeds_itself(open: &Open, all: &[Open]) -> Result<bool> {
    Ok(pipe(&open.target).is_none()
        && open.kind()?.is_fifo()
        && open.is_for(OFlags::WRONLY)
        && all.iter().any(|it| it.inode == open.inode && it.is_for(OFlags::RDONLY)))
}

/// The inodes of those of which it has both ends, and no other process has either.
fn own_pipes(all: &[Open], others: &[(i32, FDInfo)]) -> BTreeSet<u64> {
    let ends = |access| {
        let ends = all.iter().filter(|it| it.is_for(access));
        BTreeSet::from_iter(ends.filter_map(|open| pipe(&open.target)))
    };
    let theirs = others.iter().filter_map(|(_, it)| pipe(&it.target)).collect();
    &(&ends(OFlags::RDONLY) & &ends(OFlags::WRONLY)) - &theirs
}

fn pipe(target: &FDTarget) -> Option<u64> {
    if let FDTarget::Pipe(inode) = target { Some(*inode) } else { None }
}

pub fn working_directory(pid: i32) -> Result<OwnedFd> {
    Ok(rustix::fs::open(format!("/proc/{pid}/cwd"), OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}
