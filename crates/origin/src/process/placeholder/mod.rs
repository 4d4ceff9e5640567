//! A child's real process. It holds the child's pid, and later runs its program. Each has a thread.

mod keeping;
mod own_group;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use tessellate_linux::calls::{Caller, ChildEvent, CpuTimes, Ending, SigSet};
use tessellate_sys::child::{
    Bell, Event, Exit, Failure, News, Observer, Recipe, Reserved, Sent, Started,
};
use tessellate_sys::process::Stat;
use tessellate_tasks::{Role, Table};
use tessellate_types::Tid;

pub(super) use self::own_group::OwnGroup;
use super::outside::Sender;
use crate::OriginState;
use crate::files::{Description, Exclusion};

/// The process goes when this does, unless it has been started.
pub struct Placeholder {
    pub pid: i32,
    bell: Bell,
    starter: mpsc::Sender<Start>,
    owner: Owner,
    /// It or a forebear has tried to start a program, and so it has its epoch's mark.
    is_used: AtomicBool,
}

/// `None` between epochs.
type Owner = Arc<Mutex<Option<Weak<OriginState>>>>;

const PARKED_PAUSE: Duration = Duration::from_millis(20);
const PARENT_PAUSE: Duration = Duration::from_millis(250);

struct Start {
    caller: Caller,
    recipe: Recipe<Arc<Description>>,
    /// A child may use any file, so this lasts as long as it does.
    exclusion: Exclusion,
    outcome: mpsc::Sender<Result<(), Failure>>,
}

impl Placeholder {
    /// For the child with this id, or else for a new one, whose id will be its pid.
    pub fn new(
        job: &Arc<OriginState>,
        id: Option<Tid>,
        parent: Tid,
    ) -> io::Result<Arc<Placeholder>> {
        let parent = (parent != job.pid).then(|| Placeholder::of(job, parent)).transpose()?;
        let ((report, reserved), (starter, starts)) = (mpsc::channel(), mpsc::channel());
        let owner = Arc::new(Mutex::new(Some(Arc::downgrade(job))));
        let (shared, forker) = (owner.clone(), parent.clone());
        thread::Builder::new().name("origin-child".into()).spawn(move || {
            let made = Reserved::new(forker.as_ref().map(|it| &it.bell));
            drop(forker);
            match made {
                Ok((process, bell)) => {
                    let _ = report.send(Ok((process.pid(), bell)));
                    keep(&shared, id.unwrap_or(Tid(process.pid())), process, starts);
                }
                Err(error) => drop(report.send(Err(error))),
            }
        })?;
        let (pid, bell) = reserved.recv().expect("the child's thread reports")?;
        let is_used = parent.is_some_and(|it| it.is_used.load(Relaxed)).into();
        Ok(Arc::new(Placeholder { pid, bell, starter, owner, is_used }))
    }

    /// A child from a checkpoint may have lost its process. All of its threads must use the same
    /// new one.
    pub fn of(job: &Arc<OriginState>, id: Tid) -> io::Result<Arc<Placeholder>> {
        if let Some(known) = job.reserved.lock().get(&id) {
            return Ok(known.clone());
        }
        let make = || loop {
            let parent = job.table.lock().living_parent(id);
            match Placeholder::new(job, Some(id), parent) {
                // The job knows another process by that pid.
                Ok(new) if new.pid != id.0 && job.table.lock().is_guest(Tid(new.pid)) => {}
                made => return made,
            }
        };
        // Its parent may be ending just now.
        let new = make().or_else(|_| make())?;
        let placeholder = job.reserved.lock().entry(id).or_insert(new).clone();
        job.make_own_group();
        job.mirror_group(id);
        Ok(placeholder)
    }

    pub fn start(
        &self,
        caller: Caller,
        recipe: Recipe<Arc<Description>>,
        exclusion: Exclusion,
    ) -> Result<(), Failure> {
        self.is_used.store(true, Relaxed);
        let (outcome, started) = mpsc::channel();
        let _turn = self.bell.ring();
        drop(self.starter.send(Start { caller, recipe, exclusion, outcome }));
        // With no answer, the caller is doomed: it was killed, or another of its threads was first.
        started.recv().unwrap_or(Err(Failure::Refused(libc::EAGAIN)))
    }
}

/// `None` if there will be none.
fn await_owner(owner: &Owner) -> Option<Arc<OriginState>> {
    while Arc::strong_count(owner) > 1 {
        if let Some(job) = &*owner.lock() {
            return job.upgrade();
        }
        thread::sleep(PARKED_PAUSE);
    }
    None
}

fn keep(owner: &Owner, id: Tid, process: Reserved, starts: mpsc::Receiver<Start>) {
    let pid = process.pid();
    // The signals that were left for a program which then did not start.
    let mut handed_over = Vec::new();
    loop {
        let news = process.listen();
        let Some(job) = await_owner(owner) else { return };
        let is_in_use = job.reserved.lock().get(&id).is_some_and(|it| it.pid == pid);
        match news {
            None if is_in_use && !job.is_dying(id) => {
                return job.pass_on(id, Sent { signal: libc::SIGKILL, ..Sent::default() });
            }
            None => return,
            // Any other of ours has only woken it, or was for its group and is in the table already.
            Some(News::Signal(sent)) if is_in_use && sent.sender == std::process::id() as i32 => {
                if let Some(place) = handed_over.iter().position(|&it| it == sent.signal) {
                    handed_over.remove(place);
                    job.update(|table| table.post_from_outside(id, sent));
                }
            }
            Some(News::Signal(sent)) if is_in_use => job.pass_on(id, sent),
            // It is not repeated after a rollback, since the `SIGCONT` that follows may not be.
            Some(News::Stopped) if is_in_use => {
                let sent = Sent { signal: libc::SIGSTOP, ..Sent::default() };
                job.update(|table| table.post_from_outside(id, sent));
            }
            Some(News::Signal(_) | News::Stopped) => {}
            Some(News::Child(pid, event)) => job.update(|table| {
                job.running_sender(pid).inspect(|&child| table.report(child, child_event(&event)));
            }),
            Some(News::Ready) => {
                let Start { caller, recipe, exclusion, outcome } =
                    starts.recv().expect("it follows the bell");
                let is_orphan = job.has_program_gone();
                let started = match exec(&job, caller, &process, recipe, &mut handed_over) {
                    Ok(started) => started,
                    Err(failure) => {
                        let _ = outcome.send(Err(failure));
                        continue;
                    }
                };
                drop((starts, process));
                let _ = outcome.send(Ok(()));
                let wait = move |job: &Arc<OriginState>| {
                    watch(job, id, pid, started);
                    drop(exclusion);
                };
                // An orphan has no parent left to lose.
                return if is_orphan { wait(&job) } else { stand_for_program(&job, wait) };
            }
        }
    }
}

/// Linux sends a command the death signal that it may ask for when this thread ends. So this leaves
/// the `wait` to another, if there is room for one, and returns at the end of either or of the program.
fn stand_for_program<F: FnOnce(&Arc<OriginState>) + Send + 'static>(
    job: &Arc<OriginState>,
    wait: F,
) {
    let ((hand_over, handed), (running, has_ended)) = (mpsc::channel::<F>(), mpsc::channel::<()>());
    let own = job.clone();
    let _ = thread::Builder::new().name("origin-command".into()).spawn(move || {
        handed.into_iter().take(1).for_each(|wait| wait(&own));
        drop(running);
    });
    if let Err(mpsc::SendError(wait)) = hand_over.send(wait) {
        return wait(job);
    }
    while has_ended.recv_timeout(PARENT_PAUSE) == Err(RecvTimeoutError::Timeout)
        && !job.has_program_gone()
    {}
}

fn exec(
    job: &Arc<OriginState>,
    caller: Caller,
    process: &Reserved,
    recipe: Recipe<Arc<Description>>,
    handed_over: &mut Vec<i32>,
) -> Result<Started, Failure> {
    let (id, pid) = (caller.process, process.pid());
    // The new program finds these pending. If there is none, they come back as news.
    let blocked = SigSet(recipe.settings.blocked_signals);
    handed_over.extend(job.update(|table| table.hand_signals_over(caller, blocked, pid)));
    job.note_sender(Sender { pid, id, ended: None });
    job.observe(pid);
    // A parent that has called `vfork` waits on Linux too.
    let is_forked =
        matches!(job.table.lock().process(id).role, Role::Played { deadline: Some(_), .. });
    if is_forked && Observer::began_with(pid) {
        job.newborns.add(pid, caller);
    }
    let of_children = childrens_time_unknown_to_kernel(job, id, pid);
    let started = process.exec(&recipe).inspect_err(|_| job.note_silent(pid))?;
    drop(recipe);
    job.warn_of_lost_children(id);
    let is_played = job.table.lock().process(id).is_played();
    if is_played {
        job.release(id, None);
    } else {
        // Its threads have yet to save its mappings, and its program may end before that.
        job.files.close_childs_descriptors(id);
    }
    job.update(|table| table.make_real(caller, pid, of_children));
    Ok(started)
}

/// The placeholder has reaped the child's commands, so the kernel will report their share itself.
fn childrens_time_unknown_to_kernel(job: &OriginState, id: Tid, pid: i32) -> Duration {
    let CpuTimes { user, system } = job.table.lock().process(id).children_cpu;
    let all = user + system;
    let stat = (!all.is_zero()).then(|| Stat::of(pid)).flatten();
    stat.map_or(Duration::ZERO, |it| all.saturating_sub(it.cpu_times()[1]))
}

fn child_event(event: &Event) -> ChildEvent {
    match *event {
        Event::Exit(ref exit) => ChildEvent::Ended(ending(exit)),
        Event::Stop(signal) => ChildEvent::Stopped(signal),
        Event::Continuation => ChildEvent::Continued,
    }
}

fn ending(exit: &Exit) -> Ending {
    if exit.was_killed { Ending::Killed(exit.status) } else { Ending::Exited(exit.status as u8) }
}

/// On Linux, a child's old memory has gone before its new program runs. Until then it counts as shared.
fn await_burial(job: &OriginState, id: Tid) {
    let lingers = |table: &mut Table| table.processes.contains_key(&id) && !table.is_finished;
    job.table_changed.wait_while_for(
        &mut job.table.lock(),
        lingers,
        super::separate::BURIAL_PATIENCE,
    );
}

fn watch(job: &Arc<OriginState>, id: Tid, pid: i32, started: Started) {
    let exit = loop {
        match started.await_event().expect("nothing else in the launcher reaps children") {
            Event::Exit(exit) => break exit,
            event => job.update(|table| table.report(id, child_event(&event))),
        }
    };
    // On Linux, a signal that it has sent is pending before its end is known.
    job.await_groups_signals();
    job.events.await_signals();
    let cpu = CpuTimes { user: exit.user_cpu, system: exit.system_cpu };
    job.files.child_has_ended(pid);
    job.note_unseen_forks(pid);
    job.zombies.lock().insert(id, started.into_zombie());
    job.note_silent(pid);
    job.family.note_end();
    job.stop_guarding_room_for(id);
    // A shell says so of its own child.
    if exit.was_killed || exit.status > 128 {
        job.files.note_break(tessellate_streams::Break::Child);
    }
    await_burial(job, id);
    job.end_command(id, ending(&exit), cpu);
    if job.files.tracker().is_some() {
        job.watch_descendants();
    }
}
