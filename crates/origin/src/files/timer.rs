//! `timerfd`. A real one makes it pollable. Beside that is kept its setting on the job clock, from
//! which a recovery sets another, with the same expiries unread.

use std::collections::HashSet;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_gettime, timerfd_settime,
};
use serde::{Deserialize, Serialize};
use tessellate_linux::Errno;
use tessellate_linux::calls::{Fd, FileReply, TimerReading, TimerSetting};
use tessellate_types::JobTime;

use super::description::Made;
use super::request::{Outcome, Request};
use super::{Description, Files};

const COUNT_BYTES: usize = size_of::<u64>();

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Schedule {
    is_realtime: bool,
    /// It was set to go off after so long, and not at a reading of its clock.
    is_span: bool,
    /// The first that has not been read. It may have passed.
    expiry: Option<JobTime>,
    /// See [`TimerSetting::head_start`].
    head_start: Duration,
    interval: Duration,
}

impl Schedule {
    /// Makes a real timer that keeps to it.
    pub fn make(self, flags: TimerfdFlags, now: JobTime) -> io::Result<(OwnedFd, Option<Made>)> {
        let real = timerfd_create(TimerfdClockId::Monotonic, flags | TimerfdFlags::CLOEXEC)?;
        self.arm(&real, now)?;
        Ok((real, Some(Made::Timer(Mutex::new(self)))))
    }

    /// `now` was read before this machine's clock is, so the timer cannot be early.
    fn arm(self, real: impl AsFd, now: JobTime) -> io::Result<Itimerspec> {
        let own_now = duration(clock_gettime(ClockId::Monotonic));
        let own_expiry = |expiry: JobTime| {
            let time = own_now.saturating_add(expiry.since(now)).saturating_sub(now.since(expiry));
            time.max(Duration::from_nanos(1))
        };
        let it_value = timespec(self.expiry.map(own_expiry).unwrap_or_default());
        let new = Itimerspec { it_value, it_interval: timespec(self.interval) };
        Ok(timerfd_settime(real, TimerfdTimerFlags::ABSTIME, &new)?)
    }

    /// Takes the real timer's count, and gives the program's.
    fn note_read(&mut self, count: u64, real: impl AsFd, now: JobTime) -> io::Result<u64> {
        if let Some(expiry) = self.expiry.filter(|_| !self.head_start.is_zero()) {
            let ago = now.since(expiry) + std::mem::take(&mut self.head_start);
            let (count, left) = TimerSetting::ticks(ago, self.interval);
            self.expiry = left.map(|it| now + it);
            return self.arm(real, now).and(Ok(count));
        }
        let passed =
            u64::try_from(self.interval.as_nanos() * u128::from(count)).unwrap_or(u64::MAX);
        let next = self.expiry.map(|expiry| expiry + Duration::from_nanos(passed));
        self.expiry = next.filter(|_| !self.interval.is_zero());
        Ok(count)
    }
}

fn duration(time: Timespec) -> Duration {
    time.try_into().unwrap_or_default()
}

fn timespec(time: Duration) -> Timespec {
    time.try_into().unwrap_or(Timespec { tv_sec: i64::MAX, tv_nsec: 0 })
}

impl Files {
    /// Puts off each one that was set as a span.
    pub fn put_off_timers(&self, gap: Duration, now: JobTime) -> io::Result<()> {
        let mut seen = HashSet::new();
        for table in self.tables.read().values() {
            for (_, slot) in table.lock().iter() {
                let Some(Made::Timer(schedule)) = &slot.file.made else { continue };
                let (is_new, mut schedule) = (seen.insert(&raw const *schedule), schedule.lock());
                if is_new && schedule.is_span {
                    schedule.expiry = schedule.expiry.map(|it| it + gap);
                    schedule.arm(&slot.file, now)?;
                }
            }
        }
        Ok(())
    }
}

impl Request<'_> {
    pub fn timer(&self, is_realtime: bool, flags: u32) -> Outcome {
        let flags = TimerfdFlags::from_bits_retain(flags);
        let schedule = Schedule {
            is_realtime,
            is_span: false,
            expiry: None,
            head_start: Duration::ZERO,
            interval: Duration::ZERO,
        };
        let (real, made) = schedule.make(flags, self.job.events.now())?;
        self.install(Description::made(real, made)?, flags.contains(TimerfdFlags::CLOEXEC))
    }

    pub fn swap_timer(&self, fd: Fd, new: Option<TimerSetting>) -> Outcome {
        let file = self.file(fd)?;
        let Some(Made::Timer(schedule)) = &file.made else { return Err(Errno::EINVAL.into()) };
        let (mut schedule, now) = (schedule.lock(), self.job.events.now());
        let old = match new {
            None => timerfd_gettime(&file)?,
            Some(new) => {
                schedule.expiry = new.expiry(schedule.is_realtime, now, &self.job.cluster);
                schedule.head_start = new.head_start(schedule.is_realtime, &self.job.cluster);
                (schedule.interval, schedule.is_span) = (new.interval, !new.is_absolute);
                schedule.arm(&file, now)?
            }
        };
        let (left, interval) = (duration(old.it_value), duration(old.it_interval));
        Ok(FileReply::TimerReading(TimerReading { left, interval, overrun: 0 }))
    }

    /// It waits without the lock and reads with it, so that the count and the schedule go together.
    pub fn read_timer(&self, file: &Description, schedule: &Mutex<Schedule>, len: u64) -> Outcome {
        if len < COUNT_BYTES as u64 {
            return Err(Errno::EINVAL.into());
        }
        let ready = |wait| poll(&mut [PollFd::new(file, PollFlags::IN)], wait);
        let at_once = Timespec::default();
        loop {
            let mut schedule = schedule.lock();
            if ready(Some(&at_once)).is_ok_and(|count| count > 0) {
                let mut count = [0; COUNT_BYTES];
                rustix::io::read(file, &mut count)?;
                let now = self.job.events.now();
                let count = schedule.note_read(u64::from_ne_bytes(count), file, now)?.to_ne_bytes();
                return Ok(FileReply::Data { bytes: count.to_vec().into(), more: false });
            }
            drop(schedule);
            if fcntl_getfl(file)?.contains(OFlags::NONBLOCK) {
                return Err(Errno::EAGAIN.into());
            }
            self.blocking(|| ready(None))?;
        }
    }
}
