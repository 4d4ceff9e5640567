//! Threads for calls that may block. There is always one to spare: a call may be waiting for a
//! later one, as a read of a pipe waits for the write.
//!
//! The host counts these threads and the guest's against one limit. Near that, the calls that have waited
//! longest take turns: the guest's thread is poked, finds no signal, and makes its call again. One that is
//! out of turn is let in at once if its stream is ready.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tessellate_hostfs::start_thread;
use tessellate_sys::limits::has_room_for_tasks;
use tessellate_types::Tid;

const IDLE_LIMIT: Duration = Duration::from_secs(10);
const LEAST_THREADS: usize = 8;
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
const TICK: Duration = Duration::from_millis(5);
const TICKS_PER_TURN: usize = 80;
/// A poke is lost if its thread has only just come to its node, and some calls do not heed one.
const POKE_PATIENCE: Duration = Duration::from_millis(200);

/// With what a call waits for it to be ready for.
#[derive(Clone)]
pub struct Stream(pub Arc<dyn AsFd + Send + Sync>, pub PollFlags);

impl Stream {
    fn key(&self) -> (i32, PollFlags) {
        (self.0.as_fd().as_raw_fd(), self.1)
    }
}

struct Task {
    caller: Option<Tid>,
    work: Box<dyn FnOnce() + Send>,
}

pub(crate) trait Guests: Send + Sync {
    fn count(&self) -> usize;
    fn poke(&self, thread: Tid);
}

pub(crate) struct Pool {
    guests: Box<dyn Guests>,
    /// How many threads the host allows the guest.
    most_guests: usize,
    /// The most that it has been seen with. A worker keeps the hosts of those that have exited.
    peak_guests: AtomicUsize,
    /// For threads that it does not know of: the runtime's, other workers' and the user's.
    left_to_others: AtomicUsize,
    queue: Mutex<Queue>,
    has_work: Condvar,
}

#[derive(Default)]
struct Queue {
    tasks: VecDeque<Task>,
    threads: usize,
    idle_threads: usize,
    /// One of them is awake, and will see the first task for itself.
    is_polled: bool,
    /// The callers that are being served and have not been poked, by the order in which they came.
    served: BTreeMap<u64, Tid>,
    /// Those that have been, and when. `None` once they are no longer counted on.
    asked: BTreeMap<u64, (Tid, Option<Instant>)>,
    begun: u64,
    turns: Option<Turns>,
}

/// While the pool has as many threads as it is sure of, or more. Only [`Pool::deal_turns`] then adds any.
struct Turns {
    most_threads: usize,
    poked: HashSet<Tid>,
    /// Each with the streams that it waits for.
    waiting: VecDeque<(Task, Vec<Stream>)>,
}

impl Pool {
    pub fn new(guests: impl Guests + 'static, most_guests: usize) -> Arc<Pool> {
        let (peak_guests, left_to_others, queue, has_work) = Default::default();
        Arc::new(Pool {
            guests: Box::new(guests),
            most_guests,
            peak_guests,
            left_to_others,
            queue,
            has_work,
        })
    }

    /// Half of the quarter that the guest may not have.
    fn sure_threads(&self) -> usize {
        (self.most_guests / 6).max(LEAST_THREADS)
    }

    pub fn run(self: &Arc<Pool>, work: impl FnOnce() + Send + 'static) {
        self.enqueue(self.queue.lock(), Task { caller: None, work: Box::new(work) });
    }

    /// Whether its next call will be out of turn.
    pub fn has_poked(&self, caller: Tid) -> bool {
        self.queue.lock().turns.as_ref().is_some_and(|it| it.poked.contains(&caller))
    }

    pub fn run_call(
        self: &Arc<Pool>,
        caller: Tid,
        streams: Vec<Stream>,
        work: impl FnOnce() + Send + 'static,
    ) {
        let (mut queue, task) =
            (self.queue.lock(), Task { caller: Some(caller), work: Box::new(work) });
        if let Some(turns) = &mut queue.turns
            && turns.poked.remove(&caller)
        {
            return turns.waiting.push_back((task, streams));
        }
        self.enqueue(queue, task);
    }

    fn enqueue(self: &Arc<Pool>, mut queue: MutexGuard<Queue>, task: Task) {
        queue.tasks.push_back(task);
        if queue.is_polled && queue.tasks.len() == 1 {
            return;
        }
        if queue.tasks.len() <= queue.idle_threads {
            drop(queue);
            self.has_work.notify_one();
        } else if queue.turns.is_none() {
            let pool = self.clone();
            if queue.threads < self.sure_threads() {
                queue.threads += 1;
                drop(queue);
                return start_thread("origin-call", move || pool.work());
            }
            let (poked, waiting) = Default::default();
            queue.turns = Some(Turns { most_threads: queue.threads, poked, waiting });
            drop(queue);
            start_thread("origin-turns", move || pool.keep_dealing());
        }
    }

    fn keep_dealing(self: &Arc<Pool>) {
        let (began, mut last) = (Instant::now(), None);
        let mut next_look = began;
        loop {
            if Instant::now() >= next_look {
                self.look_at_host();
                next_look = Instant::now() + BETWEEN_LOOKS;
            }
            let tick = Some(began.elapsed().div_duration_f64(TICK) as usize);
            if !self.deal_turns(tick.filter(|_| std::mem::replace(&mut last, tick) != tick)) {
                return;
            }
            self.admit_the_ready();
        }
    }

    /// Waits for up to a tick. Of the calls for one stream it admits only the first, which may take all that is there.
    fn admit_the_ready(&self) {
        let queue = self.queue.lock();
        let waiting =
            queue.turns.iter().filter(|_| queue.tasks.is_empty()).flat_map(|it| &it.waiting);
        let streams = waiting.flat_map(|it| &it.1).map(|it| (it.key(), it.clone()));
        let streams = Vec::from_iter(HashMap::<_, _>::from_iter(streams).into_values());
        let wait = if queue.tasks.is_empty() { TICK } else { TICK / 10 };
        drop(queue);
        let mut watched = Vec::from_iter(streams.iter().map(|it| PollFd::new(&it.0, it.1)));
        let _ = poll(&mut watched, Timespec::try_from(wait).ok().as_ref());
        let ready = streams.iter().zip(&watched).filter(|it| !it.1.revents().is_empty());
        let Queue { tasks, turns, .. } = &mut *self.queue.lock();
        let waiting = &mut turns.as_mut().expect("only this thread ends them").waiting;
        for (stream, _) in ready {
            let first =
                waiting.iter().position(|it| it.1.iter().any(|it| it.key() == stream.key()));
            tasks.extend(first.and_then(|place| waiting.remove(place)).map(|it| it.0));
            self.has_work.notify_one();
        }
    }

    fn most_threads(&self) -> usize {
        let guests = self.guests.count();
        let peak = self.peak_guests.fetch_max(guests, Relaxed).max(guests);
        let most = self.sure_threads() + self.most_guests.saturating_sub(peak);
        most.saturating_sub(self.left_to_others.load(Relaxed)).max(LEAST_THREADS)
    }

    /// The pool shrinks quickly while the user has few threads left, and grows back slowly.
    fn look_at_host(&self) {
        let (left, sure) = (self.left_to_others.load(Relaxed), self.sure_threads());
        let left = match has_room_for_tasks(sure as u64 / 2) {
            true => left.saturating_sub(1),
            false => left + (sure / 4).min(self.most_threads() - LEAST_THREADS),
        };
        self.left_to_others.store(left, Relaxed);
    }

    /// Whether it has threads that the guest's next ones may need.
    pub fn is_in_the_way(&self) -> bool {
        let most = self.most_threads() + self.sure_threads() / 8;
        self.queue.lock().threads > most
    }

    /// For a call that makes threads. The pool takes a moment to shrink, unless its calls cannot be poked.
    pub fn make_way(&self) {
        let began = Instant::now();
        while self.is_in_the_way() && began.elapsed() < IDLE_LIMIT {
            thread::sleep(TICK);
        }
    }

    /// `tick` is its number, if a new one has begun. Says whether there is still a need for turns.
    fn deal_turns(self: &Arc<Pool>, tick: Option<usize>) -> bool {
        let most = self.most_threads();
        // The rest are for new calls.
        let usual = most - most / 8;
        let mut guard = self.queue.lock();
        let Queue { tasks, threads, idle_threads, served, asked, turns: present, .. } = &mut *guard;
        let turns = present.as_mut().expect("only this thread ends them");
        turns.most_threads = most;
        let taken = *threads - *idle_threads + tasks.len();
        let admitted = usual.saturating_sub(taken).min(turns.waiting.len());
        tasks.extend(turns.waiting.drain(..admitted).map(|it| it.0));
        let next = tick.map_or(0, |_| turns.waiting.len().min(usual.div_ceil(TICKS_PER_TURN)));
        asked.values_mut().for_each(|it| _ = it.1.take_if(|at| at.elapsed() > POKE_PATIENCE));
        let leaving = asked.values().filter(|it| it.1.is_some()).count();
        let overdue =
            asked.values().filter(|it| it.1.is_none() && tick.is_some_and(|it| it % 16 == 0));
        let mut poked = Vec::from_iter(overdue.map(|it| it.0));
        for _ in usual + leaving..taken + admitted + next {
            let Some((number, thread)) = served.pop_first() else { break };
            asked.insert(number, (thread, Some(Instant::now())));
            turns.poked.insert(thread);
            poked.push(thread);
        }
        let new = tasks.len().saturating_sub(*idle_threads).min(most.saturating_sub(*threads));
        *threads += new;
        let has_news = admitted > 0 || *threads > most;
        let goes_on = *threads >= self.sure_threads()
            || new > 0
            || self.left_to_others.load(Relaxed) > 0
            || !turns.waiting.is_empty();
        present.take_if(|_| !goes_on);
        drop(guard);
        has_news.then(|| self.has_work.notify_all());
        poked.into_iter().for_each(|it| self.guests.poke(it));
        for _ in 0..new {
            let pool = self.clone();
            // Others may have taken the room. To wait for it here would hold up the pokes that make it.
            if thread::Builder::new().name("origin-call".into()).spawn(move || pool.work()).is_err()
            {
                self.queue.lock().threads -= 1;
            }
        }
        goes_on
    }

    fn work(&self) {
        let mut queue = self.queue.lock();
        while queue.turns.as_ref().is_none_or(|it| queue.threads <= it.most_threads) {
            if let Some(Task { caller, work }) = queue.tasks.pop_front() {
                let number = queue.begun;
                queue.begun += 1;
                queue.served.extend(caller.map(|it| (number, it)));
                MutexGuard::unlocked(&mut queue, work);
                queue.served.remove(&number);
                queue.asked.remove(&number);
                continue;
            }
            queue.idle_threads += 1;
            if !std::mem::replace(&mut queue.is_polled, true) {
                let mut has_work = || !self.queue.lock().tasks.is_empty();
                MutexGuard::unlocked(&mut queue, || tessellate_sys::idle::poll(&mut has_work));
                queue.is_polled = false;
            }
            let is_spare = queue.tasks.is_empty()
                && self.has_work.wait_for(&mut queue, IDLE_LIMIT).timed_out();
            queue.idle_threads -= 1;
            if is_spare && queue.tasks.is_empty() {
                break;
            }
        }
        queue.threads -= 1;
        if !queue.tasks.is_empty() {
            // It may have been woken for one of them.
            self.has_work.notify_one();
        }
    }
}
