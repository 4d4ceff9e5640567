//! Lists of pages that the runtime is told of in one call, so that they share its round trips.

use crate::{Advice, MOST_SPANS, system};

pub struct Spans {
    len: usize,
    /// Each is a start and a length.
    list: [[usize; 2]; MOST_SPANS],
}

impl Spans {
    pub fn new() -> Spans {
        Spans { len: 0, list: [[0; 2]; MOST_SPANS] }
    }

    pub fn is_full(&self) -> bool {
        self.len == MOST_SPANS
    }

    pub fn is_half_full(&self) -> bool {
        self.len >= MOST_SPANS / 2
    }

    pub fn push(&mut self, span: [usize; 2]) {
        self.list[self.len] = span;
        self.len += 1;
    }

    /// The same, but it joins a neighbour, and leaves the span out if there is no room.
    pub fn add(&mut self, span @ [start, len]: [usize; 2]) {
        match self.list[..self.len].last_mut() {
            Some(last) if last[0] + last[1] == start => last[1] += len,
            _ if self.len < MOST_SPANS => self.push(span),
            _ => {}
        }
    }

    pub fn drain(&mut self) -> &[[usize; 2]] {
        &self.list[..core::mem::take(&mut self.len)]
    }
}

/// The caller is about to write to all of these.
pub fn fetch(wanted: impl Iterator<Item = [usize; 2]>) {
    let mut spans = Spans::new();
    for span in wanted {
        if spans.is_full() {
            system::hint(Advice::Fetch, spans.drain());
        }
        spans.push(span);
    }
    system::hint(Advice::Fetch, spans.drain());
}
