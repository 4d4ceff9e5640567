//! The job, as a thread of a separate child sees it: only its memory and its CPU time differ.

use std::ops::Range;
use std::time::Duration;

use tessellate_linux::calls::{Call, Caller, Layout, Located, Reply};
use tessellate_linux::{Cluster, Errno, Interrupted, Machine, Place, Thread, WaitEnd};
use tessellate_types::{
    Access, Addr, JobTime, Mapping, Marks, Prot, Region, Span, USER_SPACE, Usage, VectorState,
};

use super::space::Space;
use super::{Child, snapshot};
use crate::guest::Guest;

pub struct InChild<'a> {
    pub guest: &'a mut Guest,
    pub child: &'a Child,
}

impl InChild<'_> {
    fn with_space<T>(&mut self, work: impl FnOnce(&mut Space, &mut Guest) -> T) -> T {
        self.child.with_space(self.guest, work)
    }

    /// A futex is the word where it is kept. Whoever changes it brings that up to date as it wakes
    /// the waiters, so one that has compared an older value is in the queue by then.
    fn futex(&mut self, word: Addr) -> Result<Addr, Errno> {
        self.with_space(|space, guest| Ok(space.reach(guest, word, 4, Access::Read)?.0))
    }
}

macro_rules! as_in_job {
    ($(fn $name:ident($($mutable:ident)?; $($argument:ident: $type:ty),*) -> $result:ty;)*) => {$(
        fn $name(&$($mutable)? self, $($argument: $type),*) -> $result {
            self.guest.$name($($argument),*)
        }
    )*};
}

impl Machine for InChild<'_> {
    as_in_job! {
        fn cluster(;) -> &Cluster;
        fn current_cpu(;) -> u32;
        fn has_unknown_core(;) -> bool;
        fn can_map(; span: Span) -> bool;
        fn may_have_terms(mut;) -> bool;
        fn announce_terms(mut;) -> ();
        fn warn(mut; text: &str) -> ();
        fn halt(mut; reason: &str) -> !;
        fn read_located(mut; located: &Located, range: Range<u64>) -> Option<Vec<u8>>;
        fn now(;) -> JobTime;
        fn sleep_until(mut; deadline: Option<JobTime>) -> Result<(), Interrupted>;
        fn yield_now(mut;) -> ();
        fn thread_cpu_time(;) -> Duration;
        fn vector_state(;) -> VectorState;
        fn set_vector_state(mut; state: &VectorState) -> Result<(), Errno>;
        fn spawn(mut; thread: Thread, vector_state: VectorState, ordinal: u64) -> ();
        fn take_poke(mut;) -> bool;
        fn job(mut;) -> &mut dyn Machine;
        fn call(mut; caller: Caller, call: Call) -> Reply;
        fn call_blocking(mut; caller: Caller, call: Call) -> Result<Reply, Interrupted>;
    }

    fn read(&mut self, from: Addr, into: &mut [u8]) -> Result<(), Errno> {
        self.with_space(|space, guest| space.read(guest, from, into))
    }

    fn write(&mut self, to: Addr, bytes: &[u8]) -> Result<(), Errno> {
        self.with_space(|space, guest| space.write(guest, to, bytes))
    }

    fn compare_exchange(&mut self, word: Addr, expected: u32, new: u32) -> Result<u32, Errno> {
        self.with_space(|space, guest| {
            let (kept_at, _) = space.reach(guest, word, 4, Access::Write)?;
            guest.compare_exchange(kept_at, expected, new)
        })
    }

    fn map(&mut self, place: Place, len: u64, mapping: Mapping) -> Result<Addr, Errno> {
        self.with_space(|space, guest| space.map(guest, place, len, mapping))
    }

    fn unmap(&mut self, span: Span) {
        self.with_space(|space, guest| space.unmap(guest, span));
    }

    fn protect(&mut self, span: Span, prot: Prot) -> Result<(), Errno> {
        self.with_space(|space, guest| space.protect(guest, span, prot))
    }

    fn mark(&mut self, span: Span, lost: Marks, gained: Marks) {
        self.with_space(|space, _| {
            for mut area in space.areas.within(span) {
                area.region.mapping.marks = area.region.mapping.marks.changed(lost, gained);
                space.areas.insert(area);
            }
        });
    }

    fn address_in_job(&mut self, addr: Addr) -> Addr {
        self.with_space(|space, _| {
            space.areas.at(addr).map_or(Addr::NULL, |it| it.kept_address(addr))
        })
    }

    fn discard(&mut self, span: Span) {
        self.with_space(|space, guest| space.discard(guest, span));
    }

    fn regions(&mut self, span: Span) -> Vec<Region> {
        let areas = self.with_space(|space, _| space.areas.within(span));
        areas.into_iter().map(|area| area.region).collect()
    }

    fn move_touched(&mut self, from: Span, to: Addr) -> Result<(), Errno> {
        self.with_space(|space, guest| space.move_touched(guest, from, to))
    }

    fn maybe_touched(&mut self, span: Span) -> Vec<Span> {
        self.with_space(|space, guest| {
            space.write_back(guest, span);
            let mut pieces = Vec::new();
            for area in space.areas.within(span).into_iter().filter(|area| area.has_room()) {
                let in_child = |it: Span| {
                    Span::at(area.region.span.start + (it.start - area.kept_at), it.len())
                };
                pieces.extend(guest.maybe_touched(area.kept()).into_iter().map(in_child));
            }
            pieces
        })
    }

    fn read_touched(&mut self, piece: Span) -> Result<Vec<(Addr, Vec<u8>)>, Errno> {
        self.with_space(|space, guest| {
            let (kept_at, len) =
                space.reach(guest, piece.start, piece.len() as usize, Access::Read)?;
            let runs = guest.read_touched(Span::at(kept_at, len as u64))?.into_iter();
            Ok(runs.map(|(start, bytes)| (piece.start + (start - kept_at), bytes)).collect())
        })
    }

    fn heap(&mut self) -> Span {
        self.with_space(|space, _| space.heap)
    }

    fn set_heap(&mut self, heap: Span) {
        self.with_space(|space, _| space.heap = heap);
    }

    fn futex_wait(
        &mut self,
        word: Addr,
        expected: u32,
        bitset: u32,
        deadline: Option<JobTime>,
    ) -> Result<WaitEnd, Errno> {
        let word = self.futex(word)?;
        self.guest.futex_wait(word, expected, bitset, deadline)
    }

    fn futex_wake(&mut self, word: Addr, count: u32, bitset: u32) -> u32 {
        self.futex(word).map_or(0, |word| self.guest.futex_wake(word, count, bitset))
    }

    fn futex_requeue(
        &mut self,
        from: Addr,
        expected: Option<u32>,
        to: Addr,
        wake: u32,
        requeue: u32,
    ) -> Result<u32, Errno> {
        let (from, to) = (self.futex(from)?, self.futex(to)?);
        self.guest.futex_requeue(from, expected, to, wake, requeue)
    }

    fn usage(&mut self) -> Usage {
        Usage { cpu: self.with_space(|space, _| space.cpu_time), ..Usage::default() }
    }

    fn stop_others(&mut self) -> Result<(), Interrupted> {
        self.with_space(|space, _| space.pauses += 1);
        Ok(())
    }

    fn resume_others(&mut self) {
        self.with_space(|space, _| space.pauses -= 1);
    }

    fn begin_fork(&mut self) -> Result<(), Interrupted> {
        unreachable!("a separate child's children are separate from the start")
    }

    fn end_fork(&mut self, _: &[Region]) {
        unreachable!("no fork was begun")
    }

    fn snapshot(&mut self, _: &[Span]) -> Layout {
        self.with_space(|space, guest| {
            space.write_back(guest, USER_SPACE);
            snapshot(guest, &space.areas, space.heap)
        })
    }

    fn end_child(&mut self) {
        self.child.end(self.guest);
    }
}
