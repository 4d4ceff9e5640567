//! A mutex that is unlocked when it is all zeroes.

use core::sync::atomic::AtomicU32;
use core::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use crate::system;

const FREE: u32 = 0;
const HELD: u32 = 1;
const WANTED: u32 = 2;

#[repr(C)]
pub struct Lock<T> {
    state: AtomicU32,
    guarded: T,
}

impl<T> Lock<T> {
    /// Waiters sleep at once: spinning would take the page away from the holder. The reference is
    /// static so that lists can point into `T`, and `work` must not pass it out.
    pub fn with<R>(&'static self, work: impl FnOnce(&'static T) -> R) -> R {
        if self.state.compare_exchange(FREE, HELD, Acquire, Relaxed).is_err() {
            while self.state.swap(WANTED, Acquire) != FREE {
                system::wait(&self.state, WANTED);
            }
        }
        self.unlock_after(work)
    }

    /// Unless it is locked.
    pub fn try_with<R>(&'static self, work: impl FnOnce(&'static T) -> R) -> Option<R> {
        self.state
            .compare_exchange(FREE, HELD, Acquire, Relaxed)
            .ok()
            .map(|_| self.unlock_after(work))
    }

    fn unlock_after<R>(&'static self, work: impl FnOnce(&'static T) -> R) -> R {
        let result = work(&self.guarded);
        if self.state.swap(FREE, Release) == WANTED {
            system::wake_one(&self.state);
        }
        result
    }
}
