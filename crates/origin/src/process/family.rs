//! The real processes that the job has started, and all that they have started in their turn.
//!
//! While any lives there is no checkpoint. All are killed before files go back, if the launcher
//! dies, and before the job gives its status. After the program's end they have time to finish.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use parking_lot::Mutex;
use tessellate_hostfs::start_thread;
use tessellate_sys::child::{self, Mark, Reaper};
use tessellate_sys::process::Stat;
use tessellate_tasks::{Descendants, LOOK, Patience, Verdict, WAITING};
use tessellate_types::{OWN_FAILURE, Tid};

use super::placeholder::OwnGroup;
use crate::{Origin, OriginState};

const PAUSE: Duration = Duration::from_millis(100);

pub struct Family {
    pub mark: Mark,
    pub(super) own_group: OwnGroup,
    /// The latest command that has lost its tracer, or has had none.
    pub(super) last_untraced: Mutex<Option<i32>>,
    /// For each such one that writes to a feed, the page faults of its children when that began.
    pub(super) childrens_faults: Mutex<BTreeMap<i32, u64>>,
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
    is_awaited: bool,
}

impl Family {
    pub fn new(mark: Mark) -> Family {
        Family {
            mark,
            own_group: OwnGroup::default(),
            last_untraced: Mutex::default(),
            childrens_faults: Mutex::default(),
            state: Mutex::default(),
        }
    }

    pub fn will_grow(&self, tracker: Option<&tessellate_rollback::Tracker>) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.reaper.is_none() {
            state.reaper = Some(Reaper::new(self.mark, tracker.and_then(|it| it.fence.lookout()))?);
        }
        Ok(())
    }

    /// For when a child has ended, before the table hears of it. Until then the table answers for it.
    pub fn last_end(&self) -> Option<Instant> {
        self.state.lock().last_ended
    }

    pub fn note_end(&self) {
        let mut state = self.state.lock();
        (state.may_live, state.last_ended) = (true, Some(Instant::now()));
    }
}

impl Descendants for Family {
    /// That of those that live, with all that they have waited for.
    fn cpu_time(&self) -> Duration {
        let living = self.mark.living().unwrap_or_default();
        living.into_iter().filter_map(Stat::of).flat_map(|it| it.cpu_times()).sum()
    }

    fn is_known_empty(&self) -> bool {
        self.mark.living().is_ok_and(|it| it.is_empty())
    }
}

impl Origin {
    /// What the job's processes but the first have used, as far as is known. It changes while any is at work.
    pub fn descendants_cpu_time(&self) -> Duration {
        let living =
            if self.0.has_descendant() { self.0.family.cpu_time() } else { Duration::ZERO };
        let table = self.0.table.lock();
        let ended = table.processes.get(&table.job).map(|it| it.children_cpu);
        table.cpu_time(living + ended.map_or(Duration::ZERO, |it| it.user + it.system))
    }
}

impl OriginState {
    pub(crate) fn has_descendant(&self) -> bool {
        let has_running_child = self.table.lock().has_running_child();
        has_running_child || self.finds_descendant()
    }

    /// For a child that has ended, though the table has yet to hear of that.
    pub(crate) fn has_descendant_besides(&self, child: Tid) -> bool {
        let table = self.table.lock();
        let has_other =
            table.children.iter().any(|it| *it.0 != child && it.1.running_pid().is_some());
        drop(table);
        has_other || self.finds_descendant()
    }

    fn finds_descendant(&self) -> bool {
        let Family { mark, state, .. } = &self.family;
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

    /// Whether its children are to find that it has. Its files are closed by then.
    pub(crate) fn has_program_gone(&self) -> bool {
        let has_orphans = self.table.lock().grace.is_some();
        has_orphans || self.family.state.lock().is_awaited
    }

    pub(crate) fn has_had_descendant_since(&self, moment: Instant) -> bool {
        self.has_descendant() || self.family.state.lock().last_ended.is_some_and(|it| it >= moment)
    }

    /// Asks for a checkpoint once the last has gone.
    pub(super) fn watch_descendants(self: &Arc<OriginState>) {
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
        self.family.own_group.dissolve();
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
        may_kill_idle: bool,
        is_to_stop: impl Fn() -> bool,
    ) -> Option<u8> {
        self.reserved.lock().clear();
        self.family.state.lock().is_awaited = true;
        // The time that was spent on forked children counts, and so does what became of them.
        let (mut patience, of_forked) = match self.table.lock().grace {
            Some(grace) => (grace.patience, grace.verdict),
            None => (Patience::new(status == 0, Duration::ZERO), Verdict::Wait),
        };
        let (mut last_look, mut verdict) = (Instant::now(), Verdict::Wait);
        while verdict == Verdict::Wait && self.has_descendant() {
            if is_to_stop() {
                return None;
            }
            thread::sleep(PAUSE.min(last_look.elapsed() / 4));
            if last_look.elapsed() >= LOOK {
                self.events.warn(WAITING);
                (verdict, last_look) = (patience.look(self.family.cpu_time()), Instant::now());
            }
        }
        if verdict != Verdict::Wait {
            self.events.warn("children that outlive the program are killed");
            if self.family.mark.living().is_ok_and(|all| all.into_iter().all(only_sleeps)) {
                verdict = Verdict::Wait;
            }
        }
        self.kill_descendants();
        let loss = verdict.max(of_forked).loss(may_kill_idle).filter(|_| status == 0);
        Some(loss.inspect(|it| self.events.warn(it)).map_or(status, |_| OWN_FAILURE))
    }
}

/// A script that has killed its timer, `(sleep 60; kill ...) &`, leaves this behind.
fn only_sleeps(pid: i32) -> bool {
    let program = fs::read_link(format!("/proc/{pid}/exe")).unwrap_or_default();
    ["/bin/sleep", "/usr/bin/sleep"].map(Path::new).contains(&&*program)
}
