//! Visits to hot lines. A thread sends its registers to the line's keeper, where its next few
//! instructions are interpreted, for as long as they touch nothing else.
//!
//! To the protocol that is only a borrower on the keeper's node: a *proxy*. It holds on to a line that is
//! visited often, so guesses at that are refused, and the threads that made them come to visit too.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use antidote::Mutex;
use tessellate_interpreter::{Code, Exact, Refused};
use tessellate_lines::{Borrower, Bytes, Copies, LINE_SIZE, Line, Post, Progress, Record};
use tessellate_policy::tables::MISSES_PER_LIST;
use tessellate_sys::per_core::PerCore;
use tessellate_types::{Access, Addr, Extent, LONGEST_INSTRUCTION, Prot, Registers, Span};

use super::{LentLines, Outbox, is_lendable};
use crate::memory::Memory;
use crate::messages::LineVisit;

/// The numbers of proxies begin here, and those of threads end.
pub const FIRST_PROXY: u16 = 1 << 15;
const PROXIES: u16 = 256;
/// Enough to try a compare-and-swap again.
const MOST_STEPS: u32 = 64;
/// A visitor goes home after so many without its line.
const QUIET_STEPS: u32 = 16;

#[derive(Default)]
pub struct Proxies {
    /// A line's hash picks one. They are made for the first visit.
    all: OnceLock<Vec<Mutex<Proxy>>>,
    code: PerCore<Mutex<Option<Code>>>,
    visits_served: AtomicUsize,
}

struct Proxy {
    borrower: Borrower,
    copy: OneCopy,
    visits: VecDeque<Box<LineVisit>>,
    /// The borrower has been told what the first of them needs.
    has_need: bool,
    /// Its last line, and how many visits the node had served by then.
    last: (Line, usize),
}

struct OneCopy(Option<(Line, Bytes)>);

/// All the memory that a visitor has.
struct Bench<'a> {
    memory: &'a Memory,
    code: Span,
    line: Line,
    bytes: &'a mut Bytes,
    was_used: bool,
}

impl Proxies {
    pub fn on_visit(&self, lines: &LentLines, visit: Box<LineVisit>, out: &mut Outbox) {
        let new = |number| {
            let borrower = Borrower::new(FIRST_PROXY + number, lines.parts.link.plan.nodes);
            Mutex::new(Proxy {
                borrower,
                copy: OneCopy(None),
                visits: [].into(),
                has_need: false,
                last: (Line(0), 0),
            })
        };
        let all = self.all.get_or_init(|| (0..PROXIES).map(new).collect());
        let mut proxy = all[(Extent(visit.line.0).hash() >> 32) as usize % all.len()].lock();
        proxy.visits.push_back(visit);
        proxy.serve(lines, out);
    }

    /// All of `records` are for one proxy.
    pub fn receive(&self, lines: &LentLines, records: &[Record], out: &mut Outbox) {
        let all = self.all.get().expect("a proxy has asked");
        let proxy = &mut *all[usize::from(records[0].borrower - FIRST_PROXY)].lock();
        records.iter().for_each(|it| proxy.borrower.receive(it, &mut proxy.copy, &mut out.post));
        proxy.serve(lines, out);
    }

    pub fn revoke(&self, span: Span, post: &mut Post) {
        for mut proxy in self.all.get().into_iter().flatten().map(Mutex::lock) {
            let Proxy { borrower, copy, .. } = &mut *proxy;
            borrower.revoke(span, copy, post);
        }
    }

    /// Returns the visitor's registers, unless it could not use the line at all.
    fn run(&self, memory: &Memory, visit: &LineVisit, bytes: &mut Bytes) -> Option<Registers> {
        let region = memory.cached_mappings.region(Addr(visit.registers.rip))?;
        (region.mapping.prot == Prot(Prot::READ.0 | Prot::EXEC.0)).then_some(())?;
        let mut code = self.code.here().lock();
        if code.as_ref().is_none_or(Code::is_full) {
            *code = Code::new().ok();
        }
        let (code, mut cpu) = (code.as_mut()?, Exact::without_vectors(&visit.registers));
        let mut bench =
            Bench { memory, code: region.span, line: visit.line, bytes, was_used: false };
        let (mut after_last_use, mut quiet) = (None, 0);
        for _ in 0..MOST_STEPS {
            if quiet == QUIET_STEPS || cpu.step(code, &mut bench).is_err() {
                break;
            }
            quiet += 1;
            if std::mem::take(&mut bench.was_used) {
                (after_last_use, quiet) = (Some(cpu.cpu().registers()), 0);
            }
        }
        after_last_use
    }
}

impl Proxy {
    fn serve(&mut self, lines: &LentLines, out: &mut Outbox) {
        let (Proxy { borrower, copy, visits, has_need, last }, memory) = (self, lines.parts.memory);
        while let Some(line) = visits.front().map(|visit| visit.line) {
            if !std::mem::replace(has_need, true) {
                // With any that is still to come, for a visit that was turned away.
                let others = [Addr::NULL..line.addr(), line.addr() + LINE_SIZE..Addr(1 << 63)];
                for Range { start, end } in others {
                    borrower.revoke(Span { start, end }, copy, &mut out.post);
                }
                borrower.need([line; 2], Access::Write);
            }
            let progress = match memory.cached_mappings.region(line.addr()).is_some_and(is_lendable)
            {
                true => borrower.advance(copy, &mut out.post),
                false => Progress::Refused,
            };
            if progress == Progress::Waiting {
                return;
            }
            let may_run = progress == Progress::Pinned && lines.lease.is_valid();
            let mut is_hot = false;
            while let Some(visit) = visits.pop_front_if(|visit| visit.line == line) {
                let served = lines.proxies.visits_served.fetch_add(1, Relaxed);
                // A node serves about this many while one loan lasts, so a guess would lose the line.
                is_hot =
                    last.0 == line && served - last.1 <= MISSES_PER_LIST * lines.accounts.count();
                *last = (line, served);
                let bytes = copy.0.as_mut().filter(|_| may_run);
                let registers = bytes.and_then(|(_, it)| lines.proxies.run(memory, &visit, it));
                out.homecomings.push((visit.asker, registers));
            }
            borrower.unpin(copy, &mut out.post);
            if !is_hot {
                borrower.release(line, copy, &mut out.post);
            }
            *has_need = false;
        }
    }
}

impl Copies for OneCopy {
    fn put(&mut self, line: Line, _: Access, bytes: &Bytes) {
        assert!(self.0.replace((line, *bytes)).is_none(), "a proxy has two lines");
    }

    fn take(&mut self, line: Line) -> Bytes {
        self.0.take().filter(|it| it.0 == line).expect("the proxy has the line").1
    }
}

impl Bench<'_> {
    fn at(&mut self, addr: Addr, len: usize) -> Result<&mut [u8], Refused> {
        let rest = self.bytes.get_mut(addr.0.wrapping_sub(self.line.addr().0) as usize..);
        rest.and_then(|it| it.get_mut(..len)).inspect(|_| self.was_used = true).ok_or(Refused)
    }
}

impl tessellate_interpreter::Memory for Bench<'_> {
    fn fetch(&mut self, addr: Addr, into: &mut [u8; LONGEST_INSTRUCTION]) -> usize {
        let len = if self.code.contains(addr) {
            into.len().min((self.code.end - addr) as usize)
        } else {
            0
        };
        self.memory.window.try_read(addr, &mut into[..len]).map_or_else(|it| it.done, |()| len)
    }

    fn load(&mut self, addr: Addr, into: &mut [u8], _: Access) -> Result<(), Refused> {
        self.at(addr, into.len()).map(|bytes| into.copy_from_slice(bytes))
    }

    fn store(&mut self, addr: Addr, bytes: &[u8], mask: u64) -> Result<(), Refused> {
        let pairs = self.at(addr, bytes.len())?.iter_mut().zip(bytes).enumerate();
        pairs.filter(|(index, _)| mask >> index & 1 == 1).for_each(|(_, (to, from))| *to = *from);
        Ok(())
    }

    /// Nobody else can have changed the bytes.
    fn compare_exchange(&mut self, addr: Addr, _: &[u8], new: &[u8]) -> Result<bool, Refused> {
        self.store(addr, new, u64::MAX).map(|()| true)
    }

    fn fence(&mut self) {}
}
