//! One value for each core, so that cores which only add to a total share no lock or cache line.

use std::sync::LazyLock;

use crate::thread::{allowed_cores, current_core};

/// A thread may be moved at any moment, and cores may share a value, so `T` needs its own lock.
pub struct PerCore<T>(Box<[Padded<T>]>);

#[derive(Default)]
#[repr(align(128))]
struct Padded<T>(T);

impl<T: Default> Default for PerCore<T> {
    fn default() -> PerCore<T> {
        static CORES: LazyLock<usize> = LazyLock::new(|| allowed_cores().map_or(1, |it| it.len()));
        PerCore((0..*CORES).map(|_| Padded::default()).collect())
    }
}

impl<T> PerCore<T> {
    pub fn here(&self) -> &T {
        &self.0[current_core() % self.0.len()].0
    }

    pub fn all(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|it| &it.0)
    }
}
