//! Keeps the instructions that read a core's own counter or number from giving a wrong answer.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU8};

use tessellate_linux::calls::ProcessCall;
use tessellate_linux::{Machine, Thread};
use tessellate_sys::{CounterAnswers, seccomp};
use tessellate_types::Telltales;

use super::{Guest, child};
use crate::messages::{Peer, PeerReply, unpack};

/// What this node knows of the job's code.
#[derive(Default)]
pub struct KnownTelltales {
    found: AtomicU8,
    has_asked: AtomicBool,
    /// The origin has heard from this node that the program generates code.
    has_told: AtomicBool,
}

impl KnownTelltales {
    pub fn add(&self, more: Telltales) {
        self.found.fetch_or(more.0, SeqCst);
        self.has_asked.store(true, SeqCst);
    }

    fn get(&self) -> Telltales {
        Telltales(self.found.load(SeqCst))
    }
}

/// The thread has mapped code, which any node may run once its call has returned.
pub(super) fn on_new_code(guest: &mut Guest, generates_code: bool) {
    let found = find_telltales(guest, generates_code);
    if found.0 & !guest.services.telltales.get().0 != 0 {
        tell_all(guest, found);
    }
}

/// Terms come and go, so a node that first asked at another time may know less than this one.
pub(super) fn on_new_terms(guest: &mut Guest) {
    let found = find_telltales(guest, false);
    if found.has(Telltales::MEMORY_TERMS) {
        tell_all(guest, found);
    }
}

fn tell_all(guest: &mut Guest, found: Telltales) {
    let asker = guest.mailbox.asker();
    guest.link.all().for_each(|node| guest.link.tell(node, Peer::Telltales(asker, found)));
    guest.link.all().for_each(|_| unpack!(guest.mailbox.peer_reply(), PeerReply::Ack => ()));
}

pub(super) fn on_generated_code(guest: &mut Guest) {
    if !guest.services.telltales.has_told.load(SeqCst) {
        on_new_code(guest, true);
        guest.services.telltales.has_told.store(true, SeqCst);
    }
}

fn find_telltales(guest: &mut Guest, generates_code: bool) -> Telltales {
    child::ask_origin(guest, guest.tid, ProcessCall::FindTelltales { generates_code })
}

pub(super) fn known(guest: &mut Guest) -> Telltales {
    let known = &guest.services.telltales;
    if !known.has_asked.load(SeqCst) {
        known.add(find_telltales(guest, false));
    }
    known.get()
}

/// Comes before each run of the thread's code.
pub(super) fn prepare(guest: &mut Guest, thread: &Thread) {
    let found = known(guest);
    if found.has(Telltales::VSYSCALL) && seccomp::lets_vsyscalls_through() {
        guest.halt(
            "the program's code uses the vsyscall page, which would give it one node's own time and \
                 core: allow seccomp filters on the nodes, or use a newer build of the program",
        );
    }
    let names_core = found.has(Telltales::RDTSCP) || found.has(Telltales::RDPID);
    let confined = (names_core || found.has(Telltales::GENERATED))
        .then(|| thread.confined_cpu(guest))
        .flatten();
    if confined.is_some() && found.has(Telltales::RDPID) {
        guest.halt(
            "the program pins a thread to cores, and its code has the instruction rdpid, which \
                 would name another core: turn its pinning off, or use a build without rdpid",
        );
    }
    // Not for generated code alone: every runtime with a compiler would have a slow clock under a scheduler.
    let is_on_unknown_core = names_core && guest.has_unknown_core();
    if is_on_unknown_core && found.has(Telltales::RDPID) {
        guest.halt(
            "the program's code has the instruction rdpid, which would name a core that the job \
                 lacks: give the job whole machines, or use a build without rdpid",
        );
    }
    let is_read = [Telltales::RDTSC, Telltales::RDTSCP, Telltales::GENERATED]
        .into_iter()
        .any(|it| found.has(it));
    let counter = Some(guest.cluster().counter).filter(|it| is_read && it.only_boot.is_none());
    let answers = (counter.is_some() || confined.is_some() || is_on_unknown_core)
        .then(|| CounterAnswers { counter, core: confined.unwrap_or_else(|| guest.current_cpu()) });
    guest.host.vcpu.set_counter_answers(answers);
}
