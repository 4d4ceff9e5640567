//! Finding out what a section will need, before its lock is taken.
//!
//! The thread is interpreted as if every lock were free and every write to a file succeeded. Its stores go
//! nowhere, and what it loads may be torn or stale, so the only effect is that its [`Stage`] fetches bytes.

use std::io;

use rustc_hash::FxHashMap;
use tessellate_interpreter::{Exact, Memory, Refused, Stop};
use tessellate_policy::contention::marks_waiters;
use tessellate_policy::sections::OWNER_OFFSET;
use tessellate_sys::vdso;
use tessellate_types::{
    Access, Addr, JobTime, LONGEST_INSTRUCTION, Registers, Span, Tid, USER_SPACE, VectorState,
};

use crate::locks::{is_exchange, is_zero};
use crate::text::Text;

/// About a millisecond.
const MOST_STEPS: u32 = 40_000;
/// A thread that takes no lock for so many has gone back to its own work.
const QUIET_STEPS: u32 = 256;
const MOST_BUFFERS: u64 = 8;
const NEARBY_THREADS: u32 = 1 << 16;
const MOST_STORES: usize = 4096;

/// The program's memory. Its methods may wait, and return false to end the rehearsal.
pub trait Stage {
    fn load(&mut self, addr: Addr, into: &mut [u8], access: Access) -> bool;
    /// From one page.
    fn load_code(&mut self, addr: Addr, into: &mut [u8]) -> bool;
    fn now(&mut self) -> JobTime;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lock {
    pub word: Addr,
    pub names_holder: bool,
}

#[derive(Debug, Default)]
pub struct Script {
    /// Those that it takes while it holds no other, in order.
    pub locks: Vec<Lock>,
    /// What it stores to, and writes to files. Those have not been fetched.
    pub needs: Vec<(Span, Access)>,
    /// It was too long, or came to something that cannot be interpreted while it held a lock.
    pub is_unfinished: bool,
}

pub struct Rehearser(Text);

struct Scratch<'a, S> {
    stage: &'a mut S,
    names: (Tid, u64),
    /// For each aligned word that has been stored to: its bytes, and a bit for each that counts.
    stored: FxHashMap<u64, ([u8; 8], u8)>,
    held: Vec<Addr>,
    is_exchange: bool,
    script: Script,
}

impl Rehearser {
    pub fn new() -> io::Result<Rehearser> {
        Text::new().map(Rehearser)
    }

    pub fn is_worn_out(&self) -> bool {
        self.0.code.is_full()
    }

    /// For a thread that is on its way to `lock`.
    pub fn run(
        &mut self,
        stage: &mut impl Stage,
        thread: Tid,
        registers: &Registers,
        lock: Addr,
    ) -> Script {
        let (stored, held, script) = Default::default();
        let names = (thread, registers.fs_base);
        let mut scratch = Scratch { stage, names, stored, held, is_exchange: false, script };
        scratch.overlay(lock, &[0; 4], u64::MAX);
        // A function that takes a lock is called with nothing in them.
        let vectors = VectorState::initial();
        let (mut cpu, mut quiet) = (Exact::new(registers, &vectors), 0);
        self.0.begin_batch();
        let end = (0..MOST_STEPS).find(|_| {
            quiet = if scratch.held.is_empty() { quiet + 1 } else { 0 };
            quiet > QUIET_STEPS || self.step(&mut cpu, &vectors, &mut scratch).is_none()
        });
        Script { is_unfinished: end.is_none() || !scratch.held.is_empty(), ..scratch.script }
    }

    fn step(
        &mut self,
        cpu: &mut Exact,
        vectors: &VectorState,
        scratch: &mut Scratch<impl Stage>,
    ) -> Option<()> {
        if cpu.cpu().rip == vdso::GATE {
            let mut registers = cpu.cpu().registers();
            vdso::finish_reading(&mut registers, &vectors.0, scratch.stage.now().0);
            *cpu = Exact::new(&registers, vectors);
            return Some(());
        }
        let index = self.0.next(cpu, scratch).ok()?;
        scratch.is_exchange = is_exchange(self.0.code[index].padded_bytes());
        match cpu.execute(&self.0.code, index, scratch) {
            Err(Stop::SystemCall) => {
                let before = cpu.cpu().registers();
                let after =
                    Registers { rax: scratch.call(&before)?, rip: before.rip + 2, ..before };
                *cpu = Exact::new(&after, vectors);
                Some(())
            }
            outcome => outcome.ok(),
        }
    }
}

impl<S: Stage> Scratch<'_, S> {
    fn call(&mut self, &Registers { rax, rsi, rdx, .. }: &Registers) -> Option<u64> {
        match rax as i64 {
            libc::SYS_futex if rsi as i32 & libc::FUTEX_CMD_MASK == libc::FUTEX_WAKE => Some(0),
            libc::SYS_write | libc::SYS_pwrite64 => self.write(rsi, rdx),
            libc::SYS_writev if rdx <= MOST_BUFFERS => (0..rdx).try_fold(0, |sum, index| {
                let mut buffer = [[0; 8]; 2];
                let at = Addr(rsi.checked_add(16 * index)?);
                self.load(at, buffer.as_flattened_mut(), Access::Read).ok()?;
                let [start, len] = buffer.map(u64::from_le_bytes);
                Some(sum + self.write(start, len)?)
            }),
            _ => None,
        }
    }

    fn write(&mut self, start: u64, len: u64) -> Option<u64> {
        self.need(span_at(Addr(start), len).ok()?, Access::Read).ok().map(|()| len)
    }

    fn need(&mut self, span: Span, access: Access) -> Result<(), Refused> {
        const RECENT: usize = 8;
        if span.is_empty() {
            return Ok(());
        }
        let needs = &mut self.script.needs;
        let adjoins = |it: &&mut (Span, Access)| {
            it.1 == access && it.0.start <= span.end && span.start <= it.0.end
        };
        match needs.iter_mut().rev().take(RECENT).find(adjoins) {
            Some((it, _)) => {
                *it = Span { start: it.start.min(span.start), end: it.end.max(span.end) }
            }
            None => needs.push((span, access)),
        }
        if needs.len() < MOST_STORES { Ok(()) } else { Err(Refused) }
    }

    /// glibc's locks count how often they are held, and its mutexes are checked for a holder once they are taken.
    fn is_of_real_holder(&self, addr: Addr, bytes: &[u8]) -> bool {
        let offset = self.held.last().map(|lock| addr.0.wrapping_sub(lock.0));
        match (offset, bytes.try_into().map(i32::from_le_bytes)) {
            (Some(4), Ok(count)) => count == 1,
            (Some(OWNER_OFFSET), Ok(thread)) => thread.abs_diff(self.names.0.0) < NEARBY_THREADS,
            _ => false,
        }
    }

    fn overlay(&mut self, addr: Addr, bytes: &[u8], mask: u64) {
        for (word, chosen) in words(addr, bytes.len()) {
            let (stored, present) = self.stored.entry(word).or_default();
            for index in chosen.filter(|index| mask >> index & 1 == 1) {
                let place = (addr.0 as usize + index) % 8;
                (stored[place], *present) = (bytes[index], *present | 1 << place);
            }
        }
    }

    /// Returns whether that was all of them.
    fn patch(&self, addr: Addr, into: &mut [u8]) -> bool {
        let mut patched = 0;
        for (word, chosen) in words(addr, into.len()) {
            let Some((stored, present)) = self.stored.get(&word) else { continue };
            for (index, place) in chosen.map(|it| (it, (addr.0 as usize + it) % 8)) {
                if present >> place & 1 == 1 {
                    (into[index], patched) = (stored[place], patched + 1);
                }
            }
        }
        patched == into.len()
    }
}

/// Each aligned word that some bytes lie in, with the indices of those that do.
fn words(addr: Addr, len: usize) -> impl Iterator<Item = (u64, std::ops::Range<usize>)> {
    let range = move |word: u64| {
        (word * 8).saturating_sub(addr.0) as usize..len.min((word * 8 + 8 - addr.0) as usize)
    };
    (addr.0 / 8..(addr.0 + len as u64).div_ceil(8)).map(move |word| (word, range(word)))
}

fn span_at(start: Addr, len: u64) -> Result<Span, Refused> {
    const LONGEST: u64 = 16 << 20;
    let is_valid = USER_SPACE.contains(start) && len <= LONGEST.min(USER_SPACE.end - start);
    is_valid.then(|| Span::at(start, len)).ok_or(Refused)
}

/// A table's slot is claimed with a key or a pointer.
fn looks_locked(bytes: &[u8]) -> bool {
    let value = bytes.try_into().map(u32::from_le_bytes);
    bytes == [1] || value.is_ok_and(|it| it == 1 || marks_waiters(it))
}

impl<S: Stage> Memory for Scratch<'_, S> {
    fn fetch(&mut self, addr: Addr, into: &mut [u8; LONGEST_INSTRUCTION]) -> usize {
        let first = LONGEST_INSTRUCTION.min((addr.page().span().end - addr) as usize);
        let (here, next) = into.split_at_mut(first);
        match self.stage.load_code(addr, here) {
            true if next.is_empty() || self.stage.load_code(addr + first as u64, next) => {
                into.len()
            }
            true => first,
            false => 0,
        }
    }

    fn load(&mut self, addr: Addr, into: &mut [u8], access: Access) -> Result<(), Refused> {
        span_at(addr, into.len() as u64)?;
        if self.patch(addr, into) {
            return Ok(());
        }
        self.stage.load(addr, into, access).then_some(()).ok_or(Refused)?;
        if self.is_exchange && looks_locked(into) || self.is_of_real_holder(addr, into) {
            into.fill(0);
        }
        self.patch(addr, into);
        Ok(())
    }

    fn store(&mut self, addr: Addr, bytes: &[u8], mask: u64) -> Result<(), Refused> {
        self.need(span_at(addr, bytes.len() as u64)?, Access::Write)?;
        self.overlay(addr, bytes, mask);
        self.held.retain(|&lock| lock != addr || !is_zero(bytes));
        if let Some(lock) = self.script.locks.last_mut().filter(|it| it.word + OWNER_OFFSET == addr)
        {
            lock.names_holder |=
                bytes == self.names.0.0.to_le_bytes() || bytes == self.names.1.to_le_bytes();
        }
        Ok(())
    }

    fn compare_exchange(&mut self, addr: Addr, old: &[u8], new: &[u8]) -> Result<bool, Refused> {
        self.store(addr, new, u64::MAX)?;
        if self.is_exchange && is_zero(old) && looks_locked(new) {
            let lock = Lock { word: addr, names_holder: false };
            self.script.locks.extend(self.held.is_empty().then_some(lock));
            self.held.push(addr);
        }
        Ok(true)
    }

    fn fence(&mut self) {}
}
