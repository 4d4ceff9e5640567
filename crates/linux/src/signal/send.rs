//! Sending signals.

use tessellate_types::{Addr, Tid};

use crate::Errno;
use crate::calls::{
    CANNOT_SEND, LAST_SIGNAL, Message, ProcessCall, SigInfo, SigSet, Taken, Target,
};
use crate::context::{Context, SysResult};

impl Context<'_> {
    /// Sends the thread a signal, such as `SIGPIPE`. It is delivered before the call returns.
    pub fn raise(&mut self, signal: i32) {
        let target = Target::Thread { process: None, thread: self.thread.guest_tid() };
        let message = Message::Plain { signal, code: libc::SI_USER };
        send(self, target, message).expect("a thread can signal itself");
    }
}

pub fn kill(cx: &mut Context, process: Tid, signal: i32) -> SysResult {
    send(cx, Target::Process(process), Message::Plain { signal, code: libc::SI_USER })
}

pub fn tkill(cx: &mut Context, thread: Tid, signal: i32) -> SysResult {
    send(cx, thread_target(None, thread)?, Message::Plain { signal, code: libc::SI_TKILL })
}

pub fn tgkill(cx: &mut Context, process: Tid, thread: Tid, signal: i32) -> SysResult {
    send(cx, thread_target(Some(process), thread)?, Message::Plain { signal, code: libc::SI_TKILL })
}

pub fn sigqueueinfo(cx: &mut Context, process: Tid, signal: i32, info: Addr) -> SysResult {
    let message = read_message(cx, process, signal, info)?;
    send(cx, Target::Process(process), message)
}

pub fn tgsigqueueinfo(
    cx: &mut Context,
    process: Tid,
    thread: Tid,
    signal: i32,
    info: Addr,
) -> SysResult {
    let message = read_message(cx, thread, signal, info)?;
    send(cx, thread_target(Some(process), thread)?, message)
}

fn thread_target(process: Option<Tid>, thread: Tid) -> Result<Target, Errno> {
    if thread.0 <= 0 || process.is_some_and(|process| process.0 <= 0) {
        return Err(Errno::EINVAL);
    }
    Ok(Target::Thread { process, thread })
}

fn read_message(cx: &mut Context, to: Tid, signal: i32, from: Addr) -> Result<Message, Errno> {
    let mut info: SigInfo = cx.machine.read_value(from)?;
    let poses_as_kernel = info.code >= 0 || info.code == libc::SI_TKILL;
    if poses_as_kernel && to != cx.thread.guest_tid() {
        return Err(Errno::EPERM);
    }
    info.signal = signal;
    Ok(Message::Queued(info))
}

fn send(cx: &mut Context, target: Target, message: Message) -> SysResult {
    let signal = message.signal();
    if !(0..=LAST_SIGNAL).contains(&signal) {
        return Err(Errno::EINVAL.into());
    }
    let (mut to_own_process, to_self) = match target {
        Target::Process(process) => (process == cx.thread.pid, false),
        Target::Thread { thread, .. } => (false, thread == cx.thread.guest_tid()),
    };
    // glibc's asynchronous I/O sends signal 0 after every request.
    if to_own_process && signal == 0 {
        return Ok(0);
    }
    let was_sent = cx.progress.done > 0 && !to_self;
    if !was_sent {
        to_own_process = match cx.query(ProcessCall::Send(target, message)) {
            Err(CANNOT_SEND) => cx.refuse(
                "a signal for all processes, or with a value for a real one,",
                Errno::EPERM,
            )?,
            sent => sent?,
        };
    }
    let leaves_it = || !cx.thread.is_main || cx.thread.signals.mask.contains(signal);
    let is_for_another = match target {
        Target::Process(_) => was_sent || to_own_process && signal != 0 && leaves_it(),
        // A child's other threads are its parent's, which may all be stopped.
        Target::Thread { .. } => !to_self && signal != 0 && cx.thread.child.is_none(),
    };
    // When Linux returns from this call, the signal is delivered or there for whoever unblocks it.
    // Here a poke can be overtaken, and a process's main thread has first refusal, so wait.
    if is_for_another {
        cx.progress.done = 1;
        cx.hold_signals();
        if to_own_process && !was_sent {
            // The sender gets no poke, and would wait for its own look.
            cx.query::<Taken>(ProcessCall::Accept(SigSet::EMPTY))?;
            cx.thread.signals.recheck();
        }
        cx.query_blocking::<()>(ProcessCall::AwaitReceiver(target, signal))?;
    }
    // In place of a poke.
    if signal != 0 && (to_own_process || to_self) {
        cx.thread.signals.recheck();
    }
    Ok(0)
}
