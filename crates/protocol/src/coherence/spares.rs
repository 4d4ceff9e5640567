//! Emptied containers, kept so that an ordinary miss allocates nothing.

use std::hash::{Hash, Hasher};

/// More than one shard has misses under way, unless a large range is being discarded.
const MOST_SPARES: usize = 8;

/// They are no part of a shard's state: a clone has none, and any two are equal.
#[derive(Debug, Default)]
pub(super) struct Spares<T>(Vec<T>);

impl<T: Default> Spares<T> {
    pub fn take(&mut self) -> T {
        self.0.pop().unwrap_or_default()
    }

    pub fn keep(&mut self, emptied: T) {
        if self.0.len() < MOST_SPARES {
            self.0.push(emptied);
        }
    }
}

impl<T> Clone for Spares<T> {
    fn clone(&self) -> Self {
        Spares(Vec::new())
    }
}

impl<T> PartialEq for Spares<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl<T> Eq for Spares<T> {}

impl<T> Hash for Spares<T> {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}
