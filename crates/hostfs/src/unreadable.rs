//! Opening a file although the guest has taken away its own right to, without letting it notice.
//!
//! An owner can widen the mode for a moment. Nobody may look at a mode or set one meanwhile, and
//! the time of change that it leaves is shown as the one before.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, OwnedFd};

use parking_lot::RwLock;
use rustix::fs::{
    self, Access, AtFlags, FileType, Mode, OFlags, Statx, StatxFlags, StatxTimestamp,
};
use rustix::io::{Errno, Result};
use rustix::path::Arg;
use rustix::process::geteuid;

use crate::{Inode, magic_link, reopen};

/// The time of change that we left, and the one that the guest knows. It outlasts epochs, as files do.
type Widened = BTreeMap<Inode, [StatxTimestamp; 2]>;
static WIDENED: RwLock<Widened> = RwLock::new(BTreeMap::new());

/// As [`reopen`].
pub fn reopen_as_owner(file: impl AsFd, access: OFlags) -> Result<OwnedFd> {
    match reopen(&file, access) {
        Err(Errno::ACCESS) => {}
        opened => return opened,
    }
    let widened = &mut *WIDENED.write();
    let known = status(widened, &file, "", AtFlags::EMPTY_PATH)?;
    let mode = Mode::from_raw_mode(known.stx_mode.into());
    fs::chmod(magic_link(&file), mode | Mode::RUSR | Mode::WUSR).map_err(|_| Errno::ACCESS)?;
    let opened = reopen(&file, access);
    fs::chmod(magic_link(&file), mode)?;
    let left = status(&Widened::new(), &file, "", AtFlags::EMPTY_PATH)?;
    widened.insert(Inode::of_statx(&left), [left.stx_ctime, known.stx_ctime]);
    opened
}

/// Whether it is another user's file that we can neither read nor make readable, and so cannot roll back.
pub fn is_write_only(file: impl AsFd) -> bool {
    is_output(&file)
        && fs::fstat(&file).is_ok_and(|it| it.st_uid != geteuid().as_raw())
        && fs::access(magic_link(&file), Access::READ_OK) == Err(Errno::ACCESS)
}

/// The same, or else it lies in a directory that is closed to us, whoever owns it.
pub fn is_out_of_reach(file: impl AsFd) -> bool {
    let is_hidden = |name| fs::access(name, Access::EXISTS) == Err(Errno::ACCESS);
    is_write_only(&file)
        || is_output(&file) && std::fs::read_link(magic_link(&file)).is_ok_and(is_hidden)
}

fn is_output(file: impl AsFd) -> bool {
    fs::fstat(&file).is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_file())
        && fs::fcntl_getfl(&file).is_ok_and(|it| it & OFlags::ACCMODE == OFlags::WRONLY)
}

/// For a link of our own, which moves the file's time of change as it comes and goes.
pub fn unnoticed<T>(file: impl AsFd, change: impl FnOnce() -> Result<T>) -> Result<T> {
    let widened = &mut *WIDENED.write();
    let known = status(widened, &file, "", AtFlags::EMPTY_PATH)?;
    let result = change()?;
    if let Ok(left) = status(&Widened::new(), &file, "", AtFlags::EMPTY_PATH) {
        widened.insert(Inode::of_statx(&left), [left.stx_ctime, known.stx_ctime]);
    }
    Ok(result)
}

/// For a file that nobody can look at any more.
pub fn forget_times(inode: Inode) {
    WIDENED.write().remove(&inode);
}

pub fn set_mode(path: impl Arg, mode: Mode) -> Result<()> {
    let _not_widened = WIDENED.read();
    fs::chmod(path, mode)
}

pub fn examine(file: impl AsFd) -> Result<Statx> {
    examine_at(file, "", AtFlags::EMPTY_PATH)
}

pub fn examine_at(from: impl AsFd, path: impl Arg, flags: AtFlags) -> Result<Statx> {
    status(&WIDENED.read(), from, path, flags)
}

fn status(widened: &Widened, from: impl AsFd, path: impl Arg, flags: AtFlags) -> Result<Statx> {
    let mut status = fs::statx(from, path, flags, StatxFlags::BASIC_STATS | StatxFlags::BTIME)?;
    if let Some(&[left, known]) = widened.get(&Inode::of_statx(&status))
        && (left.tv_sec, left.tv_nsec) == (status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec)
    {
        status.stx_ctime = known;
    }
    Ok(status)
}
