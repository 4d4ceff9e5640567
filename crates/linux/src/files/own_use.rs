//! Files that the runtime reads on the guest's behalf, such as the program itself.

use super::ask::{answer, ask, ask_number};
use crate::calls::{
    CHUNK, Caller, Fd, FileCall, FileReply, Image, Path, Position, Status, Subject,
};
use crate::{Errno, Machine};

/// For reading, from the caller's working directory. A FIFO does not make it wait.
pub fn open(machine: &mut dyn Machine, caller: Caller, path: &[u8]) -> Result<Fd, Errno> {
    let flags = (libc::O_RDONLY | libc::O_CLOEXEC | libc::O_NONBLOCK) as u32;
    let call = FileCall::Open { path: Path::new(Fd::CWD, path), flags, mode: 0 };
    Ok(Fd(ask_number(machine, caller, call)? as i32))
}

/// `mode` is `R_OK`, `W_OK` or `X_OK`, judged for the effective user.
pub fn access(
    machine: &mut dyn Machine,
    caller: Caller,
    path: &[u8],
    mode: i32,
) -> Result<(), Errno> {
    let subject = Subject::Named { path: Path::new(Fd::CWD, path), follow: true };
    ask(machine, caller, FileCall::Access { subject, mode: mode as u32, effective: true }).map(drop)
}

pub fn status(machine: &mut dyn Machine, caller: Caller, fd: Fd) -> Result<Status, Errno> {
    let reply = ask(machine, caller, FileCall::Status(Subject::Open(fd)))?;
    Ok(answer!(reply, FileReply::Status(status) => *status))
}

/// Short only at the end of the file.
pub fn pread(
    machine: &mut dyn Machine,
    caller: Caller,
    fd: Fd,
    offset: u64,
    len: u64,
) -> Result<Vec<u8>, Errno> {
    let mut all = Vec::new();
    while (all.len() as u64) < len {
        let done = all.len() as u64;
        let at = Position::At(offset.saturating_add(done));
        let reply = ask(machine, caller, FileCall::Read { fd, at, len: CHUNK.min(len - done) })?;
        let bytes = answer!(reply, FileReply::Data { bytes, more: false } => bytes);
        if bytes.is_empty() {
            break;
        }
        all.extend_from_slice(&bytes);
    }
    Ok(all)
}

/// Tells the origin what the loader has just set up, for `/proc/self`.
pub fn announce(machine: &mut dyn Machine, caller: Caller, image: Image) -> Result<(), Errno> {
    ask(machine, caller, FileCall::Loaded(image)).map(drop)
}

pub fn close(machine: &mut dyn Machine, caller: Caller, fd: Fd) -> Result<(), Errno> {
    ask(machine, caller, FileCall::Close(fd)).map(drop)
}
