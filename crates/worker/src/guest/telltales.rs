//! Keeps the instructions that read a core's own counter or number from giving a wrong answer.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU8};

use tessellate_linux::calls::ProcessCall;
use tessellate_linux::{Machine, Thread};
use tessellate_sys::CounterAnswers;
use tessellate_types::Telltales;

use super::{Guest, child};
use crate::messages::{Peer, PeerReply, unpack};

/// What this node knows of the job's code.
#[derive(Default)]
pub struct KnownTelltales {
    found: AtomicU8,
    has_asked: AtomicBool,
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

impl Guest {
    /// The thread has mapped code, which any node may run once its call has returned.
    pub(super) fn on_new_code(&mut self) {
        let found = self.find_telltales();
        if found.0 & !self.services.telltales.get().0 != 0 {
            let asker = self.mailbox.asker();
            self.link.all().for_each(|node| self.link.tell(node, Peer::Telltales(asker, found)));
            self.link.all().for_each(|_| unpack!(self.mailbox.peer_reply(), PeerReply::Ack => ()));
        }
    }

    fn find_telltales(&mut self) -> Telltales {
        child::ask_origin(self, self.tid, ProcessCall::FindTelltales)
    }

    /// Comes before each run of the thread's code.
    pub(super) fn prepare_for_telltales(&mut self, thread: &Thread) {
        let known = &self.services.telltales;
        if !known.has_asked.load(SeqCst) {
            known.add(self.find_telltales());
        }
        let found = known.get();
        let names_core = found.has(Telltales::RDTSCP) || found.has(Telltales::RDPID);
        let confined = names_core.then(|| thread.confined_cpu(self)).flatten();
        if confined.is_some() && found.has(Telltales::RDPID) {
            self.halt(
                "the program pins a thread to cores, and its code has the instruction rdpid, which \
                 would name another core: turn its pinning off, or use a build without rdpid",
            );
        }
        let is_read = found.has(Telltales::RDTSC) || found.has(Telltales::RDTSCP);
        let counter = Some(self.cluster().counter).filter(|it| is_read && it.only_boot.is_none());
        let answers = (counter.is_some() || confined.is_some()).then(|| CounterAnswers {
            counter,
            core: confined.unwrap_or_else(|| self.current_cpu()),
        });
        self.host.vcpu.set_counter_answers(answers);
    }
}
