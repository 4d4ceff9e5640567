//! What one machine would do: a single memory, a single set of futex queues, a single map.
//!
//! The oracle shares no logic with the protocols. It is told what the hosts and threads see, at
//! the moment that they see it, and objects to anything that one machine could not have done.

mod checkpoint;
mod futex;
mod mapping;
mod memory;

use std::collections::BTreeMap;

use tessellate_types::{Mapping, Page};

use crate::model::page::Words;

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Oracle {
    pages: BTreeMap<Page, Truth>,
    futexes: futex::Futexes,
    /// See [`Oracle::allow_rivals`].
    allows_rivals: bool,
    violation: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Truth {
    /// With the most that it may allow, while a change is under way.
    mapping: Option<Mapping>,
    /// The latest stores, if the page has had content since it was last discarded.
    words: Option<Words>,
    /// For each word, the frames of pages or parts that hold it, counted by what they allow.
    frames: [[u16; 2]; 4],
}

macro_rules! require {
    ($oracle:expr, $holds:expr, $($message:tt)+) => {
        if !$holds {
            $oracle.fail(format!($($message)+));
        }
    };
}
pub(crate) use require;

impl Oracle {
    pub fn new(pages: &[Page]) -> Oracle {
        let pages = pages.iter().map(|page| (*page, Truth::default())).collect();
        Oracle { pages, ..Oracle::default() }
    }

    /// Keeps only the first, since the others may be its consequences.
    pub fn fail(&mut self, violation: String) {
        self.violation.get_or_insert(violation);
    }

    pub fn violation(&self) -> Option<&str> {
        self.violation.as_deref()
    }

    fn truth(&mut self, page: Page) -> &mut Truth {
        self.pages.get_mut(&page).expect("only the plan's pages get content")
    }
}
