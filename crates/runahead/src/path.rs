//! Which way a run goes. It need not be the way that the thread will go, so long as it reaches the
//! same misses, and sooner. So it stays in a loop only while that finds some.
//!
//! A branch on an unknown value goes the way that it usually has. To leave a loop, the run makes
//! unknown whatever the loop changes, and turns the test of its counter the other way. In a loop
//! with no known counter, there is no telling which branch leads out, so all are tried at random.
//!
//! An address may be made of the result of a loop over known values: a hash, say. So such a loop is
//! left only if it is long, or if leaving it has led to misses before.

use std::collections::VecDeque;

use tessellate_interpreter::{Code, Cpu, Flow, Parts, Scalars};

use crate::memory::{LONGEST_STREAM, Memory, Peek};
use crate::trends::Trends;

/// A loop is left after this many turns that find nothing, and a run after as many dead ends. With
/// fewer, a loop over objects would be left just because a few in a row were present.
const FRUITLESS_TURNS: u8 = 16;
/// A loop over known values is long if it has gone, or will go, this many instructions without finding anything.
const LONG_LOOP: u64 = 4000;
/// Most runs end in vain, so a loop that is worth leaving must outlast a few such ends.
const MOST_CREDIT: i8 = 4;
/// Each holds the general registers, and an interpreter stays as large as its longest run made it.
const MOST_ALTERNATIVES: usize = 512;

#[derive(Default)]
pub struct Path {
    /// The instructions of this run, in order.
    trace: Vec<usize>,
    /// Indexed as the code is.
    branches: Vec<Branch>,
    /// The calls in progress.
    calls: Vec<Call>,
    calls_made: u64,
    /// The ways not taken at the last branches that were guessed.
    alternatives: VecDeque<Alternative>,
    /// How many misses had been found by the last dead end, and how many have come with no more.
    dead_ends: (u32, u8),
    guesses: u32,
    /// No loop over known values is taken to make an address.
    pub is_hasty: bool,
    /// The loops over known values that have been left since the last miss, and how many had been found by then.
    left: (Vec<usize>, u32),
}

#[derive(Clone, Copy)]
struct Call {
    serial: u64,
    /// Where in the trace it last tested a known counter.
    counted_at: usize,
    /// The target and the end of the loop that it last went round.
    last_loop: (u64, u64),
}

/// What is known of one branch.
#[derive(Default)]
struct Branch {
    /// Positive if it has mostly been taken.
    bias: i8,
    /// For a loop: how many times in a row it has been left. Each halves the turns that it gets.
    impatience: u8,
    /// For a loop over known values: negative if leaving it has lately led to no miss.
    credit: i8,
    visits: Visits,
}

/// To one branch, within one call.
#[derive(Default)]
struct Visits {
    call: u64,
    /// Where in the trace the last was, and how many misses had been found by then.
    at: usize,
    found: u32,
    /// How many in a row have come with no more found, and where in the trace the first was.
    fruitless: u8,
    since: usize,
    /// How many unknown loads and guesses there had been by the last.
    unknowns: u32,
    /// The way to go at the next.
    forced: Option<bool>,
    was_taken: bool,
    is_long: bool,
    last_turn: Option<Box<Turn>>,
}

/// How things stood at the end of one turn of a loop.
struct Turn {
    registers: Scalars,
    trace: usize,
    changes: usize,
}

struct Alternative {
    branch: usize,
    taken: bool,
    rip: u64,
    registers: Scalars,
    calls: usize,
}

impl Branch {
    fn lean(&mut self, taken: bool) {
        self.bias = (self.bias + if taken { 1 } else { -1 }).clamp(-2, 2);
    }
}

impl Path {
    pub fn restart(&mut self) {
        self.settle(-1);
        self.trace.clear();
        self.calls.clear();
        self.alternatives.clear();
        (self.dead_ends, self.guesses, self.is_hasty) = ((0, 0), 0, false);
    }

    /// The instruction at `index` has been carried out.
    #[inline(always)]
    pub fn follow(
        &mut self,
        flow: Flow,
        index: usize,
        cpu: &mut Cpu,
        code: &Code,
        trends: &Trends,
        memory: &mut Memory<impl Peek>,
    ) {
        self.trace.push(index);
        match flow {
            Flow::Call => self.enter(),
            Flow::Return => _ = self.calls.pop(),
            Flow::Branch(outcome) => self.branch(outcome, index, cpu, code, trends, memory),
            Flow::Next => {}
        }
    }

    /// Takes the other way at the last guess, if there was one. Stores made since then are left in
    /// place, as vector registers are: nearly all are to stack that is given up.
    pub fn backtrack(&mut self, cpu: &mut Cpu, found: u32) -> bool {
        let (before, count) = self.dead_ends;
        self.dead_ends = (found, if before == found { count.saturating_add(1) } else { 1 });
        let other = self.alternatives.pop_back().filter(|_| self.dead_ends.1 <= FRUITLESS_TURNS);
        let Some(other) = other else { return false };
        self.branches[other.branch].lean(other.taken);
        self.calls.truncate(other.calls);
        cpu.restore(&other.registers);
        cpu.rip = other.rip;
        true
    }

    fn settle(&mut self, gain: i8) {
        for index in self.left.0.drain(..) {
            let credit = &mut self.branches[index].credit;
            *credit = (*credit + gain).clamp(-1, MOST_CREDIT);
        }
    }

    fn enter(&mut self) {
        self.calls_made += 1;
        self.calls.push(Call { serial: self.calls_made, counted_at: 0, last_loop: (0, 0) });
    }

    fn branch(
        &mut self,
        outcome: Option<bool>,
        index: usize,
        cpu: &mut Cpu,
        code: &Code,
        trends: &Trends,
        memory: &mut Memory<impl Peek>,
    ) {
        if self.calls.is_empty() {
            self.enter();
        }
        if std::mem::replace(&mut self.left.1, memory.found) != memory.found {
            self.settle(1);
        }
        let (now, depth) = (self.trace.len(), self.calls.len());
        if self.branches.len() <= index {
            self.branches.resize_with(index + 1, Branch::default);
        }
        let (call, branch) = (&mut self.calls[depth - 1], &mut self.branches[index]);
        let (instruction, trend) = (&code[index].instruction, trends[index]);
        let (next, target) = (instruction.next_ip(), instruction.near_branch64());
        let is_backward = target < next;

        let visits = &mut branch.visits;
        // A loop begins anew once it has ended, or one that encloses it has gone round.
        let has_ended = !visits.was_taken || call.last_loop.0 <= target && call.last_loop.1 > next;
        let is_again = visits.call == call.serial && !(is_backward && has_ended);
        let has_counted = !is_again || call.counted_at > visits.at;
        let forced = visits.forced.take().filter(|_| is_again);
        if is_again && visits.found == memory.found {
            visits.fruitless = visits.fruitless.saturating_add(1);
        } else {
            branch.impatience = if is_again { 0 } else { branch.impatience };
            *visits =
                Visits { call: call.serial, found: memory.found, since: now, ..Visits::default() };
        }
        let (fruitless, since, last) = (visits.fruitless, visits.since, visits.at);
        self.guesses += u32::from(outcome.is_none());
        let unknowns = self.guesses + memory.blind_loads;
        let is_blind = std::mem::replace(&mut visits.unknowns, unknowns) != unknowns;

        let taken = match (forced, outcome) {
            (Some(taken), _) => taken,
            (None, Some(taken)) => {
                branch.lean(taken);
                call.counted_at = if trend.is_moving() { now } else { call.counted_at };
                taken
            }
            (None, None) => {
                let taken = match fruitless {
                    _ if has_counted || fruitless == 0 => branch.bias + i8::from(is_backward) > 0,
                    1 if is_backward => false,
                    1 => branch.bias > 0,
                    _ => (now as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 63 == 1,
                };
                let (rip, registers) = (if taken { next } else { target }, cpu.scalars());
                let other =
                    Alternative { branch: index, taken: !taken, rip, registers, calls: depth };
                if self.alternatives.len() == MOST_ALTERNATIVES {
                    self.alternatives.pop_front();
                }
                self.alternatives.push_back(other);
                taken
            }
        };
        cpu.rip = if taken { target } else { next };
        (branch.visits.at, branch.visits.was_taken) = (now, taken);
        if is_backward && taken {
            call.last_loop = (target, next);
        }

        let is_stale = is_backward && taken && fruitless >= FRUITLESS_TURNS >> branch.impatience;
        // This is judged afresh each time. One mistake that was remembered would lose a hash for good.
        if is_stale && !is_blind && fruitless >= FRUITLESS_TURNS {
            let (turn, is_first) = (&self.trace[last..], fruitless == FRUITLESS_TURNS);
            let end = if is_first { nearest_end(turn, code, trends) } else { None };
            let left = end.map_or(0, |(turns, _)| turns.saturating_mul(turn.len() as u64));
            branch.visits.is_long |= left.max((now - since) as u64) > LONG_LOOP;
        }
        if is_stale && (is_blind || self.is_hasty || branch.credit >= 0 || branch.visits.is_long) {
            let (registers, changes) = (cpu.scalars(), memory.changes());
            match branch.visits.last_turn.take() {
                None => {
                    branch.visits.last_turn = Some(Turn { registers, trace: now, changes }.into())
                }
                Some(turn) => {
                    // With fewer turns, a test at the end of the loop would not yet show a steady step.
                    branch.impatience += u8::from(FRUITLESS_TURNS >> branch.impatience > 2);
                    if !is_blind && !self.left.0.contains(&index) {
                        self.left.0.push(index);
                    }
                    let trace = &self.trace[turn.trace..];
                    if let Some(test) = finish_count(trace, code, trends, memory) {
                        let visits = &mut self.branches[test].visits;
                        visits.forced = Some(!visits.was_taken);
                    }
                    widen(&turn, trace, cpu, code, memory);
                    // What its remaining turns would have found is no reason to stay in it.
                    self.branches[index].visits.found = memory.found;
                }
            }
        } else if is_stale {
            branch.visits.last_turn = None;
        }
    }
}

/// If a loop is counting towards its end: the turns that are left, and the branch that tests its counter.
fn nearest_end(turn: &[usize], code: &Code, trends: &Trends) -> Option<(u64, usize)> {
    let tests = turn.iter().filter(|&&it| code[it].access.is_none());
    let ends = tests.filter_map(|&test| {
        let (step, difference) = (trends[test].step()?, trends[test].last as i64);
        let turns = difference.unsigned_abs() / step.unsigned_abs();
        (difference.signum() != step.signum()).then_some((turns, test))
    });
    ends.min()
}

/// Touches all that a counted loop's strides will cover by its end, and returns the branch that tests its counter.
fn finish_count(
    turn: &[usize],
    code: &Code,
    trends: &Trends,
    memory: &mut Memory<impl Peek>,
) -> Option<usize> {
    let (turns, test) = nearest_end(turn, code, trends)?;
    for (index, stride) in turn.iter().filter_map(|&it| Some((it, trends[it].step()?))) {
        let (op, trend) = (&code[index], trends[index]);
        let Some(access) = op.access else { continue };
        let len = turns.saturating_mul(stride.unsigned_abs()).min(LONGEST_STREAM);
        let start = trend.last.saturating_sub(if stride < 0 { len } else { 0 });
        memory.touch(op.instruction.ip(), start, len + 1, access, true);
    }
    Some(test)
}

/// Makes unknown whatever the last turn changed.
fn widen<P>(turn: &Turn, trace: &[usize], cpu: &mut Cpu, code: &Code, memory: &mut Memory<P>) {
    for (number, before) in turn.registers.general.into_iter().enumerate() {
        if cpu.general(number) != before {
            cpu.unknown |= Parts::general(number);
        }
    }
    trace.iter().for_each(|&index| cpu.unknown |= code[index].writes & Parts::VECTORS);
    memory.forget_changes(turn.changes);
}

#[cfg(test)]
mod tests {
    use tessellate_types::{Addr, Registers};

    use crate::{Interpreter, Peek, Touch};

    const CODE: Addr = Addr(1 << 30);

    /// Only the code is present.
    struct Guessing;

    impl Peek for Guessing {
        fn touch(&mut self, _: Touch) -> bool {
            true
        }

        /// `again: cmp (%rax), %eax; je next; next: jmp again`
        fn read(&mut self, line: Addr, into: &mut [u8; 64]) -> bool {
            into[..6].copy_from_slice(&[0x3b, 0x00, 0x74, 0x00, 0xeb, 0xfa]);
            line == CODE
        }
    }

    #[test]
    fn a_long_run_of_guesses_keeps_little_memory() {
        let mut interpreter = Interpreter::new().unwrap();
        let registers = Registers { rip: CODE.0, rax: 2 * CODE.0, ..Registers::default() };
        assert!(interpreter.start(&registers, Guessing).advance(100_000));
        let kept = &interpreter.path.alternatives;
        assert!(!kept.is_empty());
        let bytes = kept.capacity() * size_of::<super::Alternative>();
        assert!(bytes <= 1 << 20, "it keeps {bytes} bytes");
    }
}
