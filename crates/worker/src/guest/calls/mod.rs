//! The job, as the Linux personality sees it from this thread.

mod copy;
pub mod fork;
mod futex;
mod mappings;
mod origin;

use std::time::Duration;

use tessellate_figures::Doing;
use tessellate_linux::calls::{Call, Caller, Reply};
use tessellate_linux::{Cluster, Errno, Interrupted, Machine, Place, Thread, WaitEnd};
use tessellate_protocol::futex::Requeue;
use tessellate_protocol::mapping::{self, COMMONS, Request};
use tessellate_types::{Addr, JobTime, Mapping, Prot, Region, Span, Usage, VectorState};
use tessellate_wire::{Consistency, ThreadImage};

use super::{Guest, Patience};
use crate::mailbox::unpack;
use crate::network::peer::{Peer, PeerReply};
use crate::network::query::Question;

impl Machine for Guest {
    fn cluster(&self) -> &Cluster {
        &self.node.plan.cluster
    }

    fn current_cpu(&self) -> u32 {
        let core = match self.node.plan.consistency {
            Consistency::Native => self.tid().0 as u32 % self.node.cores.len() as u32,
            Consistency::Sequential => 0,
        };
        (self.node.plan.first_cpu + core).min(self.cluster().cpus - 1)
    }

    fn warn(&mut self, text: &str) {
        self.node.warn(text);
    }

    fn halt(&mut self, reason: &str) -> ! {
        self.node.fail(reason.into())
    }

    fn read(&mut self, from: Addr, into: &mut [u8]) -> Result<(), Errno> {
        self.copy_in(from, into)
    }

    fn write(&mut self, to: Addr, bytes: &[u8]) -> Result<(), Errno> {
        self.copy_to(to, bytes)
    }

    fn compare_exchange(&mut self, word: Addr, expected: u32, new: u32) -> Result<u32, Errno> {
        self.access(Span::at(word, 4), |window| {
            window.try_compare_exchange_u32(word, expected, new)
        })
    }

    fn map(&mut self, place: Place, len: u64, mapping: Mapping) -> Result<Addr, Errno> {
        self.map_region(place, len, mapping)
    }

    fn unmap(&mut self, span: Span) {
        self.replace(span, None);
    }

    fn protect(&mut self, span: Span, prot: Prot) -> Result<(), Errno> {
        self.protect_regions(span, prot)?;
        self.foresee_growth(span, prot);
        Ok(())
    }

    fn discard(&mut self, span: Span) {
        self.discard_exposed(span);
    }

    fn regions(&mut self, span: Span) -> Vec<Region> {
        self.list_regions(span)
    }

    fn move_touched(&mut self, from: Span, to: Addr) -> Result<(), Errno> {
        self.move_touched_pages(from, to)
    }

    fn heap(&mut self) -> Span {
        unpack!(self.ask(COMMONS, Request::Heap), mapping::Reply::Spans(spans) => spans[0])
    }

    fn set_heap(&mut self, heap: Span) {
        self.ask(COMMONS, Request::SetHeap(heap));
    }

    fn futex_wait(
        &mut self,
        word: Addr,
        expected: u32,
        bitset: u32,
        deadline: Option<JobTime>,
    ) -> Result<WaitEnd, Errno> {
        self.wait_on(word, expected, bitset, deadline)
    }

    fn futex_wake(&mut self, word: Addr, count: u32, bitset: u32) -> u32 {
        self.wake(word, count, bitset)
    }

    fn futex_requeue(
        &mut self,
        from: Addr,
        expected: Option<u32>,
        to: Addr,
        wake: u32,
        requeue: u32,
    ) -> Result<u32, Errno> {
        self.requeue(Requeue { from, expected, wake, limit: requeue }, to)
    }

    fn now(&self) -> JobTime {
        self.node.now()
    }

    fn padding_code(&self) -> &'static [u8] {
        tessellate_sys::padding::code()
    }

    fn call_entrance(&self) -> Option<Addr> {
        self.node.plan.shortcuts.direct_calls.then_some(tessellate_sys::vdso::CALL_ENTRANCE)
    }

    fn vdso(&self) -> Option<&'static [u8]> {
        self.node.plan.shortcuts.vdso.then(tessellate_sys::vdso::image)
    }

    fn sleep_until(&mut self, deadline: Option<JobTime>) -> Result<(), Interrupted> {
        let _shown = self.attention.show(Doing::Sleep, Addr::NULL);
        self.sleep(Patience::UntilWanted, deadline)
    }

    fn yield_now(&mut self) {
        std::thread::yield_now();
    }

    fn thread_cpu_time(&self) -> Duration {
        self.cpu_time_elsewhere + self.attention.cpu_time()
    }

    fn usage(&mut self) -> Usage {
        unpack!(self.query(Question::Usage, self.node.all().collect()), PeerReply::Usage(sum) => sum)
    }

    fn vector_state(&self) -> VectorState {
        self.vcpu.vector_state()
    }

    fn set_vector_state(&mut self, state: &VectorState) -> Result<(), Errno> {
        self.vcpu.set_vector_state(state).or(Err(Errno::EINVAL))
    }

    fn spawn(&mut self, thread: Thread, vector_state: VectorState, ordinal: u64) {
        let image = ThreadImage {
            thread,
            vector_state,
            cpu_time: Duration::ZERO,
            moves: 0,
            placed_by_hand: false,
        };
        let to = self.node.place(ordinal);
        let announced = self.announced.take().filter(|&(tid, _)| tid == image.thread.tid);
        if let Some((tid, missed_pokes)) = announced.filter(|_| to == self.node.id) {
            self.node.threads.note_announced(tid, missed_pokes);
        }
        self.node.threads.note_sent(to);
        self.node.tell(to, Peer::Thread(Box::new(image)));
    }

    fn take_poke(&mut self) -> bool {
        self.attention.take_poke()
    }

    fn begin_fork(&mut self) -> Result<(), Interrupted> {
        self.become_child()
    }

    fn end_fork(&mut self) {
        self.become_parent();
    }

    fn call(&mut self, caller: Caller, call: Call) -> Reply {
        // Only an origin that has retired interrupts a call unasked. This worker is about to be ended.
        self.call_origin(caller, call, Patience::UntilDone).unwrap_or_else(|Interrupted| {
            loop {
                self.mailbox.doze(None);
            }
        })
    }

    fn call_blocking(&mut self, caller: Caller, call: Call) -> Result<Reply, Interrupted> {
        self.call_origin(caller, call, Patience::UntilWanted)
    }
}
