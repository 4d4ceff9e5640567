//! The real processes that the job has started, and all that they have started in their turn.
//!
//! While any lives there is no checkpoint. All are killed before files go back, if the launcher
//! dies, and before the job gives its status. After the program's end they have time to finish.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use parking_lot::Mutex;
use rustix::fs::{FileType, Mode, OFlags, fstat, open, stat};
use rustix::io::ioctl_fionread;
use tessellate_sys::child::{self, Mark, Reaper};
use tessellate_sys::process::Stat;
use tessellate_types::OWN_FAILURE;

use super::patience::{CUT_OFF, LOOK, Patience, Verdict, WAITING};
use crate::files::{Inode, open_flags};
use crate::{Job, start_thread};

/// How long they may be idle after the program's end. Some never end.
const MOST_IDLE: Duration = Duration::from_secs(20);
const MOST_IDLE_OWING_WORK: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(100);

pub struct Family {
    pub mark: Mark,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    reaper: Option<Reaper>,
    /// A program has been started since a search last found nobody.
    may_live: bool,
    /// Found by the last search. To look at one of them is far quicker than to search again.
    known: Vec<i32>,
    last_ended: Option<Instant>,
    is_watched: bool,
}

impl Family {
    pub fn new(mark: Mark) -> Family {
        Family { mark, state: Mutex::default() }
    }

    pub fn will_grow(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.reaper.is_none() {
            state.reaper = Some(Reaper::new(self.mark)?);
        }
        Ok(())
    }

    /// That of those that live, with all that they have waited for.
    pub fn cpu_time(&self) -> Duration {
        let living = self.mark.living().unwrap_or_default();
        living.into_iter().filter_map(Stat::of).flat_map(|it| it.cpu_times()).sum()
    }

    /// For when a child has ended, before the table hears of it. Until then the table answers for it.
    pub fn note_end(&self) {
        let mut state = self.state.lock();
        (state.may_live, state.last_ended) = (true, Some(Instant::now()));
    }
}

impl Job {
    pub(crate) fn has_descendant(&self) -> bool {
        if self.table.lock().has_running_child() {
            return true;
        }
        let Family { mark, state } = &self.family;
        let mut state = state.lock();
        if state.may_live && !state.known.iter().any(|&pid| mark.is_on(pid)) {
            if !state.known.is_empty() {
                state.last_ended = Some(Instant::now());
            }
            let Ok(living) = mark.living() else { return true };
            state.known = living;
            // One whose `execve` has failed has the mark too.
            let reserved = self.reserved.lock();
            state.known.retain(|&pid| reserved.values().all(|it| it.pid != pid));
            state.may_live = !state.known.is_empty();
        }
        state.may_live
    }

    pub(crate) fn has_had_descendant_since(&self, moment: Instant) -> bool {
        self.has_descendant() || self.family.state.lock().last_ended.is_some_and(|it| it >= moment)
    }

    /// Asks for a checkpoint once the last has gone.
    pub(super) fn watch_descendants(self: &Arc<Job>) {
        if std::mem::replace(&mut self.family.state.lock().is_watched, true) {
            return;
        }
        let job = self.clone();
        start_thread("origin-family", move || {
            while !job.table.lock().is_finished {
                // A program that starts one command after another need not be searched after each.
                thread::sleep(PAUSE);
                if job.has_descendant() {
                    continue;
                }
                let mut state = job.family.state.lock();
                if !state.may_live {
                    state.is_watched = false;
                    return job.events.wants_checkpoint();
                }
            }
        });
    }

    /// Returns when they have gone.
    pub(crate) fn kill_descendants(&self) {
        self.park_placeholders();
        self.kill_programs();
        self.zombies.lock().clear();
    }

    fn kill_programs(&self) {
        let Some(_reaper) = self.family.state.lock().reaper.take() else { return };
        // If it fails, so does the next epoch's attempt, before any file is changed.
        if let Err(error) = self.family.mark.kill_all() {
            return self.events.warn(&error.to_string());
        }
        let mut table = self.table.lock();
        // One that may raise its limits can have shed the mark.
        let running = table.children.values().filter_map(|child| child.running_pid());
        running.for_each(|pid| drop(child::kill(pid, libc::SIGKILL)));
        self.table_changed.wait_while(&mut table, |table| table.has_running_child());
        table.children.values_mut().for_each(|child| child.real_pid = None);
    }

    /// For when the program has ended with `status`, and its files are closed. Returns the job's
    /// status once they have gone, or `None` if the wait is cut short.
    pub(crate) fn await_descendants(
        &self,
        status: u8,
        is_to_stop: impl Fn() -> bool,
    ) -> Option<u8> {
        self.reserved.lock().clear();
        // The time that was spent on forked children counts.
        let spent = self.table.lock().vigil.map(|it| it.patience);
        let mut patience = spent.unwrap_or(Patience::new(status == 0, Duration::ZERO));
        let (mut last_look, mut is_cut_off) = (Instant::now(), false);
        while self.has_descendant() {
            if is_to_stop() {
                return None;
            }
            if last_look.elapsed() >= LOOK {
                let living = self.family.mark.living().unwrap_or_default();
                let owe_work = living.into_iter().any(|pid| self.owes_work(pid));
                let most_idle = if owe_work { MOST_IDLE_OWING_WORK } else { MOST_IDLE };
                let verdict = patience.look(self.family.cpu_time(), most_idle);
                if verdict != Verdict::Wait {
                    is_cut_off = status == 0 && (owe_work || verdict == Verdict::OutOfTime);
                    self.events.warn("children that outlive the program are killed");
                    break;
                }
                self.events.warn(WAITING);
                last_look = Instant::now();
            }
            thread::sleep(PAUSE.min(last_look.elapsed() / 4));
        }
        self.kill_descendants();
        if is_cut_off {
            self.events.warn(CUT_OFF);
        }
        Some(if is_cut_off { OWN_FAILURE } else { status })
    }

    /// Whether it has input left to read, or output left to write. The job's own streams count only
    /// if it waits for them, since every child inherits them. A log does not count.
    fn owes_work(&self, pid: i32) -> bool {
        let link = |number| format!("/proc/{pid}/fd/{number}");
        let inode = |number| stat(link(number)).ok().map(|it| Inode::of(&it));
        let is_a = |kind, number| {
            stat(link(number)).is_ok_and(|it| FileType::from_raw_mode(it.st_mode) == kind)
        };
        let is_jobs = |number, launchers: BorrowedFd| {
            let is_held =
                |it| self.files.rollback.iter().any(|by| by.host.streams.number_of(it).is_some());
            inode(number) == fstat(launchers).ok().map(|it| Inode::of(&it))
                || inode(number).is_some_and(is_held)
        };
        let waits_in = fs::read_to_string(format!("/proc/{pid}/wchan")).unwrap_or_default();
        let has_input = || match is_jobs(0, io::stdin().as_fd()) {
            true => waits_in.ends_with("pipe_read"),
            false => {
                let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
                open(link(0), flags, Mode::empty()).and_then(ioctl_fionread).is_ok_and(|it| it > 0)
            }
        };
        let is_log =
            || inode(1) == inode(2) || open_flags(pid, 1).is_ok_and(|it| it & libc::O_APPEND != 0);
        waits_in.ends_with("pipe_write")
            || is_a(FileType::Fifo, 0) && has_input()
            || is_a(FileType::RegularFile, 1) && !is_jobs(1, io::stdout().as_fd()) && !is_log()
    }
}
