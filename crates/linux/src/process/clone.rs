//! The calls that make threads and children.

use tessellate_types::{Addr, PAGE_SIZE, Registers};
use zerocopy::{FromBytes, IntoBytes};

use super::separate;
use super::stand_in::{self, Memory};
use crate::calls::{Caller, NewThread, ProcessCall};
use crate::context::{Context, SysResult};
use crate::{Errno, Thread};

const EXIT_SIGNAL: u64 = 0xff;
const SIGCHLD: u64 = libc::SIGCHLD as u64;
const CLONE_CLEAR_SIGHAND: u64 = 1 << 32;

const THREAD: u64 = (libc::CLONE_VM
    | libc::CLONE_FS
    | libc::CLONE_FILES
    | libc::CLONE_SIGHAND
    | libc::CLONE_THREAD) as u64;
const VFORK: u64 = (libc::CLONE_VM | libc::CLONE_VFORK) as u64;
/// Flags that go with any kind of clone.
const OPTIONS: u64 = (libc::CLONE_SETTLS
    | libc::CLONE_PARENT_SETTID
    | libc::CLONE_CHILD_SETTID
    | libc::CLONE_CHILD_CLEARTID
    | libc::CLONE_SYSVSEM
    | libc::CLONE_DETACHED
    | libc::CLONE_UNTRACED
    | libc::CLONE_IO) as u32 as u64;

/// The first version of `struct clone_args`. Later fields must be zero.
#[derive(Default, FromBytes, IntoBytes)]
#[repr(C)]
pub struct Request {
    flags: u64,
    pidfd: u64,
    child_tid: u64,
    parent_tid: u64,
    exit_signal: u64,
    stack: u64,
    stack_size: u64,
    tls: u64,
}

impl Request {
    fn if_flag(&self, flag: i32, value: u64) -> Option<Addr> {
        (self.flags & flag as u64 != 0).then_some(Addr(value))
    }

    pub fn id_in_parent(&self) -> Option<Addr> {
        self.if_flag(libc::CLONE_PARENT_SETTID, self.parent_tid)
    }

    pub fn id_in_child(&self) -> Option<Addr> {
        self.if_flag(libc::CLONE_CHILD_SETTID, self.child_tid)
    }

    pub fn cleared_on_exit(&self) -> Option<Addr> {
        self.if_flag(libc::CLONE_CHILD_CLEARTID, self.child_tid)
    }

    pub fn clears_handlers(&self) -> bool {
        self.flags & CLONE_CLEAR_SIGHAND != 0
    }

    pub fn child_registers(&self, parent: Registers) -> Registers {
        let rsp = if self.stack == 0 { parent.rsp } else { (Addr(self.stack) + self.stack_size).0 };
        let fs_base = self.if_flag(libc::CLONE_SETTLS, self.tls).map_or(parent.fs_base, |at| at.0);
        Registers { rax: 0, rsp, fs_base, ..parent }
    }
}

pub fn clone(
    cx: &mut Context,
    flags: u32,
    stack: u64,
    parent_tid: u64,
    child_tid: u64,
    tls: u64,
) -> SysResult {
    let (flags, exit_signal) = (u64::from(flags) & !EXIT_SIGNAL, u64::from(flags) & EXIT_SIGNAL);
    let blank = Request::default();
    start(cx, Request { flags, exit_signal, stack, parent_tid, child_tid, tls, ..blank })
}

pub fn clone3(cx: &mut Context, from: Addr, size: usize) -> SysResult {
    if size > PAGE_SIZE as usize {
        return Err(Errno::E2BIG.into());
    }
    let bytes = cx.machine.read_bytes(from, size)?;
    let (request, later) = Request::read_from_prefix(&bytes).map_err(|_| Errno::EINVAL)?;
    if later.iter().any(|&byte| byte != 0) {
        return cx.refuse("choosing an id or a cgroup", Errno::EINVAL);
    }
    start(cx, request)
}

pub fn fork(cx: &mut Context) -> SysResult {
    start(cx, Request { exit_signal: SIGCHLD, ..Request::default() })
}

pub fn vfork(cx: &mut Context) -> SysResult {
    start(cx, Request { flags: VFORK, exit_signal: SIGCHLD, ..Request::default() })
}

fn start(cx: &mut Context, request: Request) -> SysResult {
    let kind = request.flags & !OPTIONS;
    match (kind & !CLONE_CLEAR_SIGHAND, request.exit_signal) {
        // A child that is being played for `fork` can only fork in its turn.
        _ if kind & VFORK != 0 && stand_in::is_forked(cx.thread) => separate::and_call_again(cx),
        _ if kind == THREAD => start_thread(cx, request),
        (VFORK, SIGCHLD) => stand_in::begin(cx, request, Memory::Shared),
        (0, SIGCHLD) if cx.thread.separate_child.is_some() => separate::fork_again(cx, request),
        (0, SIGCHLD) => stand_in::begin(cx, request, Memory::Copied),
        (_, signal) => cx.refuse(&format!("flags {:#x}", request.flags | signal), Errno::EINVAL),
    }
}

fn start_thread(cx: &mut Context, request: Request) -> SysResult {
    if cx.thread.child.is_some() {
        return cx.refuse("a thread in a child of vfork", Errno::EPERM);
    }
    let NewThread { tid, ordinal, threads, affinity, pending } =
        cx.query(ProcessCall::NewThread)?;
    let id = Caller { process: cx.thread.pid, thread: tid };
    let registers = request.child_registers(cx.thread.registers);
    let mut thread = Thread::new(id, registers, cx.thread.signals.inherited());
    thread.signals.expect(pending);
    thread.is_one_of_few = threads <= tessellate_allocator::FEW_THREADS;
    // One that is pinned must still ask, to be confined.
    thread.affinity = affinity.filter(Vec::is_empty);
    thread.clear_on_exit = request.cleared_on_exit();
    thread.separate_child = cx.thread.separate_child;
    thread.has_seen_rseq = cx.thread.has_seen_rseq;
    // Linux ignores a bad address in either.
    let _ = cx.machine.write_optional(request.id_in_parent(), &tid.0);
    let _ = cx.machine.write_optional(request.id_in_child(), &tid.0);
    let _ = cx.machine.write_optional(cx.thread.clear_on_clone, &0u64);
    cx.machine.spawn(thread, cx.machine.vector_state(), ordinal);
    Ok(tid.0 as u64)
}

#[cfg(test)]
mod tests {
    use std::mem::offset_of;

    use super::*;

    #[test]
    fn a_request_is_the_start_of_clone_args() {
        assert_eq!(offset_of!(Request, parent_tid), offset_of!(libc::clone_args, parent_tid));
        assert_eq!(offset_of!(Request, stack), offset_of!(libc::clone_args, stack));
        assert_eq!(size_of::<Request>(), offset_of!(libc::clone_args, set_tid));
    }
}
