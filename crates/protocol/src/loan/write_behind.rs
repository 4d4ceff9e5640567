//! A node's loans for writing. They share one queue, so that writes reach their files in the order
//! in which they were made, and they end together.

use std::collections::BTreeMap;
use std::mem;

use serde_bytes::ByteBuf;

use super::{Attempt, Descriptor, ToLender};

/// What a run of writes to one file counts for, beside its bytes.
const RUN_OVERHEAD: usize = 16;
/// Writes share a run only up to what a pipe keeps whole, so that the lender can keep each of them so.
const MOST_JOINED: usize = 4096;

#[derive(Default)]
pub struct WriteBehind {
    /// With the number of calls that each has served.
    loans: BTreeMap<Descriptor, u64>,
    unsent: Vec<(Descriptor, ByteBuf)>,
    unsent_len: usize,
    awaits_answer: bool,
    /// They serve no more calls.
    is_ending: bool,
}

impl WriteBehind {
    pub fn accept(&mut self, file: Descriptor) {
        assert!(self.loans.insert(file, 0).is_none(), "{file:?} was lent twice");
    }

    pub fn is_empty(&self) -> bool {
        self.loans.is_empty()
    }

    pub fn includes(&self, file: Descriptor) -> bool {
        self.loans.contains_key(&file)
    }

    pub fn write(&mut self, file: Descriptor, bytes: &[u8], most: usize) -> Attempt<()> {
        self.is_ending |= bytes.len() > most;
        let Some(calls) = self.loans.get_mut(&file).filter(|_| !self.is_ending) else {
            return Attempt::Forward;
        };
        if self.unsent_len + bytes.len() > most {
            return Attempt::Wait;
        }
        match self.unsent.last_mut() {
            Some((last, run)) if *last == file && run.len() + bytes.len() <= MOST_JOINED => {
                run.extend_from_slice(bytes)
            }
            last => {
                self.unsent_len += last.map_or(0, |_| RUN_OVERHEAD);
                self.unsent.push((file, bytes.to_vec().into()));
            }
        }
        self.unsent_len += bytes.len();
        *calls += 1;
        Attempt::Served(())
    }

    pub fn end(&mut self) {
        self.is_ending = true;
    }

    pub fn on_stored(&mut self) {
        assert!(mem::take(&mut self.awaits_answer), "an answer to no request");
    }

    pub fn poll(&mut self) -> Vec<(Descriptor, ToLender)> {
        if self.awaits_answer {
            return Vec::new();
        }
        let is_ending = mem::take(&mut self.is_ending);
        let ended = if is_ending { mem::take(&mut self.loans) } else { BTreeMap::new() };
        if let Some(&(first, _)) = self.unsent.first() {
            // Even the last store is awaited, or that of a new loan could overtake it.
            (self.awaits_answer, self.unsent_len) = (true, 0);
            let (runs, returned) = (mem::take(&mut self.unsent), Vec::from_iter(ended));
            return vec![(first, ToLender::Store { runs, returned })];
        }
        let give_back = |(file, calls)| (file, ToLender::Return { offset: None, calls });
        ended.into_iter().map(give_back).collect()
    }
}
