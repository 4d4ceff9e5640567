//! Nodes that take turns with a set of locks: see [`tessellate_policy::turns`].
//!
//! It is all waiting. A thread that misses at one of the locks outside its node's turn asks for nothing,
//! and so the node whose turn it is keeps the pages. The *usher* asks for turns, and ends them.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Once;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tessellate_figures::Doing;
use tessellate_linux::Interrupted;
use tessellate_policy::splitting::LOCK_APPROACH;
use tessellate_policy::turns::{
    Crowd, Evidence, Look, MEMORY, News, Next, POLL, Pace, Queue, Verdict, takes_lock,
};
use tessellate_protocol::mapping::Asker;
use tessellate_sys::{Cause, PageFault};
use tessellate_trace::{self as trace, Event};
use tessellate_types::{Access, Addr, NodeId, PAGE_SIZE, Page, Registers};
use tessellate_wire::{Binning, Placement};

use crate::faults::{Faults, Parts, take_pages};
use crate::mailbox::{Mailbox, Mailboxes, Patience};
use crate::messages::{Peer, PeerReply, TurnMessage};
use crate::placement::Placer;

const QUEUE_KEEPER: NodeId = NodeId(0);
/// A load that leads to a lock is of a field that lies at most so far into the mutex.
const MUTEX_LEN: u64 = 40;
const LINE: usize = 64;

pub struct Turns {
    parts: Parts,
    mailboxes: &'static Mailboxes,
    placer: &'static Placer,
    /// No other lock is taken while either of these is held.
    state: Mutex<State>,
    queue: Mutex<Queue<Asker>>,
    is_on: AtomicBool,
    is_wanted: Condvar,
    usher: Once,
    /// The threads that have been let in, and lack their pages.
    fetching: AtomicU32,
    threads: AtomicU32,
}

#[derive(Default)]
struct State {
    evidence: Evidence,
    is_ours: bool,
    waiting: Vec<Asker>,
}

/// The pages of the set, as they were at the last look, and which of their lines have ever changed.
#[derive(Default)]
struct Watch(BTreeMap<Page, ([u8; PAGE_SIZE as usize], u64)>);

impl Turns {
    pub fn new(parts: Parts, mailboxes: &'static Mailboxes, placer: &'static Placer) -> Turns {
        let (state, queue, is_on, is_wanted, fetching, threads) = Default::default();
        let usher = Once::new();
        Turns { parts, mailboxes, placer, state, queue, is_on, is_wanted, usher, fetching, threads }
    }

    pub fn on_message(&'static self, message: TurnMessage) {
        let link = self.parts.link;
        let next = match message {
            TurnMessage::Ask(asker) => self.queue.lock().on_ask(asker),
            TurnMessage::Done(verdict) => self.queue.lock().on_done(verdict),
            TurnMessage::Begin(news) => {
                self.usher.call_once(|| link.spawn("usher", || self.usher()));
                let mut state = self.state.lock();
                self.is_on.fetch_or(state.evidence.on_news(news, link.now()), Relaxed);
                self.is_wanted.notify_one();
                return;
            }
            TurnMessage::End(loss) => {
                let mut state = self.state.lock();
                self.is_on.store(false, Relaxed);
                return state.evidence.on_end(loss, link.now());
            }
        };
        match next {
            Next::Nothing => {}
            Next::Turn(asker) => link.reply(asker, PeerReply::Ack),
            Next::End(loss, askers) => {
                link.all().for_each(|node| link.tell(node, Peer::Turns(TurnMessage::End(loss))));
                askers.into_iter().for_each(|it| link.reply(it, PeerReply::Busy));
            }
        }
    }

    fn begin(&self, news: News) {
        let link = self.parts.link;
        link.all().for_each(|it| link.tell(it, Peer::Turns(TurnMessage::Begin(news.clone()))));
    }

    fn usher(&self) {
        let (Parts { link, stats, .. }, mailbox) = (self.parts, self.mailboxes.open());
        loop {
            let mut state = self.state.lock();
            while state.waiting.is_empty() {
                if !self.is_on.load(Relaxed) {
                    self.is_wanted.wait(&mut state);
                } else if self.is_wanted.wait_for(&mut state, MEMORY).timed_out() {
                    self.is_on.store(!state.waiting.is_empty(), Relaxed);
                }
            }
            drop(state);
            let is_ours = self.is_on.load(Relaxed) && {
                link.tell(QUEUE_KEEPER, Peer::Turns(TurnMessage::Ask(mailbox.asker())));
                matches!(mailbox.peer_reply(), PeerReply::Ack)
            };

            let mut state = self.state.lock();
            state.is_ours = is_ours;
            let waiting = std::mem::take(&mut state.waiting);
            self.fetching.fetch_add(waiting.len() as u32, Relaxed);
            drop(state);
            waiting.into_iter().for_each(|it| link.reply(it, PeerReply::Ack));
            if is_ours {
                let verdict = self.watch_turn();
                self.state.lock().is_ours = false;
                link.tell(QUEUE_KEEPER, Peer::Turns(TurnMessage::Done(verdict)));
                stats.turns.add(1);
            }
        }
    }

    fn watch_turn(&self) -> Verdict {
        let (Parts { link, stats, .. }, mut watch) = (self.parts, Watch::default());
        let (began, mut misses) = (link.now(), stats.remote_faults());
        let mut turn = self.state.lock().evidence.begin_turn(began);
        loop {
            thread::sleep(POLL);
            let pages = Vec::from_iter(self.state.lock().evidence.pages());
            let [changed_lines, used_lines] = watch.look(&self.parts, pages);
            let has_missed = std::mem::replace(&mut misses, stats.remote_faults()) != misses;
            let is_fetching = self.fetching.load(Relaxed) > 0;
            let look = Look { changed_lines, used_lines, is_fetching, has_missed };
            if let Some(verdict) = turn.on_look(look, link.now()) {
                let text = if let Verdict::Lost(_) = verdict { "turn lost" } else { "turn" };
                let value = link.now().since(began).as_millis() as u64;
                trace::emit(|| Event::Note { text: text.into(), value });
                return verdict;
            }
        }
    }
}

impl Watch {
    /// Returns how many lines have changed since the last look, and how many ever.
    fn look(&mut self, Parts { memory, .. }: &Parts, pages: Vec<Page>) -> [u32; 2] {
        let (mut changed, mut bytes) = (0, [0; PAGE_SIZE as usize]);
        for page in pages {
            // A load from a page that is away would cost a signal.
            if !memory.holdings(page.extent()).framed().contains(page.slot())
                || memory.window.try_read(page.addr(), &mut bytes).is_err()
            {
                continue;
            }
            let (last, used) = self.0.entry(page).or_insert((bytes, 0));
            for (nth, _) in
                last.chunks(LINE).zip(bytes.chunks(LINE)).enumerate().filter(|it| it.1.0 != it.1.1)
            {
                (changed, *used) = (changed + 1, *used | 1 << nth);
            }
            *last = bytes;
        }
        [changed, self.0.values().map(|(_, used)| used.count_ones()).sum()]
    }
}

/// One thread's side.
pub struct Taker {
    turns: &'static Turns,
    mailbox: Rc<Mailbox>,
    pace: Pace,
}

impl Taker {
    pub fn new(turns: &'static Turns, mailbox: Rc<Mailbox>) -> Taker {
        turns.threads.fetch_add(1, Relaxed);
        Taker { turns, mailbox, pace: Pace::default() }
    }

    /// The lock that the thread seems about to take, if that is what it has missed.
    pub fn lock_at(&self, registers: &Registers, fault: PageFault) -> Option<Addr> {
        let (Parts { link, memory, directory, .. }, rip) = (self.turns.parts, Addr(registers.rip));
        if fault.fetch
            || !matches!(fault.cause, Cause::Absent | Cause::Parts { .. })
            || link.plan.shortcuts.bins == Binning::Never
            || directory.is_here()
        {
            return None;
        }
        // The next page may be absent, which would cost a signal.
        let code =
            &mut [0; LOCK_APPROACH][..LOCK_APPROACH.min((rip.page().span().end - rip) as usize)];
        let is_lock = memory.window.try_read(rip, code).is_ok()
            && takes_lock(code, &registers.clone().general_mut().map(|it| *it))
            && memory.cached_mappings.region(fault.addr).is_some_and(|it| it.mapping.is_plain());
        // A library's function has the mutex as its first argument.
        let is_argument = fault.addr.0.wrapping_sub(registers.rdi) < MUTEX_LEN;
        let lock = if is_argument {
            Addr(registers.rdi).max(fault.addr.page().addr())
        } else {
            fault.addr
        };
        is_lock.then_some(lock)
    }

    /// Waits for this node's turn, and fetches the set. Returns false if the lock is in none, or its
    /// mapping has changed meanwhile.
    pub fn take(&mut self, faults: &mut Faults, lock: Addr) -> Result<bool, Interrupted> {
        let turns = self.turns;
        if turns.parts.link.plan.shortcuts.bins == Binning::Random
            && !self.must_stay_whole(lock.page())
        {
            turns.begin(News::of_page(lock.page()));
        }
        if !turns.is_on.load(Relaxed) {
            return Ok(false);
        }
        let (asker, mut state) = (self.mailbox.asker(), turns.state.lock());
        if !turns.is_on.load(Relaxed) || !state.evidence.admit(lock) {
            return Ok(false);
        }
        self.pace = Pace::default();
        let waited = if state.is_ours {
            turns.fetching.fetch_add(1, Relaxed);
            drop(state);
            Ok(())
        } else {
            state.waiting.push(asker);
            drop(state);
            turns.is_wanted.notify_one();
            self.wait(asker, lock)?
        };
        let pages = Vec::from_iter(turns.state.lock().evidence.pages());
        let served = waited.and_then(|()| match pages.contains(&lock.page()) {
            true => take_pages(faults, lock, Access::Write, &pages),
            false => Ok(false),
        });
        turns.fetching.fetch_sub(1, Relaxed);
        served
    }

    /// Whether it is in the set. A section that has lost its page must not have it split.
    pub fn must_stay_whole(&self, page: Page) -> bool {
        self.turns.is_on.load(Relaxed) && self.turns.state.lock().evidence.has(page)
    }

    /// Fails unless the usher has let the thread in. Even then it may have been interrupted.
    fn wait(&self, asker: Asker, lock: Addr) -> Result<Result<(), Interrupted>, Interrupted> {
        let status = &self.mailbox.status;
        let _waiting = (status.stall(), status.show(Doing::FoughtPage, lock));
        let outcome = self.mailbox.wait_with(Patience::UntilWanted).map(drop);
        let mut state = self.turns.state.lock();
        match state.waiting.iter().position(|it| *it == asker) {
            Some(index) => Err((state.waiting.swap_remove(index), Interrupted).1),
            None => Ok(outcome),
        }
    }

    /// Follows a miss at a lock that was served in another way. `cpu` is the thread's CPU time before and after.
    pub fn on_served(&mut self, lock: Addr, cpu: [Duration; 2]) {
        let (turns, link) = (self.turns, self.turns.parts.link);
        let now = link.now();
        let Some(sample) = self.pace.on_miss(lock, cpu, now) else { return };
        let is_placed = link.plan.placement != Placement::Spread;
        let nodes = if is_placed { turns.placer.width().max(2) } else { link.plan.nodes };
        let threads = turns.threads.load(Relaxed) * u32::from(nodes);
        let crowd = Crowd { threads, cores: link.plan.capacities[link.id.index()].cores.max(1) };
        if !turns.is_on.load(Relaxed) && turns.state.lock().evidence.on_miss(sample, crowd, now) {
            let news = turns.state.lock().evidence.news();
            turns.begin(news);
        }
    }
}

impl Drop for Taker {
    fn drop(&mut self) {
        self.turns.threads.fetch_sub(1, Relaxed);
    }
}
