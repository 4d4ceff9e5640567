//! Signals as plain data, in the kernel's layouts.

use std::ops::{BitAnd, BitOr, BitOrAssign, Sub};

use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, Tid};
use zerocopy::{FromBytes, Immutable, IntoBytes};

pub const LAST_SIGNAL: i32 = 64;
/// From here on every instance of a signal is queued; below, a second merges with the first.
pub const FIRST_REALTIME_SIGNAL: i32 = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)] //
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct SigSet(pub u64);

impl SigSet {
    pub const EMPTY: SigSet = SigSet(0);
    pub const ALL: SigSet = SigSet(u64::MAX);
    /// These cannot be caught, blocked or ignored.
    pub const UNCATCHABLE: SigSet = SigSet::of(&[libc::SIGKILL, libc::SIGSTOP]);
    /// By default these stop the process.
    pub const STOPPING: SigSet =
        SigSet::of(&[libc::SIGSTOP, libc::SIGTSTP, libc::SIGTTIN, libc::SIGTTOU]);
    /// By default these do nothing.
    const HARMLESS: SigSet =
        SigSet::of(&[libc::SIGCHLD, libc::SIGCONT, libc::SIGURG, libc::SIGWINCH]);

    pub const fn of(signals: &[i32]) -> SigSet {
        match signals {
            [] => SigSet::EMPTY,
            [first, rest @ ..] => SigSet(1 << (*first - 1) | SigSet::of(rest).0),
        }
    }

    pub fn contains(self, signal: i32) -> bool {
        !(self & SigSet::of(&[signal])).is_empty()
    }

    pub fn is_empty(self) -> bool {
        self == SigSet::EMPTY
    }
}

impl BitOr for SigSet {
    type Output = SigSet;
    fn bitor(self, other: SigSet) -> SigSet {
        SigSet(self.0 | other.0)
    }
}

impl BitOrAssign for SigSet {
    fn bitor_assign(&mut self, other: SigSet) {
        self.0 |= other.0;
    }
}

impl BitAnd for SigSet {
    type Output = SigSet;
    fn bitand(self, other: SigSet) -> SigSet {
        SigSet(self.0 & other.0)
    }
}

impl Sub for SigSet {
    type Output = SigSet;
    fn sub(self, removed: SigSet) -> SigSet {
        SigSet(self.0 & !removed.0)
    }
}

impl FromIterator<i32> for SigSet {
    fn from_iter<I: IntoIterator<Item = i32>>(signals: I) -> SigSet {
        signals.into_iter().fold(SigSet::EMPTY, |set, signal| set | SigSet::of(&[signal]))
    }
}

/// The kernel's `struct sigaction`, which is not the C library's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)] //
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct SigAction {
    pub handler: u64,
    pub flags: u64,
    pub restorer: u64,
    pub mask: SigSet,
}

impl SigAction {
    pub const DEFAULT: SigAction =
        SigAction { handler: libc::SIG_DFL as u64, flags: 0, restorer: 0, mask: SigSet::EMPTY };
    pub const IGNORE: SigAction = SigAction { handler: libc::SIG_IGN as u64, ..SigAction::DEFAULT };

    pub fn has_flag(self, flag: i32) -> bool {
        self.flags as i32 & flag != 0
    }

    pub fn is_handler(self) -> bool {
        self.handler != SigAction::DEFAULT.handler && !self.is_sig_ign()
    }

    pub fn is_sig_ign(self) -> bool {
        self.handler == SigAction::IGNORE.handler
    }

    /// Whether `signal` has no effect under this action, by choice or by default.
    pub fn ignores(self, signal: i32) -> bool {
        self.is_sig_ign() || (!self.is_handler() && SigSet::HARMLESS.contains(signal))
    }

    pub fn is_fatal(self, signal: i32) -> bool {
        !self.is_handler() && !self.ignores(signal) && !SigSet::STOPPING.contains(signal)
    }
}

/// The part of a `siginfo_t` that the kernel keeps. The rest reads as zeroes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)] //
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct SigInfo {
    pub signal: i32,
    errno: i32,
    pub code: i32,
    padding: u32,
    /// A union, whose meaning depends on `signal` and `code`.
    fields: [u64; 4],
}

impl SigInfo {
    fn new(signal: i32, code: i32, fields: [u64; 4]) -> SigInfo {
        SigInfo { signal, code, fields, ..SigInfo::default() }
    }

    pub fn from_kernel(signal: i32) -> SigInfo {
        SigInfo::new(signal, libc::SI_KERNEL, [0; 4])
    }

    pub fn from_process(signal: i32, code: i32, sender: Tid, uid: u32) -> SigInfo {
        SigInfo::new(signal, code, [pair(sender.0, uid), 0, 0, 0])
    }

    /// As `sigqueue` gives one.
    pub fn with_value(mut self, value: u64) -> SigInfo {
        self.fields[1] = value;
        self
    }

    pub fn from_fault(signal: i32, code: i32, addr: Addr) -> SigInfo {
        SigInfo::new(signal, code, [addr.0, 0, 0, 0])
    }

    pub fn from_timer(signal: i32, timer: i32, overrun: u32, value: u64) -> SigInfo {
        SigInfo::new(signal, libc::SI_TIMER, [pair(timer, overrun), value, 0, 0])
    }

    pub fn from_child(child: Tid, uid: u32, event: ChildEvent) -> SigInfo {
        let (code, status) = match event {
            ChildEvent::Ended(Ending::Exited(code)) => (libc::CLD_EXITED, code.into()),
            ChildEvent::Ended(Ending::Killed(signal)) => (libc::CLD_KILLED, signal as u64),
            ChildEvent::Stopped(signal) => (libc::CLD_STOPPED, signal as u64),
            ChildEvent::Continued => (libc::CLD_CONTINUED, libc::SIGCONT as u64),
        };
        SigInfo::new(libc::SIGCHLD, code, [pair(child.0, uid), status, 0, 0])
    }

    /// As a whole `siginfo_t`.
    pub fn padded(self) -> [u8; 128] {
        let mut bytes = [0; 128];
        bytes[..size_of::<SigInfo>()].copy_from_slice(self.as_bytes());
        bytes
    }
}

fn pair(low: i32, high: u32) -> u64 {
    u64::from(low as u32) | u64::from(high) << 32
}

/// How a process ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Exited(u8),
    Killed(i32),
}

/// What a parent may hear of its child.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChildEvent {
    Ended(Ending),
    Stopped(i32),
    Continued,
}

impl ChildEvent {
    /// As `wait4` reports it.
    pub fn wait_status(self) -> i32 {
        match self {
            ChildEvent::Ended(Ending::Exited(code)) => i32::from(code) << 8,
            ChildEvent::Ended(Ending::Killed(signal)) => signal,
            ChildEvent::Stopped(signal) => signal << 8 | 0x7f,
            ChildEvent::Continued => 0xffff,
        }
    }

    /// The option of `waitid` that asks for it.
    pub fn wait_option(self) -> i32 {
        match self {
            ChildEvent::Ended(_) => libc::WEXITED,
            ChildEvent::Stopped(_) => libc::WSTOPPED,
            ChildEvent::Continued => libc::WCONTINUED,
        }
    }
}

impl Ending {
    /// As a shell reports it.
    pub fn shell_status(self) -> u8 {
        match self {
            Ending::Exited(code) => code,
            Ending::Killed(signal) => 128 + signal as u8,
        }
    }
}

/// The answer for a signal that Linux would send, and we cannot. It is never Linux's.
pub const CANNOT_SEND: crate::Errno = crate::Errno::EOPNOTSUPP;
