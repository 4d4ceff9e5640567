//! Letting a polling thread oversleep: see [`tessellate_policy::Poller`].

use tessellate_types::JobTime;

use crate::guest::Guest;

impl Guest {
    /// Returns when the sleep should end.
    pub fn begin_sleep(&mut self, deadline: Option<JobTime>) -> Option<JobTime> {
        let Some(asked) = deadline.filter(|_| self.may_oversleep()) else { return deadline };
        Some(self.poller.on_sleep(self.node.now(), asked, || self.attention.cpu_time()))
    }

    pub fn end_sleep(&mut self, timed_out: bool) {
        if timed_out && self.may_oversleep() {
            self.poller.on_time_out(self.node.now(), || self.attention.cpu_time());
        }
    }

    fn may_oversleep(&self) -> bool {
        self.node.plan.shortcuts.oversleep && self.node.plan.nodes > 1
    }
}
