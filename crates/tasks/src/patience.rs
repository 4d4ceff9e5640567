//! How long the job waits for the children that outlive its program, before it kills them.
//!
//! Nothing tells a child that will never end from one that soon will. So the wait has a limit, and
//! a job that has had to kill a child does not give the program's status of 0. An idle one counts too,
//! unless the user says otherwise: it may be waiting for a timer, a lock, a disk or a peer.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The time from one look at them to the next.
pub const LOOK: Duration = Duration::from_secs(5);
/// With less CPU time than this between two looks, they are idle.
const LEAST_WORK: Duration = Duration::from_millis(250);
const MOST_IDLE: Duration = Duration::from_secs(35);
const LIMIT: Duration = Duration::from_secs(600);
/// A status that is not 0 promises no result.
const LIMIT_AFTER_FAILURE: Duration = Duration::from_secs(15);

pub const WAITING: &str = "the program has ended, but its children have not: waiting";
const KILLED_AT_WORK: &str = "the program succeeded, but children that it left behind were killed \
    in the midst of their work, so the status is 125: have it wait for them, or end them";
const KILLED_IDLE: &str = "the program succeeded, but idle children that it left behind were killed \
    and may have had more to do, so the status is 125: have it wait for them, or give \
    --kill-idle-children if they do not matter";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Patience {
    /// Theirs, at the last look.
    cpu: Duration,
    idle_for: Duration,
    left: Duration,
}

/// The worst is last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    Wait,
    Idle,
    OutOfTime,
}

impl Verdict {
    /// Why the job has not succeeded, if children were killed for this reason.
    pub fn loss(self, may_kill_idle: bool) -> Option<&'static str> {
        match self {
            Verdict::Wait => None,
            Verdict::Idle => (!may_kill_idle).then_some(KILLED_IDLE),
            Verdict::OutOfTime => Some(KILLED_AT_WORK),
        }
    }
}

impl Patience {
    pub fn new(has_succeeded: bool, cpu: Duration) -> Patience {
        let left = if has_succeeded { LIMIT } else { LIMIT_AFTER_FAILURE };
        Patience { cpu, idle_for: Duration::ZERO, left }
    }

    pub fn look(&mut self, cpu: Duration) -> Verdict {
        let have_worked = std::mem::replace(&mut self.cpu, cpu).abs_diff(cpu) >= LEAST_WORK;
        self.idle_for = if have_worked { Duration::ZERO } else { self.idle_for + LOOK };
        self.left = self.left.saturating_sub(LOOK);
        match self.left {
            _ if self.idle_for >= MOST_IDLE => Verdict::Idle,
            Duration::ZERO => Verdict::OutOfTime,
            _ => Verdict::Wait,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many seconds the wait ends, and why, if they do `work` between looks.
    fn end(has_succeeded: bool, work: Duration) -> (u64, Verdict) {
        let mut patience = Patience::new(has_succeeded, Duration::ZERO);
        let look = |count| ((LOOK * count).as_secs(), patience.look(work * count));
        (1..).map(look).find(|(_, verdict)| *verdict != Verdict::Wait).unwrap()
    }

    #[test]
    fn every_wait_ends_and_work_is_never_taken_for_idleness() {
        assert_eq!(end(true, Duration::ZERO), (35, Verdict::Idle));
        assert_eq!(end(true, LOOK), (600, Verdict::OutOfTime));
        assert_eq!(end(false, LOOK), (15, Verdict::OutOfTime));
    }

    #[test]
    fn only_the_user_can_excuse_a_kill_and_only_that_of_the_idle() {
        assert!(Verdict::Idle.loss(false).is_some() && Verdict::Idle.loss(true).is_none());
        assert!(Verdict::OutOfTime.max(Verdict::Idle).loss(true).is_some());
    }
}
