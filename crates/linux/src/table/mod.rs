//! The one table of system calls. Each family lists its own with [`syscall_table!`].
//!
//! A call that is not listed is refused: `harmless` says whether it fails with `ENOSYS`, or halts the
//! job. Nothing is ever passed through to the kernel underneath.

mod handler;
mod harmless;
mod page;
mod refused;

use std::sync::LazyLock;

pub(crate) use handler::{Argument, Handler};
pub use harmless::ALLOW_REFUSALS;
pub(crate) use harmless::refuse;
pub use page::compatibility_page;
pub(crate) use syscalls::x86_64::Sysno;

use crate::context::{Context, SysResult};
use crate::{Errno, files, memory, process, signal, time};

const FAMILIES: &[(&str, &[Syscall])] = &[
    ("Files", files::SYSCALLS),
    ("Memory", memory::SYSCALLS),
    ("Threads and processes", process::SYSCALLS),
    ("Signals", signal::SYSCALLS),
    ("Time", time::SYSCALLS),
    ("Other", refused::SYSCALLS),
];

pub(crate) struct Syscall {
    pub number: Sysno,
    pub support: Support,
    /// One or two sentences for the compatibility page.
    pub note: &'static str,
}

pub(crate) enum Support {
    Full(fn(&mut Context) -> SysResult),
    /// Some flags or uses are refused, or differ from Linux as the note says.
    Partial(fn(&mut Context) -> SysResult),
    /// Fails, and is named to the user.
    Refused(Errno),
    /// Fails in silence: programs only try it, and have a fallback that gives the same answer.
    Declined(Errno),
}

/// Defines a family's `SYSCALLS`. Each row is one of:
///
/// ```text
/// full read => read;
/// partial ioctl => ioctl, "Only terminal queries.";
/// refused ptrace => ENOSYS, "Why.";
/// declined rseq => ENOSYS, "Why nobody minds.";
/// ```
///
/// A handler takes a `&mut Context` and then the call's arguments, in any types that implement
/// [`handler::Argument`].
macro_rules! syscall_table {
    ($($kind:ident $name:ident => $what:tt $(:: $path:ident)* $(, $note:literal)?;)*) => {
        pub(crate) const SYSCALLS: &[$crate::table::Syscall] = &[$($crate::table::Syscall {
            number: $crate::table::Sysno::$name,
            support: $crate::table::syscall_table!(@$kind $what $(:: $path)*),
            note: concat!($($note)?),
        }),*];
    };
    (@full $handler:expr) => {
        $crate::table::Support::Full(|cx| $crate::table::Handler::run(&$handler, cx))
    };
    (@partial $handler:expr) => {
        $crate::table::Support::Partial(|cx| $crate::table::Handler::run(&$handler, cx))
    };
    (@refused $errno:ident) => { $crate::table::Support::Refused($crate::Errno(libc::$errno)) };
    (@declined $errno:ident) => { $crate::table::Support::Declined($crate::Errno(libc::$errno)) };
}
pub(crate) use syscall_table;

fn find(number: u64) -> Option<&'static Syscall> {
    static BY_NUMBER: LazyLock<Vec<Option<&Syscall>>> = LazyLock::new(|| {
        let mut index = vec![None; Sysno::last().id() as usize + 1];
        for call in FAMILIES.iter().flat_map(|(_, calls)| *calls) {
            let earlier = index[call.number.id() as usize].replace(call);
            assert!(earlier.is_none(), "{} is listed twice", call.number);
        }
        index
    });
    *BY_NUMBER.get(number as usize)?
}

pub(crate) fn name(number: u64) -> String {
    Sysno::new(number as usize).map_or_else(|| format!("number {number}"), |call| call.to_string())
}

/// The call's name, if it always fails here.
pub fn unsupported_call(number: u64) -> Option<String> {
    let support = find(number).map(|call| &call.support);
    (!matches!(support, Some(Support::Full(_) | Support::Partial(_)))).then(|| name(number))
}

/// Runs the call that the thread has just made.
pub(crate) fn dispatch(cx: &mut Context) -> SysResult {
    let errno = match find(cx.number()).map(|call| &call.support) {
        Some(Support::Full(handler) | Support::Partial(handler)) => return handler(cx),
        Some(Support::Declined(errno)) => return Err((*errno).into()),
        Some(Support::Refused(errno)) => *errno,
        None => Errno::ENOSYS,
    };
    let what = format!("system call {}", name(cx.number()));
    refuse(cx.machine, cx.thread.caller(), &what);
    Err(errno.into())
}
