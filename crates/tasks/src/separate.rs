//! Children that run beside their parents, and the memory that they share with the job.

use std::time::Duration;

use rangemap::RangeSet;
use tessellate_linux::calls::{Caller, Errand, Layout, NewThread, SharedSegment, SigInfo, SigSet};
use tessellate_types::{Addr, JobTime, Span, Tid};

use crate::segments::in_job;
use crate::signals::Pending;
use crate::table::{Notice, Process, Role, Table};

/// Time enough to get to `execve` or to fail, in a small program.
const LEAST_PLAY: Duration = Duration::from_millis(50);
/// How much longer a child is played if its copy would not fit, and so would halt the job.
const CRAMPED_PATIENCE: Duration = Duration::from_secs(60);
/// For a child of `vfork` whose thread must go. Most need no copy by then.
const LAST_PLAY: Duration = Duration::from_secs(1);
/// No snapshot is faster than this.
const COPIED_BYTES_PER_S: f64 = 1e9;

/// How long a forked child may keep the job stopped. To separate it stops the job too, for as long as
/// the copy takes, so waiting about that long first loses at most as much again.
pub fn longest_play(resident_bytes: u64) -> Duration {
    LEAST_PLAY + Duration::from_secs_f64(resident_bytes as f64 / COPIED_BYTES_PER_S)
}

impl Process {
    pub fn stops_job(&self) -> bool {
        matches!(self.role, Role::Played { deadline: Some(_), .. })
    }

    pub fn begin_pause(&mut self, now: JobTime) {
        (self.is_in_call, self.last_call) = (true, now);
    }

    pub fn end_pause(&mut self, now: JobTime) {
        self.timers.values_mut().for_each(|timer| timer.go_on(self.last_call, now));
        (self.is_in_call, self.last_call) = (false, now);
    }

    /// Whether it would go on, were it not for the end of the job.
    pub fn outlives_job(&self) -> bool {
        let is_told = self.death_signal != 0 || self.has_fatal_signal();
        !matches!(self.role, Role::Job) && self.fate.is_none() && !is_told
    }
}

impl Table {
    /// Tells the threads that have played a child for too long. Returns when to look again.
    pub fn watch_stand_ins(&mut self, now: JobTime, has_room: bool) -> Option<JobTime> {
        self.limit_plays_of_doomed_threads(now);
        let deadlines = self.processes.values_mut().filter_map(|process| {
            let Role::Played { deadline: Some(deadline), .. } = process.role else { return None };
            let deadline = if has_room { deadline } else { deadline + CRAMPED_PATIENCE };
            if deadline <= now && process.errands.insert(process.main, Errand::Separate).is_none() {
                self.outbox.push(Notice::Poke(process.main));
            }
            (deadline > now).then_some(deadline)
        });
        deadlines.min()
    }

    /// Whatever its deadline.
    pub fn end_play(&mut self, child: Tid) {
        let process = self.process(child);
        let thread = process.main;
        if process.stops_job() && process.errands.insert(thread, Errand::Separate).is_none() {
            self.outbox.push(Notice::Poke(thread));
        }
    }

    /// A child of `vfork` outlives its parent's thread, and may be waiting for that to go.
    fn limit_plays_of_doomed_threads(&mut self, now: JobTime) {
        let is_awaited = |id: &Tid, child: &Process| {
            let parent =
                self.children.get(id).and_then(|it| it.parent).map(|it| &self.processes[&it]);
            // The program's own end does not wait for it.
            parent.is_some_and(|it| {
                it.is_doomed(child.main) && (it.fate.is_none() || !matches!(it.role, Role::Job))
            })
        };
        let awaited = self.processes.iter().filter(|(id, it)| it.is_played() && is_awaited(id, it));
        for id in Vec::from_iter(awaited.map(|(&id, _)| id)) {
            if let Role::Played { deadline, .. } = &mut self.process(id).role {
                deadline.get_or_insert(now + LAST_PLAY);
            }
        }
    }

    /// They end with the job. The threads that play them could otherwise keep it waiting for ever.
    pub fn kill_stand_ins(&mut self) {
        let played = self.processes.iter().filter(|(_, process)| process.is_played());
        for id in Vec::from_iter(played.map(|(&id, _)| id)) {
            self.kill(id);
        }
    }

    pub fn warn_of_orphans(&mut self) {
        if self.processes.values().any(Process::outlives_job) {
            self.warn("forked children that outlive the program are killed");
        }
    }

    pub fn kill_orphans(&mut self) {
        self.warn_of_orphans();
        for id in Vec::from_iter(self.processes.keys().copied().filter(|&id| id != self.job)) {
            self.kill(id);
        }
    }

    fn kill(&mut self, id: Tid) {
        let _ = self.post(id, None, Pending::new(SigInfo::from_kernel(libc::SIGKILL), None));
    }

    pub fn separate(&mut self, caller: Caller, layout: Layout, now: JobTime) -> NewThread {
        let tid = self.fresh_thread_id();
        let process = self.process(caller.process);
        let pending = process.threads.remove(&caller.thread).expect("the caller was playing it");
        let name = process.names.remove(&caller.thread).unwrap_or_default();
        process.threads.insert(tid, pending);
        process.names.insert(tid, name);
        let mask = process.affinities.remove(&caller.thread);
        process.affinities.extend(mask.map(|mask| (tid, mask)));
        process.errands.clear();
        // Its memory has been copied since.
        process.end_pause(now);
        (process.main, process.role) = (tid, Role::Separate(layout));
        let own = self.children.values_mut().filter(|it| it.parent == Some(caller.process));
        own.for_each(|child| child.maker = tid);
        NewThread { tid, ordinal: 0, threads: 1, affinity: None, pending: SigSet::EMPTY }
    }

    pub fn is_separate(&self, child: Tid) -> bool {
        self.processes.get(&child).is_some_and(|it| matches!(it.role, Role::Separate(_)))
    }

    pub fn layout(&mut self, child: Tid) -> &mut Layout {
        let Role::Separate(layout) = &mut self.process(child).role else {
            panic!("{child} has no memory of its own")
        };
        layout
    }

    /// The job's memory that separate children use as it is.
    /// By a child, or by a segment.
    fn needed(&self) -> RangeSet<Addr> {
        self.shared().into_iter().chain(self.segments.kept(self.job)).collect()
    }

    fn shared(&self) -> RangeSet<Addr> {
        let areas = self.processes.values().flat_map(|process| match &process.role {
            Role::Separate(layout) => &layout.areas[..],
            Role::Job | Role::Played { .. } => &[],
        });
        areas
            .filter(|area| area.is_shared())
            .map(|area| area.kept().start..area.kept().end)
            .collect()
    }

    pub fn is_shared(&self, span: Span) -> bool {
        self.shared().overlaps(&(span.start..span.end))
    }

    /// Returns whether the span must stay mapped. If not, the caller unmaps it.
    pub fn abandon(&mut self, span: Span) -> bool {
        self.segments.note_unmapped(self.job, span);
        let is_needed = self.needed().overlaps(&(span.start..span.end));
        let mut abandoned = RangeSet::from_iter(self.abandoned.drain(..));
        match is_needed {
            true => abandoned.insert(span.start..span.end),
            false => abandoned.remove(span.start..span.end),
        }
        self.abandoned.extend(abandoned);
        is_needed
    }

    /// For after a call that may have changed who has `segment` attached. While the job's process has
    /// not, its mapping is abandoned, so that it goes with the segment, whoever ends that.
    pub fn note_attachments(&mut self, caller: Tid, segment: &SharedSegment) {
        let (Some(span), Some(&count)) = (in_job(segment), segment.holders.get(&self.job)) else {
            return;
        };
        let is_callers_to_unmap =
            segment.is_gone() && segment.holders.contains_key(&caller) && !self.is_separate(caller);
        let mut abandoned = RangeSet::from_iter(self.abandoned.drain(..));
        match count == 0 && !is_callers_to_unmap {
            true => abandoned.insert(span.start..span.end),
            false => abandoned.remove(span.start..span.end),
        }
        self.abandoned.extend(abandoned);
    }

    pub fn take_abandoned(&mut self) -> Vec<Span> {
        let (shared, abandoned) = (self.needed(), RangeSet::from_iter(self.abandoned.drain(..)));
        self.abandoned.extend(abandoned.intersection(&shared));
        let unused = abandoned.iter().flat_map(|range| shared.gaps(range));
        unused.map(|range| Span { start: range.start, end: range.end }).collect()
    }
}
