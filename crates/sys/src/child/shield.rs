//! A traced process is woken even by a signal that it ignores, which would cut some calls short.
//! So such signals are blocked for as long as those calls last.

use std::collections::BTreeMap;
use std::fs;

use libc::*;

use crate::trace::{Call, Tracee};

/// Those that may return a part, or `EINTR`, though no handler has run.
#[rustfmt::skip]
const FRAGILE: [i64; 25] = [
    SYS_read, SYS_readv, SYS_pread64, SYS_write, SYS_writev, SYS_sendfile, SYS_splice, SYS_vmsplice,
    SYS_copy_file_range, SYS_getrandom, SYS_sendto, SYS_sendmsg, SYS_sendmmsg, SYS_recvfrom,
    SYS_recvmsg, SYS_recvmmsg, SYS_accept, SYS_accept4, SYS_connect, SYS_epoll_wait, SYS_semop,
    SYS_semtimedop, SYS_rt_sigtimedwait, SYS_io_getevents, SYS_ioctl,
];
const IGNORED_BY_DEFAULT: [i32; 4] = [SIGCHLD, SIGCONT, SIGURG, SIGWINCH];

#[derive(Default)]
pub struct Shields {
    /// The threads that are in such a call, with their own masks.
    masks: BTreeMap<Tracee, u64>,
    ignored: BTreeMap<Tracee, u64>,
    /// Those that are in `sigaction`.
    choosing: Vec<Tracee>,
}

impl Shields {
    pub fn raise(&mut self, thread: Tracee, call: &Call) {
        let Call::Native(number, [file, action, _, _, mask, _]) = *call else { return };
        if number == SYS_rt_sigaction && action != 0 {
            self.choosing.push(thread);
        }
        if (FRAGILE.contains(&number) || number == SYS_epoll_pwait && mask == 0)
            && !(number == SYS_read && is_in_proc(thread, file))
            && let Ok(own) = thread.signal_mask()
        {
            let ignored = *self.ignored.entry(thread).or_insert_with(|| ignored_by(thread));
            self.masks.extend(thread.set_signal_mask(own | ignored).map(|()| (thread, own)));
        }
    }

    /// For when its call is over.
    pub fn lower(&mut self, thread: Tracee) {
        if let Some(own) = self.masks.remove(&thread) {
            let _ = thread.set_signal_mask(own);
        }
        if self.choosing.extract_if(.., |it| *it == thread).count() > 0 {
            self.ignored.clear();
        }
    }

    /// Those that have one up.
    pub fn threads(&self) -> impl Iterator<Item = Tracee> {
        self.masks.keys().copied()
    }

    /// It has ended, or has a new program.
    pub fn forget(&mut self, thread: Tracee) {
        self.masks.remove(&thread);
        self.ignored.remove(&thread);
    }
}

/// There it could read its own mask, and it waits for nothing.
fn is_in_proc(thread: Tracee, file: u64) -> bool {
    fs::read_link(format!("/proc/{}/fd/{file}", thread.0)).is_ok_and(|it| it.starts_with("/proc"))
}

fn ignored_by(thread: Tracee) -> u64 {
    let by_default: u64 = IGNORED_BY_DEFAULT.iter().map(|signal| 1 << (signal - 1)).sum();
    crate::process::status(thread.0).map_or(0, |it| it.sigign | by_default & !it.sigcgt)
}
