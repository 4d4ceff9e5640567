//! What the Linux personality needs from whatever runs it.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_allocator::Advice;
use tessellate_types::{
    Addr, Exception, Extent, JobTime, Mapping, Marks, NodeId, Prot, Region, Span, Usage,
    VectorState, WINDOW,
};

use crate::calls::{Call, Caller, Layout, Located, Reply};
use crate::{Cluster, Errno, Thread};

/// A wait was given up with no effect, because the thread is wanted: for a signal, a migration or
/// a stop. Unless a signal handler runs, the guest must not be able to tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interrupted;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitEnd {
    Woken,
    TimedOut,
    Interrupted,
}

/// Where a new mapping goes.
#[derive(Clone, Copy, Debug)]
pub enum Place {
    Anywhere,
    /// Exactly here; `EEXIST` if anything is in the way.
    Vacant(Addr),
    /// Exactly here, replacing what was there.
    Over(Addr),
}

/// The job, as seen from one stopped guest thread.
///
/// For a thread of a separate child, memory and futexes are the child's.
///
/// Only the methods that say so can be interrupted; the rest finish without the guest's help.
pub trait Machine {
    fn cluster(&self) -> &Cluster;

    /// A number below `cluster().cpus`, for `getcpu`.
    fn current_cpu(&self) -> u32;

    /// Whether a real core of this node has a number that no core of the job has.
    fn has_unknown_core(&self) -> bool {
        false
    }

    /// Where the thread is for now. Only a hint for our allocator: the guest sees one machine.
    fn current_node(&self) -> NodeId {
        NodeId(0)
    }

    /// How much of the guest's memory that node may hold. This too is for our allocator.
    fn node_memory_bytes(&self) -> u64 {
        self.cluster().memory_bytes
    }

    /// What all nodes may hold, or could when the job began if that was more.
    fn most_memory_bytes(&self) -> u64 {
        self.cluster().memory_bytes
    }

    /// Tells the user something, on the launcher's standard error, once for each distinct text.
    fn warn(&mut self, text: &str);

    /// Stops the whole job as Tessellate's own failure.
    fn halt(&mut self, reason: &str) -> !;

    /// This thread has taken a signal that ends the job's own process.
    fn note_crash(&mut self, _: &Thread, _signal: i32, _fault: Option<Exception>) {}

    /// Part of what the origin has located, if this node sees the same file.
    fn read_located(&mut self, _: &Located, _range: Range<u64>) -> Option<Vec<u8>> {
        None
    }

    // Guest memory. Pages are fetched as needed. An access that the guest could not make gives
    // `EFAULT`, and may have been done in part.

    fn read(&mut self, from: Addr, into: &mut [u8]) -> Result<(), Errno>;
    /// Only a hint. They need not be mapped.
    fn expect_reads(&mut self, _spans: &[Span]) {}
    fn write(&mut self, to: Addr, bytes: &[u8]) -> Result<(), Errno>;
    /// Atomic. Returns the value that it found.
    fn compare_exchange(&mut self, word: Addr, expected: u32, new: u32) -> Result<u32, Errno>;

    // Mappings. Spans and lengths are whole pages.

    /// Whether the span is in the window, or among the addresses that an adopted process had above it.
    fn can_map(&self, span: Span) -> bool {
        WINDOW.covers(span)
    }
    /// The new pages hold what `mapping.backing` says, fetched when they are first touched.
    fn map(&mut self, place: Place, len: u64, mapping: Mapping) -> Result<Addr, Errno>;
    fn unmap(&mut self, span: Span);
    /// `ENOMEM` if part of the span is not mapped.
    fn protect(&mut self, span: Span, prot: Prot) -> Result<(), Errno>;
    /// What is mapped there loses some marks, and then gains others.
    fn mark(&mut self, span: Span, lost: Marks, gained: Marks);
    /// False if no process has set any [`MemoryTerms`](crate::calls::MemoryTerms). It asks nobody.
    fn may_have_terms(&mut self) -> bool {
        true
    }
    /// The caller has just set some, by which all nodes must go from now on.
    fn announce_terms(&mut self) {}
    /// Returns the pages to their backing's content, as `MADV_DONTNEED` does.
    fn discard(&mut self, span: Span);
    /// What our allocator says of whole pages of its heaps.
    fn advise_heap(&mut self, advice: Advice, spans: &[Span]) {
        spans.iter().filter(|_| advice == Advice::Discard).for_each(|&span| self.discard(span));
    }
    /// As [`Machine::discard`], for those pages of a private mapping of a file that are known to hold no stores.
    fn discard_unchanged(&mut self, _span: Span) {}
    /// As [`Machine::discard`], for pages of a private mapping that its file has lost. It may be a child's.
    fn discard_cut_off(&mut self, span: Span) {
        self.discard(span);
    }
    /// Only a hint, which lasts until something else is mapped there.
    fn want_huge_pages(&mut self, _span: Span, _are_wanted: bool) {}
    /// The mapped parts of `span`, in ascending order.
    fn regions(&mut self, span: Span) -> Vec<Region>;
    /// Copies between two mappings with the same backing, skipping pages that were never touched.
    /// It discards the originals as it goes, so that there need not be room for both.
    /// `from` must be readable and `to` writable.
    fn move_touched(&mut self, from: Span, to: Addr) -> Result<(), Errno>;
    /// The same, but it may end early if the thread is wanted. Returns how much of `from` has moved, which is never nothing.
    fn move_until_wanted(&mut self, from: Span, to: Addr) -> Result<u64, Errno> {
        self.move_touched(from, to).map(|()| from.len())
    }
    /// Small pieces of `span`, which leave out only pages that nobody has touched.
    fn maybe_touched(&mut self, span: Span) -> Vec<Span> {
        Extent::covering(span).map(|extent| extent.span().intersect(span)).collect()
    }
    /// The content of such a piece, less some or all of the pages that nobody has touched.
    fn read_touched(&mut self, piece: Span) -> Result<Vec<(Addr, Vec<u8>)>, Errno> {
        let mut bytes = vec![0; piece.len() as usize];
        self.read(piece.start, &mut bytes).map(|()| vec![(piece.start, bytes)])
    }
    /// From the start of the `brk` heap to the break. Only remembered: it maps nothing.
    fn heap(&mut self) -> Span;
    fn set_heap(&mut self, heap: Span);

    // Futexes. Words are aligned. Private and shared futexes are the same thing.

    /// `EAGAIN` if the word is not `expected`. Can be interrupted.
    fn futex_wait(
        &mut self,
        word: Addr,
        expected: u32,
        bitset: u32,
        deadline: Option<JobTime>,
    ) -> Result<WaitEnd, Errno>;
    /// The same, for a caller that touches no memory afterwards. It keeps its place in the queue while
    /// another thread stops the others.
    fn futex_sleep(
        &mut self,
        word: Addr,
        expected: u32,
        bitset: u32,
        deadline: Option<JobTime>,
    ) -> Result<WaitEnd, Errno> {
        self.futex_wait(word, expected, bitset, deadline)
    }
    /// In one step: gives `step` the second word, and is told its new value and how many waiters of
    /// each to wake. Returns how many it woke.
    fn futex_wake_op(&mut self, words: [Addr; 2], step: &WakeStep) -> Result<u32, Errno> {
        wake_op_in_steps(self, words, step)
    }
    /// Returns how many were woken.
    fn futex_wake(&mut self, word: Addr, count: u32, bitset: u32) -> u32;
    /// Wakes up to `wake` waiters of `from` and moves up to `requeue` more to `to`, atomically.
    /// Returns the sum, or `EAGAIN` if `from` does not hold `expected`.
    fn futex_requeue(
        &mut self,
        from: Addr,
        expected: Option<u32>,
        to: Addr,
        wake: u32,
        requeue: u32,
    ) -> Result<u32, Errno>;

    // Time.

    fn now(&self) -> JobTime;
    /// The program is getting memory from which it may run code that is in no file of its own.
    fn may_generate_code(&mut self) {}
    /// A library that reads the wall clocks as their system calls do, on any node.
    fn vdso(&self) -> Option<&'static [u8]> {
        None
    }
    /// Can be interrupted. `None` sleeps until it is.
    fn sleep_until(&mut self, deadline: Option<JobTime>) -> Result<(), Interrupted>;
    fn yield_now(&mut self);
    /// This thread's, on all the nodes where it has run.
    fn thread_cpu_time(&self) -> Duration;
    /// What this thread has used for the forked child that it is playing, if any.
    fn played_cpu_time(&self) -> Option<Duration> {
        None
    }
    /// The whole job's. Asks every node.
    fn usage(&mut self) -> Usage;
    /// The same, but cheap to call often, since it may lag. Its CPU time never goes back.
    fn recent_usage(&mut self) -> Usage {
        self.usage()
    }

    // Threads.

    fn vector_state(&self) -> VectorState;
    /// `EINVAL`, with nothing changed, if the CPU would refuse to load it.
    fn set_vector_state(&mut self, state: &VectorState) -> Result<(), Errno>;
    /// Starts the process's `ordinal`-th new thread, counted from one, on some node.
    fn spawn(&mut self, thread: Thread, vector_state: VectorState, ordinal: u64);
    /// Whether the origin has poked this thread since the last call. A poke says that a signal
    /// may be pending, and interrupts every wait until it is taken.
    fn take_poke(&mut self) -> bool;
    /// Pokes this thread once it has run its own code for a while, or makes a call. False if it cannot.
    fn poke_later(&mut self) -> bool {
        false
    }

    /// Stops the process's other threads, for a change that they must not see half made.
    /// The caller must not have a turn. Can be interrupted.
    fn stop_others(&mut self) -> Result<(), Interrupted> {
        Ok(())
    }
    fn resume_others(&mut self) {}

    /// Stops every other thread, and from now on records this thread's stores to private memory
    /// so that they can be undone. That lets it stand in for a forked child.
    /// Can be interrupted.
    fn begin_fork(&mut self) -> Result<(), Interrupted>;
    /// Undoes the stores, gives these regions their protections back, and lets the other threads go on.
    fn end_fork(&mut self, reprotected: &[Region]);
    /// Copies private memory for a child, except `left_out`. Whatever is shared stays so. In the
    /// job's own process, only between `begin_fork` and `end_fork`.
    fn snapshot(&mut self, left_out: &[Span]) -> Layout;
    /// Frees a separate child's memory, once its threads have ended.
    fn end_child(&mut self) {}
    /// Where the job's own memory has this byte of a shared mapping.
    fn address_in_job(&mut self, addr: Addr) -> Addr {
        addr
    }
    /// The same machine, but with the job's own memory, in which that of all children is kept.
    fn job(&mut self) -> &mut dyn Machine;

    // The origin.

    /// Waits for the reply, whatever happens meanwhile. For calls that cannot block for long.
    fn call(&mut self, caller: Caller, call: Call) -> Reply;
    /// If the thread is wanted meanwhile, asks the origin to cancel the call, and waits to hear
    /// whether it took effect. So it happens exactly once, or not at all.
    fn call_blocking(&mut self, caller: Caller, call: Call) -> Result<Reply, Interrupted>;
}

/// See [`Machine::futex_wake_op`].
pub type WakeStep<'a> = dyn Fn(u32) -> (u32, [u32; 2]) + 'a;

/// For words whose queues a machine cannot hold still, as those of another process.
pub fn wake_op_in_steps(
    machine: &mut (impl Machine + ?Sized),
    words: [Addr; 2],
    step: &WakeStep,
) -> Result<u32, Errno> {
    let mut seen = machine.compare_exchange(words[1], 0, 0)?;
    while let found = machine.compare_exchange(words[1], seen, step(seen).0)?
        && found != seen
    {
        seen = found;
    }
    let wakes = words.into_iter().zip(step(seen).1).filter(|it| it.1 > 0);
    Ok(wakes.map(|(word, count)| machine.futex_wake(word, count, u32::MAX)).sum())
}
