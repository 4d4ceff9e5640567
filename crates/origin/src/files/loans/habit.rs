//! Whether a description is used in a way that a loan would speed up.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use tessellate_linux::calls::Fd;
use tessellate_types::NodeId;

use super::offer::Stamp;

/// Calls in a row that earn a loan: at first, after one that paid, and at most.
const FIRST_STREAK: u32 = 6;
const LEAST_STREAK: u32 = 2;
const MOST_STREAK: u32 = 1024;
/// A loan that served fewer calls saved less than its recall and its unread bytes cost.
const CALLS_THAT_PAY: u64 = 8;
/// How many of the latest writes show which files are written together.
const RECENT_WRITES: usize = 64;
/// An offer asks the file's server, and no call must wait for one that the program is not using.
const RECENTLY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Use {
    /// Reading at the offset, or asking for it.
    Read,
    /// A `pread` that ended here.
    ReadTo(u64),
    Write,
}

pub struct Habit {
    /// What the next call will be, if the streak goes on.
    expected: Option<(NodeId, Use)>,
    streak: u32,
    needed: u32,
    pub has_written: bool,
    /// By a child, whose descendants may share its offset for as long as they live.
    pub is_inherited: bool,
    /// While the file has this, nobody has stored to it.
    pub vetted: Option<Stamp>,
}

impl Default for Habit {
    fn default() -> Habit {
        Habit {
            expected: None,
            streak: 0,
            needed: FIRST_STREAK,
            has_written: false,
            is_inherited: false,
            vetted: None,
        }
    }
}

impl Habit {
    /// Notes a call that took the description from one state to another. True if it earns a loan.
    pub fn note(&mut self, node: NodeId, before: Use, after: Use) -> bool {
        let goes_on = self.expected.replace((node, after)) == Some((node, before));
        self.streak = if goes_on { self.streak + 1 } else { 1 };
        let has_earned = self.streak >= self.needed;
        if has_earned {
            self.interrupt();
        }
        has_earned
    }

    pub fn interrupt(&mut self) {
        self.expected = None;
    }

    pub fn loan_ended(&mut self, calls: u64) {
        let has_paid = calls >= CALLS_THAT_PAY;
        self.needed = if has_paid { LEAST_STREAK } else { MOST_STREAK.min(self.needed * 2) };
    }
}

/// The latest writes that were not served on loan. Each such write ends every loan for writing, so
/// the files that a node writes by turns are lent together.
#[derive(Default)]
pub struct RecentWrites(VecDeque<(NodeId, Fd, Instant)>);

impl RecentWrites {
    pub fn note(&mut self, node: NodeId, fd: Fd) {
        self.0.truncate(RECENT_WRITES - 1);
        self.0.push_front((node, fd, Instant::now()));
    }

    /// What the node has written since another last wrote.
    pub fn take(&mut self, node: NodeId) -> BTreeSet<Fd> {
        self.0
            .drain(..)
            .take_while(|it| it.0 == node && it.2.elapsed() < RECENTLY)
            .map(|it| it.1)
            .collect()
    }
}
