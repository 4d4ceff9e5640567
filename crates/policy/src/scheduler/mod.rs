//! Which of a node's threads have its cores.
//!
//! No more threads run than there are cores, so that each keeps its cache for a long time slice.
//! Those that wait are in three queues:
//!
//! - A thread whose page has come goes first, since other nodes may be waiting for that page. One
//!   that holds a mutex which they share, or has been woken to take it, is at the head of that queue.
//! - Next is one that gave way to such a thread when just woken, since it may hold a lock. After a
//!   slice it joins the first queue.
//! - The rest are ordered by *virtual runtime*, as in Linux's CFS. It grows while a thread runs, and
//!   stays within a slice or two of the least, so that neither sleeping nor running is saved up.
//!   Hundreds of threads that run for moments take many seconds to catch up with one that ran for
//!   a slice, so every second turn goes to the longest waiter, if that has missed a round.
//!
//! A round can take longer than the time between two checkpoints or forks. So a thread that is
//! called out of the queue only to stop keeps both its runtime and its age.
//!
//! A thread is never stopped here: it is named as a victim, and then calls [`Scheduler::preempt`].

pub mod service;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tessellate_types::JobTime;

/// Refilling a core's caches takes up to a millisecond.
const SLICE: Duration = Duration::from_millis(20);
/// A switch costs about 10 us, and a thread must get past the instruction that it missed on.
const SHORTEST_RUN: Duration = Duration::from_micros(100);
/// A thread that has just been woken has often just taken a lock.
const JUST_WOKEN: Duration = Duration::from_millis(1);
/// Enough to take a mutex, make a system call or two, and unlock it.
const SECTION: Duration = Duration::from_micros(500);
/// However long the fair queue is, and however many replies come, it has a turn for each in this time.
const LONGEST_ROUND: Duration = Duration::from_millis(500);
/// The stages of a pipeline take turns to make teams.
const LEADERS: usize = 3;
/// The virtual runtime at which one of them queues. No other thread has so little.
const HEAD: Duration = Duration::ZERO;

/// Why a thread wants a core.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wake {
    /// Another node has answered it.
    Reply,
    /// The program or the runtime has woken it.
    Signal,
    /// It is to take a mutex that other nodes use too.
    Lock,
    /// It is new here.
    Start,
    /// The runtime has held it, as for a checkpoint.
    Resume,
    /// It is to poll on a [`service`] core, and is never told to give way.
    Service,
}

/// Where a thread stands with the mutexes that other nodes use too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Section {
    #[default]
    Unknown,
    /// It was given its core for the sake of one.
    Due,
    /// It has just been seen to hold one.
    Inside,
    /// It has unlocked one, and may stop at once.
    Over,
}

/// What the scheduler knows of a thread that is neither running nor queued.
#[derive(Clone, Copy, Debug, Default)]
pub struct History {
    runtime: Duration,
    pub last_core: usize,
    /// If it was hurried out of the fair queue: since when it had waited there.
    waited_from: Option<JobTime>,
    is_displaced: bool,
    serves: bool,
    section: Section,
}

/// A thread has been given a core.
#[derive(Debug, PartialEq, Eq)]
pub struct Grant<T> {
    pub thread: T,
    pub core: usize,
    /// Whether it last ran on another.
    pub has_moved: bool,
}

/// What to do for the threads that wait.
#[derive(Debug, PartialEq, Eq)]
pub enum Review<T> {
    /// Have this thread give way, and review again.
    Preempt(T),
    Again(JobTime),
    Nothing,
}

struct Running<T> {
    thread: T,
    /// As it was at `since`.
    runtime: Duration,
    since: JobTime,
    waited_from: Option<JobTime>,
    is_victim: bool,
    was_displaced: bool,
    serves: bool,
    section: Section,
}

impl<T> Running<T> {
    /// How long it runs before a thread with a reply may take its core, if so many wait for each.
    fn grace(&self, queued: u32) -> Duration {
        match self.section {
            Section::Unknown => (SHORTEST_RUN * (1 + queued / 2)).min(SECTION),
            Section::Due | Section::Inside => SECTION,
            Section::Over => Duration::ZERO,
        }
    }

    fn runtime_at(&self, now: JobTime) -> Duration {
        self.runtime + now.since(self.since)
    }
}

struct Queued<T> {
    thread: T,
    last_core: usize,
    since: JobTime,
}

pub struct Scheduler<T> {
    cores: Vec<Option<Running<T>>>,
    replied: VecDeque<(T, History)>,
    /// By virtual runtime, and then in order of arrival.
    fair: BTreeMap<(Duration, u64), Queued<T>>,
    arrivals: u64,
    /// The keys of `fair`, oldest first.
    by_age: BTreeSet<(JobTime, (Duration, u64))>,
    last_turn_was_by_age: bool,
    /// Threads that were preempted when just woken. The latest goes next, after those with replies.
    displaced: VecDeque<(T, History, JobTime)>,
    /// The least virtual runtime of any thread that wants a core. It never falls.
    floor: Duration,
    /// Where a thread would be that had always had its share. New ones start there: at the floor, a
    /// stream of them would hold that down, and keep ahead of all others for ever.
    par: Duration,
    /// When the fair queue last had a turn, or was empty.
    fair_turn: JobTime,
    /// The latest first.
    leaders: VecDeque<T>,
}

impl<T: Clone + PartialEq> Scheduler<T> {
    pub fn new(cores: usize) -> Scheduler<T> {
        Scheduler {
            cores: (0..cores).map(|_| None).collect(),
            replied: VecDeque::new(),
            fair: BTreeMap::new(),
            arrivals: 0,
            by_age: BTreeSet::new(),
            last_turn_was_by_age: false,
            displaced: VecDeque::new(),
            // So that a sleeper can be a slice behind it, and still behind a leader.
            floor: 2 * SLICE,
            par: 2 * SLICE,
            fair_turn: JobTime(0),
            leaders: VecDeque::new(),
        }
    }

    /// For each core, whether a thread has it.
    pub fn taken(&self) -> impl Iterator<Item = bool> {
        self.cores.iter().map(Option::is_some)
    }

    pub fn waiting(&self) -> usize {
        self.replied.len() + self.displaced.len() + self.fair.len()
    }

    /// Whether more threads with replies are waiting than threads have been told to give way.
    pub fn is_saturated(&self) -> bool {
        self.replied.len() > self.victims()
    }

    /// Gives the thread a core, or else queues it.
    pub fn request(
        &mut self,
        thread: T,
        past: History,
        why: Wake,
        now: JobTime,
    ) -> Option<Grant<T>> {
        self.raise_floor(now);
        let least = if why == Wake::Start { self.par.max(self.floor) } else { self.floor - SLICE };
        let serves = why == Wake::Service;
        let section = if why == Wake::Lock || serves { Section::Due } else { Section::Unknown };
        let runtime = if self.leaders.contains(&thread) { HEAD } else { past.runtime.max(least) };
        let waited_from = past.waited_from.filter(|_| why == Wake::Resume);
        let past = History { runtime, section, serves, waited_from: None, ..past };
        let mut choices = [past.last_core].into_iter().chain(0..self.cores.len());
        match choices.find(|&core| self.cores[core].is_none()) {
            Some(core) => return Some(self.seat(thread, past, core, now)),
            None if why == Wake::Reply => self.replied.push_back((thread, past)),
            None if section == Section::Due => self.replied.push_front((thread, past)),
            None => self.enqueue(thread, History { waited_from, ..past }, now),
        }
        None
    }

    /// The thread has made a team, and probably hands out its work or collects its results. So it
    /// queues at the head, and hardly waits there unless leaders use whole slices of all cores.
    pub fn lead(&mut self, thread: T) {
        self.leaders.retain(|it| *it != thread);
        self.leaders.push_front(thread);
        self.leaders.truncate(LEADERS);
    }

    /// It holds until the thread, which is running, next stops.
    pub fn note_section(&mut self, thread: &T, section: Section) {
        let running = self.cores.iter_mut().flatten().filter(|it| it.thread == *thread);
        running.for_each(|it| it.section = section);
    }

    /// The thread was told to give way before it had begun to run. Its turn begins now.
    pub fn begin_late(&mut self, thread: &T, now: JobTime) {
        let running = self.cores.iter_mut().flatten().find(|it| it.thread == *thread);
        let running = running.expect("it has been given a core");
        (running.since, running.is_victim) = (now, false);
    }

    /// The thread, which is running, stops. `found_on` is the core that the host really had it on.
    pub fn release(
        &mut self,
        thread: &T,
        found_on: Option<usize>,
        now: JobTime,
    ) -> (History, Option<Grant<T>>) {
        self.raise_floor(now);
        let is_it =
            |core: &Option<Running<T>>| core.as_ref().is_some_and(|it| it.thread == *thread);
        let given = self.cores.iter().position(is_it).expect("only a running thread stops");
        let core = found_on.unwrap_or(given);
        self.cores.swap(given, core);
        let ran = self.cores[core].take().expect("it was just found");
        let runtime = ran.runtime_at(now).min(self.floor + 2 * SLICE);
        let rivals = 1 + self.waiting() + self.cores.iter().flatten().count();
        let share = now.since(ran.since) / rivals as u32;
        self.par = (self.par + share).clamp(self.floor, self.floor + 2 * SLICE);
        let next = self.next(core, now).map(|(thread, past)| self.seat(thread, past, core, now));
        let waited_from = ran.waited_from;
        (History { runtime, last_core: core, waited_from, ..History::default() }, next)
    }

    /// The thread lets another run, if any is waiting. One that is `idle` goes behind them all.
    pub fn preempt(
        &mut self,
        thread: &T,
        found_on: Option<usize>,
        idle: bool,
        now: JobTime,
    ) -> Option<Grant<T>> {
        if self.waiting() == 0 {
            let running = self.cores.iter_mut().flatten();
            running.filter(|it| it.thread == *thread).for_each(|it| it.is_victim = false);
            return None;
        }
        let ran = self.cores.iter().flatten().find(|it| it.thread == *thread);
        let &Running { since, was_displaced, section, .. } = ran.expect("it is running");
        let is_fresh = !was_displaced && section != Section::Over && now.since(since) < JUST_WOKEN;
        let is_displaced = !idle && !self.replied.is_empty() && is_fresh;
        let must_share = now.since(since) >= SLICE && self.only_leaders_run();
        let (mut past, next) = self.release(thread, found_on, now);
        past.waited_from = None;
        if !idle && section == Section::Inside {
            self.replied.push_front((thread.clone(), History { section: Section::Due, ..past }));
            return next;
        }
        if is_displaced {
            self.displaced.push_back((thread.clone(), History { is_displaced, ..past }, now));
            return next;
        }
        if let Some((&(last, _), _)) = self.fair.last_key_value().filter(|_| idle) {
            past.runtime = past.runtime.max(last);
        } else if !self.fair.is_empty() && self.leaders.contains(thread) {
            past.runtime = self.place_among_followers().filter(|_| must_share).unwrap_or(HEAD);
        }
        self.enqueue(thread.clone(), past, now);
        next
    }

    /// If the thread is queued, moves it to the front: it has a signal, or must stop or move.
    pub fn hurry(&mut self, thread: &T) {
        let place = self.displaced.iter().position(|(queued, ..)| queued == thread);
        place.into_iter().for_each(|place| self.promote(place));
        if let Some((&key, _)) = self.fair.iter().find(|(_, it)| it.thread == *thread) {
            let hurried = self.dequeue(key);
            self.replied.push_back(hurried);
        }
    }

    /// `near` is the caller's core, whose thread is the cheapest to stop.
    pub fn review(&mut self, near: Option<usize>, now: JobTime) -> Review<T> {
        let victims = self.victims();
        let replied = self.replied.iter().map(|_| None);
        let displaced = self.displaced.iter().map(|(_, past, _)| Some(past.runtime));
        let fair = self.fair.keys().map(|&(runtime, _)| Some(runtime));
        let Some(rival) = replied.chain(displaced).chain(fair).nth(victims) else {
            return Review::Nothing;
        };

        // When replies queue, the running threads are mostly about to miss anyway. One that was
        // preempted would go behind them all. Without a service core, batches see to that.
        let is_served = self.cores.iter().flatten().any(|it| it.serves);
        let queued = if is_served { self.replied.len() / self.cores.len() } else { 0 };
        let due = |it: &Running<T>| {
            let lead = |rival: Duration| match rival {
                HEAD if it.runtime != HEAD => JUST_WOKEN,
                _ if it.runtime == HEAD => SLICE,
                _ => (rival + SLICE).saturating_sub(it.runtime).max(JUST_WOKEN),
            };
            it.since + rival.map_or(it.grace(queued as u32), lead)
        };
        let running = self.cores.iter_mut().enumerate();
        let candidates = running.filter_map(|(core, it)| Some((core, it.as_mut()?)));
        let best = (candidates.filter(|(_, it)| !it.is_victim && !it.serves))
            .min_by_key(|(core, it)| (due(it).max(now), near != Some(*core), it.since));
        match best {
            Some((_, it)) if due(it) > now => Review::Again(due(it)),
            Some((_, it)) => {
                it.is_victim = true;
                Review::Preempt(it.thread.clone())
            }
            None => Review::Nothing,
        }
    }

    fn victims(&self) -> usize {
        self.cores.iter().flatten().filter(|it| it.is_victim).count()
    }

    fn only_leaders_run(&self) -> bool {
        self.cores.iter().flatten().all(|it| it.serves || self.leaders.contains(&it.thread))
    }

    /// Where a leader queues so that another thread has a turn first, if any waits. Leaders that
    /// compute would otherwise hand the cores to each other for ever.
    fn place_among_followers(&self) -> Option<Duration> {
        let (&(first, _), _) =
            self.fair.iter().find(|(_, it)| !self.leaders.contains(&it.thread))?;
        Some(if self.only_leaders_run() {
            first
        } else {
            first.saturating_sub(Duration::from_nanos(1))
        })
    }

    /// Counts a displaced thread among those with replies.
    fn promote(&mut self, place: usize) {
        self.replied.extend(self.displaced.remove(place).map(|(thread, past, _)| (thread, past)));
    }

    fn next(&mut self, core: usize, now: JobTime) -> Option<(T, History)> {
        while self.displaced.front().is_some_and(|&(.., since)| now.since(since) >= SLICE) {
            self.promote(0);
        }
        // Or a stream of replies could starve the thread that they are all waiting for.
        let between_turns = LONGEST_ROUND.checked_div(self.fair.len() as u32);
        let is_starving =
            between_turns.is_some_and(|it| now.since(self.fair_turn) >= it.min(SLICE));
        if !is_starving && !self.replied.is_empty() {
            // To move a thread costs more than to run it until its next miss.
            // But one whose core has become a service core would wait for that for ever.
            let serves = |core: usize| self.cores[core].as_ref().is_some_and(|it| it.serves);
            let suits = |past: &History| {
                past.section == Section::Due || past.last_core == core || serves(past.last_core)
            };
            let place = self.replied.iter().position(|(_, past)| suits(past));
            return self.replied.remove(place.unwrap_or(0));
        }
        if !is_starving && !self.displaced.is_empty() {
            return self.displaced.pop_back().map(|(thread, past, _)| (thread, past));
        }
        self.fair_turn = now;
        let (thread, past) = self.whose_turn(now).map(|key| self.dequeue(key))?;
        Some((thread, History { waited_from: None, ..past }))
    }

    /// Chooses from the fair queue.
    fn whose_turn(&mut self, now: JobTime) -> Option<(Duration, u64)> {
        let &(since, oldest) = self.by_age.first()?;
        self.last_turn_was_by_age = !self.last_turn_was_by_age && now.since(since) >= LONGEST_ROUND;
        if self.last_turn_was_by_age { Some(oldest) } else { self.fair.keys().next().copied() }
    }

    fn enqueue(&mut self, thread: T, past: History, now: JobTime) {
        if self.fair.is_empty() {
            self.fair_turn = now;
        }
        self.arrivals += 1;
        let (key, since) = ((past.runtime, self.arrivals), past.waited_from.unwrap_or(now));
        self.fair.insert(key, Queued { thread, last_core: past.last_core, since });
        self.by_age.insert((since, key));
    }

    fn dequeue(&mut self, key @ (runtime, _): (Duration, u64)) -> (T, History) {
        let Queued { thread, last_core, since } = self.fair.remove(&key).expect("it is queued");
        self.by_age.remove(&(since, key));
        (thread, History { runtime, last_core, waited_from: Some(since), ..History::default() })
    }

    fn seat(&mut self, thread: T, past: History, core: usize, since: JobTime) -> Grant<T> {
        let running = Running {
            thread: thread.clone(),
            runtime: past.runtime,
            since,
            waited_from: past.waited_from,
            is_victim: false,
            was_displaced: past.is_displaced,
            serves: past.serves,
            section: past.section,
        };
        self.cores[core] = Some(running);
        Grant { thread, core, has_moved: core != past.last_core }
    }

    fn raise_floor(&mut self, now: JobTime) {
        let running = self.cores.iter().flatten().filter(|it| !it.serves && it.runtime != HEAD);
        let queued = self.fair.keys().map(|&(runtime, _)| runtime).find(|&it| it != HEAD);
        let running = running.map(|it| it.runtime_at(now));
        let least = running.chain(queued).min();
        self.floor = self.floor.max(least.unwrap_or_default());
    }
}
