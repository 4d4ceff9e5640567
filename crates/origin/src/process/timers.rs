//! `alarm`, `setitimer` and POSIX timers, on the job clock.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_linux::calls::{
    NOT_BESIDE_PARENT, SigInfo, TimerId, TimerNotice, TimerReading, TimerSetting,
};
use tessellate_linux::{Cluster, Errno};
use tessellate_types::{JobTime, Tid};

use super::signals::Pending;
use super::table::Table;

const ALARM: TimerNotice = TimerNotice::Signal { signal: libc::SIGALRM, value: None, thread: None };

#[derive(Clone, Serialize, Deserialize)]
pub struct Timer {
    id: TimerId,
    is_realtime: bool,
    notice: TimerNotice,
    expiry: Option<JobTime>,
    interval: Duration,
    /// Expiries that the pending signal stands for, beyond its own.
    missed: u64,
    /// The same, for the last signal that was taken.
    overrun: u32,
}

impl Timer {
    fn new(id: TimerId, is_realtime: bool, notice: TimerNotice) -> Timer {
        let interval = Duration::ZERO;
        Timer { id, is_realtime, notice, expiry: None, interval, missed: 0, overrun: 0 }
    }

    fn read(&self, now: JobTime) -> TimerReading {
        // An armed timer never reads zero, even as a `timeval`.
        let left = self.expiry.map(|expiry| expiry.since(now).max(Duration::from_micros(1)));
        let Timer { interval, overrun, .. } = *self;
        TimerReading { left: left.unwrap_or_default(), interval, overrun }
    }

    fn set(&mut self, setting: TimerSetting, now: JobTime, cluster: &Cluster) {
        self.expiry = (!setting.first.is_zero()).then(|| match setting.is_absolute {
            true if self.is_realtime => cluster.job_time_at(setting.first),
            true => JobTime(0) + setting.first,
            false => now + setting.first,
        });
        self.interval = if self.expiry.is_some() { setting.interval } else { Duration::ZERO };
        (self.missed, self.overrun) = (0, 0);
    }

    /// Moves past `now`, and returns how many times it expired on the way.
    fn advance(&mut self, now: JobTime) -> u64 {
        let Some(expiry) = self.expiry.take_if(|expiry| *expiry <= now) else { return 0 };
        let period = u64::try_from(self.interval.as_nanos()).unwrap_or(u64::MAX);
        let Some(whole_periods) = (now.0 - expiry.0).checked_div(period) else { return 1 };
        self.expiry = Some(JobTime(expiry.0 + whole_periods * period) + self.interval);
        whole_periods + 1
    }

    /// Completes its signal, now that the overrun is known.
    pub fn on_taken(&mut self, info: SigInfo) -> SigInfo {
        self.overrun = std::mem::take(&mut self.missed).min(i32::MAX as u64) as u32;
        match (self.id, self.notice) {
            (TimerId::Posix(id), TimerNotice::Signal { signal, value, .. }) => {
                SigInfo::from_timer(signal, id, self.overrun, value.unwrap_or(id as u64))
            }
            _ => info,
        }
    }
}

impl Table {
    pub fn new_timer(
        &mut self,
        owner: Tid,
        is_realtime: bool,
        mut notice: TimerNotice,
    ) -> Result<i32, Errno> {
        let process = self.process(owner);
        if let TimerNotice::Signal { thread: Some(thread), .. } = &mut notice {
            *thread = process.find_thread(owner, *thread).ok_or(Errno::EINVAL)?;
        }
        let is_free = |number: &i32| !process.timers.contains_key(&TimerId::Posix(*number));
        let number = (0..i32::MAX).find(is_free).ok_or(Errno::EAGAIN)?;
        let id = TimerId::Posix(number);
        process.timers.insert(id, Timer::new(id, is_realtime, notice));
        Ok(number)
    }

    pub fn swap_timer(
        &mut self,
        owner: Tid,
        id: TimerId,
        new: Option<TimerSetting>,
        now: JobTime,
        cluster: &Cluster,
    ) -> Result<TimerReading, Errno> {
        self.run_timers(now);
        let timers = &mut self.process(owner).timers;
        if id == TimerId::Alarm {
            timers.entry(id).or_insert_with(|| Timer::new(id, false, ALARM));
        }
        let timer = timers.get_mut(&id).ok_or(Errno::EINVAL)?;
        let old = timer.read(now);
        if let Some(setting) = new {
            timer.set(setting, now, cluster);
        }
        Ok(old)
    }

    pub fn delete_timer(&mut self, owner: Tid, id: TimerId) -> Result<(), Errno> {
        let process = self.process(owner);
        process.timers.remove(&id).ok_or(Errno::EINVAL)?;
        process.withdraw_signals_from(id);
        Ok(())
    }

    /// Signals for the timers that are due, and returns when the next one is.
    pub fn run_timers(&mut self, now: JobTime) -> Option<JobTime> {
        let mut expired = Vec::new();
        for (&owner, process) in &mut self.processes {
            for (&id, timer) in &mut process.timers {
                expired.push((owner, id, timer.advance(now), timer.notice));
            }
        }
        for (owner, id, count, notice) in expired {
            if let (1.., TimerNotice::Signal { signal, thread, .. }) = (count, notice) {
                self.signal_expiry(owner, id, count, signal, thread);
            }
        }
        let timers = self.processes.values().flat_map(|process| process.timers.values());
        timers.filter_map(|timer| timer.expiry).min()
    }

    /// A timer has one signal pending at most. Further expiries are only counted.
    fn signal_expiry(&mut self, owner: Tid, id: TimerId, count: u64, signal: i32, to: Option<Tid>) {
        if owner != self.job {
            self.warn(&format!("fork: a child's timer expired, and {NOT_BESIDE_PARENT}"));
        }
        let is_new = !self.process(owner).has_signal_from(id, to);
        let timer = self.process(owner).timers.get_mut(&id).expect("it has just expired");
        timer.missed = if is_new { count - 1 } else { timer.missed + count };
        if is_new {
            // Its thread may have exited, and then nobody is told.
            let _ = self.post(owner, to, Pending::new(SigInfo::from_kernel(signal), Some(id)));
        }
    }
}
