//! Makes a native process the job's first checkpoint.
//!
//! The workers load that before it is committed. So if anything is going to fail, the original is still there.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use tessellate_adopt::{Content, Image, Pages};
use tessellate_checkpoint::{Batch, Index};
use tessellate_linux::Cluster;
use tessellate_origin::AdoptedFiles;
use tessellate_sys::cpu;
use tessellate_types::{Author, Checkpoint, CpuModel, Extent, NodeId, PAGE_SIZE, Size};
use tessellate_wire::{NodeImage, Placement, Plan, SavedPages};

use super::deal::Hand;
use super::{await_loaded, begin_loading, disks, make_origin, plan};
use crate::commit::{Coordinator, Manifest, SavedNode, Stage};
use crate::course::Course;
use crate::epoch::supervisor::Supervisor;
use crate::live::LiveEpoch;
use crate::{Adoptee, signals, tell_user};

pub const FIRST: Checkpoint = Checkpoint(1);

/// Returns once the original is gone, and the workers have only to start its threads.
pub fn adopt(
    (adoptee, files, image): (&Adoptee, AdoptedFiles, Image),
    course: &mut Course,
    job: &Arc<LiveEpoch>,
    supervisor: &mut Supervisor,
    coordinator: &mut Coordinator,
) -> Result<(Plan, Vec<Hand>)> {
    ensure!(coordinator.check_machines()?, "a checkpoint needs nodes on two machines");
    let (mut plan, reports) = plan::gather(course, job, supervisor, coordinator, None)?;
    let models = Vec::from_iter(reports.into_iter().map(|it| it.cpu_model));
    fit(&mut plan.cluster, &image, &models)?;
    let (needed, room) = (image.pages.resident_bytes(), plan::room(&plan));
    ensure!(needed <= room, "it has {}, and the nodes have room for {}", Size(needed), Size(room));
    disks::check(&plan, course, coordinator, false)?;
    plan::announce(&plan, job, supervisor)?;

    let nodes = save(image, &plan, coordinator)?;
    let hands = begin_loading(
        job,
        nodes.clone(),
        (&coordinator.members, &[]),
        &plan,
        &coordinator.catalog()?,
    )
    .0;
    await_loaded(supervisor)?;

    let origin = make_origin(course, job, coordinator.client.epoch, None, &plan.cluster)?;
    origin.adopt_files(files)?;
    let cut = origin.cut().map_err(|why| anyhow!(why.0))?;
    let saved = coordinator.store_bulk(FIRST, |sink| cut.save(sink))?;
    let manifest =
        Manifest { cluster: plan.cluster.clone(), time: job.mesh.now(), origin: saved, nodes };
    // To die of one now would leave the original stopped, or the job without a launcher.
    signals::hold();
    adoptee.hand_over(signals::keep, || coordinator.commit(FIRST, &Stage::Running(&manifest)))?;

    course.board.tally.lock().note_commit(&manifest);
    origin.committed(&manifest.origin);
    course.on_commit();
    // Whoever has killed the process takes the program for dead, and may start it again.
    let board = course.board.clone();
    adoptee.when_killed(move || {
        // An epoch may be failing already, and then the next must hear.
        loop {
            board.job().inspect(|job| job.halt(anyhow!("the adopted process has been killed")));
            thread::sleep(Duration::from_millis(100));
        }
    })?;
    let threads: usize = hands.iter().map(|hand| hand.threads.len()).sum();
    let (pid, size) = (origin.pid().0, Size(manifest.resident_bytes()));
    tell_user(format_args!("adopted process {pid}, with {threads} thread(s) and {size}"));
    Ok((plan, hands))
}

/// The process has seen this machine, and may rely on that as a job does on its former nodes.
fn fit(cluster: &mut Cluster, image: &Image, nodes: &[CpuModel]) -> Result<()> {
    let former = cpu::common(std::slice::from_ref(&image.cpu_model));
    cluster.cpu_model =
        former.and_then(|it| cpu::carry_over(&it, nodes)).map_err(|why| anyhow!(why))?;
    cluster.cpus = cluster.cpus.min(image.cpus);
    let (threads, most) = (image.threads.len(), cluster.most_threads as usize);
    ensure!(
        threads <= most,
        "it has {threads} threads, and the nodes allow {most}: raise `ulimit -u`"
    );
    Ok(())
}

/// It starts gathered, like any job, if that leaves it room to grow. Otherwise each node gets a share.
fn save(image: Image, plan: &Plan, coordinator: &Coordinator) -> Result<Vec<SavedNode>> {
    let Image { threads, mut cpu_time, peak_bytes, mut regions, heap, pages, .. } = image;
    let fits_one = pages.resident_bytes() <= plan.capacities[0].memory_bytes / 2;
    let used =
        if fits_one && plan.placement == Placement::Auto { 1 } else { coordinator.members.len() };
    let extents = pages.extents();
    let mut shares = extents.chunks(extents.len().div_ceil(used));

    let parts = thread::scope(|scope| {
        let (pages, nodes) = (&pages, (0..plan.nodes).map(NodeId));
        let shares = nodes.map(|node| (node, shares.next().unwrap_or_default()));
        let writers = Vec::from_iter(
            shares.map(|(node, it)| scope.spawn(move || write(coordinator, node, pages, it))),
        );
        writers
            .into_iter()
            .map(|it| it.join().expect("a panic ends us"))
            .collect::<Result<Vec<_>>>()
    })?;
    let node = |(index, part): (usize, SavedPages)| {
        let own = threads.iter().skip(index).step_by(used).filter(|_| index < used);
        let (regions, cpu_time) = (std::mem::take(&mut regions), std::mem::take(&mut cpu_time));
        let image = NodeImage {
            threads: own.cloned().collect(),
            regions,
            huge: Vec::new(),
            heap,
            cpu_time,
            peak_bytes: 0,
            earlier_peak_bytes: peak_bytes,
        };
        SavedNode { name: coordinator.members[index].name.clone(), image, part }
    };
    Ok(parts.into_iter().enumerate().map(node).collect())
}

fn write(
    coordinator: &Coordinator,
    node: NodeId,
    pages: &Pages,
    extents: &[Extent],
) -> Result<SavedPages> {
    let mut writer = coordinator.writer_at(node.index(), FIRST, Author::Node(node))?;
    let (mut index, mut batch) = (Index::default(), Batch::default());
    for (count, &extent) in (1..).zip(extents) {
        let Content { pages, stored, bytes } = pages.read(extent)?;
        let mut stored_pages = bytes.chunks(PAGE_SIZE as usize);
        if !pages.is_empty() {
            batch.add(extent, pages, |page, into| match stored.covers(page.as_set()) {
                true => into.copy_from_slice(stored_pages.next().expect("it is stored")),
                false => into.fill(0),
            });
        }
        if batch.is_full() || count == extents.len() && !batch.is_empty() {
            index.blocks.push(batch.write(true, |bytes| writer.append(bytes))?);
        }
    }
    let block = writer.append(&tessellate_formats::encode(&index))?;
    writer.finish()?;
    Ok(SavedPages {
        index: block,
        segments: [block.segment].into(),
        resident_bytes: index.resident_bytes(),
        zero_bytes: index.zero_bytes(),
        written_bytes: block.offset,
        cost: Duration::ZERO,
    })
}
