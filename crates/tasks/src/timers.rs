//! `alarm`, `setitimer` and POSIX timers.
//!
//! Only the job clock can be read here. For a timer on a CPU clock, a thread is asked for a reading
//! at the earliest moment at which the timer could be due.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_linux::calls::{
    Caller, CpuClocks, Errand, Limit, SigInfo, TimerClock, TimerId, TimerNotice, TimerReading,
    TimerSetting,
};
use tessellate_linux::{Cluster, Errno};
use tessellate_types::{JobTime, Tid};

use crate::signals::Pending;
use crate::table::{Notice, Process, Table};

/// CPU clocks are read no more often than Linux's usual tick.
const CPU_TICK: Duration = Duration::from_millis(4);

#[derive(Clone, Serialize, Deserialize)]
pub struct Timer {
    id: TimerId,
    clock: TimerClock,
    notice: TimerNotice,
    /// For a CPU clock, as a reading of that.
    pub(crate) expiry: Option<JobTime>,
    /// See [`TimerSetting::head_start`].
    head_start: Duration,
    /// The last reading of its CPU clock, and when to ask for another.
    cpu_time: Duration,
    next_reading: Option<JobTime>,
    set_at: JobTime,
    /// It was set to go off after so long, and not at a reading of its clock.
    is_span: bool,
    interval: Duration,
    /// Expiries that the pending signal stands for, beyond its own.
    missed: u64,
    /// The same, for the last signal that was taken.
    overrun: u32,
}

impl Timer {
    fn new(id: TimerId, clock: TimerClock, notice: TimerNotice) -> Timer {
        let (expiry, cpu_time, next_reading, set_at, interval) = Default::default();
        Timer {
            id,
            clock,
            notice,
            expiry,
            head_start: Duration::ZERO,
            cpu_time,
            next_reading,
            set_at,
            is_span: false,
            interval,
            missed: 0,
            overrun: 0,
        }
    }

    /// One of those that every process has.
    fn interval_timer(id: TimerId) -> Option<Timer> {
        let (clock, signal) = match id {
            TimerId::Alarm => (TimerClock::Monotonic, libc::SIGALRM),
            TimerId::Virtual => (TimerClock::ProcessCpu, libc::SIGVTALRM),
            TimerId::Profile => (TimerClock::ProcessCpu, libc::SIGPROF),
            TimerId::SoftLimit => (TimerClock::ProcessCpu, libc::SIGXCPU),
            TimerId::HardLimit => (TimerClock::ProcessCpu, libc::SIGKILL),
            TimerId::Posix(_) => return None,
        };
        Some(Timer::new(id, clock, TimerNotice::Signal { signal, value: None, thread: None }))
    }

    /// The time until it expires, and its interval, for a real process to take over.
    pub fn setting(&self, now: JobTime) -> [Duration; 2] {
        let TimerReading { left, interval, .. } = self.read(self.own_time(now));
        [left, interval]
    }

    /// It has stood still since the `pause` began.
    pub fn go_on(&mut self, pause: JobTime, now: JobTime) {
        self.expiry = self.expiry.map(|expiry| expiry + now.since(pause.max(self.set_at)));
    }

    /// Its next reading was planned for a clock that ran slower.
    pub fn note_new_thread(&mut self) {
        if self.clock == TimerClock::ProcessCpu {
            self.next_reading = self.next_reading.and(Some(JobTime(0)));
        }
    }

    fn is_on_cpu(&self) -> bool {
        matches!(self.clock, TimerClock::ProcessCpu | TimerClock::ThreadCpu(_))
    }

    /// What its own clock reads, as far as is known, when the job's reads `now`.
    fn own_time(&self, now: JobTime) -> JobTime {
        if self.is_on_cpu() { JobTime(0) + self.cpu_time } else { now }
    }

    /// Returns whether its clock is among those that `reader` has read.
    fn note_clocks(&mut self, reader: Tid, clocks: CpuClocks) -> bool {
        let reading = match self.clock {
            TimerClock::ProcessCpu => clocks.process,
            TimerClock::ThreadCpu(thread) if thread == reader => clocks.thread,
            _ => return false,
        };
        (self.cpu_time, self.next_reading) = (self.cpu_time.max(reading), None);
        true
    }

    /// When to ask for a reading, if its clock can run at `speed` times the job's at most.
    fn plan_reading(&mut self, now: JobTime, speed: u32) -> Option<JobTime> {
        let left = self.expiry.filter(|_| self.is_on_cpu())?.since(self.own_time(now));
        Some(*self.next_reading.get_or_insert(now + (left / speed).max(CPU_TICK)))
    }

    /// `setting.first` is a reading of the job clock.
    pub fn alarm_at(TimerSetting { first, interval, .. }: TimerSetting) -> Timer {
        let expiry = (!first.is_zero()).then(|| JobTime(0) + first);
        Timer { expiry, interval, ..Timer::interval_timer(TimerId::Alarm).expect("it is one") }
    }

    fn read(&self, now: JobTime) -> TimerReading {
        // An armed timer never reads zero, even as a `timeval`.
        let left = self.expiry.map(|expiry| expiry.since(now).max(Duration::from_micros(1)));
        let Timer { interval, overrun, .. } = *self;
        TimerReading { left: left.unwrap_or_default(), interval, overrun }
    }

    fn set(&mut self, setting: TimerSetting, now: JobTime, cluster: &Cluster) {
        self.expiry = setting.expiry(self.clock == TimerClock::Realtime, now, cluster);
        self.head_start = setting.head_start(self.clock == TimerClock::Realtime, cluster);
        self.interval = if self.expiry.is_some() { setting.interval } else { Duration::ZERO };
        self.is_span = !setting.is_absolute;
        (self.set_at, self.missed, self.overrun) = (now, 0, 0);
    }

    /// Moves past `now`, and returns how many times it expired on the way.
    fn advance(&mut self, now: JobTime) -> u64 {
        let Some(expiry) = self.expiry.take_if(|expiry| *expiry <= now) else { return 0 };
        let ago = now.since(expiry) + std::mem::take(&mut self.head_start);
        let (count, left) = TimerSetting::ticks(ago, self.interval);
        self.expiry = left.map(|it| now + it);
        count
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

impl Process {
    /// Enforces an `RLIMIT_CPU` that it has lowered. One that it was started with is each node's.
    pub fn limit_cpu(&mut self, old: Limit, new: Limit) {
        for ((id, old), new) in
            [TimerId::SoftLimit, TimerId::HardLimit].into_iter().zip(old).zip(new)
        {
            if self.timers.remove(&id).is_some() || new < old {
                let seconds = u32::try_from(new).ok().map(|it| Duration::from_secs(it.into()));
                let (expiry, interval) =
                    (seconds.map(|it| JobTime(0) + it), Duration::from_secs(1));
                let timer = Timer::interval_timer(id).expect("it is one");
                self.timers.insert(id, Timer { expiry, interval, ..timer });
            }
        }
    }
}

impl Table {
    /// Lets the timers go on with the time that they had left, after a `gap` that is not the program's.
    pub fn release_timers(&mut self, gap: Duration) {
        self.are_timers_held = false;
        let timers = self.processes.values_mut().flat_map(|it| it.timers.values_mut());
        for timer in timers.filter(|it| (it.is_span || it.id == TimerId::Alarm) && !it.is_on_cpu())
        {
            (timer.expiry, timer.set_at) = (timer.expiry.map(|it| it + gap), timer.set_at + gap);
        }
    }

    pub fn new_timer(
        &mut self,
        owner: Tid,
        clock: TimerClock,
        mut notice: TimerNotice,
    ) -> Result<i32, Errno> {
        let process = self.process(owner);
        if let TimerNotice::Signal { thread: Some(thread), .. } = &mut notice {
            *thread = process.find_thread(owner, *thread).ok_or(Errno::EINVAL)?;
        }
        let is_free = |number: &i32| !process.timers.contains_key(&TimerId::Posix(*number));
        let number = (0..i32::MAX).find(is_free).ok_or(Errno::EAGAIN)?;
        let id = TimerId::Posix(number);
        process.timers.insert(id, Timer::new(id, clock, notice));
        Ok(number)
    }

    pub fn swap_timer(
        &mut self,
        caller: Caller,
        id: TimerId,
        new: Option<TimerSetting>,
        clocks: Option<CpuClocks>,
        now: JobTime,
        cluster: &Cluster,
    ) -> Result<TimerReading, Errno> {
        let timers = &mut self.process(caller.process).timers;
        if let Some(timer) = Timer::interval_timer(id) {
            timers.entry(id).or_insert(timer);
        }
        let timer = timers.get_mut(&id).ok_or(Errno::EINVAL)?;
        if timer.is_on_cpu()
            && !timer.note_clocks(caller.thread, clocks.ok_or(Errno(libc::ENODATA))?)
            && new.is_some_and(|new| !new.first.is_zero())
        {
            self.warn("timer_settime: a timer on another thread's CPU clock is not supported");
            return Err(Errno::EINVAL);
        }
        self.run_timers(now);
        let timer = self.process(caller.process).timers.get_mut(&id).expect("it was found");
        let now = timer.own_time(now);
        let old = timer.read(now);
        if let Some(setting) = new {
            timer.set(setting, now, cluster);
            timer.next_reading = None;
        }
        Ok(old)
    }

    pub fn note_clocks(&mut self, caller: Caller, clocks: CpuClocks, now: JobTime) {
        for timer in self.process(caller.process).timers.values_mut() {
            timer.note_clocks(caller.thread, clocks);
        }
        self.run_timers(now);
    }

    /// Asks for the readings of CPU clocks that are due, and returns when the next one is.
    pub fn ask_for_clocks(&mut self, now: JobTime) -> Option<JobTime> {
        let mut next = Vec::new();
        for process in self.processes.values_mut() {
            let threads = &process.threads;
            let any = [&process.main].into_iter().chain(threads.keys());
            let Some(&any) = any.into_iter().find(|it| threads.contains_key(it)) else { continue };
            for timer in process.timers.values_mut() {
                let (reader, speed) = match timer.clock {
                    TimerClock::ThreadCpu(thread) => (thread, 1),
                    _ => (any, threads.len() as u32),
                };
                match timer.plan_reading(now, speed).filter(|_| threads.contains_key(&reader)) {
                    Some(when) if when > now => next.push(when),
                    Some(_) if process.errands.insert(reader, Errand::ReadClocks).is_none() => {
                        self.outbox.push(Notice::Poke(reader));
                    }
                    _ => {}
                }
            }
        }
        next.into_iter().min()
    }

    pub fn delete_timer(&mut self, owner: Tid, id: TimerId) -> Result<(), Errno> {
        let process = self.process(owner);
        process.timers.remove(&id).ok_or(Errno::EINVAL)?;
        process.withdraw_signals_from(id);
        Ok(())
    }

    /// Signals for the timers that are due, and returns when the next one is.
    pub fn run_timers(&mut self, now: JobTime) -> Option<JobTime> {
        if self.are_timers_held {
            return None;
        }
        let mut expired = Vec::new();
        for (&owner, process) in self.processes.iter_mut().filter(|(_, it)| !it.is_in_call) {
            for (&id, timer) in &mut process.timers {
                expired.push((owner, id, timer.advance(timer.own_time(now)), timer.notice));
            }
        }
        for (owner, id, count, notice) in expired {
            if let (1.., TimerNotice::Signal { signal, thread, .. }) = (count, notice) {
                self.signal_expiry(owner, id, count, signal, thread);
            }
        }
        let running = self.processes.values().filter(|process| !process.is_in_call);
        let timers = running.flat_map(|process| process.timers.values());
        timers.filter(|timer| !timer.is_on_cpu()).filter_map(|timer| timer.expiry).min()
    }

    /// A timer has one signal pending at most. Further expiries are only counted.
    fn signal_expiry(&mut self, owner: Tid, id: TimerId, count: u64, signal: i32, to: Option<Tid>) {
        let is_new = !self.process(owner).has_signal_from(id, to);
        let timer = self.process(owner).timers.get_mut(&id).expect("it has just expired");
        timer.missed = if is_new { count - 1 } else { timer.missed + count };
        if is_new {
            // Its thread may have exited, and then nobody is told.
            let _ = self.post(owner, to, Pending::new(SigInfo::from_kernel(signal), Some(id)));
        }
    }
}
