//! Our stop ends a blocking transfer early, with a short count. The job must go on with it.

use std::collections::BTreeSet;
use std::mem::offset_of;

use libc::{MSG_DONTWAIT, MSG_PEEK, MSG_WAITALL, iovec, msghdr};
use tessellate_sys::frozen::Frozen;
use tessellate_types::{Addr, Span};

use crate::Original;

/// The call's number, and the bytes that it has moved.
pub fn cut_short(
    original: &Original,
    thread: &Frozen,
    blocking: &BTreeSet<i32>,
) -> Option<(u64, u64)> {
    let (number, done) = thread.ended_call()?;
    let r = thread.registers();
    let word = |at: u64| {
        let bytes = original.read(Span::at(Addr(at), 8)).ok()?;
        Some(u64::from_ne_bytes(bytes.try_into().ok()?))
    };
    let vector = |at: u64, count: u64| {
        let entries = (0..count).map(|index| at + index * size_of::<iovec>() as u64);
        entries.map(|it| word(it + offset_of!(iovec, iov_len) as u64)).sum::<Option<u64>>()
    };
    let message = |at: u64| {
        let field = |offset: usize| word(at + offset as u64);
        vector(field(offset_of!(msghdr, msg_iov))?, field(offset_of!(msghdr, msg_iovlen))?)
    };
    let sends_all = |flags: u64| flags as i32 & MSG_DONTWAIT == 0;
    let receives_all =
        |flags: u64| flags as i32 & (MSG_WAITALL | MSG_DONTWAIT | MSG_PEEK) == MSG_WAITALL;
    let wanted = match number {
        _ if done == 0 || !blocking.contains(&(r.rdi as i32)) => return None,
        libc::SYS_write => r.rdx,
        libc::SYS_writev => vector(r.rsi, r.rdx)?,
        libc::SYS_sendto if sends_all(r.r10) => r.rdx,
        libc::SYS_sendmsg if sends_all(r.rdx) => message(r.rsi)?,
        libc::SYS_recvfrom if receives_all(r.r10) => r.rdx,
        libc::SYS_recvmsg if receives_all(r.rdx) => message(r.rsi)?,
        _ => return None,
    };
    (done < wanted).then_some((number as u64, done))
}
