//! Interrupts for a process whose cores are all computing.
//!
//! A thread that wakes to handle a message must win a core from the kernel's scheduler, and when it
//! loses, it waits for the next tick. A thread that is running already needs only a signal. So
//! sockets and an [`InterruptTimer`] send a signal to the whole process, and the kernel picks:
//!
//! 1. the main thread, while it [`accept`]s interrupts;
//! 2. otherwise any thread that is running guest code, which returns [`Trap::Interrupted`];
//! 3. otherwise the next thread to do either.
//!
//! Whoever gets the signal raises one flag, and must [`take`] it before sleeping.
//!
//! Sockets have a signal of their own, so that a process that polls them anyway can leave it
//! pending: see [`Vcpu::ignore_arrivals`](crate::Vcpu::ignore_arrivals).
//!
//! [`Trap::Interrupted`]: crate::Trap::Interrupted

use std::os::fd::{AsFd, AsRawFd};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::{io, ptr};

use crate::checked;
use crate::signals::{self, INTERRUPT, INTERRUPTS};
use crate::timer::{Timer, timespec};

/// Set by the signal handler.
pub(crate) static RAISED: AtomicU32 = AtomicU32::new(0);

/// Whether an interrupt has come since the last call. If so, it is the caller's to handle.
pub fn take() -> bool {
    RAISED.load(SeqCst) != 0 && RAISED.swap(0, SeqCst) != 0
}

/// Interrupts some thread, as a timer would.
pub fn raise() {
    // SAFETY: the calls take only numbers.
    unsafe { libc::kill(libc::getpid(), INTERRUPT) };
}

/// Whether the calling thread takes interrupts outside guest code. Threads that it starts inherit that.
pub fn accept(accepts: bool) {
    signals::install_handlers();
    signals::set_blocked(INTERRUPTS, !accepts);
}

/// Sleeps until the calling thread, which accepts interrupts, gets one. May return early.
pub fn wait(limit: Duration) {
    let (wait, limit) = (libc::FUTEX_WAIT | libc::FUTEX_PRIVATE_FLAG, timespec(limit));
    // SAFETY: both pointers are to live values. If the handler has run, the word is not zero.
    unsafe { libc::syscall(libc::SYS_futex, RAISED.as_ptr(), wait, 0, ptr::from_ref(&limit)) };
}

/// Has the socket interrupt this process when it gets data, gets room after it was full, or breaks.
pub fn on_activity(socket: impl AsFd) -> io::Result<()> {
    let fd = socket.as_fd().as_raw_fd();
    // SAFETY: the calls take only numbers, and the descriptor is borrowed.
    unsafe {
        checked(libc::fcntl(fd, libc::F_SETOWN, libc::getpid()))?;
        let flags = checked(libc::fcntl(fd, libc::F_GETFL))?;
        checked(libc::fcntl(fd, libc::F_SETFL, flags | libc::O_ASYNC)).map(drop)
    }
}

pub struct InterruptTimer(Timer);

impl InterruptTimer {
    pub fn new() -> io::Result<InterruptTimer> {
        Timer::for_process(libc::CLOCK_MONOTONIC, INTERRUPT).map(InterruptTimer)
    }

    /// Replaces any earlier setting.
    pub fn set(&self, after: Duration) {
        self.0.set(0, after.max(Duration::from_nanos(1)), Duration::ZERO);
    }
}
