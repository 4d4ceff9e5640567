//! Keeps the instructions that read a core's own counter or number from giving a wrong answer.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};

use tessellate_linux::calls::ProcessCall;
use tessellate_linux::{Machine, Thread};
use tessellate_sys::{CounterAnswers, Finding, PageFault, Passage, seccomp};
use tessellate_types::{Addr, PAGE_SIZE, Page, Span, Telltales};

use super::{Guest, child};
use crate::messages::{Peer, PeerReply, unpack};

const CURE: &str =
    "or, if no core's number changes the answer, add the word in TESSELLATE_IGNORE=cores";
/// Some seconds' worth.
const MANY_TURNS: u64 = 200_000;

/// What this node knows of the job's code.
#[derive(Default)]
pub struct KnownTelltales {
    found: AtomicU8,
    has_asked: AtomicBool,
    /// The origin has heard from this node that the program generates code.
    has_told: AtomicBool,
    /// How often a page of generated code has turned between being stored to and running.
    turns: AtomicU64,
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

/// Comes before each run of the thread's code. Returns what it is told in the CPU's place.
pub(super) fn prepare(guest: &mut Guest, thread: &Thread) -> Option<CounterAnswers> {
    let found = known(guest);
    if found.has(Telltales::VSYSCALL) && seccomp::lets_vsyscalls_through() {
        guest.halt(
            "the program's code uses the vsyscall page, which would give it one node's own time and \
                 core: allow seccomp filters on the nodes, or use a newer build of the program",
        );
    }
    let names_core = found.has(Telltales::RDTSCP) || found.has(Telltales::RDPID);
    let cached = &guest.services.faults.memory.cached_mappings;
    let heeds_cores = !found.has(Telltales::ANY_CORE);
    let is_unguarded = heeds_cores && !cached.guards_code();
    let confined = (names_core || found.has(Telltales::GENERATED) || is_unguarded)
        .then(|| thread.confined_cpu(guest))
        .flatten();
    if is_unguarded && (confined.is_some() || guest.has_unknown_core()) {
        cached.guard_code();
    }
    let confined = confined.filter(|_| names_core || found.has(Telltales::GENERATED));
    let has_rdpid = heeds_cores && found.has(Telltales::RDPID);
    if confined.is_some() && has_rdpid {
        guest.halt(&format!(
            "the program pins a thread to cores, and its code has the instruction rdpid, which \
             would name another core: turn its pinning off, or use a build without rdpid, {CURE}"
        ));
    }
    // Not for generated code alone: every runtime with a compiler would have a slow clock under a scheduler.
    let is_on_unknown_core = names_core && guest.has_unknown_core();
    if is_on_unknown_core && has_rdpid {
        guest.halt(&format!(
            "the program's code has the instruction rdpid, which would name a core that the job \
             lacks: give the job whole machines, or use a build without rdpid, {CURE}"
        ));
    }
    let is_read = [Telltales::RDTSC, Telltales::RDTSCP, Telltales::GENERATED]
        .into_iter()
        .any(|it| found.has(it));
    let counter = Some(guest.cluster().counter).filter(|it| is_read && it.only_boot.is_none());
    let answers = (counter.is_some() || confined.is_some() || is_on_unknown_core)
        .then(|| CounterAnswers { counter, core: confined.unwrap_or_else(|| guest.current_cpu()) });
    guest.host.vcpu.set_counter_answers(answers);
    answers
}

/// Whether the fault came only of the search of generated code, so that the thread may go on.
pub(super) fn pass_gate(guest: &mut Guest, fault: PageFault, rip: u64) -> bool {
    let memory = guest.services.faults.memory;
    match memory.cached_mappings.pass_gate(fault, Addr(rip)) {
        None => return false,
        Some(Passage::Barred(page, finding)) => {
            halt_unless_harmless(guest, page, finding);
            answer_for(guest, finding);
            memory.window.excuse(page, finding);
        }
        Some(Passage::Turned) => {
            if guest.services.telltales.turns.fetch_add(1, SeqCst) == MANY_TURNS {
                guest.warn(
                    "the program keeps storing beside code that it has generated, which is then \
                     searched again, slowly: if no core's number changes the answer, add the word \
                     in TESSELLATE_IGNORE=cores",
                );
            }
        }
    }
    true
}

pub(super) fn halt_unless_harmless(machine: &mut dyn Machine, page: Page, finding: Finding) {
    let what = match finding {
        Finding::Rdtscp => return,
        Finding::Rdpid if is_kernels(machine, page) => return,
        Finding::Rdpid => "has the instruction rdpid",
        Finding::OwnStore => "stores to its own page, and so cannot be searched for rdpid",
    };
    machine.halt(&format!(
        "the program has generated code that {what}, which names a node's own core: give the job \
         whole machines and pin no thread, {CURE}"
    ))
}

/// Sees that no thread of this node runs on without a trap for what has been found.
pub(super) fn answer_for(guest: &mut Guest, finding: Finding) {
    if finding == Finding::Rdtscp {
        guest.services.telltales.add(Telltales::RDTSCP);
        guest.services.threads.all().iter().for_each(|it| it.1.kick());
    }
}

/// An adopted program has a copy of its kernel's vDSO, whose entries have been made to lead to ours.
fn is_kernels(machine: &mut dyn Machine, page: Page) -> bool {
    const NAME: &[u8] = b"linux-vdso.so";
    const LONGEST: u64 = 16 * PAGE_SIZE;
    let near = Span { start: Addr(page.addr().0.saturating_sub(LONGEST)), end: page.span().end };
    let Some(region) = machine.regions(near).pop() else { return false };
    let mut head = [0; PAGE_SIZE as usize];
    machine.read(region.span.start, &mut head).is_ok()
        && head.starts_with(b"\x7fELF")
        && head.windows(NAME.len()).any(|it| it == NAME)
}
