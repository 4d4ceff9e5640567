//! A thread describes itself for a backtrace or a core, so that no other thread need be stopped.

use std::sync::atomic::Ordering::SeqCst;

use tessellate_linux::{Machine, Thread};
use tessellate_types::{Addr, Exception, PAGE_SIZE, Prot, RED_ZONE, Span, USER_SPACE};
use tessellate_wire::ToLauncher;
use tessellate_wire::inspection::{Bytes, Crash, Finding, LastState, Portrait};

use super::Guest;

/// Frames that lie further out are left off a backtrace.
const MOST_STACK: u64 = 256 << 10;

pub(super) fn send_if_wanted(guest: &mut Guest, thread: &Thread) {
    let is_owed = &guest.handle.owes_portrait;
    if is_owed.load(SeqCst) && is_owed.swap(false, SeqCst) {
        let finding = Finding::Portrait(of(guest, thread).into());
        guest.link.tell_launcher(&ToLauncher::Finding(finding));
    }
}

pub(super) fn note_crash(
    guest: &mut Guest,
    thread: &Thread,
    signal: i32,
    fault: Option<Exception>,
) {
    let fault = fault.map(|it| (it.code, it.addr));
    let crash = Crash { signal, fault, portrait: of(guest, thread) };
    guest.services.threads.remains.lock().crash.get_or_insert(crash.into());
}

/// A thread that ends with its process, and not by its own call, belongs in a core.
pub(super) fn note_exit(guest: &Guest, thread: &Thread) {
    let Thread { tid, registers, .. } = *thread;
    if registers.rax != libc::SYS_exit as u64 {
        let state = LastState { thread: tid, registers, vector_state: guest.vector_state() };
        guest.services.threads.remains.lock().threads.push(state);
    }
}

fn of(guest: &mut Guest, thread: &Thread) -> Portrait {
    let stack = stack_at(guest, Addr(thread.registers.rsp)).unwrap_or_default();
    Portrait { thread: thread.tid, registers: thread.registers, stack }
}

/// After an overflow the pointer is below the stack, and after worse it may be anywhere.
fn stack_at(guest: &mut Guest, pointer: Addr) -> Option<Bytes> {
    let is_plausible = (PAGE_SIZE..USER_SPACE.end.0 - MOST_STACK).contains(&pointer.0);
    let near = is_plausible.then(|| Span::at((pointer - RED_ZONE).page_floor(), MOST_STACK))?;
    let mut regions = guest.regions(near).into_iter();
    let stack = regions.find(|it| it.span.end > pointer && it.mapping.prot.covers(Prot::WRITE))?;
    let span = stack.mapping.file().is_none().then(|| stack.span.intersect(near))?;
    let mut bytes = vec![0; span.len() as usize];
    guest.read(span.start, &mut bytes).ok().map(|()| Bytes { start: span.start, bytes })
}
