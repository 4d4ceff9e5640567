//! Whether a description is used in a way that a loan would speed up. No answer can be wrong.

use tessellate_types::NodeId;

/// Calls in a row that earn a loan: at first, after one that paid, and at most.
const FIRST_STREAK: u32 = 6;
const LEAST_STREAK: u32 = 2;
const MOST_STREAK: u32 = 1024;
/// A loan that served fewer calls saved less than its recall and its unread bytes cost.
const CALLS_THAT_PAY: u64 = 8;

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
}

impl Default for Habit {
    fn default() -> Habit {
        Habit { expected: None, streak: 0, needed: FIRST_STREAK }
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
