//! A child's real process. It holds the child's pid, and later runs its program. Each has a thread.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use tessellate_linux::calls::{Caller, ChildEvent, CpuTimes, Ending, SigSet};
use tessellate_sys::child::{self, Bell, Event, Failure, News, Recipe, Reserved, Sent, Settings};
use tessellate_types::Tid;

use super::outside::Sender;
use crate::files::{Description, Embargo};
use crate::{Host, Job};

/// The process goes when this does, unless it has been started.
pub struct Placeholder {
    pub pid: i32,
    /// Locked for the whole of a start.
    way: Mutex<(mpsc::Sender<Start>, Bell)>,
    owner: Owner,
    /// It has tried to start a program, and so has its epoch's mark.
    is_used: AtomicBool,
}

/// `None` between epochs.
type Owner = Arc<Mutex<Option<Weak<Job>>>>;

const PARKED_PAUSE: Duration = Duration::from_millis(20);

struct Start {
    caller: Caller,
    recipe: Recipe<Arc<Description>>,
    /// A child may use any file, so this lasts as long as it does.
    embargo: Embargo,
    outcome: mpsc::Sender<Result<(), Failure>>,
}

impl Placeholder {
    /// For the child with this id, or else for a new one, whose id will be its pid.
    pub fn new(job: &Arc<Job>, id: Option<Tid>) -> io::Result<Arc<Placeholder>> {
        let ((report, reserved), (starter, starts)) = (mpsc::channel(), mpsc::channel());
        let owner = Arc::new(Mutex::new(Some(Arc::downgrade(job))));
        let shared = owner.clone();
        thread::Builder::new().name("origin-child".into()).spawn(move || {
            match Reserved::new() {
                Ok((process, bell)) => {
                    let _ = report.send(Ok((process.pid(), bell)));
                    keep(&shared, id.unwrap_or(Tid(process.pid())), process, starts);
                }
                Err(error) => drop(report.send(Err(error))),
            }
        })?;
        let (pid, bell) = reserved.recv().expect("the child's thread reports")?;
        let way = Mutex::new((starter, bell));
        Ok(Arc::new(Placeholder { pid, way, owner, is_used: false.into() }))
    }

    pub fn start(
        &self,
        caller: Caller,
        recipe: Recipe<Arc<Description>>,
        embargo: Embargo,
    ) -> Result<(), Failure> {
        self.is_used.store(true, Relaxed);
        let (outcome, started) = mpsc::channel();
        let (starter, bell) = &*self.way.lock();
        if starter.send(Start { caller, recipe, embargo, outcome }).is_ok() {
            let _ = bell.ring();
        }
        // With no answer, the caller is doomed: it was killed, or another of its threads was first.
        started.recv().unwrap_or(Err(Failure::Refused(libc::EAGAIN)))
    }
}

/// `None` if there will be none.
fn await_owner(owner: &Owner) -> Option<Arc<Job>> {
    while Arc::strong_count(owner) > 1 {
        if let Some(job) = &*owner.lock() {
            return job.upgrade();
        }
        thread::sleep(PARKED_PAUSE);
    }
    None
}

fn keep(owner: &Owner, id: Tid, mut process: Reserved, starts: mpsc::Receiver<Start>) {
    let pid = process.pid();
    loop {
        let news = process.listen();
        let Some(job) = await_owner(owner) else { return };
        let is_in_use = job.reserved.lock().get(&id).is_some_and(|it| it.pid == pid);
        match news {
            None if is_in_use => {
                return job.pass_on(id, Sent { signal: libc::SIGKILL, ..Sent::default() });
            }
            None => return,
            Some(News::Signal(sent)) if is_in_use => job.pass_on(id, sent),
            Some(News::Signal(_)) => {}
            Some(News::Ready) => {
                let Start { caller, recipe, embargo, outcome } =
                    starts.recv().expect("it came first");
                if let Err(failure) = exec(&job, caller, &mut process, recipe) {
                    let _ = outcome.send(Err(failure));
                    continue;
                }
                drop(starts);
                let _ = outcome.send(Ok(()));
                watch(&job, id, pid);
                return drop(embargo);
            }
        }
    }
}

fn exec(
    job: &Job,
    caller: Caller,
    process: &mut Reserved,
    recipe: Recipe<Arc<Description>>,
) -> Result<(), Failure> {
    let (id, pid) = (caller.process, process.pid());
    // The new program finds these pending. If there is none, they come back as news.
    let blocked = SigSet(recipe.settings.blocked_signals);
    job.update(|table| table.hand_signals_over(caller, blocked, pid));
    let parent = job.table.lock().children[&id].parent;
    let parent = parent.filter(|_| !names(&recipe.settings, job.pid)).unwrap_or(job.pid);
    job.note_sender(Sender { pid, id, parent, ended: None });
    process.exec(&recipe).inspect_err(|_| job.note_silent(pid))?;
    drop(recipe);
    let is_played = job.table.lock().process(id).is_played();
    if is_played {
        job.release(id);
    }
    job.update(|table| table.make_real(caller, pid));
    Ok(())
}

/// The launcher's pid is both the program's, and what every started program takes for its parent's.
/// One that was told of it means the former.
fn names(settings: &Settings, pid: Tid) -> bool {
    let (pid, strings) = (pid.0.to_string(), settings.args.iter().chain(&settings.env));
    let mut numbers = strings.flat_map(|it| it.as_bytes().split(|byte| !byte.is_ascii_digit()));
    numbers.any(|number| number == pid.as_bytes())
}

fn watch(job: &Arc<Job>, id: Tid, pid: i32) {
    let exit = loop {
        match child::await_event(pid).expect("nothing else in the launcher reaps children") {
            Event::Exit(exit) => break exit,
            Event::Stop(signal) => {
                job.update(|table| table.report(id, ChildEvent::Stopped(signal)))
            }
            Event::Continuation => job.update(|table| table.report(id, ChildEvent::Continued)),
        }
    };
    let ending = match exit.was_killed {
        true => Ending::Killed(exit.status),
        false => Ending::Exited(exit.status as u8),
    };
    let cpu = CpuTimes { user: exit.user_cpu, system: exit.system_cpu };
    job.files.child_has_ended(pid);
    job.note_silent(pid);
    job.family.note_end();
    job.update(|table| table.end_child(id, ending, cpu));
    if job.files.tracker().is_some() {
        job.watch_descendants();
    }
}

impl Job {
    /// Leaves them for the next epoch, so that children keep their pids through a recovery.
    pub(super) fn park_placeholders(&self) {
        let all = std::mem::take(&mut *self.reserved.lock());
        let Some(rollback) = &self.files.rollback else { return };
        for (id, placeholder) in all {
            *placeholder.owner.lock() = None;
            if !placeholder.is_used.load(Relaxed) {
                rollback.host.placeholders.lock().insert(id, placeholder);
            }
        }
    }

    /// Those of children that the checkpoint does not have are dropped.
    pub(crate) fn take_placeholders(self: &Arc<Job>, host: &Host) {
        let parked = std::mem::take(&mut *host.placeholders.lock());
        for (id, placeholder) in parked {
            // If its thread has gone, so has its process.
            if self.table.lock().is_guest(id) && Arc::strong_count(&placeholder.owner) > 1 {
                self.reserved.lock().insert(id, placeholder.clone());
                *placeholder.owner.lock() = Some(Arc::downgrade(self));
                self.mirror_group(id);
            }
        }
    }

    fn pass_on(&self, id: Tid, sent: Sent) {
        if sent.sender == std::process::id() as i32 {
            self.update(|table| table.post_from_outside(id, sent));
        } else if !self.claim_signal(Some(id), sent) {
            self.events.child_signalled(id, sent);
        }
    }

    /// Puts a child's process in the group that the child is in, so that it gets that group's signals.
    pub(super) fn mirror_group(&self, id: Tid) {
        let table = self.table.lock();
        let ([group, _], own) = (table.group_and_session(id), table.group);
        let started = table.children.get(&group).and_then(|leader| leader.real_pid);
        drop(table);
        let reserved = |id| self.reserved.lock().get(&id).map(|it| it.pid);
        let Some(pid) = reserved(id) else { return };
        let real = match group == own {
            true => super::process_group().0,
            false => started.or(reserved(group)).unwrap_or(group.0),
        };
        // A group in another session cannot be joined.
        if child::set_group(pid, real).is_err() && group != own {
            let _ = child::set_group(pid, pid);
        }
    }
}
