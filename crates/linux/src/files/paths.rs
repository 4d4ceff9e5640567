//! Reading paths from the guest, and the state that they are relative to.

use tessellate_types::Addr;

use crate::Errno;
use crate::calls::{Fd, FileCall, Path, Subject};
use crate::context::{Context, SysResult};

pub const FOLLOW: i32 = 0;
pub const NO_FOLLOW: i32 = libc::AT_SYMLINK_NOFOLLOW;

impl Context<'_> {
    pub(super) fn path(&mut self, from: Fd, text: Addr) -> SysResult<Path> {
        Ok(Path::new(from, self.machine.read_path(text)?))
    }

    /// Obeys `AT_SYMLINK_NOFOLLOW` and `AT_EMPTY_PATH`, and allows no other flag.
    pub(super) fn subject(&mut self, from: Fd, text: Addr, flags: i32) -> SysResult<Subject> {
        allow_only(flags, NO_FOLLOW | libc::AT_EMPTY_PATH)?;
        let path = self.path(from, text)?;
        let follow = flags & NO_FOLLOW == 0;
        Ok(match from {
            _ if flags & libc::AT_EMPTY_PATH == 0 || !path.text.is_empty() => {
                Subject::Named { path, follow }
            }
            Fd::CWD => Subject::Named { path: Path::new(from, "."), follow },
            fd => Subject::Open(fd),
        })
    }
}

pub fn allow_only(flags: i32, known: i32) -> Result<(), Errno> {
    if flags & !known == 0 { Ok(()) } else { Err(Errno::EINVAL) }
}

pub fn chdir(cx: &mut Context, path: Addr) -> SysResult {
    let directory = cx.subject(Fd::CWD, path, FOLLOW)?;
    cx.forward(FileCall::ChangeDirectory(directory))
}

pub fn fchdir(cx: &mut Context, fd: Fd) -> SysResult {
    cx.forward(FileCall::ChangeDirectory(Subject::Open(fd)))
}

pub fn getcwd(cx: &mut Context, to: Addr, room: usize) -> SysResult {
    let mut path = cx.ask_bytes(FileCall::WorkingDirectory)?;
    path.push(0);
    if path.len() > room {
        return Err(Errno::ERANGE.into());
    }
    cx.machine.write(to, &path)?;
    Ok(path.len() as u64)
}

pub fn umask(cx: &mut Context, mask: u32) -> SysResult {
    cx.forward(FileCall::SetUmask(mask & 0o777))
}
