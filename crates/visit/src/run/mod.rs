//! Interpreting a visitor, and choosing where to stop.

mod sweeping;

use std::{io, mem};

use tessellate_interpreter::{Exact, Stop};
use tessellate_sys::vdso;
use tessellate_types::{Addr, LONGEST_INSTRUCTION, Page, Registers, VectorState};

use crate::bytes::Bytes;
use crate::calls::{Calls, lack};
use crate::lent::Lent;
use crate::locks::{Locks, Takers};
use crate::replay::{Draft, Stretches};
use crate::text::Text;
use crate::{Commit, Host, Obstacle, Patch, Sweep, Terms, Visitor};

/// About 0.3 ms of the host's time.
const MOST_STEPS: u32 = 12_000;
/// For the odd long section. In person it would keep its lock while it mapped what visitors have left.
const MOST_STEPS_INSIDE: u32 = 400_000;
/// A thread that has come to no lock after so many is doing something else.
const MOST_STEPS_TO_LOCK: u32 = 64;
/// A thread has left its section after so many with no lock, and no use of the host's bytes.
const QUIET_STEPS: u32 = 64;
/// A thread that makes so many in one visit is in a tight loop.
const MOST_LOCKED_ACCESSES: u32 = 48;
/// A sweep goes on in another visit after so many.
const MOST_SWEPT_LOCKS: u32 = 128;
/// A section that has been sent back this often may not be one.
const MOST_ATTEMPTS: u32 = 12;
/// Many locks spin for a while, and then sleep. musl's do so a hundred times.
const MOST_PAUSES: u32 = 128;
const PAUSE: [u8; 2] = [0xf3, 0x90];
const SYSCALL_LEN: u64 = 2;

/// Keeps what has been learnt of the program's code.
pub struct Runner {
    text: Text,
    takers: Takers,
    stretches: Stretches,
    /// The last mutex that was found locked, while it stays so.
    blocking: Option<Addr>,
    outer_lock: Option<Addr>,
    /// For a visitor's lent pages.
    room: Vec<Lent>,
}

/// One pass through a visit.
struct Pass<'a, H> {
    text: &'a mut Text,
    cpu: Exact,
    vectors: VectorState,
    bytes: Bytes<'a, H>,
    calls: Calls,
    steps: u32,
    pauses: u32,
    /// How many there had been when it last left a section.
    steps_to_exit: u32,
    /// And after each locked access outside any section, with its word.
    steps_to_locked: Vec<(Option<Addr>, u32)>,
    /// And before it first wrote to a file.
    steps_to_write: Option<u32>,
    /// To the host's bytes, when it last left a section.
    stores_to_exit: usize,
    sweep: Sweep,
    swept: Vec<Page>,
    stretches: &'a mut Stretches,
    draft: Option<Draft>,
    replays: u32,
}

impl Runner {
    pub fn new() -> io::Result<Runner> {
        let (takers, stretches, blocking, outer_lock, room) = Default::default();
        Ok(Runner { text: Text::new()?, takers, stretches, blocking, outer_lock, room })
    }

    /// That of the last visitor's first section, whether or not it committed.
    pub fn outer_lock(&self) -> Option<Addr> {
        self.outer_lock
    }

    /// The program's code may have changed since the last visit.
    pub fn begin_batch(&mut self) {
        self.text.begin_batch();
    }

    pub fn run(
        &mut self,
        host: &mut impl Host,
        visitor: &Visitor,
        terms @ Terms { word, expects_lock, attempts, .. }: Terms,
    ) -> Result<Commit, Obstacle> {
        if self.text.code.is_full() {
            self.stretches = Stretches::default();
            self.text = Text::new().or(Err(Obstacle::Unsuitable))?;
        }
        let mut limit = if terms.may_be_long { MOST_STEPS_INSIDE } else { MOST_STEPS };
        let mut vectors = VectorState(vec![0; VectorState::SIZE]);
        visitor.vectors.apply(&mut vectors.0);
        loop {
            let mut pass = Pass {
                text: &mut self.text,
                cpu: Exact::new(&visitor.registers, &vectors),
                vectors: vectors.clone(),
                bytes: Bytes::new(
                    host,
                    Locks::new(&mut self.takers, (terms.thread, visitor.registers.fs_base)),
                    Lent::unpack(visitor, &mut self.room),
                    word,
                ),
                calls: Calls::new(terms.may_sleep),
                steps: 0,
                pauses: 0,
                steps_to_exit: 0,
                steps_to_locked: Vec::new(),
                steps_to_write: None,
                stores_to_exit: 0,
                sweep: terms.sweep,
                swept: Vec::new(),
                stretches: &mut self.stretches,
                draft: None,
                replays: 0,
            };
            pass.bytes.is_approaching = expects_lock;
            let holder = self.blocking.and_then(|mutex| pass.bytes.holder_of(mutex));
            self.blocking = self.blocking.filter(|_| holder.is_some());
            if let Some(mutex) = self.blocking.filter(|_| holder == Some(terms.thread)) {
                pass.bytes.locks.on_arrival_with(mutex);
            }
            let stop = pass.run(limit, terms).err();
            // At home it would spin on, with a copy of the lock that every exchange had to take away.
            let awaited = pass.bytes.locks.awaited(word).filter(|_| pass.has_only_spun());
            let mut obstacle = pass.objection(stop).or(awaited.map(|_| Obstacle::Unsuitable));
            self.outer_lock = pass.bytes.locks.outer.or(awaited);
            if obstacle.is_none() {
                obstacle = pass.calls.commit(pass.bytes.host).err();
            }
            let Some(obstacle) = obstacle else { return Ok(pass.into_commit(&vectors, stop)) };
            pass.bytes.undo();
            let (locks, mut done) = (&mut pass.bytes.locks, pass.steps_to_exit);
            match obstacle {
                Obstacle::Locked(mutex) => {
                    locks.on_blocked();
                    self.blocking = Some(mutex);
                    // The holder may be waiting for those, as one that signals a condition variable does.
                    let earlier = pass.steps_to_locked.iter().take_while(|it| it.0 != Some(mutex));
                    done = earlier.fold(done, |done, it| done.max(it.1));
                }
                Obstacle::LacksCode(_) | Obstacle::FileBusy => return Err(obstacle),
                // The thread must write the file from home.
                Obstacle::Unsuitable if pass.steps_to_write.is_some() => {
                    limit = pass.steps_to_write.unwrap_or(0);
                    continue;
                }
                _ if attempts >= MOST_ATTEMPTS && locks.is_inside && locks.doubt() => continue,
                _ => {}
            }
            // The sections before this one can still commit.
            if !(1..limit).contains(&done) {
                return Err(obstacle);
            }
            limit = done;
        }
    }
}

impl<H: Host> Pass<'_, H> {
    fn run(&mut self, limit: u32, Terms { word, may_sleep, .. }: Terms) -> Result<(), Obstacle> {
        let mut quiet = 0;
        while self.bytes.locks.is_inside
            || quiet < QUIET_STEPS && self.steps < MOST_STEPS && !self.is_dense()
        {
            if self.steps == limit || self.steps == MOST_STEPS && self.bytes.locks.doubt() {
                return Err(Obstacle::Unsuitable);
            }
            let Locks { is_inside: was_inside, locked_accesses, .. } = self.bytes.locks;
            self.step()?;
            self.steps += 1;
            self.bytes.is_approaching &= self.steps < MOST_STEPS_TO_LOCK;
            quiet = if mem::take(&mut self.bytes.is_of_use) { 0 } else { quiet + 1 };
            if was_inside && !self.bytes.locks.is_inside {
                self.on_exit();
            } else if self.bytes.locks.locked_accesses > locked_accesses
                && !self.bytes.locks.is_inside
            {
                self.steps_to_locked.push((self.bytes.locks.last, self.steps));
            }
            // A spin may end by itself, so it must not be undone for ever.
            if self.pauses == MOST_PAUSES && !may_sleep {
                return Err(Obstacle::Locked(self.bytes.locks.last.take().unwrap_or(word)));
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn step(&mut self) -> Result<(), Obstacle> {
        let rip = self.cpu.cpu().rip;
        if rip == vdso::GATE {
            self.drop_draft();
            let (mut registers, now) = (self.save(), self.bytes.host.now());
            vdso::finish_reading(&mut registers, &self.vectors.0, now.0);
            self.cpu = Exact::new(&registers, &self.vectors);
            return Ok(());
        }
        let outcome = match self.text.next(&self.cpu, &mut self.bytes) {
            Ok(index) => self.execute(index),
            Err(stop) => Err(stop),
        };
        match outcome {
            Ok(()) => Ok(()),
            Err(Stop::SystemCall) => self.call(),
            Err(Stop::Refused { addr, .. })
                if self.bytes.missing.is_none()
                    && addr.0.wrapping_sub(rip) < LONGEST_INSTRUCTION as u64 =>
            {
                Err(Obstacle::LacksCode(addr))
            }
            Err(Stop::Refused { addr, len, access }) => {
                Err(lack(&mut self.bytes, addr, len, access))
            }
            Err(Stop::Exception | Stop::Unsupported | Stop::Unknown) => Err(Obstacle::Unsuitable),
        }
    }

    #[inline(always)]
    fn execute(&mut self, index: usize) -> Result<(), Stop> {
        let op = &self.text.code[index];
        self.bytes.instruction = (self.cpu.cpu().rip, *op.padded_bytes().first_chunk().unwrap());
        self.pauses += u32::from(op.padded_bytes().starts_with(&PAUSE));
        if let Some(draft) = &mut self.draft {
            draft.on_instruction(index, op);
        }
        self.cpu.execute(&self.text.code, index, &mut self.bytes)
    }

    fn call(&mut self) -> Result<(), Obstacle> {
        self.drop_draft();
        // With a prefix it would be longer.
        if self.bytes.instruction.1[0] != 0x0f {
            return Err(Obstacle::Unsuitable);
        }
        let before = self.save();
        let Some(rax) = self.calls.make(&before, &mut self.bytes)? else {
            // Whoever is to wake it may first have to see what it has stored.
            self.bytes.locks.is_inside = false;
            return Err(Obstacle::Unsuitable);
        };
        self.steps_to_write = self.steps_to_write.or(self.calls.writes().then_some(self.steps));
        let rip = before.rip + SYSCALL_LEN;
        let after = Registers { rax, rip, rcx: rip, r11: before.rflags, ..before };
        self.cpu = Exact::new(&after, &self.vectors);
        Ok(())
    }

    /// Brings `vectors` up to date too.
    fn save(&mut self) -> Registers {
        // The CPU sets it for a fault, and clears it after one instruction.
        const RESUME_FLAG: u64 = 1 << 16;
        self.cpu.cpu().save_vectors(&mut self.vectors);
        let registers = self.cpu.cpu().registers();
        Registers { rflags: registers.rflags & !RESUME_FLAG, ..registers }
    }

    /// And has run out of steps.
    fn has_only_spun(&self) -> bool {
        self.steps == MOST_STEPS && self.pauses >= MOST_PAUSES && self.steps_to_exit == 0
    }

    fn is_dense(&self) -> bool {
        let most = if self.swept.is_empty() { MOST_LOCKED_ACCESSES } else { MOST_SWEPT_LOCKS };
        self.steps == MOST_STEPS || self.bytes.locks.locked_accesses >= most
    }

    /// What stopped it, if that makes this a bad place to commit.
    fn objection(&mut self, stop: Option<Obstacle>) -> Option<Obstacle> {
        let Bytes { locks, is_approaching, has_changed_any, .. } = &mut self.bytes;
        stop.filter(|stop| match stop {
            _ if self.steps == 0 => true,
            Obstacle::Unsuitable if locks.is_inside && locks.doubt() => false,
            _ if locks.is_inside => true,
            // A thread may spin for an answer to its own store, as at a barrier.
            Obstacle::Locked(word) => locks.last == Some(*word) || !*has_changed_any,
            Obstacle::Lacks(..) => *is_approaching,
            Obstacle::LacksCode(_) => true,
            Obstacle::FileBusy | Obstacle::Unsuitable => false,
        })
    }

    fn into_commit(mut self, vectors: &VectorState, stop: Option<Obstacle>) -> Commit {
        self.bytes.locks.on_commit();
        self.stretches.on_visit(!self.swept.is_empty());
        let (registers, lent) = (self.save(), self.bytes.patches());
        Commit {
            is_long: self.steps > MOST_STEPS,
            has_left_section: self.steps_to_exit > 0,
            came_for_lock: self.bytes.locks.has_freed_first(),
            visitor: Visitor {
                registers,
                vectors: Patch::between(&vectors.0, &self.vectors.0),
                lent,
            },
            has_locked: self.bytes.locks.locked_accesses > 0 || self.steps_to_exit > 0,
            first_locked: self.bytes.locks.first,
            is_dense: self.is_dense(),
            lacked: if let Some(Obstacle::Lacks(span, _)) = stop { Some(span.start) } else { None },
            stored: self.bytes.stored,
            has_signalled: self.calls.signals,
            sweep: self.sweep,
            swept: self.swept,
            replays: self.replays,
        }
    }
}
