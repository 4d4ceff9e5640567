//! Takes fresh workers to where threads run: from the program's start, or from a checkpoint.

mod deal;
mod plan;

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use tessellate_linux::Program;
use tessellate_origin::{Origin, Source};
use tessellate_store::{Catalog, Reader};
use tessellate_types::{NodeId, Segment, Tid};
use tessellate_wire::{Load, Order, Plan, Step, ToWorker};

use self::deal::{Hand, deal};
use super::Mishap;
use super::job::{Event, Job};
use super::origin::events::OriginEvents;
use super::rounds::Rounds;
use super::supervisor::Supervisor;
use crate::Recipe;
use crate::commit::{Manifest, Opened, Stored};
use crate::driver::Driver;
use crate::pool::Member;
use crate::resume::Unrestorable;

pub fn start(
    driver: &mut Driver,
    job: &Arc<Job>,
    supervisor: &mut Supervisor,
    opened: Opened,
) -> Result<()> {
    let plan = prepare(&driver.recipe, job, supervisor, &opened)?;
    let cluster = plan.cluster.clone();
    let Opened { scribe, catalog, mut manifest, .. } = opened;
    let hands = manifest.as_mut().map(|it| begin_loading(job, it, &scribe.members, &catalog));

    let (program, events) = (Path::new(&driver.recipe.program), OriginEvents::new(job));
    let mut source = Stored(Reader::new(scribe.client.clone(), catalog));
    let origin = match &driver.host {
        None => Origin::new(cluster.clone(), program, events),
        Some(host) => {
            let from = manifest.as_ref().map(|it| (&it.origin, &mut source as &mut dyn Source));
            Origin::restore(host, scribe.client.epoch, from, cluster.clone(), program, events)
                .map_err(Unrestorable)?
        }
    };
    let pid = job.origin.get_or_init(|| origin).pid();
    if driver.recipe.shortcuts.file_loans {
        job.lend_files();
    }
    let mut damaged = source.0.damaged();
    damaged.extend(opened.damaged);
    if hands.is_some() {
        damaged.extend(await_loaded(supervisor)?);
    }

    driver.board.begin_epoch(job.mesh.now(), &plan.capacities);
    driver.begin_running(job)?;
    match hands {
        None => job.tell(NodeId(0), ToWorker::Launch(first_program(pid, &driver.recipe))),
        Some(hands) => job.tell_each(hands.into_iter().map(|hand| Step::Start(hand.threads))),
    }
    if let Some(interval) = driver.recipe.migrate_every {
        keep_migrating(job.clone(), interval)?;
    }
    if let Some(pace) = driver.recipe.checkpoint_every {
        let epoch = job.clone();
        scribe.keep_witnesses(move || epoch.is_current())?;
        let budgets = plan.capacities.iter().map(|it| it.memory_bytes).collect();
        let rounds = Rounds::new(job, &driver.board, scribe, cluster, budgets, pace);
        thread::Builder::new().name("checkpoints".into()).spawn(move || rounds.run(&damaged))?;
    }
    Ok(())
}

/// Returns once every worker can serve its peers.
fn prepare(
    recipe: &Recipe,
    job: &Job,
    supervisor: &mut Supervisor,
    opened: &Opened,
) -> Result<Plan> {
    let reports = supervisor.gather(|event| match event {
        Event::Hello(node, report) => Some((node, report)),
        _ => None,
    })?;
    let addresses: Vec<_> = opened.scribe.members.iter().map(|it| it.address.clone()).collect();
    let former = opened.manifest.as_ref().map(|manifest| &manifest.cluster);
    let plan = plan::make(recipe, &addresses, &reports, job.mesh.now(), former, job.is_traced())?;
    if former.is_none() {
        plan::warn_of_overreach(recipe, &addresses, &reports);
    }
    if let Some(manifest) = &opened.manifest {
        let room = plan.capacities.iter().map(|it| it.memory_bytes).fold(0, u64::saturating_add);
        let (needed, room) = (manifest.resident_bytes().div_ceil(1 << 20), room >> 20);
        ensure!(
            needed <= room,
            "too little memory is left: {room} MiB, for {needed} MiB; resume with more nodes or memory"
        );
    }
    job.tell_all(Order::Plan(Box::new(plan.clone())));
    supervisor.gather(|event| match event {
        Event::Ready(node) => Some((node, ())),
        _ => None,
    })?;
    Ok(plan)
}

/// The workers load their pages while the origin restores the files.
fn begin_loading(
    job: &Job,
    manifest: &mut Manifest,
    members: &[Member],
    catalog: &Catalog,
) -> Vec<Hand> {
    let saved = std::mem::take(&mut manifest.nodes);
    let regions: Vec<_> = saved.iter().flat_map(|node| &node.image.regions).copied().collect();
    let heap = saved[0].image.heap;
    let cpu_time = saved.iter().map(|node| node.image.cpu_time).sum();
    let hands = deal(saved, &Vec::from_iter(members.iter().map(|member| member.name.clone())));
    job.tell_each(hands.iter().map(|hand| Step::Shares(hand.shares.clone())));
    let load = Load { regions, heap, cpu_time, catalog: catalog.clone() };
    job.tell_all(Order::Checkpoint(Step::Load(Box::new(load))));
    hands
}

/// Returns the copies that were found damaged.
fn await_loaded(supervisor: &mut Supervisor) -> Result<BTreeSet<(Segment, String)>> {
    let outcomes = supervisor.gather(|event| match event {
        Event::Loaded(node, outcome) => Some((node, outcome)),
        _ => None,
    })?;
    let mut damaged = BTreeSet::new();
    for (node, outcome) in (0..).map(NodeId).zip(outcomes) {
        // A store may have failed since the roll call.
        damaged
            .extend(outcome.map_err(|why| Mishap::of(node, format!("{node} cannot load: {why}")))?);
    }
    Ok(damaged)
}

fn first_program(pid: Tid, recipe: &Recipe) -> Program {
    let variable =
        |(name, value): &(OsString, OsString)| [name.as_bytes(), value.as_bytes()].join(&b'=');
    Program {
        pid,
        path: recipe.program.as_bytes().into(),
        args: recipe.args.iter().map(|arg| arg.as_bytes().into()).collect(),
        env: recipe.env.iter().map(variable).collect(),
    }
}

fn keep_migrating(job: Arc<Job>, interval: Duration) -> Result<()> {
    thread::Builder::new().name("migrate-every".into()).spawn(move || {
        while job.is_current() {
            thread::sleep(interval);
            job.migrate_at_random();
        }
    })?;
    Ok(())
}
