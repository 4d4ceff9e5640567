//! What outlasts an epoch, and is shared with the control socket and the signal thread.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::ensure;
use parking_lot::Mutex;
use tessellate_origin::Origin;
use tessellate_policy::pace::Experience;
use tessellate_sys::child::Sent;
use tessellate_types::{Epoch, Tid};

use crate::live::LiveEpoch;
use crate::options::Name;
use crate::order::{Answer, Exchange, Operation, Order};
use crate::pool::Post;
use crate::record::Keeper;
use crate::signal_log::SignalLog;
use crate::stats::Tally;
use crate::status::{Crashed, NodeStatus, State, Status};
use crate::watch::Watch;

/// A signal that is sent to a whole job reaches its processes within this time of each other.
pub const SIGNAL_SPREAD: Duration = Duration::from_secs(1);

pub struct Board {
    pub keeper: Arc<Keeper>,
    pub scene: Mutex<Scene>,
    pub tally: Mutex<Tally>,
    pub watch: Watch,
    /// Each stays until it is answered, through any number of epochs.
    orders: Mutex<VecDeque<Arc<Order>>>,
    /// It joins them when the next checkpoint is due.
    deferred: Mutex<Option<Arc<Order>>>,
    /// The last attempt at a checkpoint failed for lack of sound disks with room.
    pub lacks_disks: AtomicBool,
    pub applicants: Mutex<Vec<Applicant>>,
    pub experience: Mutex<Experience>,
    pub signals: Mutex<SignalLog>,
    /// When, and the status to exit with.
    told_to_stop: OnceLock<(Instant, u8)>,
}

/// The present epoch, or else the last.
pub struct Scene {
    pub state: State,
    pub epoch: Epoch,
    pub names: Vec<Name>,
    pub nodes: Vec<NodeStatus>,
    /// The members on the launcher's machine, unless all are, and so only stand in for machines.
    pub beside_launcher: Vec<Name>,
    /// What it is waiting for.
    pub stall: Option<String>,
    /// The same, between epochs.
    pub awaited: Option<String>,
    pub crash: Option<Crashed>,
    /// Set while the program runs.
    pub job: Option<Arc<LiveEpoch>>,
}

/// A host that the user wants to join, or else a new local node, and who is to be told its name,
/// its label and its post.
pub struct Applicant(pub Option<String>, pub Sender<anyhow::Result<(Name, String, Post)>>);

impl Board {
    pub fn new(keeper: Arc<Keeper>, started: Instant) -> Board {
        let epoch = keeper.record().standing.epoch;
        let scene = Scene {
            state: State::Starting,
            epoch,
            names: vec![],
            nodes: vec![],
            beside_launcher: vec![],
            stall: None,
            awaited: None,
            crash: None,
            job: None,
        };
        let (tally, orders, signals, told_to_stop) = Default::default();
        Board {
            keeper,
            watch: Watch::new(started),
            scene: Mutex::new(scene),
            tally,
            orders,
            deferred: Mutex::default(),
            lacks_disks: AtomicBool::new(false),
            applicants: Mutex::default(),
            experience: Mutex::new(Experience::since(Instant::now())),
            signals,
            told_to_stop,
        }
    }

    pub fn job(&self) -> Option<Arc<LiveEpoch>> {
        self.scene.lock().job.clone()
    }

    pub fn status(&self) -> Status {
        let checkpoint_awaits = self.watch.children.lock().holding_up.clone();
        let (record, scene) = (self.keeper.record(), self.scene.lock());
        let mut nodes = scene.nodes.clone();
        scene.job.iter().for_each(|job| job.describe(&mut nodes));
        Status {
            state: scene.state,
            job: format!("{:016x}", record.job.0),
            epoch: scene.epoch,
            checkpoints_committed: record.checkpoints_committed,
            recoveries: record.recoveries,
            launcher_pid: std::process::id(),
            exit_status: None,
            error: None,
            crash: scene.crash.clone(),
            stall: scene.awaited.clone().or(scene.stall.clone()),
            checkpoint_awaits: checkpoint_awaits.filter(|_| scene.job.is_some()),
            nodes,
            command: record.recipe.args.iter().map(|it| it.to_string_lossy().into()).collect(),
            script: record.recipe.script.clone(),
            launcher_host: crate::host_name(),
            slurm_job: tessellate_hosts::job_id(),
            time_s: UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs()),
        }
    }

    pub fn order(&self, operation: Operation) -> Receiver<Answer> {
        let (order, answer) = Order::new(operation, true);
        self.queue(order);
        answer
    }

    /// An order of the steward's, for when the next checkpoint is due.
    pub fn defer(&self, operation: Operation, exchange: Exchange) -> Receiver<Answer> {
        let (order, answer) = Order::with(operation, false, exchange);
        *self.deferred.lock() = Some(order);
        answer
    }

    /// Its own time has come.
    pub fn take_up_deferred(&self) {
        let deferred = self.deferred.lock().take();
        deferred.iter().for_each(|order| order.is_early.store(false, Relaxed));
        deferred.into_iter().for_each(|order| self.queue(order));
    }

    /// With a checkpoint that is due. That is tried only once.
    pub fn take_up_deferred_early(&self) {
        let deferred = self.deferred.lock().take_if(|order| !order.is_early.swap(true, Relaxed));
        deferred.into_iter().for_each(|order| self.queue(order));
    }

    /// For an order that was taken up early, and would hold the threads for long.
    pub fn defer_again(&self, order: &Arc<Order>) {
        let waiting = self.orders.lock().pop_front_if(|it| Arc::ptr_eq(it, order));
        waiting.into_iter().for_each(|order| *self.deferred.lock() = Some(order));
    }

    /// False if there is none, or it has been taken up.
    pub fn withdraw_deferred(&self) -> bool {
        self.deferred.lock().take().is_some()
    }

    pub fn queue(&self, order: Arc<Order>) {
        self.orders.lock().push_back(order);
        self.job().inspect(|job| job.nudge());
    }

    pub fn next_order(&self) -> Option<Arc<Order>> {
        self.orders.lock().front().cloned()
    }

    pub fn waiting_orders(&self) -> Vec<Arc<Order>> {
        self.orders.lock().iter().filter(|it| it.carried_out_on.get().is_none()).cloned().collect()
    }

    /// A failure has undone work that the waiting orders were to keep. A checkpoint is therefore
    /// refused. A change of members is still made, and its answer tells of this.
    pub fn note_setback(&self, text: &str) {
        for order in &self.waiting_orders() {
            match order.operation {
                Operation::Checkpoint => {
                    self.answer(order, Err(format!("no checkpoint was made: {text}")))
                }
                _ => drop(order.setback.set(text.into())),
            }
        }
    }

    pub fn answer(&self, order: &Arc<Order>, answer: Answer) {
        self.orders.lock().retain(|other| !Arc::ptr_eq(other, order));
        let answer = match order.setback.get() {
            Some(setback) => answer.map(|text| format!("{text}; but first {setback}")),
            None => answer,
        };
        // The operator may have stopped waiting.
        let _ = order.reply.send(answer);
    }

    /// False if it had begun already.
    pub fn begin_stopping(&self, status: u8) -> bool {
        self.told_to_stop.set((Instant::now(), status)).is_ok()
    }

    pub fn status_after_stop(&self) -> Option<u8> {
        self.told_to_stop.get().map(|&(_, status)| status)
    }

    /// Whether a signal that comes now is another than the one that began the stop.
    pub fn has_long_been_stopping(&self) -> bool {
        self.told_to_stop.get().is_some_and(|(told, _)| told.elapsed() > SIGNAL_SPREAD)
    }

    pub fn is_stopping(&self) -> bool {
        self.told_to_stop.get().is_some()
    }

    /// When the one that stops us may have reached other processes.
    pub fn earliest_time_of_signal(&self) -> Option<Instant> {
        self.told_to_stop.get().map(|&(told, _)| told - SIGNAL_SPREAD)
    }

    /// The signal that stops us may have killed a child of the program's, or whoever was writing its
    /// input. What the program made of that must not be kept: it may take half an input for all.
    pub fn check_bystanders(&self, origin: &Origin) -> anyhow::Result<()> {
        let Some(since) = self.earliest_time_of_signal() else { return Ok(()) };
        ensure!(!origin.has_had_child_since(since), "the signal may have reached a child process");
        ensure!(!origin.may_have_lost_pipe_since(since), "the signal may have cut a pipe short");
        ensure!(!origin.has_lost_file_since(since), "the signal may have had an output deleted");
        Ok(())
    }

    /// Passes a signal from outside to a forked child, or else to the program.
    pub fn signal(&self, child: Option<Tid>, sent: Sent) {
        let mut signals = self.signals.lock();
        signals.add(self.job().as_deref().map(LiveEpoch::origin), child, sent);
    }

    /// Makes `job` the one that runs, and repeats the signals that it has missed.
    pub fn begin_running(&self, job: &Arc<LiveEpoch>) {
        let saved = self.keeper.record().standing.saved;
        let mut signals = self.signals.lock();
        let mut scene = self.scene.lock();
        (scene.state, scene.job) = (State::Running, Some(job.clone()));
        drop(scene);
        signals.begin_epoch(job.origin(), saved.map(|saved| saved.checkpoint));
    }

    pub fn begin_recovering(&self) {
        let mut signals = self.signals.lock();
        let mut scene = self.scene.lock();
        scene.state = State::Recovering;
        let job = scene.job.take();
        drop(scene);
        job.inspect(|job| signals.end_epoch(job.origin()));
    }
}
