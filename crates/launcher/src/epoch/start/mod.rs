//! Takes fresh workers to where threads run: from the program's start, or from a checkpoint.

mod adoption;
mod deal;
mod disks;
mod keeping;
mod plan;

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{mem, thread};

use anyhow::{Error, Result, ensure};
use serde_json::json;
use tessellate_linux::calls::SigSet;
use tessellate_linux::{Cluster, Program};
use tessellate_origin::{Origin, OriginImage};
use tessellate_rollback::Source;
use tessellate_store::{Catalog, Reader};
use tessellate_sys::thread::try_start;
use tessellate_types::{Epoch, NodeId, Segment, Tid};
use tessellate_wire::{Load, Loaded, Order, Plan, Step, ToWorker};

use self::deal::{Hand, deal};
pub use self::keeping::{order_abandoning, order_keeping};
use super::origin::events::OriginEvents;
use super::rounds::Rounds;
use super::supervisor::Supervisor;
use super::{Mishap, TooLittleRoom};
use crate::Recipe;
use crate::commit::{Manifest, Opened, SavedNode, Stored, Unrestorable, absent_stores};
use crate::course::Course;
use crate::live::{Event, LiveEpoch};
use crate::log::{end_stage, log};
use crate::pool::Member;
use crate::record::Allowance;

/// Copies that were found damaged, each with its store.
type Damaged = BTreeSet<(Segment, String)>;

pub fn start(
    course: &mut Course,
    job: &Arc<LiveEpoch>,
    supervisor: &mut Supervisor,
    mut opened: Opened,
) -> Result<()> {
    let adoptee = course.adoptee.clone();
    let (plan, hands, damaged) = match adoptee.as_ref().and_then(|it| Some((it, it.take_state()?)))
    {
        None => restore(course, job, supervisor, &mut opened)?,
        Some((adoptee, (files, image))) => {
            let coordinator = &mut opened.coordinator;
            let adopted =
                adoption::adopt((adoptee, files, image), course, job, supervisor, coordinator);
            let (plan, hands) = adopted.inspect_err(|_| coordinator.sweep(adoption::FIRST))?;
            (plan, Some(hands), Damaged::new())
        }
    };
    opened.coordinator.settle()?;
    let allowance = Allowance::of(&plan.cluster);
    if course.can_recover() && course.board.keeper.record().allowance != allowance {
        course.board.keeper.update(|record| record.allowance = allowance)?;
    }
    let (coordinator, cluster, pid) =
        (opened.coordinator, plan.cluster.clone(), job.origin().pid());
    job.origin().set_room(plan::room(&plan));
    job.origin().note_store_disks(&coordinator.disks);
    course.budgets.note(coordinator.members.iter().map(|it| &*it.address), &plan.capacities);
    course.board.begin_epoch(job.mesh.now(), &plan.capacities);
    course.begin_running(job)?;
    end_stage("recording");
    match hands {
        None => {
            job.tell_all(Order::Checkpoint(Step::Start(Vec::new())));
            job.tell(NodeId(0), ToWorker::Launch(first_program(pid, &course.recipe)));
        }
        Some(mut hands) => {
            if let Some(manifest) = &opened.manifest {
                let gap = job.mesh.now().since(manifest.time);
                job.origin().release_timers(gap)?;
                let threads = hands.iter_mut().flat_map(|hand| &mut hand.threads);
                threads.for_each(|it| it.thread.put_off_time_out(gap));
            }
            job.tell_each(hands.into_iter().map(|hand| Step::Start(hand.threads)))
        }
    }
    if let Some(interval) = course.recipe.migrate_every {
        keep_migrating(job.clone(), interval)?;
    }
    if let Some(pace) = course.recipe.checkpoint_every {
        let epoch = job.clone();
        coordinator.keep_witnesses(move || epoch.is_current())?;
        let budgets = plan.capacities.iter().map(|it| it.memory_bytes).collect();
        let rounds = Rounds::new(job, &course.board, coordinator, cluster, budgets, pace);
        try_start("checkpoints", move || rounds.run(&damaged))?;
    }
    Ok(())
}

/// Gets workers and origin ready to go on from the last checkpoint, or to start if there is none.
fn restore(
    course: &Course,
    job: &Arc<LiveEpoch>,
    supervisor: &mut Supervisor,
    Opened { coordinator, catalog, manifest, damaged, .. }: &mut Opened,
) -> Result<(Plan, Option<Vec<Hand>>, Damaged)> {
    course.board.keeper.check_directory()?;
    let former = manifest.as_ref().map(|manifest| &manifest.cluster);
    let (plan, reports) = plan::gather(course, job, supervisor, coordinator, former)?;
    if let Some(manifest) = &manifest {
        check_room(manifest, &coordinator.members, &plan)?;
        let threads = manifest.nodes.iter().map(|it| it.image.threads.len()).sum();
        plan::check_newcomers(course, &coordinator.members, &reports, threads)?;
    }
    disks::check(&plan, course, coordinator, manifest.is_none())?;
    plan::announce(&plan, job, supervisor)?;
    end_stage("starting_workers");

    let saved = manifest.as_mut().map(|manifest| mem::take(&mut manifest.nodes));
    let kept_bytes = Vec::from_iter(reports.iter().map(|it| it.memory.kept_bytes));
    let loading =
        |saved| begin_loading(job, saved, (&coordinator.members, &kept_bytes), &plan, catalog);
    let (hands, uses_kept) = saved.map(loading).unzip();
    let mut source = Stored(Reader::new(coordinator.client.clone(), mem::take(catalog)));
    manifest.iter_mut().for_each(|it| it.origin.hold_timers());
    let from = manifest.as_ref().map(|it| (&it.origin, &mut source as &mut dyn Source));
    make_origin(course, job, coordinator.client.epoch, from, &plan.cluster)
        .map_err(|error| blame_store(error, &coordinator.members))?;
    damaged.extend(source.0.damaged());
    end_stage("restoring_files");
    if hands.is_some() {
        let loaded = await_loaded(supervisor)?;
        damaged.extend(loaded.damaged);
        end_stage("loading");
        let mut copies = Loaded::default();
        if uses_kept == Some(true) {
            for step in [Step::Quiesce, Step::RestoreCopies] {
                job.tell_all(Order::Checkpoint(step));
                copies = await_loaded(supervisor)?;
            }
            end_stage("restoring_copies");
        }
        let Loaded { read_bytes, kept_bytes, .. } = loaded;
        log(
            "loaded",
            json!({ "read_bytes": read_bytes, "kept_bytes": kept_bytes, "copy_bytes": copies.kept_bytes }),
        );
    }
    Ok((plan, hands, mem::take(damaged)))
}

/// Pages that must change hands fit only as far as nodes take them over, which is not to their last frame.
fn check_room(manifest: &Manifest, members: &[Member], plan: &Plan) -> Result<()> {
    let goes_back = |saved: &SavedNode| {
        let mut nodes = members.iter().zip(&plan.capacities);
        nodes
            .any(|(it, has)| it.name == saved.name && saved.part.resident_bytes <= has.memory_bytes)
    };
    let room = match manifest.nodes.iter().all(goes_back) {
        true => plan::room(plan),
        false => plan::room_for_others(plan),
    };
    let needed = manifest.resident_bytes();
    ensure!(
        needed <= room,
        TooLittleRoom(format!(
            "too little memory is left: {} MiB, for {} MiB; resume with more nodes or memory",
            room >> 20,
            needed.div_ceil(1 << 20)
        ))
    );
    Ok(())
}

/// A store may have failed since the roll call, and the next opening finds out whether it is needed.
fn blame_store(error: Error, members: &[Member]) -> Error {
    let absent = error.downcast_ref().map(|Unrestorable(it)| absent_stores(it)).unwrap_or_default();
    match members.iter().position(|it| absent.contains(&it.address)) {
        Some(node) => {
            Mishap::of(NodeId(node as u16), format!("cannot restore the files: {error}")).into()
        }
        None => error,
    }
}

fn make_origin<'a>(
    course: &Course,
    job: &'a Arc<LiveEpoch>,
    epoch: Epoch,
    from: Option<(&OriginImage, &mut dyn Source)>,
    cluster: &Cluster,
) -> Result<&'a Origin> {
    let (program, events) =
        (Path::new(&course.recipe.program), OriginEvents::new(job, &course.board));
    let origin = match &course.host {
        None => Origin::new(cluster.clone(), program, events),
        Some(host) => Origin::restore(host, epoch, from, cluster.clone(), program, events)
            .map_err(Unrestorable)?,
    };
    let origin = job.origin.get_or_init(|| origin);
    if course.recipe.shortcuts.file_loans {
        job.lend_files();
    }
    Ok(origin)
}

/// The workers load their pages while the origin restores the files. Also returns whether they use kept ones.
fn begin_loading(
    job: &LiveEpoch,
    saved: Vec<SavedNode>,
    (members, kept_bytes): (&[Member], &[u64]),
    plan: &Plan,
    catalog: &Catalog,
) -> (Vec<Hand>, bool) {
    let regions: Vec<_> = saved.iter().flat_map(|node| &node.image.regions).copied().collect();
    let huge = saved.iter().flat_map(|node| &node.image.huge).copied().collect();
    let heap = saved[0].image.heap;
    let cpu_time = saved.iter().map(|node| node.image.cpu_time).sum();
    let peak_bytes = saved.iter().map(|node| node.image.peak_bytes).sum();
    let peak_bytes =
        saved.iter().map(|node| node.image.earlier_peak_bytes).fold(peak_bytes, u64::max);
    let indexes = saved.iter().map(|node| node.part.index).collect();
    let hands = deal(saved, members, &plan.capacities, catalog);
    let uses_kept = kept_bytes.iter().any(|&it| it > 0);
    let indexes = uses_kept.then_some(indexes);
    job.tell_each(hands.iter().map(|hand| Step::Shares(hand.shares.clone())));
    let load =
        Load { regions, huge, heap, cpu_time, peak_bytes, catalog: catalog.clone(), indexes };
    job.tell_all(Order::Checkpoint(Step::Load(Box::new(load))));
    (hands, uses_kept)
}

/// All nodes' answers, as one.
fn await_loaded(supervisor: &mut Supervisor) -> Result<Loaded> {
    let outcomes = supervisor.gather(|event| match event {
        Event::Loaded(node, outcome) => Some((node, outcome)),
        _ => None,
    })?;
    let mut all = Loaded::default();
    for (node, outcome) in (0..).map(NodeId).zip(outcomes) {
        // A store may have failed since the roll call.
        let one = outcome.map_err(|why| Mishap::of(node, format!("{node} cannot load: {why}")))?;
        all.damaged.extend(one.damaged);
        all.read_bytes += one.read_bytes;
        all.kept_bytes += one.kept_bytes;
    }
    Ok(all)
}

fn first_program(pid: Tid, recipe: &Recipe) -> Program {
    let variable =
        |(name, value): &(OsString, OsString)| [name.as_bytes(), value.as_bytes()].join(&b'=');
    Program {
        pid,
        path: recipe.program.as_bytes().into(),
        args: recipe.args.iter().map(|arg| arg.as_bytes().into()).collect(),
        env: recipe.env.iter().map(variable).collect(),
        blocked: SigSet(tessellate_sys::first_signals::blocked()),
    }
}

fn keep_migrating(job: Arc<LiveEpoch>, interval: Duration) -> Result<()> {
    try_start("migrate-every", move || {
        while job.is_current() {
            thread::sleep(interval);
            job.migrate_at_random();
        }
    })?;
    Ok(())
}
