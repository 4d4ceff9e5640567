//! One epoch of the job, as the network's threads and the origin's see it.
//!
//! Calls, replies and pokes are dealt with on the thread that brings them. What changes the job's
//! course goes to the supervisor as an [`Event`].

mod leases;
mod roster;

use std::sync::atomic::AtomicBool;
use std::sync::mpsc::Sender;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IteratorRandom;
use tessellate_linux::calls::{Call, Caller};
use tessellate_net::{Class, Handler, Lane, Loss, Mesh, decode, encoded_size};
use tessellate_origin::{CallKey, Origin};
use tessellate_policy::slowness::Echoes;
use tessellate_protocol::loan::{Descriptor, ToBorrower, ToLender};
use tessellate_types::{NodeId, Tid, Usage};
use tessellate_wire::inspection::Finding;
use tessellate_wire::tree::{self, Answer, Beat, Down, Up};
use tessellate_wire::{
    CallId, NodeReport, NodeStats, Progress, SavedPages, Step, ToLauncher, ToWorker,
};

use self::leases::Leases;
use self::roster::Roster;
use crate::order::Order;
use crate::record::Keeper;
use crate::status::NodeStatus;
use crate::tell_user;
use crate::watch::Watch;

pub enum Event {
    Hello(NodeId, NodeReport),
    Ready(NodeId),
    Heartbeats(Vec<NodeId>),
    /// See [`Beat::is_behind`].
    Behind(NodeId),
    Loaded(NodeId, Result<tessellate_wire::Loaded, String>),
    Committed,
    /// It is the [steward](crate::steward)'s turn.
    Tend,
    /// Its checkpoint is committed, and the threads are still stopped.
    Regroup(Arc<Order>),
    Halt(anyhow::Error),
    /// The program has ended, with this status.
    Ended(u8),
    Finished(NodeId, Box<NodeStats>),
    Trouble(NodeId, Trouble),
}

#[derive(Debug)]
pub enum Trouble {
    /// The worker gave up, and said why.
    Failed(String),
    Panicked(String),
    /// As seen by another node, or else by us.
    Lost(Loss, Option<NodeId>),
}

/// The way to the thread that takes checkpoints.
pub struct Post {
    /// `None` only wakes it.
    pub answers: Sender<Option<(NodeId, Progress)>>,
    /// Apart, since one node's can overtake another's answer to the cut.
    pub parts: Sender<(NodeId, Result<SavedPages, tessellate_store::Error>)>,
}

pub struct LiveEpoch {
    pub mesh: Mesh,
    /// Set before the program is launched.
    pub origin: OnceLock<Origin>,
    pub roster: Mutex<Roster>,
    /// As of each node's last heartbeat.
    pub usage: Mutex<Vec<Usage>>,
    pub echoes: Mutex<Vec<Echoes>>,
    pub keeper: Arc<Keeper>,
    pub exit_status: OnceLock<u8>,
    pub wants_checkpoint: AtomicBool,
    pub post: Mutex<Option<Post>>,
    /// The longest that any node has said that its saving has stood still, since it was last taken.
    pub save_stall: Mutex<Duration>,
    /// Whoever last looked into the program.
    pub inspector: Mutex<Option<Sender<Finding>>>,
    /// Held while a checkpoint is confirmed, so that the end of the epoch does not overlap that.
    is_current: Mutex<bool>,
    leases: Mutex<Leases>,
    watch: Watch,
    warnings: Mutex<Vec<String>>,
    events: Sender<Event>,
}

impl LiveEpoch {
    pub fn new(mesh: Mesh, keeper: Arc<Keeper>, watch: Watch, events: Sender<Event>) -> LiveEpoch {
        LiveEpoch {
            usage: Mutex::new(vec![Usage::default(); mesh.nodes().into()]),
            echoes: Mutex::new(vec![Echoes::default(); mesh.nodes().into()]),
            leases: Mutex::new(Leases::new(mesh.nodes())),
            mesh,
            keeper,
            watch,
            exit_status: OnceLock::new(),
            wants_checkpoint: AtomicBool::new(false),
            post: Mutex::default(),
            save_stall: Mutex::default(),
            inspector: Mutex::default(),
            is_current: Mutex::new(true),
            origin: OnceLock::new(),
            roster: Mutex::default(),
            warnings: Mutex::default(),
            events,
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        NodeId::all(self.mesh.nodes())
    }

    pub fn tell(&self, node: NodeId, message: ToWorker) {
        self.mesh.send(node, Lane::Urgent, &message);
    }

    pub fn tell_all(&self, order: tree::Order) {
        self.send_down(Down::All(order));
    }

    /// One step for each node, in order.
    pub fn tell_each(&self, steps: impl Iterator<Item = Step>) {
        self.send_down(Down::Each(self.nodes().zip(steps.map(tree::Order::Checkpoint)).collect()));
    }

    fn send_down(&self, orders: Down) {
        let send = |child, message: &ToWorker| self.mesh.send(child, Lane::Urgent, message);
        orders.deal(self.mesh.tree(), NodeId::LAUNCHER, ToWorker::Tree, send);
    }

    /// Asks a random thread to move to a random other node.
    pub fn migrate_at_random(&self) {
        let (mut rng, nodes) = (rand::rng(), u32::from(self.mesh.nodes()));
        let chosen = self.roster.lock().threads().choose(&mut rng);
        if let Some((thread, from)) = chosen.filter(|_| nodes > 1) {
            let to = (u32::from(from.0) + rng.random_range(1..nodes)) % nodes;
            self.tell(from, ToWorker::RandomMigrate(thread, NodeId(to as u16)));
        }
    }

    pub fn describe(&self, nodes: &mut [NodeStatus]) {
        for (node, usage) in nodes.iter_mut().zip(self.usage.lock().iter()) {
            (node.guest_cpu_s, node.guest_bytes) = (usage.cpu.as_secs_f64(), usage.resident_bytes);
        }
        for (thread, node) in self.roster.lock().threads() {
            nodes[node.index()].threads.push(thread);
        }
    }

    /// Has the thread that takes checkpoints look for work.
    pub fn nudge(&self) {
        if let Some(post) = &*self.post.lock() {
            let _ = post.answers.send(None);
        }
    }

    pub fn call_steward(&self) {
        self.report(Event::Tend);
    }

    pub fn is_traced(&self) -> bool {
        self.watch.trace.is_on()
    }

    pub fn is_current(&self) -> bool {
        *self.is_current.lock()
    }

    pub fn if_current(&self, act: impl FnOnce()) {
        let is_current = self.is_current.lock();
        is_current.then(act);
    }

    pub fn end_rounds(&self) {
        *self.is_current.lock() = false;
        *self.post.lock() = None;
    }

    /// Says when each node's last lease ends.
    pub fn end_leases(&self) -> Vec<Instant> {
        self.leases.lock().close()
    }

    pub fn origin(&self) -> &Origin {
        self.origin.get().expect("no thread runs before the launch")
    }

    pub fn report(&self, event: Event) {
        // Once the supervisor has gone, the epoch is over and nothing matters.
        let _ = self.events.send(event);
    }

    pub fn halt(&self, why: anyhow::Error) {
        self.report(Event::Halt(why));
    }

    pub fn warn(&self, text: &str) {
        let mut warnings = self.warnings.lock();
        if !warnings.iter().any(|it| it == text) {
            warnings.push(text.into());
            drop(warnings);
            tell_user(format_args!("warning: {text}"));
        }
    }

    /// The first warning that said that something is not supported.
    pub fn refusal(&self) -> Option<String> {
        self.warnings.lock().iter().find(|it| it.contains("not supported")).cloned()
    }

    fn on_news(&self, Up { beats, answers, figures }: Up) {
        if !beats.is_empty() {
            self.on_heartbeats(&beats);
        }
        let mut history = self.watch.history.lock();
        beats.iter().for_each(|beat| history.hear(beat.node, beat.usage));
        history.add(*figures);
        drop(history);
        for (node, answer) in answers {
            match answer {
                Answer::Hello(report) => self.report(Event::Hello(node, report)),
                Answer::Ready => self.report(Event::Ready(node)),
                Answer::Checkpoint(progress) => self.on_progress(node, progress),
                Answer::Finished(stats) => {
                    self.watch.history.lock().hear(node, stats.usage);
                    self.report(Event::Finished(node, stats));
                }
            }
        }
    }

    fn on_heartbeats(&self, beats: &[Beat]) {
        let own_left = self.keeper.lease_left().unwrap_or_default();
        let grant = |&Beat { node, usage, at, .. }| {
            self.usage.lock()[node.index()] = usage;
            let term = self.leases.lock().grant(node, own_left)?;
            Some((node, tree::Order::Lease { asked_at: at, term }))
        };
        self.send_down(Down::Each(beats.iter().filter_map(grant).collect()));
        self.report(Event::Heartbeats(beats.iter().map(|beat| beat.node).collect()));
        beats.iter().filter(|it| it.is_behind).for_each(|it| self.report(Event::Behind(it.node)));
    }

    fn on_progress(&self, from: NodeId, progress: Progress) {
        match (progress, &*self.post.lock()) {
            (Progress::Loaded(outcome), _) => self.report(Event::Loaded(from, outcome)),
            (Progress::Saved(part), Some(post)) => drop(post.parts.send((from, part))),
            (answer, Some(post)) => drop(post.answers.send(Some((from, answer)))),
            (_, None) => {}
        }
    }

    fn on_call(&self, from: NodeId, id: CallId, caller: Caller, call: Call) {
        // We may have been paused, and replaced, since the call was made.
        self.keeper.await_lease();
        let mesh = self.mesh.clone();
        self.origin().submit(CallKey(from, id.0), caller, call, move |result| {
            let reply = ToWorker::Reply(id, result);
            let packed = |packing, bytes, len| ToWorker::Packed { packing, bytes, len };
            match Class::of_reply(encoded_size(&reply)) {
                Class::File => mesh.send_or_pack(from, &reply, packed),
                class => mesh.send(from, class.lane(), &reply),
            }
        });
    }

    pub fn lend_files(&self) {
        let mesh = self.mesh.clone();
        self.origin().lend_files(move |node, file, message| {
            let class = match message {
                ToBorrower::Lend(_) | ToBorrower::Recall => Class::Miss,
                // The thread that receives `Stored` sends the next piece.
                ToBorrower::Fetched(_) | ToBorrower::Stored => Class::File,
            };
            mesh.send(node, class.lane(), &ToWorker::Loan(file, message));
        });
    }

    fn on_borrower(&self, from: NodeId, file: Descriptor, message: ToLender) {
        self.keeper.await_lease();
        self.origin().on_borrower(from, file, message);
    }

    /// A poke may have missed the thread on its way. The roster is updated before the origin is
    /// asked, so a signal that comes meanwhile is caught by one or the other.
    pub fn on_arrival(&self, node: NodeId, thread: Tid, moves: u64) {
        self.roster.lock().arrived(thread, node, moves);
        if self.origin().has_pending(thread) {
            self.tell(node, ToWorker::Poke(thread));
        }
    }
}

impl Handler for LiveEpoch {
    fn on_message(&self, from: NodeId, bytes: &[u8]) {
        match decode(bytes) {
            Ok(ToLauncher::Call(id, caller, call)) => self.on_call(from, id, caller, call),
            Ok(ToLauncher::Cancel(id)) => self.origin().cancel(CallKey(from, id.0)),
            Ok(ToLauncher::Loan(file, message)) => self.on_borrower(from, file, message),
            Ok(ToLauncher::Arrived { thread, moves }) => self.on_arrival(from, thread, moves),
            Ok(ToLauncher::Warning(text)) => self.warn(&text),
            Ok(ToLauncher::SaveStalled(time)) => {
                let mut longest = self.save_stall.lock();
                *longest = time.max(*longest);
            }
            Ok(ToLauncher::Echo(sent)) => {
                self.echoes.lock()[from.index()].add(self.mesh.now().since(sent))
            }
            Ok(ToLauncher::Finding(it)) => _ = self.inspector.lock().as_ref().map(|to| to.send(it)),
            Ok(ToLauncher::Trace(batch)) => self.watch.trace.add_batch(from, &batch),
            Ok(ToLauncher::Tree(news)) => self.on_news(news),
            Ok(ToLauncher::Lost(peer, loss)) => {
                self.report(Event::Trouble(peer, Trouble::Lost(loss, Some(from))));
            }
            Ok(ToLauncher::Failed(why)) => self.report(Event::Trouble(from, Trouble::Failed(why))),
            Ok(ToLauncher::Panicked(why)) => {
                // Here, since the epoch may be ending already, and then nobody looks into it.
                self.warn(&format!("please report this: {from}: {why}"));
                self.report(Event::Trouble(from, Trouble::Panicked(why)));
            }
            Err(error) => self.report(Event::Trouble(from, Trouble::Failed(error.to_string()))),
        }
    }

    fn on_lost(&self, peer: NodeId, loss: Loss) {
        self.report(Event::Trouble(peer, Trouble::Lost(loss, None)));
    }
}
