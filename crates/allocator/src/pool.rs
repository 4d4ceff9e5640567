//! A stack of things that are numbered from one. It has no lock, which a forked child might find held.

use core::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use core::sync::atomic::{AtomicU32, AtomicU64};

const NUMBER: u64 = (1 << 20) - 1;

/// The top one's number, under a count of the changes so far. Each has a link to the next.
#[repr(transparent)]
pub struct Pool(AtomicU64);

fn with_top(head: u64, number: u32) -> u64 {
    (head | NUMBER).wrapping_add(1) + u64::from(number)
}

impl Pool {
    pub const fn new() -> Pool {
        Pool(AtomicU64::new(0))
    }

    pub fn push(&self, number: u32, link: &AtomicU32) {
        let _ = self.0.fetch_update(Release, Relaxed, |head| {
            link.store((head & NUMBER) as u32, Relaxed);
            Some(with_top(head, number))
        });
    }

    pub fn pop(&self, link_of: impl Fn(u32) -> &'static AtomicU32) -> Option<u32> {
        let top = |head: u64| Some((head & NUMBER) as u32).filter(|&number| number != 0);
        let rest = |head| Some(with_top(head, link_of(top(head)?).load(Relaxed)));
        top(self.0.fetch_update(Acquire, Acquire, rest).ok()?)
    }
}
