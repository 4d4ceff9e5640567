//! Threads, signals, timers and children.
//!
//! All of their state is one [`Table`] behind one lock. Nothing that takes another lock, the
//! descriptor tables' included, is called while it is held, bar the launcher's [`crate::Events`]
//! and the winding up of loans.

mod exec;
mod family;
mod hand_back;
pub(crate) mod left_segments;
mod newborns;
mod orphans;
mod outside;
mod placeholder;
mod ran_ahead;
mod remains;
mod separate;

use std::sync::Arc;
use std::time::Duration;

pub(crate) use family::Family;
pub(crate) use newborns::Newborns;
pub(crate) use outside::Sender;
pub(crate) use placeholder::Placeholder;
pub(crate) use remains::Remains;
use tessellate_linux::calls::{
    Caller, ProcessCall, ProcessReply, SegmentCall, SemaphoreCall, Target, TimerId, Turnover,
};
use tessellate_linux::{Errno, Interrupted};
use tessellate_protocol::loan::Scope;
use tessellate_tasks::{Fate, Notice, Table, describe, effective_ids, random};
use tessellate_types::{Telltales, Tid};

use crate::OriginState;
use crate::cancel::Cancel;

/// Timers that are due sooner than this expire together, so that a short period cannot hog the lock.
const MIN_TICK: Duration = Duration::from_micros(100);

const DONE: ProcessReply = ProcessReply::Done(());

/// Whether a call may wait, or touch a file system.
pub(crate) fn may_block(call: &ProcessCall) -> bool {
    use ProcessCall::*;
    matches!(
        call,
        ExitProcess(_)
            | AwaitReceiver(..)
            | AwaitAffinity(_)
            | AwaitOldMemory
            | Send(Target::Process(Tid(..=0)), _)
            | BeginTurn
            | Detach(..)
            | FindTelltales { .. }
            | Fork { .. }
            | Spawn { .. }
            | HandBack { .. }
            | Exec(_)
            | ProcessGone(_)
            | Semaphores(SemaphoreCall::Operate { .. })
    ) || matches!(call, Wait { options, .. } if options & libc::WNOHANG == 0)
}

pub(crate) fn serve(
    job: &Arc<OriginState>,
    caller: Caller,
    call: ProcessCall,
    cancel: &Cancel,
) -> Result<ProcessReply, Interrupted> {
    let own = caller.process;
    Ok(match call {
        ProcessCall::Random(len) => reply(random(len)),
        ProcessCall::SwapLimit { resource, new } => {
            let old = job.update(|table| table.swap_limit(caller, resource, new));
            if let (Ok(_), libc::RLIMIT_NOFILE, Some([soft, _])) = (old, resource, new) {
                job.files.set_descriptor_limit(own, soft);
            }
            reply(old)
        }
        ProcessCall::AwaitAffinity(target) => job
            .wait_until(cancel, |table| table.knows_affinity(caller, target).then_some(()))?
            .into(),
        ProcessCall::AwaitOldMemory => job.await_old_memory(cancel)?.into(),
        ProcessCall::FindTelltales { generates_code } => {
            job.table.lock().generates_code |= generates_code;
            let unseen = job.table.lock().generates_code.then_some(Telltales::GENERATED);
            let has_terms =
                job.table.lock().processes.values().any(|it| it.terms.affect_mappings());
            let terms = has_terms.then_some(Telltales::MEMORY_TERMS);
            let is_ignored = tessellate_identity::is_ignored_variable("cores".as_ref());
            let any_core = is_ignored.then_some(Telltales::ANY_CORE);
            let all =
                unseen.into_iter().chain(terms).chain(any_core).chain([job.files.telltales()]);
            Telltales::from_iter(all).into()
        }
        ProcessCall::Terms(call) => job.table.lock().process(own).terms.serve(call),
        ProcessCall::BeginTurn => {
            job.wait_until(cancel, |table| table.begin_turn(caller.thread))?.into()
        }
        ProcessCall::AwaitReceiver(target, signal) => {
            let has_looked = |table: &mut Table| !table.awaits_receiver(own, target, signal);
            job.wait_until(cancel, |table| has_looked(table).then_some(()))?.into()
        }
        ProcessCall::Fork { clear_handlers, stops_job, dirty_bytes, blocked } => reply(exec::fork(
            job,
            (caller, blocked),
            clear_handlers,
            stops_job.then_some(dirty_bytes),
        )?),
        ProcessCall::Spawn { command, blocked, cpu_time } => {
            job.table.lock().note_time_before_exec(own, cpu_time);
            if let Some(tracker) = job.files.tracker() {
                tracker.await_save(|| cancel.check())?;
            }
            let held = job.wait_until(cancel, |table| {
                let are_still = table.hold_others(caller);
                job.flush(table);
                are_still.then_some(())
            });
            let exclusion = held.and_then(|()| job.files.loans.exclude(Scope::Everything));
            let spawned = exclusion.map(|it| exec::spawn(job, caller, command, blocked, it));
            job.update(|table| table.let_others_go(caller));
            reply(spawned?)
        }
        ProcessCall::HandBack { command, blocked } => {
            hand_back::offer(job, caller, command, blocked)?.into()
        }
        ProcessCall::Exec(path) => reply(exec::replace(job, caller, &path, cancel)?),
        ProcessCall::ExitProcess(ending) => {
            // Otherwise the descriptors stay, for its other threads, which run on until they hear.
            if job.table.lock().process(own).is_played() {
                job.release(own, Some(ending));
            }
            job.update(|table| table.exit_process(caller, ending));
            DONE
        }
        ProcessCall::Detach(child, how) => reply(job.detach(own, child, how)),
        ProcessCall::EndPlay => {
            job.update(|table| table.end_play(own));
            DONE
        }
        ProcessCall::Separate(layout) => {
            // It is about to be another thread, and has had none beside it to change its descriptors.
            job.files.take_kept(caller);
            job.update(|table| table.separate(caller, layout, job.events.now())).into()
        }
        ProcessCall::Send(target, message) => reply(outside::send(job, caller, target, message)),
        ProcessCall::Segments(call) => {
            let (ids, now) = (tessellate_tasks::effective_ids(), job.events.now());
            let mut table = job.table.lock();
            table.saves_at_end |= matches!(call, SegmentCall::Find { .. });
            let served = table.segments.serve(call, own, ids, now);
            served.iter().flatten().for_each(|segment| table.note_attachments(own, segment));
            drop(table);
            reply(served.inspect_err(|why| job.events.halt(&why.to_string())).or(Err(Interrupted))?)
        }
        ProcessCall::LeaveSegment { segment, offset, bytes } => {
            reply(left_segments::fill(job, &segment, offset, &bytes).map_err(Errno::from))
        }
        ProcessCall::Semaphores(call) => serve_semaphores(job, caller, call, cancel)?,
        ProcessCall::ProcessGone(_) if own == job.pid => {
            job.end_program()?;
            DONE
        }
        ProcessCall::ProcessGone(cpu_time) => {
            let fate = job.table.lock().process(own).fate;
            job.release(own, fate.and_then(Fate::ending));
            job.update(|table| table.bury(own, cpu_time));
            DONE
        }
        ProcessCall::Wait { children, options } if options & libc::WNOHANG == 0 => {
            let attempt = |table: &mut Table| table.try_wait(caller, children, options).transpose();
            reply(job.as_if_cut_short(job.wait_until(cancel, attempt)?.map(Some))?)
        }
        ProcessCall::Wait { children, options } => reply(
            job.as_if_cut_short(job.update(|table| table.try_wait(caller, children, options)))?,
        ),
        call => job.update(|table| serve_from_table(job, table, caller, call)),
    })
}

fn serve_from_table(
    job: &OriginState,
    table: &mut Table,
    caller: Caller,
    call: ProcessCall,
) -> ProcessReply {
    use ProcessCall::*;
    let own = caller.process;
    // The timekeeper may be late, and the caller may already have seen the clock pass a timer.
    if matches!(call, Pending { .. } | Take { .. } | Accept(_) | SwapAction { .. }) {
        table.run_timers(job.events.now());
    }
    match call {
        NewThread => reply(table.new_thread(caller, job.cluster.most_threads)),
        DealIds(residents) => reply(table.deal(residents, job.cluster.most_threads)),
        Report { first, events } => {
            let mut heard = job.turnover_heard.lock();
            let known = heard.checked_sub(first).expect("a report begins with what has been heard");
            for event in events.into_iter().skip(known as usize) {
                if let Turnover::Born { thread, .. } = event {
                    job.events.thread_started(thread);
                }
                table.hear_of(event);
                *heard += 1;
            }
            DONE
        }
        ExitThread(code) => {
            table.begin_exit(caller, code);
            DONE
        }
        // Only the sum is seen, once it has ended.
        PlayedFor(time) => {
            table.process(own).children_cpu.user += time;
            DONE
        }
        ThreadGone => {
            let was_last = table.end_exit(own);
            // It is about to unmap what nobody needs any more.
            if was_last && own != table.job {
                table.segments.leave(own);
            }
            was_last.into()
        }
        LeaveLocks(locks) => {
            table.left_locks.push(locks);
            DONE
        }
        TakeLocks => std::mem::take(&mut table.left_locks).into(),
        EndTurn => {
            table.end_turn(caller.thread);
            DONE
        }
        GroupOf { process, wants_session } => {
            let found = table.find_group_and_session(if process == Tid(0) { own } else { process });
            let found = found.map(|ids| ids[usize::from(wants_session)]);
            reply(found.map(|id| if job.own_group() == Some(id.0) { job.pid } else { id }))
        }
        Describe => describe(table, caller, job.usage()).into(),
        SwapName(new) => table.process(own).swap_name(caller.thread, new.as_deref()).into(),
        SwapAffinity(target, new) => table.swap_affinity(caller, target, new).into(),
        SwapSetting(setting, new) => table.process(own).swap_setting(setting, new).into(),
        SwapAction { signal, new: Some(_), blocked }
            if !blocked.contains(signal) && table.is_overdue(caller, signal) =>
        {
            ProcessReply::Failed(Errno::EINTR)
        }
        SwapAction { signal, new, blocked } => {
            table.process(own).swap_action((caller.thread, blocked), signal, new).into()
        }
        UseAction(signal) => table.process(own).actions.consume(signal).into(),
        Take { allowed, awaited } => reply(table.take(caller, allowed, awaited)),
        Accept(wanted) => table.accept(caller, wanted).into(),
        Pending { blocked } => table.process(own).pending_for(caller.thread, blocked).into(),
        Pause => {
            table.process(own).paused.insert(caller.thread);
            DONE
        }
        NewTimer { clock, notice } => reply(table.new_timer(own, clock, notice)),
        SwapTimer { timer, new, clocks } => {
            reply(table.swap_timer(caller, timer, new, clocks, job.events.now(), &job.cluster))
        }
        TellClocks(clocks) => {
            table.note_clocks(caller, clocks, job.events.now());
            DONE
        }
        DeleteTimer(id) => reply(table.delete_timer(own, TimerId::Posix(id))),
        LoadLayout(child) => table.layout(child).clone().into(),
        SaveLayout(child, layout) => {
            *table.layout(child) = layout;
            DONE
        }
        IsShared(span) => table.is_shared(span).into(),
        Abandon(span) => table.abandon(span).into(),
        TakeAbandoned => table.take_abandoned().into(),
        call => unreachable!("`serve` answers {call:?}"),
    }
}

fn serve_semaphores(
    job: &OriginState,
    caller: Caller,
    call: SemaphoreCall,
    cancel: &Cancel,
) -> Result<ProcessReply, Interrupted> {
    let (mut table, now) = (job.table.lock(), job.events.now());
    // The caller gets no answer, so no checkpoint has it go on from here.
    let halt = |table, why: &str| {
        drop(table);
        job.events.halt(why);
        Err(Interrupted)
    };
    if table.semaphores.is_left_behind(&call) {
        return halt(
            table,
            "the program wants a System V semaphore set that stayed behind when it was adopted: \
             start it again, under `tessellate run`",
        );
    }
    table.saves_at_end |=
        matches!(call, SemaphoreCall::Get { key, .. } if key != libc::IPC_PRIVATE);
    let semaphores = &mut table.semaphores;
    let answer = match call {
        SemaphoreCall::Get { key, count, flags } => {
            match semaphores.get_reserved((key, count, flags), effective_ids(), now) {
                Ok(set) => reply(set),
                Err(why) => return halt(table, &why.to_string()),
            }
        }
        SemaphoreCall::Describe(set) => reply(semaphores.describe(set)),
        SemaphoreCall::SetValues { set, first, values } => {
            reply(semaphores.set_values(caller.process, set, (first, &values), now))
        }
        SemaphoreCall::SetPermissions(set, new) => reply(semaphores.set_permissions(set, new, now)),
        SemaphoreCall::Remove(set) => reply(semaphores.remove(set)),
        SemaphoreCall::Operate { set, operations, deadline } => {
            let only_waits = operations.iter().all(|it| it.change == 0);
            semaphores.operate(caller, set, operations, now);
            job.publish(&mut table);
            loop {
                if let Some(outcome) = table.semaphores.outcome(caller.thread) {
                    return Ok(reply(outcome));
                }
                let left = deadline.map(|deadline| deadline.since(job.events.now()));
                // A zero may pass while the thread is stopped. It comes back, or says that it gives up.
                if only_waits {
                    cancel.check()?;
                }
                if cancel.check().is_err() || left.is_some_and(|left| left.is_zero()) {
                    table.semaphores.withdraw(caller.thread);
                    return cancel.check().and(Ok(ProcessReply::Failed(Errno::EAGAIN)));
                }
                job.table_changed.wait_for(&mut table, left.unwrap_or(Duration::MAX));
            }
        }
    };
    job.publish(&mut table);
    Ok(answer)
}

fn reply(result: Result<impl Into<ProcessReply>, Errno>) -> ProcessReply {
    result.map_or_else(ProcessReply::Failed, Into::into)
}

impl OriginState {
    /// Changes the table, acts on its outbox, and wakes whatever waits on it.
    pub(crate) fn update<T>(&self, change: impl FnOnce(&mut Table) -> T) -> T {
        let mut table = self.table.lock();
        let result = change(&mut table);
        self.publish(&mut table);
        result
    }

    /// Tries `attempt` after every change. A result wins over a cancellation.
    fn wait_until<T>(
        &self,
        cancel: &Cancel,
        mut attempt: impl FnMut(&mut Table) -> Option<T>,
    ) -> Result<T, Interrupted> {
        let mut table = self.table.lock();
        loop {
            if let Some(result) = attempt(&mut table) {
                self.publish(&mut table);
                return Ok(result);
            }
            cancel.check()?;
            self.table_changed.wait(&mut table);
        }
    }

    fn publish(&self, table: &mut Table) {
        self.flush(table);
        self.table_changed.notify_all();
        let has_timers =
            table.processes.values().any(|it| !it.timers.is_empty() || !it.repeats.is_empty());
        if has_timers || table.processes.len() > 1 || table.grace.is_some() || table.is_finished {
            self.deadlines_changed.notify_all();
        }
    }

    /// The lock is held, so a poke is on its way before any reply that could depend on it.
    fn flush(&self, table: &mut Table) {
        for notice in table.outbox.drain(..) {
            match notice {
                Notice::Poke(thread) => self.events.poke(thread),
                Notice::ThreadExited(thread) => self.events.thread_exited(thread),
                Notice::Warning(text) => self.events.warn(&text),
                Notice::Finished(status) => {
                    let events = self.events.clone();
                    self.files.loans.wind_up(move || events.finished(status));
                }
                Notice::Missed(_) if self.may_lose_signals() => {}
                Notice::Missed(signal) => self.halt_over_signal(format!(
                    "since the job went back to its checkpoint, a process has ended before it could \
                     be given signal {signal} again; resume it and let it end only after that, or \
                     if it can do without, say so with --reset-connections"
                )),
                Notice::Reap(child) => {
                    drop(self.zombies.lock().remove(&child));
                    self.remains.note(child);
                }
                Notice::Signal(pid, signal) => drop(tessellate_sys::child::kill(pid, signal)),
            }
        }
    }

    /// Acts on the passing of time, until the job ends.
    pub(crate) fn keep_time(&self) {
        let mut table = self.table.lock();
        while !table.is_finished {
            match self.tick(&mut table) {
                Some(wait) => drop(self.deadlines_changed.wait_for(&mut table, wait.max(MIN_TICK))),
                None => self.deadlines_changed.wait(&mut table),
            }
        }
    }

    /// Returns the time until the next tick is due.
    fn tick(&self, table: &mut Table) -> Option<Duration> {
        let now = self.events.now();
        let has_room = self.has_room_for_copy(table);
        let deadlines = [
            table.run_timers(now),
            table.ask_for_clocks(now),
            table.watch_stand_ins(now, has_room),
            table.post_repeats(now),
            table.watch_orphans(now, self.usage().cpu, &self.family),
        ];
        self.flush(table);
        deadlines.into_iter().flatten().min().map(|deadline| deadline.since(now))
    }

    /// A process's threads, by the ids that the guest knows.
    pub fn threads(&self, id: Tid) -> Vec<Tid> {
        let table = self.table.lock();
        let Some(process) = table.processes.get(&id) else { return Vec::new() };
        process.threads.keys().map(|&it| if it == process.main { id } else { it }).collect()
    }

    /// Takes the ids that the guest knows. `None` if there is no such thread.
    pub fn swap_name(&self, id: Tid, thread: Tid, new: Option<&[u8]>) -> Option<Vec<u8>> {
        let mut table = self.table.lock();
        let process = table.processes.get_mut(&id)?;
        let thread = if thread == id { process.main } else { process.find_thread(id, thread)? };
        Some(process.swap_name(thread, new))
    }
}
