//! A prototype: stackful coroutines that any thread may resume.
//!
//! It is not sound in general, since the compiler may keep the address of a thread-local across a
//! suspension. It exists to be measured.

use std::cell::Cell;
use std::ptr;
use std::sync::Arc;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, Yielder};
use parking_lot::Mutex;

use crate::vcpu::unbind_thread;

const STACK_BYTES: usize = 2 << 20;

thread_local! {
    static YIELDER: Cell<*const Yielder<(), Next>> = const { Cell::new(ptr::null()) };
    static CURRENT: Cell<Option<Arc<Fiber>>> = const { Cell::new(None) };
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Next {
    /// Somebody will resume it.
    Sleep,
    /// It wants a thread of its own, to block on.
    Block,
}

pub struct Fiber(Mutex<Coroutine<(), Next, ()>>);

// SAFETY: one thread at a time runs it, and it holds no lock while suspended. But see above.
unsafe impl Send for Fiber {}
// SAFETY: as above.
unsafe impl Sync for Fiber {}

impl Fiber {
    pub fn new(work: impl FnOnce() + Send + 'static) -> Arc<Fiber> {
        let stack = DefaultStack::new(STACK_BYTES).expect("there is room for a stack");
        let body = |yielder: &Yielder<(), Next>, ()| {
            swap_yielder(yielder);
            work();
        };
        Arc::new(Fiber(Mutex::new(Coroutine::with_stack(stack, body))))
    }

    /// Waits until its last thread has left it. Returns `None` if it has ended.
    pub fn resume(self: &Arc<Fiber>) -> Option<Next> {
        let mut coroutine = self.0.lock();
        CURRENT.set(Some(self.clone()));
        let next = coroutine.resume(()).as_yield();
        CURRENT.set(None);
        unbind_thread();
        next
    }
}

#[inline(never)]
pub fn current() -> Option<Arc<Fiber>> {
    let fiber = CURRENT.take();
    CURRENT.set(fiber.clone());
    fiber
}

pub fn suspend(next: Next) {
    let yielder = swap_yielder(ptr::null());
    // SAFETY: if it is not null, it is on the stack of the fiber that is calling.
    unsafe { yielder.as_ref() }.expect("only a fiber is suspended").suspend(next);
    swap_yielder(yielder);
}

#[inline(never)]
fn swap_yielder(new: *const Yielder<(), Next>) -> *const Yielder<(), Next> {
    YIELDER.replace(new)
}
