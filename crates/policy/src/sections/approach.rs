//! Knowing a miss for an attempt to lock a mutex, even one that no thread has slept on.
//!
//! The attempt itself is a `lock cmpxchg` of a zero word. But glibc first loads the mutex's kind, and
//! it is that load which misses. So each node learns which loads such an attempt has followed.

use tessellate_types::{Access, Addr};

use crate::contention::MUTEX_SIZE;

/// A C library has about so many ways to lock a mutex.
const MOST_LOADS: usize = 8;

/// A fault of the program's own code.
#[derive(Clone, Copy)]
pub struct Step {
    pub instruction: Addr,
    pub addr: Addr,
    pub access: Access,
    /// See [`tries_lock`].
    pub tries_lock: bool,
}

/// Instructions, each with how far into a mutex it loads. The latest is last.
#[derive(Default)]
pub struct Approaches(Vec<(Addr, u64)>);

/// Whether `code` starts with a locked exchange of 32 bits, which expects `rax` to find them zero.
pub fn tries_lock(code: &[u8], rax: u64) -> bool {
    let is_exchange = matches!(code, [0xf0, 0x0f, 0xb1, ..] | [0xf0, 0x40..=0x47, 0x0f, 0xb1, ..]);
    is_exchange && rax as u32 == 0
}

impl Approaches {
    /// The word that the thread is about to lock, if any. `before` was its last fault.
    pub fn on_fault(&mut self, before: Option<Step>, step: Step) -> Option<Addr> {
        if !step.tries_lock {
            let &(_, offset) = self.0.iter().find(|it| it.0 == step.instruction)?;
            return Some(step.addr - offset.min(step.addr.offset_in_page()));
        }
        if let Some(load) = before.filter(|it| it.access == Access::Read)
            && let offset @ ..MUTEX_SIZE = load.addr.0.wrapping_sub(step.addr.0)
        {
            self.0.retain(|it| it.0 != load.instruction);
            self.0.push((load.instruction, offset));
            self.0.drain(..self.0.len().saturating_sub(MOST_LOADS));
        }
        Some(step.addr)
    }
}
