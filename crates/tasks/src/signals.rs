//! Signal actions, and signals that wait to be taken.
//!
//! Masks are not known here. A signal for a process is therefore kept for the thread that Linux would
//! try first, until that shows that it blocks it. Then it is open to all. As on Linux, another
//! thread that asks for it meanwhile gets it.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tessellate_linux::Errno;
use tessellate_linux::calls::{
    Caller, Ending, FIRST_REALTIME_SIGNAL, LAST_SIGNAL, SigAction, SigInfo, SigSet, Taken, Target,
    TimerId,
};
use tessellate_types::Tid;

use crate::table::{Fate, Notice, Process, Role, Table};

/// For each queue. Beyond it a sender gets `EAGAIN`.
const MAX_QUEUED: usize = 1 << 16;
/// So many threads are asked to take a timer's signal one at a time, before all are at once.
const MOST_PASSES: usize = 8;

#[derive(Clone, Serialize, Deserialize)]
pub struct Actions(Vec<SigAction>);

impl Actions {
    pub fn ignoring(ignored: SigSet) -> Actions {
        let action = |is_ignored| if is_ignored { SigAction::IGNORE } else { SigAction::DEFAULT };
        Actions((1..=LAST_SIGNAL).map(|signal| action(ignored.contains(signal))).collect())
    }

    pub fn get(&self, signal: i32) -> SigAction {
        self.0[signal as usize - 1]
    }

    fn set(&mut self, signal: i32, action: SigAction) {
        self.0[signal as usize - 1] = action;
    }

    /// The signals that are set to `SIG_IGN`, which survives `execve`.
    pub fn ignored(&self) -> SigSet {
        (1..=LAST_SIGNAL).filter(|&signal| self.get(signal).is_sig_ign()).collect()
    }

    /// The action for a signal that is being delivered.
    pub fn consume(&mut self, signal: i32) -> SigAction {
        let action = self.get(signal);
        if action.is_handler() && action.has_flag(libc::SA_RESETHAND) {
            self.set(signal, SigAction { handler: SigAction::DEFAULT.handler, ..action });
        }
        action
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Pending {
    info: SigInfo,
    timer: Option<TimerId>,
    /// It is a process's, and is kept for one thread so far.
    #[serde(rename = "is_for_main")]
    is_kept: bool,
    /// That thread, if it is not the main one.
    aim: Option<Tid>,
    /// Those that block it, and have been told that it is pending.
    shown_to: BTreeSet<Tid>,
    /// Its action was to ignore it when it was sent, and has changed since.
    was_ignored: bool,
    /// The thread that was poked for it has yet to look at its signals.
    is_news: bool,
    /// How many threads have passed it on.
    #[serde(skip)]
    passes: usize,
    /// Those that were poked when it was opened to all, and have yet to look. Its sender waits for them.
    #[serde(skip)]
    unaware: BTreeSet<Tid>,
}

impl Pending {
    fn is_from_posix_timer(&self) -> bool {
        matches!(self.timer, Some(TimerId::Posix(_)))
    }

    pub fn new(info: SigInfo, timer: Option<TimerId>) -> Pending {
        let (is_kept, aim, shown_to, was_ignored, unaware) = Default::default();
        Pending {
            info,
            timer,
            is_kept,
            aim,
            shown_to,
            was_ignored,
            is_news: true,
            passes: 0,
            unaware,
        }
    }

    /// For a process, with first refusal for this thread of it.
    pub fn aimed_at(self, thread: Tid) -> Pending {
        Pending { aim: Some(thread), ..self }
    }

    fn is_kept_for(&self, thread: Tid, main: Tid) -> bool {
        self.is_kept && self.aim.unwrap_or(main) == thread
    }

    fn is_open_to(&self, thread: Tid, main: Tid) -> bool {
        !self.is_kept || self.is_kept_for(thread, main) || self.shown_to.contains(&thread)
    }
}

/// In order of arrival.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Queue(VecDeque<Pending>);

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it was added, and not merged with one that is there.
    fn add(&mut self, new: Pending) -> Result<bool, Errno> {
        let signal = new.info.signal;
        // Each of a program's own timers has a signal to itself, even a standard one.
        if signal < FIRST_REALTIME_SIGNAL && !new.is_from_posix_timer() {
            if self.signals().contains(signal) {
                return Ok(false);
            }
        } else if self.0.len() >= MAX_QUEUED {
            return Err(Errno::EAGAIN);
        }
        self.0.push_back(new);
        Ok(true)
    }

    /// Those that no thread has yet looked at.
    pub fn unseen(&self) -> SigSet {
        self.0.iter().filter(|it| it.is_news).map(|it| it.info.signal).collect()
    }

    pub fn signals(&self) -> SigSet {
        self.signals_that(|_| true)
    }

    fn signals_that(&self, is_meant: impl Fn(&Pending) -> bool) -> SigSet {
        self.0.iter().filter(|it| is_meant(it)).map(|it| it.info.signal).collect()
    }

    /// The oldest instance of the lowest signal.
    fn take(&mut self, allowed: SigSet, is_open: impl Fn(&Pending) -> bool) -> Option<Pending> {
        let candidates = self.0.iter().enumerate();
        let candidates =
            candidates.filter(|(_, it)| allowed.contains(it.info.signal) && is_open(it));
        let (index, _) = candidates.min_by_key(|(_, it)| it.info.signal)?;
        self.0.remove(index)
    }
}

impl Process {
    fn queues(&mut self) -> impl Iterator<Item = &mut Queue> {
        self.threads.values_mut().chain([&mut self.pending])
    }

    /// The thread that the guest knows as `id`, in the process `own_id`.
    pub fn find_thread(&self, own_id: Tid, id: Tid) -> Option<Tid> {
        let thread = if id == own_id { self.main } else { id };
        (self.threads.contains_key(&thread) && (thread != self.main || id == own_id))
            .then_some(thread)
    }

    /// What `thread` could take if it blocked nothing.
    pub fn offered_to(&self, thread: Tid) -> SigSet {
        let Some(own) = self.threads.get(&thread) else { return SigSet::EMPTY };
        let is_stopped = self.must_stand_still(thread);
        let has_errand = self.errands.contains_key(&thread) && !is_stopped;
        // No mask blocks all of these, so the thread keeps asking until it is told.
        if self.is_doomed(thread) || self.is_out_of_step(thread) || has_errand {
            return SigSet::ALL;
        }
        let signals = own.signals() | self.open_to(thread);
        if is_stopped { SigSet::EMPTY } else { signals }
    }

    pub fn has_fatal_signal(&self) -> bool {
        self.pending.0.iter().any(|it| self.actions.get(it.info.signal).is_fatal(it.info.signal))
    }

    fn withdraw(&mut self, signals: SigSet) {
        self.queues().for_each(|queue| queue.0.retain(|it| !signals.contains(it.info.signal)));
    }

    fn open_to(&self, thread: Tid) -> SigSet {
        self.pending.signals_that(|it| it.is_open_to(thread, self.main))
    }

    /// Those that it has `blocked` are there for it when it unblocks them.
    pub fn pending_for(&mut self, thread: Tid, blocked: SigSet) -> SigSet {
        self.note_seen_by(thread, blocked);
        let shown =
            self.pending.0.iter_mut().filter(|it| it.is_kept && blocked.contains(it.info.signal));
        shown.for_each(|it| _ = it.shown_to.insert(thread));
        self.threads[&thread].signals() | self.pending.signals()
    }

    fn note_seen_by(&mut self, thread: Tid, signals: SigSet) {
        let shared = self.pending.0.iter_mut().filter(|it| it.is_kept_for(thread, self.main));
        let own = self.threads.get_mut(&thread).into_iter().flat_map(|queue| &mut queue.0);
        let seen = own.chain(shared).filter(|it| signals.contains(it.info.signal));
        seen.for_each(|it| (it.is_news, it.was_ignored) = (false, false));
    }

    pub fn has_signal_from(&self, timer: TimerId, thread: Option<Tid>) -> bool {
        let queue = thread.map_or(Some(&self.pending), |thread| self.threads.get(&thread));
        queue.is_some_and(|queue| queue.0.iter().any(|pending| pending.timer == Some(timer)))
    }

    pub fn withdraw_signals_from(&mut self, timer: TimerId) {
        self.queues().for_each(|queue| queue.0.retain(|pending| pending.timer != Some(timer)));
    }

    /// Their pending signals go with them.
    pub fn delete_posix_timers(&mut self) {
        self.timers.retain(|id, _| !matches!(id, TimerId::Posix(_)));
        self.queues().for_each(|queue| queue.0.retain(|it| !it.is_from_posix_timer()));
    }

    pub fn set_action(&mut self, signal: i32, new: SigAction) {
        self.actions.set(signal, new);
        if new.ignores(signal) {
            self.withdraw(SigSet::of(&[signal]));
        }
    }

    pub fn swap_action(
        &mut self,
        (thread, blocked): (Tid, SigSet),
        signal: i32,
        new: Option<SigAction>,
    ) -> SigAction {
        let old = self.actions.get(signal);
        let Some(new) = new else { return old };
        self.set_action(signal, new);
        if !old.ignores(signal) {
            return old;
        }
        // Linux drops an ignored signal as it is sent, unless it is blocked. Here one may still be
        // on its way to being dropped, and must not reach the new handler. Its thread knows its mask.
        let own = self.threads.iter_mut().map(|(&owner, queue)| (Some(owner), queue));
        for (owner, queue) in own.chain([(None, &mut self.pending)]) {
            queue.0.retain_mut(|it| {
                let is_callers = owner.map_or(it.is_open_to(thread, self.main), |it| it == thread);
                let is_meant = it.info.signal == signal;
                it.was_ignored |= is_meant && !is_callers && it.is_news;
                !is_meant || !is_callers || blocked.contains(signal)
            });
        }
        old
    }

    /// One that `asks` for a signal gets it even if that is kept for another.
    fn dequeue(&mut self, thread: Tid, allowed: SigSet, asks: bool) -> Option<Pending> {
        let own = self.threads.get_mut(&thread).expect("a caller's thread exists");
        let is_open = |it: &Pending| asks || it.is_open_to(thread, self.main);
        own.take(allowed, is_open).or_else(|| {
            let taken = self.pending.take(allowed, is_open)?;
            self.last_ticked = taken.timer.map(|_| thread).or(self.last_ticked);
            Some(taken)
        })
    }

    fn complete(&mut self, Pending { info, timer, .. }: Pending) -> SigInfo {
        let timer = timer.and_then(|id| self.timers.get_mut(&id));
        timer.map_or(info, |timer| timer.on_taken(info))
    }
}

impl Table {
    /// Makes a signal pending for a thread, or with `None` for its whole process.
    pub fn post(&mut self, id: Tid, thread: Option<Tid>, mut new: Pending) -> Result<(), Errno> {
        match new.info.signal {
            libc::SIGKILL if !self.process(id).is_played() => {
                self.doom(id, Fate::Ends(Ending::Killed(libc::SIGKILL)));
                return Ok(());
            }
            libc::SIGKILL | libc::SIGCONT => {
                self.process(id).withdraw(SigSet::STOPPING);
                self.go_on(id);
            }
            signal if SigSet::STOPPING.contains(signal) => {
                self.process(id).withdraw(SigSet::of(&[libc::SIGCONT]));
            }
            _ => {}
        }
        let Process { main, threads, last_ticked, .. } = &self.processes[&id];
        new.aim.take_if(|it| it == main || !threads.contains_key(it));
        if new.timer.is_some() && thread.or(new.aim).is_none() && !threads.contains_key(main) {
            // It is passed on from there, as from the main thread.
            let mut others = last_ticked.iter().chain(threads.keys()).copied();
            new.aim = others.find(|&it| threads.contains_key(&it) && !self.is_away(id, it));
        }
        let process = self.process(id);
        let receiver = thread.or(new.aim).unwrap_or(process.main);
        new.is_kept = thread.is_none();
        let queue = match thread {
            Some(thread) => process.threads.get_mut(&thread).ok_or(Errno::ESRCH)?,
            None => &mut process.pending,
        };
        if queue.add(new)? {
            if process.threads.contains_key(&receiver) {
                self.outbox.push(Notice::Poke(receiver));
            } else {
                self.offer_to_all(id, receiver, SigSet::ALL);
            }
            self.heed_fatal_signal(id);
        }
        Ok(())
    }

    /// A thread that is playing a child takes no signal of its own, perhaps for ever. But one that
    /// kills does not wait for that, nor one that it blocks.
    pub fn heed_fatal_signal(&mut self, id: Tid) {
        let process = &self.processes[&id];
        if process.is_played() || process.stopped_by.is_some() {
            return;
        }
        let kills = |&signal: &i32| process.actions.get(signal).is_fatal(signal);
        let mut away = Vec::new();
        for (child, played) in &self.processes {
            let Role::Played { deadline: None, parent_blocks, .. } = played.role else { continue };
            if self.children[child].parent != Some(id) {
                continue;
            }
            away.push((played.main, parent_blocks));
            let Some(own) = process.threads.get(&played.main) else { continue };
            let offered = own.signals() | process.open_to(played.main);
            let allowed = offered - parent_blocks;
            if let Some(signal) = (1..=LAST_SIGNAL).filter(|&it| allowed.contains(it)).find(kills) {
                return self.doom(id, Fate::Ends(Ending::Killed(signal)));
            }
        }
        let is_urgent = process.has_fatal_signal();
        for (thread, blocked) in away {
            self.offer_to_all(id, thread, if is_urgent { SigSet::ALL } else { blocked });
        }
    }

    /// Sends those of `signals` that are pending to the real process that takes the caller's place.
    /// Returns their numbers.
    pub fn hand_signals_over(&mut self, caller: Caller, signals: SigSet, pid: i32) -> Vec<i32> {
        let mut sent = Vec::new();
        let process = self.processes.get_mut(&caller.process).expect("a caller's process exists");
        let own = process.threads.get_mut(&caller.thread);
        for queue in own.into_iter().chain([&mut process.pending]) {
            while let Some(pending) = queue.take(signals, |it| !it.is_from_posix_timer()) {
                self.outbox.push(Notice::Signal(pid, pending.info.signal));
                sent.push(pending.info.signal);
            }
        }
        sent
    }

    /// Offers a timer's signals, which this thread has not taken, to one other. To wake all of them
    /// at every tick may take longer than the timer's period.
    fn pass_on(&mut self, Caller { process: id, thread }: Caller, signals: SigSet) {
        let Process { threads, last_ticked, pending, main, .. } = &self.processes[&id];
        let is_due = |it: &Pending| {
            it.timer.is_some()
                && it.passes < MOST_PASSES
                && it.is_kept_for(thread, *main)
                && signals.contains(it.info.signal)
        };
        let due = pending.0.iter().position(is_due).filter(|_| threads.len() > MOST_PASSES);
        let Some(place) = due else { return };
        let likely =
            last_ticked.filter(|it| pending.0[place].passes == 0 && threads.contains_key(it));
        let mut others =
            likely.into_iter().chain(threads.range(thread..).chain(threads).map(|it| *it.0));
        let Some(next) = others.find(|&it| it != thread && !self.is_away(id, it)) else { return };
        let it = &mut self.process(id).pending.0[place];
        (it.aim, it.passes, it.is_news, it.was_ignored) = (Some(next), it.passes + 1, false, false);
        self.outbox.push(Notice::Poke(next));
        self.pass_on(Caller { process: id, thread }, signals);
    }

    /// Opens to every thread those of `signals` that were kept for this one.
    pub fn offer_to_all(&mut self, id: Tid, thread: Tid, signals: SigSet) {
        let process = self.processes.get_mut(&id).expect("the process exists");
        let is_meant =
            |it: &Pending| it.is_kept_for(thread, process.main) && signals.contains(it.info.signal);
        let mut kept = process.pending.0.iter_mut().filter(|it| is_meant(it)).peekable();
        if kept.peek().is_some() {
            let others = process.threads.keys().filter(|&&other| other != thread);
            for it in kept {
                (it.is_kept, it.is_news, it.was_ignored) = (false, false, false);
                if it.timer.is_none() {
                    it.unaware = others.clone().copied().collect();
                }
            }
            self.outbox.extend(others.copied().map(Notice::Poke));
        }
    }

    /// Whether a thread that was poked for a signal of process `id` has yet to react.
    pub fn awaits_receiver(&self, id: Tid, target: Target, signal: i32) -> bool {
        let process = &self.processes[&id];
        let main = process.main;
        // One that is playing a child looks before it is itself again, and may need the sender first.
        let will_look = |it: &Tid| process.threads.contains_key(it) && !self.is_away(id, *it);
        match target {
            Target::Thread { thread, .. } => process
                .find_thread(id, thread)
                .is_some_and(|it| !process.threads[&it].unseen().is_empty() && will_look(&it)),
            Target::Process(_) => {
                let is_unheard = |it: &Pending| {
                    it.is_kept_for(main, main) && will_look(&main)
                        || it.unaware.iter().any(will_look)
                };
                process.pending.signals_that(is_unheard).contains(signal)
            }
        }
    }

    /// Whether Linux would have delivered this signal by now, so that its action must not change yet.
    pub fn is_overdue(&self, caller: Caller, signal: i32) -> bool {
        let process = &self.processes[&caller.process];
        // A timer that goes on might always have one pending.
        let is_last = |it: &Pending| {
            it.timer.and_then(|id| process.timers.get(&id)).is_none_or(|it| it.expiry.is_none())
        };
        process.actions.get(signal).is_handler()
            && process.pending.signals_that(is_last).contains(signal)
            && (process.open_to(caller.thread).contains(signal)
                || self.awaits_receiver(caller.process, Target::Process(caller.process), signal))
    }

    /// Takes a signal for delivery, dropping any ignored ones that come before it. If there is none,
    /// the caller goes back to its wait for those that are `awaited`.
    pub fn take(
        &mut self,
        caller: Caller,
        allowed: SigSet,
        awaited: SigSet,
    ) -> Result<Taken, Errno> {
        if self.is_finished {
            return Err(Errno::ESRCH);
        }
        let process = self.process(caller.process);
        if process.is_doomed(caller.thread) {
            self.begin_exit(caller, 0);
            return Err(Errno::ESRCH);
        }
        if let errand @ Some(_) = self.errand_for(caller) {
            let left = self.process(caller.process).offered_to(caller.thread);
            return Ok(Taken { signal: None, left, errand });
        }
        let process = self.process(caller.process);
        let signal = loop {
            let Some(pending) = process.dequeue(caller.thread, allowed, false) else { break None };
            let signal = pending.info.signal;
            if !pending.was_ignored && !process.actions.get(signal).ignores(signal) {
                break Some((process.complete(pending), process.actions.consume(signal)));
            }
            // Linux queues an ignored signal only if it is blocked. Only then does it set an overrun.
            if !pending.is_news {
                process.complete(pending);
            }
        };
        match signal.map(|(info, action)| (info.signal, action)) {
            // At once, so that whoever sent it cannot get in first with an exit status of its own.
            Some((signal, action)) if action.is_fatal(signal) && !process.is_played() => {
                self.doom(caller.process, Fate::Ends(Ending::Killed(signal)));
            }
            Some((signal, action)) if !action.is_handler() && !action.is_fatal(signal) => {
                self.stop(caller.process, signal);
                return self.take(caller, allowed, awaited);
            }
            _ => {}
        }
        Ok(self.conclude_take(
            caller,
            signal,
            if signal.is_none() { awaited } else { SigSet::EMPTY },
        ))
    }

    /// Takes a signal for `sigtimedwait`, which leaves its action alone.
    pub fn accept(&mut self, caller: Caller, wanted: SigSet) -> Taken {
        let process = self.process(caller.process);
        process.awaited |= wanted;
        let info = process.dequeue(caller.thread, wanted, true).map(|it| process.complete(it));
        self.conclude_take(caller, info.map(|info| (info, SigAction::DEFAULT)), SigSet::EMPTY)
    }

    fn conclude_take(
        &mut self,
        caller: Caller,
        signal: Option<(SigInfo, SigAction)>,
        awaited: SigSet,
    ) -> Taken {
        if signal.is_some() {
            self.process(caller.process).paused.remove(&caller.thread);
        }
        self.process(caller.process).note_seen_by(caller.thread, SigSet::ALL - awaited);
        for it in &mut self.process(caller.process).pending.0 {
            it.unaware.remove(&caller.thread);
        }
        self.pass_on(caller, SigSet::ALL - awaited);
        // It has had its pick. It may not come back for the rest, if it blocks them.
        self.offer_to_all(caller.process, caller.thread, SigSet::ALL - awaited);
        Taken { signal, left: self.process(caller.process).offered_to(caller.thread), errand: None }
    }

    pub fn has_pending(&self, thread: Tid) -> bool {
        self.processes.values().any(|process| !process.offered_to(thread).is_empty())
    }
}
