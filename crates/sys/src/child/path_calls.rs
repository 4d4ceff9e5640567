//! What a system call of another process is about to do to which paths.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};

use crate::checked;
use crate::trace::Call;

/// The call may yet fail.
#[derive(Serialize, Deserialize)]
pub struct Sighting {
    pub thread: i32,
    pub usage: Use,
    /// Absolute, and with the links that the child put in it.
    pub path: OsString,
    /// It may then change bytes that the file has, and not only add to them.
    pub overwrites: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Use {
    /// Asks whether it is there, or what it is.
    Seek,
    Read,
    /// Begins to list it.
    List,
    /// Changes the content or the times of what it leads to, which it may make.
    Write,
    /// Makes the name, unless it is taken.
    Make,
    /// Takes the name away, or gives it to another file.
    Replace,
    /// Sends a signal. It has no path.
    Signal,
    /// Connects or sends to a socket. The path is its address, in the kernel's layout.
    Reach,
}

pub const DEBUGGER: &str = "was a debugger, or like one";
const UNREADABLE: &str = "did not let itself be looked at";
const CWD: u64 = libc::AT_FDCWD as u64;
const PAGE: u64 = 4096;

/// An error says why the thread can be followed no further, or must not be.
#[expect(non_upper_case_globals)]
pub fn sightings(thread: i32, call: Call) -> Result<Vec<Sighting>, &'static str> {
    use Use::*;
    use libc::*;
    let Call::Native(number, [a, b, c, d, e, f]) = call else { return Err("made 32-bit calls") };
    let word = |address| read_word(thread, address);
    let mut overwrites = matches!(number, SYS_creat | SYS_truncate);
    let mut opening = |from, text, flags: u64| {
        overwrites = flags as i32 & (libc::O_APPEND | libc::O_TRUNC) != libc::O_APPEND;
        Vec::from_iter(uses_of_open(flags as i32).iter().map(|&usage| (usage, from, text)))
    };
    let is_untraced = |flags: u64| flags & CLONE_UNTRACED as u64 != 0;
    let uses = match number {
        SYS_open => opening(CWD, a, b),
        SYS_openat => opening(a, b, c),
        SYS_openat2 => opening(a, b, word(c)?),
        SYS_stat | SYS_lstat | SYS_access | SYS_readlink | SYS_chdir => vec![(Seek, CWD, a)],
        SYS_newfstatat | SYS_statx | SYS_faccessat | SYS_faccessat2 | SYS_readlinkat => {
            vec![(Seek, a, b)]
        }
        SYS_execve => vec![(Read, CWD, a)],
        SYS_execveat => vec![(Read, a, b)],
        SYS_getdents | SYS_getdents64 if is_at_start(thread, a as i32) => vec![(List, a, 0)],
        SYS_creat | SYS_truncate | SYS_utime | SYS_utimes => vec![(Write, CWD, a)],
        SYS_utimensat | SYS_futimesat => vec![(Write, a, b)],
        SYS_mkdir | SYS_mknod => vec![(Make, CWD, a)],
        SYS_mkdirat | SYS_mknodat => vec![(Make, a, b)],
        SYS_symlink => vec![(Make, CWD, b)],
        SYS_symlinkat => vec![(Make, b, c)],
        SYS_link => vec![(Read, CWD, a), (Make, CWD, b)],
        SYS_linkat => vec![(Read, a, b), (Make, c, d)],
        SYS_unlink | SYS_rmdir => vec![(Replace, CWD, a)],
        SYS_unlinkat => vec![(Replace, a, b)],
        SYS_rename => vec![(Replace, CWD, a), (Replace, CWD, b)],
        SYS_renameat | SYS_renameat2 => vec![(Replace, a, b), (Replace, c, d)],
        SYS_kill | SYS_rt_sigqueueinfo if b != 0 => {
            return Ok(vec![Sighting {
                thread,
                usage: Signal,
                path: OsString::new(),
                overwrites: false,
            }]);
        }
        SYS_connect => return reaching(thread, b, c),
        SYS_sendto => return reaching(thread, e, f),
        SYS_sendmsg | SYS_sendmmsg => {
            let count = if number == SYS_sendmsg { 1 } else { (c as u32).min(UIO_MAXIOV as u32) };
            let headers = (b..u64::MAX - 8).step_by(size_of::<mmsghdr>()).take(count as usize);
            let each = headers.map(|it| reaching(thread, word(it)?, word(it + 8)?));
            return Ok(each.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect());
        }
        SYS_chroot | SYS_pivot_root | SYS_mount | SYS_move_mount | SYS_setns => {
            return Err("had a view of the files of its own");
        }
        SYS_io_uring_setup | SYS_open_by_handle_at => return Err("could open files unseen"),
        SYS_ptrace | SYS_userfaultfd => return Err(DEBUGGER),
        SYS_clone if is_untraced(a) => return Err(DEBUGGER),
        SYS_clone3 if is_untraced(word(a)?) => return Err(DEBUGGER),
        _ => return Ok(Vec::new()),
    };
    let mut all = Vec::new();
    for (usage, from, text) in uses {
        let Some(text) = read_text(thread, text)? else { continue };
        // `fstat` is made so.
        if text.as_os_str().is_empty() && usage == Seek {
            continue;
        }
        let Some(path) = absolute(thread, from as i32, text) else { continue };
        if matches!(number, SYS_execve | SYS_execveat) && gains_rights(&path) {
            return Err("ran a program with rights of its own");
        }
        all.push(Sighting {
            thread,
            usage,
            path: path.into(),
            overwrites: usage == Write && overwrites,
        });
    }
    Ok(all)
}

fn reaching(thread: i32, address: u64, len: u64) -> Result<Vec<Sighting>, &'static str> {
    let mut bytes = vec![0; size_of::<libc::sockaddr_storage>().min(len as u32 as usize)];
    let is_given = address != 0 && !bytes.is_empty() && read(thread, address, &mut bytes)?;
    let sighting =
        Sighting { thread, usage: Use::Reach, path: OsString::from_vec(bytes), overwrites: false };
    Ok(Vec::from_iter(is_given.then_some(sighting)))
}

/// The kernel opens a script's interpreter by itself.
pub fn program_of(thread: i32) -> Option<Sighting> {
    let path = fs::read_link(format!("/proc/{thread}/exe")).ok()?.into();
    Some(Sighting { thread, usage: Use::Read, path, overwrites: false })
}

fn uses_of_open(flags: i32) -> &'static [Use] {
    let has = |wanted| flags & wanted == wanted;
    match flags & libc::O_ACCMODE {
        _ if has(libc::O_TMPFILE) => &[Use::Seek, Use::Write],
        _ if has(libc::O_PATH) || has(libc::O_DIRECTORY) => &[Use::Seek],
        _ if has(libc::O_CREAT | libc::O_EXCL) => &[Use::Make],
        libc::O_WRONLY => &[Use::Write],
        _ if has(libc::O_TRUNC) => &[Use::Write],
        libc::O_RDONLY if has(libc::O_CREAT) => &[Use::Read, Use::Make],
        libc::O_RDONLY => &[Use::Read],
        _ => &[Use::Read, Use::Write],
    }
}

/// A traced process would run it without them.
pub fn gains_rights(program: &Path) -> bool {
    let has_bits = program.metadata().is_ok_and(|it| it.mode() & 0o6000 != 0);
    let has_capabilities = rustix::fs::getxattr(program, "security.capability", &mut [0; 64]);
    has_bits || has_capabilities.is_ok()
}

fn is_at_start(thread: i32, fd: i32) -> bool {
    fs::read(format!("/proc/{thread}/fdinfo/{fd}")).is_ok_and(|it| it.starts_with(b"pos:\t0\n"))
}

/// `None` if the call will fail, or is not about a file with a name.
fn absolute(thread: i32, from: i32, text: PathBuf) -> Option<PathBuf> {
    let start = match from {
        _ if text.is_absolute() => return Some(past_own_link(thread, &text).unwrap_or(text)),
        libc::AT_FDCWD => fs::read_link(format!("/proc/{thread}/cwd")),
        fd => fs::read_link(format!("/proc/{thread}/fd/{fd}")),
    };
    Some(start.ok().filter(|it| it.is_absolute())?.iter().chain(&text).collect())
}

/// For a path that only the thread itself could follow, such as `/proc/self/cwd/name`.
fn past_own_link(thread: i32, path: &Path) -> Option<PathBuf> {
    let path = Path::new("/proc/self").join(path.strip_prefix("/dev").unwrap_or(path));
    let own = PathBuf::from(format!("/proc/{thread}"));
    let starts = ["/proc/self".as_ref(), "/proc/thread-self".as_ref(), own.as_path()];
    let mut parts = starts.iter().find_map(|it| path.strip_prefix(it).ok())?.iter();
    let link = match parts.next()?.to_str()? {
        name @ ("cwd" | "root") => own.join(name),
        "fd" => own.join("fd").join(parts.next()?),
        _ => return None,
    };
    let start = fs::read_link(link).ok().filter(|it| it.is_absolute())?;
    parts.clone().next().map(|_| start.join(parts))
}

/// Empty for a null pointer, and `None` if the call will fail.
pub(super) fn read_text(thread: i32, mut address: u64) -> Result<Option<PathBuf>, &'static str> {
    let mut text = Vec::new();
    while address != 0 {
        let mut piece = vec![0; (PAGE - address % PAGE) as usize];
        if text.len() > libc::PATH_MAX as usize || !read(thread, address, &mut piece)? {
            return Ok(None);
        }
        let end = piece.iter().position(|&byte| byte == 0);
        text.extend(&piece[..end.unwrap_or(piece.len())]);
        address = if end.is_some() { 0 } else { address + piece.len() as u64 };
    }
    Ok(Some(OsString::from_vec(text).into()))
}

pub(super) fn read_word(thread: i32, address: u64) -> Result<u64, &'static str> {
    let mut word = [0; 8];
    read(thread, address, &mut word).map(|_| u64::from_ne_bytes(word))
}

/// Returns false if the address is bad, or the thread has been killed.
fn read(thread: i32, address: u64, bytes: &mut [u8]) -> Result<bool, &'static str> {
    let ours = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
    let theirs = libc::iovec { iov_base: address as _, iov_len: bytes.len() };
    // SAFETY: the kernel writes only to `bytes`, and no more than its length.
    let count: io::Result<_> =
        checked(unsafe { libc::process_vm_readv(thread, &ours, 1, &theirs, 1, 0) } as i64);
    match count.map_err(|error| error.raw_os_error()) {
        Ok(_) => Ok(true),
        Err(Some(libc::EFAULT | libc::ESRCH)) => Ok(false),
        Err(_) => Err(UNREADABLE),
    }
}
