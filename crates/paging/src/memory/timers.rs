//! The timers that end holds, which share the node's one alarm.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use antidote::Mutex;
use tessellate_net::monotonic_now;
use tessellate_types::{Extent, JobTime};

use crate::cores::Cores;

pub struct Timers {
    cores: &'static Cores,
    due: Mutex<BinaryHeap<Reverse<(JobTime, Extent)>>>,
}

impl Timers {
    pub fn new(cores: &'static Cores) -> Timers {
        Timers { cores, due: Mutex::default() }
    }

    pub fn set(&self, extent: Extent, time: Duration) {
        self.due.lock().push(Reverse((monotonic_now() + time, extent)));
        self.cores.set_alarm(time);
    }

    /// Once the alarm has rung. When none is left that has expired, sets it for the next.
    pub fn next_expired(&self) -> Option<Extent> {
        let (mut due, now) = (self.due.lock(), monotonic_now());
        let &Reverse((at, extent)) = due.peek()?;
        if at > now {
            self.cores.set_alarm(at.since(now));
            return None;
        }
        due.pop();
        Some(extent)
    }
}
