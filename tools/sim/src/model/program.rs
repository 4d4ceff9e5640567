//! The guest's instructions, and the locks that are built from them.

use tessellate_protocol::futex::{ANY_BITSET, Requeue};
use tessellate_protocol::mapping::Request;
use tessellate_types::{Access, Addr, NodeId, Page};

/// Each instruction on one word leaves the word's old value in the thread's register.
#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Op {
    Load(Addr),
    Swap(Addr, u32),
    CompareSwap(Addr, u32, u32),
    Increment(Addr),
    /// Stores one more than the register: the second half of an increment that needs a lock.
    StoreNext(Addr),
    /// Loads some words and increments others, all at one moment.
    Wide(Vec<(Addr, Access)>),
    /// The same, but if it faults it is first tried at another node.
    Visit(Visit),

    /// Copies the register to a second one.
    Save,
    /// If the register has this value, goes this far from here.
    JumpIf(u32, isize),
    JumpUnless(u32, isize),

    /// Expects the saved value unless given one.
    Wait {
        word: Addr,
        expected: Option<u32>,
        bitset: u32,
        timed: bool,
    },
    Wake {
        word: Addr,
        count: u32,
        bitset: u32,
    },
    Requeue(Requeue, Addr),
    /// `mmap`, `munmap` or `mprotect`. `Exposed` stands for `MADV_DONTNEED`.
    Change(Request),
}

/// It also wakes a sleeper on the first word that it withdraws at its host.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Visit {
    /// Without a guess, it goes to the owner of a word that it has not lent.
    pub host: Option<NodeId>,
    pub lends: Vec<Page>,
    pub accesses: Vec<(Addr, Access)>,
}

impl Op {
    /// The words that it must have the right to.
    pub fn words(&self) -> Vec<(Addr, Access)> {
        match *self {
            Op::Load(word) | Op::Wait { word, .. } | Op::Wake { word, .. } => {
                vec![(word, Access::Read)]
            }
            Op::Swap(word, _)
            | Op::CompareSwap(word, ..)
            | Op::Increment(word)
            | Op::StoreNext(word) => vec![(word, Access::Write)],
            Op::Wide(ref words) | Op::Visit(Visit { accesses: ref words, .. }) => words.clone(),
            Op::Requeue(requeue, to) => vec![(requeue.from, Access::Read), (to, Access::Read)],
            Op::Save | Op::JumpIf(..) | Op::JumpUnless(..) | Op::Change(_) => Vec::new(),
        }
    }

    pub fn is_futex(&self) -> bool {
        matches!(self, Op::Wait { .. } | Op::Wake { .. } | Op::Requeue(..))
    }
}

pub fn wait(word: Addr, expected: u32) -> Op {
    Op::Wait { word, expected: Some(expected), bitset: ANY_BITSET, timed: false }
}

pub fn timed_wait(word: Addr, expected: u32) -> Op {
    Op::Wait { word, expected: Some(expected), bitset: ANY_BITSET, timed: true }
}

pub fn wake(word: Addr, count: u32) -> Op {
    Op::Wake { word, count, bitset: ANY_BITSET }
}

/// A mutex is 0 if free, 1 if taken, and 2 if someone may be waiting.
pub fn lock(mutex: Addr) -> Vec<Op> {
    [vec![Op::CompareSwap(mutex, 0, 1), Op::JumpIf(0, 5)], lock_contended(mutex)].concat()
}

fn lock_contended(mutex: Addr) -> Vec<Op> {
    vec![Op::Swap(mutex, 2), Op::JumpIf(0, 3), wait(mutex, 2), Op::JumpUnless(0, -3)]
}

pub fn unlock(mutex: Addr) -> Vec<Op> {
    vec![Op::Swap(mutex, 0), Op::JumpUnless(2, 2), wake(mutex, 1)]
}

/// Adds one to `counter`, correctly only if the mutex excludes.
pub fn locked_increment(mutex: Addr, counter: Addr) -> Vec<Op> {
    [lock(mutex), vec![Op::Load(counter), Op::StoreNext(counter)], unlock(mutex)].concat()
}

/// Waits on a condition variable until `threads` have arrived. The last one's broadcast wakes one
/// waiter and requeues the rest on the mutex.
pub fn barrier(mutex: Addr, condition: Addr, arrived: Addr, threads: u32) -> Vec<Op> {
    let requeue = Requeue { from: condition, expected: Some(1), wake: 1, limit: u32::MAX };
    let broadcast = vec![Op::Increment(condition), Op::Requeue(requeue, mutex)];

    let sleep = Op::Wait { word: condition, expected: None, bitset: ANY_BITSET, timed: false };
    let mut stay = vec![Op::Load(condition), Op::Save];
    stay.extend([unlock(mutex), vec![sleep], lock_contended(mutex)].concat());
    stay.push(Op::Load(arrived));
    stay.push(Op::JumpUnless(threads, -(stay.len() as isize)));
    stay.push(Op::JumpIf(threads, 1 + broadcast.len() as isize));

    let arrive = vec![Op::Increment(arrived), Op::JumpIf(threads - 1, 1 + stay.len() as isize)];
    [lock(mutex), arrive, stay, broadcast, unlock(mutex)].concat()
}

/// Sets a flag for good, as a thread's exit does.
pub fn announce(flag: Addr) -> Vec<Op> {
    vec![Op::Swap(flag, 1), wake(flag, u32::MAX)]
}

/// Waits for [`announce`], as a join does.
pub fn join(flag: Addr) -> Vec<Op> {
    vec![Op::Load(flag), Op::JumpIf(1, 3), wait(flag, 0), Op::JumpIf(0, -3)]
}
