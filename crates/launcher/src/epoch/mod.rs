//! One epoch: a fixed set of fresh workers, from their start to their end.

mod fleet;
mod origin;
mod rounds;
mod start;
mod supervisor;

use std::sync::{Arc, Weak, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow};
use tessellate_net::{IoThreads, Membership, Mesh};
use tessellate_origin::Origin;
use tessellate_policy::slowness;
use tessellate_sys::idle;
use tessellate_sys::thread::try_start;
use tessellate_types::NodeId;
use tessellate_wire::ToWorker;

use self::fleet::Fleet;
use self::supervisor::Supervisor;
use crate::commit::{Opened, ask_during};
use crate::course::Course;
use crate::live::{Event, LiveEpoch};
use crate::order::Order;
use crate::pool::Member;
use crate::record::Deposed;
use crate::status::NodeStatus;

/// Each serves the calls of this many nodes.
const NODES_PER_IO_THREAD: usize = 8;
const MAX_IO_THREADS: usize = 4;
/// How long to wait for the workers' figures: at the end of the job, and when it must go on.
const FIGURES_PATIENCE: Duration = Duration::from_secs(10);
const FIGURES_HASTE: Duration = Duration::from_millis(200);

pub enum End {
    /// The program ended with this status. Its held output is still in the origin.
    Exited(u8, Origin),
    /// A checkpoint is committed, and the members are to change.
    Regroup(Arc<Order>),
}

/// An error that a new epoch may get past.
#[derive(Debug, thiserror::Error)]
#[error("{text}")]
pub struct Mishap {
    pub node: NodeId,
    /// Set if the node lives, and only this other one cannot reach it.
    pub accuser: Option<NodeId>,
    /// Its worker met a bug of ours.
    pub is_panic: bool,
    /// Its worker or daemon is known to have ended, so the network is not to blame.
    pub is_dead: bool,
    text: String,
}

/// The checkpoint does not fit on the members, or the program's heap or threads have outgrown them.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct TooLittleRoom(String);

impl Mishap {
    fn of(node: NodeId, text: String) -> Mishap {
        Mishap { node, accuser: None, is_panic: false, is_dead: false, text }
    }
}

/// However it ends, none of its threads can be running when it returns.
pub fn run(course: &mut Course, opened: Opened) -> Result<End> {
    // Not sooner, since the user may have named a key or a list of hosts as `/dev/fd/N`.
    tessellate_sys::process::first_thread::hide_descriptors()?;
    let (members, client) = (opened.coordinator.members.clone(), opened.coordinator.client.clone());
    let membership = Membership {
        job: opened.coordinator.client.job,
        epoch: opened.coordinator.client.epoch,
        is_durable: course.board.keeper.is_durable(),
        addresses: members.iter().map(|member| member.address.clone()).collect(),
        slow_link: course.pool.slow_link(),
        limits: course.recipe.limits,
    };
    course.clock.catch_up_with(opened.manifest.as_ref());
    let inherited = course.recipe.adopted_spans.clone().unwrap_or_default();
    let labels = members.iter().map(|it| course.pool.whereabouts(&it.name, &it.address)).collect();
    let mut fleet =
        Fleet::start(membership, labels, &course.pool.credentials, course.clock.now(), inherited)?;
    let (events, event_queue) = mpsc::channel();
    let mesh = Mesh::for_launcher(
        fleet.membership.clone(),
        course.pool.credentials.clone(),
        course.clock.now(),
    );
    let job = Arc::new(LiveEpoch::new(
        mesh,
        course.board.keeper.clone(),
        course.board.watch.clone(),
        events,
    ));
    listen(&job)?;
    let _switchboard = origin::lines::take_lines(&job);
    show(course, &members, &fleet);

    let mut supervisor = Supervisor::new(&job, &mut fleet, event_queue, course.can_recover());
    let started = start::start(course, &job, &mut supervisor, opened);
    let has_started = started.is_ok();
    let end = started.and_then(|()| watch(course, &job, &mut supervisor));
    job.end_rounds();
    // A loss that comes after the program's end undoes nothing. A bug may have caused that end.
    let is_loss = |error: &Error| error.downcast_ref().is_some_and(|it: &Mishap| !it.is_panic);
    let end = end.or_else(|error| match job.exit_status.get() {
        Some(&status) if is_loss(&error) => Ok(End::Exited(status, job.origin().clone())),
        _ => Err(error),
    });
    let has_exited = matches!(end, Ok(End::Exited(..)));
    if let Ok(End::Exited(status, _)) = end {
        crate::inspect::examine_end(&course.board, &job, status);
    }
    if has_started {
        course.board.watch.note_files(job.origin.get());
        let is_deposed = end.as_ref().is_err_and(|it| it.is::<Deposed>());
        if has_exited {
            start::order_abandoning(&job, &course.pool.nodes());
        } else if !is_deposed && course.can_recover() && !course.board.is_stopping() {
            let lost = end.as_ref().err().and_then(Error::downcast_ref).map(|it: &Mishap| it.node);
            start::order_keeping(&job, lost);
        }
        let figures = supervisor.finish(if has_exited { FIGURES_PATIENCE } else { FIGURES_HASTE });
        course.board.tally.lock().add(members.iter().map(|member| &member.name).zip(figures));
    }
    course.end_running(has_exited);
    if !has_exited && course.can_recover() && !end.as_ref().is_err_and(|it| it.is::<Deposed>()) {
        job.origin.get().inspect(|origin| origin.retire());
        let silent = ask_during(client, &mut course.pool, || fleet.put_down(&job.end_leases()));
        course.pool.silent.extend(silent.iter().map(|node| members[node.index()].name.clone()));
    } else {
        drop(fleet);
    }
    course.clock.witness(job.mesh.now());
    job.mesh.close();
    end
}

/// Has the job handle what its workers send.
fn listen(job: &Arc<LiveEpoch>) -> Result<()> {
    let urgent = usize::from(job.mesh.nodes()).div_ceil(NODES_PER_IO_THREAD).min(MAX_IO_THREADS);
    idle::allow_polling()?;
    job.mesh.start(job.clone(), IoThreads { urgent, linger: idle::poll })?;
    Ok(())
}

/// Puts the new members on the board.
fn show(course: &Course, members: &[Member], fleet: &Fleet) {
    let nodes = members.iter().zip(&fleet.workers).map(|(member, worker)| NodeStatus {
        host: course.pool.host(&member.name),
        address: member.address.clone(),
        pids: vec![worker.daemon_pid, worker.worker_pid],
        ..NodeStatus::default()
    });
    let here = tessellate_sys::process::kernel();
    let beside = members.iter().zip(&fleet.workers).filter(|it| it.1.kernel == here);
    let beside = Vec::from_iter(beside.map(|it| it.0.name.clone()));
    let mut scene = course.board.scene.lock();
    scene.beside_launcher = if beside.len() < members.len() { beside } else { Vec::new() };
    scene.epoch = fleet.membership.epoch;
    scene.names = members.iter().map(|member| member.name.clone()).collect();
    scene.nodes = nodes.collect();
}

fn watch(course: &mut Course, job: &Arc<LiveEpoch>, supervisor: &mut Supervisor) -> Result<End> {
    if course.can_recover() {
        keep_calling_steward(Arc::downgrade(job))?;
    }
    loop {
        match supervisor.next()? {
            Event::Ended(status) => return Ok(End::Exited(status, job.origin().clone())),
            Event::Regroup(order) => return Ok(End::Regroup(order)),
            Event::Tend => course.tend(),
            Event::Committed => course.on_commit(),
            _ => return Err(out_of_turn()),
        }
    }
}

fn keep_calling_steward(job: Weak<LiveEpoch>) -> Result<()> {
    try_start("steward", move || {
        for turn in 0.. {
            thread::sleep(slowness::BETWEEN_ECHOES);
            let Some(job) = job.upgrade().filter(|it| it.is_current()) else { return };
            for node in slowness::asked(turn, job.mesh.nodes()) {
                job.tell(node, ToWorker::Echo(job.mesh.now()));
            }
            job.call_steward();
        }
    })?;
    Ok(())
}

/// Takes one answer from every node. `next` gives `None` for something else.
fn gather<T>(
    job: &LiveEpoch,
    mut next: impl FnMut() -> Result<Option<(NodeId, T)>>,
) -> Result<Vec<T>> {
    let mut answers: Vec<_> = job.nodes().map(|_| None).collect();
    for _ in job.nodes() {
        let (node, value) = next()?.ok_or_else(out_of_turn)?;
        answers[node.index()] = Some(value);
    }
    answers.into_iter().collect::<Option<_>>().with_context(out_of_turn)
}

fn out_of_turn() -> Error {
    anyhow!("a worker spoke out of turn")
}
