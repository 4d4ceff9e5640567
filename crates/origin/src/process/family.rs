//! The real processes that the job has started, and all that they have started in their turn.
//!
//! While any lives there is no checkpoint. All are killed before files go back, or if the launcher
//! dies. After the program's own end they go on, as they do on Linux.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use parking_lot::Mutex;
use tessellate_sys::child::{self, Mark, Reaper};

use crate::files::Inode;
use crate::{Job, start_thread};

/// How long the job waits for them after the program's end. Some never end.
const LAST_WAIT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(100);
/// The unit of times in `/proc`.
const TICK: Duration = Duration::from_millis(10);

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
        let ticks = |pid| {
            let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
            let fields = str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
            Some(fields.split_whitespace().skip(11).take(4).flat_map(str::parse::<u32>).sum())
        };
        let living = self.mark.living().unwrap_or_default();
        living.into_iter().filter_map(ticks).map(|count: u32| TICK * count).sum()
    }

    /// From now on they may outlive the launcher.
    pub fn disown(&self) {
        self.state.lock().reaper = None;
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

    /// For when the program has ended, and its files are closed. Returns false if it is cut short.
    pub(crate) fn await_descendants(&self, is_to_stop: impl Fn() -> bool) -> bool {
        self.reserved.lock().clear();
        let began = Instant::now();
        while self.has_descendant() {
            if is_to_stop() {
                return false;
            }
            if began.elapsed() > LAST_WAIT {
                let living = self.family.mark.living().unwrap_or_default();
                let Some(reader) = living.iter().find(|&&pid| self.is_fed_by_us(pid)) else {
                    break;
                };
                self.events.warn(&format!(
                    "the program has ended, but process {reader} may yet read its input: waiting"
                ));
                thread::sleep(LAST_WAIT / 5);
            }
            thread::sleep(PAUSE.min(began.elapsed() / 4));
        }
        true
    }

    /// Whether the process would find its input cut short if the launcher left.
    fn is_fed_by_us(&self, pid: i32) -> bool {
        let Some(rollback) = &self.files.rollback else { return false };
        let links = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        let mut files = links.filter_map(|link| rustix::fs::stat(link.path()).ok());
        files.any(|it| {
            rollback.host.streams.needs_launcher(Inode::of(&it))
                || self.files.feeds.fills(Inode::of(&it))
        })
    }
}
