//! Turns what the nodes offer into one machine, and each node's part in it.

mod fitness;

use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow, ensure};
use tessellate_linux::Cluster;
use tessellate_origin::{Host, most_descriptors};
use tessellate_policy::{Urgency, Watermarks};
use tessellate_sys::{cpu, limits};
use tessellate_types::{Capacity, JobTime, PAGE_SIZE};
use tessellate_wire::{Consistency, Lending, NodeReport, Order, Placement, Plan};

use crate::budgets::Share;
use crate::commit::Coordinator;
use crate::course::Course;
use crate::epoch::supervisor::Supervisor;
use crate::live::{Event, LiveEpoch};
use crate::pool::Member;
use crate::record::Allowance;
use crate::{Nodes, Recipe, tell_user};

/// Waits to hear what each node offers. Also returns that.
pub fn gather(
    course @ Course { recipe, pool, budgets, .. }: &Course,
    job: &LiveEpoch,
    supervisor: &mut Supervisor,
    coordinator: &Coordinator,
    former: Option<&Cluster>,
) -> Result<(Plan, Vec<NodeReport>)> {
    let reports = supervisor.gather(|event| match event {
        Event::Hello(node, report) => Some((node, report)),
        _ => None,
    })?;
    let addresses: Vec<_> = coordinator.members.iter().map(|it| it.address.clone()).collect();
    fitness::check(recipe, &addresses, &reports, former.map(|it| &it.cpu_model))?;
    let granted_to_all = match &recipe.nodes {
        Nodes::Hired(venue) => venue.memory_bytes,
        _ => None,
    };
    let memories = Vec::from_iter(reports.iter().map(|it| it.memory));
    let shares = Vec::from_iter(coordinator.members.iter().enumerate().map(|(place, member)| {
        let granted = pool.granted_bytes(&member.name).or(granted_to_all).map(Share::granted);
        let given = recipe.memory_per_node.map(Share::given).or(granted);
        given.unwrap_or_else(|| budgets.of(place, &addresses, &memories))
    }));
    let plan = make(course, &shares, &reports, job.mesh.now(), former, job.is_traced())?;
    if former.is_none() {
        warn_of_overreach(recipe, &addresses, &reports);
        if let Some((_, address)) = reports.iter().zip(&addresses).find(|it| !it.0.can_reserve) {
            tell_user(format_args!(
                "warning: {address} has a `ulimit -d`, a `ulimit -v` or strict overcommit, so the job \
                 runs without our allocator and split pages, and may be slower"
            ));
        }
    }
    Ok((plan, reports))
}

/// A newcomer is turned away, rather than halt a job that the other nodes can run.
pub fn check_newcomers(
    Course { recipe, proven, .. }: &Course,
    members: &[Member],
    reports: &[NodeReport],
    threads: usize,
) -> Result<()> {
    let is_spread = recipe.placement == Placement::Spread;
    let needed = if is_spread { threads.div_ceil(members.len()) } else { threads };
    for (member, report) in members.iter().zip(reports) {
        let most = report.most_threads.min(report.most_threads_in_worker) as usize;
        ensure!(
            needed <= most || proven.is_empty() || proven.contains(&member.name),
            "the node ({}) allows only {most} threads, and must hold {needed}: raise its `ulimit -u`",
            member.address
        );
    }
    Ok(())
}

/// Returns once every worker can serve its peers.
pub fn announce(plan: &Plan, job: &LiveEpoch, supervisor: &mut Supervisor) -> Result<()> {
    job.tell_all(Order::Plan(Box::new(plan.clone())));
    let ready = |event| if let Event::Ready(node) = event { Some((node, ())) } else { None };
    supervisor.gather(ready).map(drop)
}

pub fn room(plan: &Plan) -> u64 {
    plan.capacities.iter().map(|it| it.memory_bytes).fold(0, u64::saturating_add)
}

/// As much of that as the nodes will fill with one another's pages. One alone needs no such margin.
pub fn room_for_others(plan: &Plan) -> u64 {
    let of_node = |it: &Capacity| {
        Watermarks { budget: it.memory_bytes / PAGE_SIZE }.adoption_limit(Urgency::Desperate)
    };
    match plan.nodes {
        1 => room(plan),
        _ => plan.capacities.iter().map(|it| of_node(it) * PAGE_SIZE).fold(0, u64::saturating_add),
    }
}

/// It is node 0's: see [`Plan::for_node`].
fn make(
    Course { recipe, board, host, .. }: &Course,
    shares: &[Share],
    reports: &[NodeReport],
    now: JobTime,
    former: Option<&Cluster>,
    is_traced: bool,
) -> Result<Plan> {
    let since_1970 = SystemTime::UNIX_EPOCH.elapsed()?;
    let budgets = Vec::from_iter(shares.iter().map(|it| it.budget_bytes));
    let models: Vec<_> = reports.iter().map(|report| report.cpu_model.clone()).collect();
    let cpu_model = match former {
        None => cpu::common(&models),
        Some(former) => cpu::carry_over(&former.cpu_model, &models),
    };
    let cpus = |report: &NodeReport| match recipe.consistency {
        Consistency::Native => report.cores,
        Consistency::Sequential => 1,
    };
    let can_reserve = reports.iter().all(|report| report.can_reserve);
    let known = former.map(|it| it.counter).filter(|it| it.ticks_per_ms > 0);
    let mut counter = known.unwrap_or_else(|| cpu::counter::measure(now));
    counter.only_boot.take_if(|boot| reports.iter().any(|report| report.boot != Some(*boot)));
    let mut present = Cluster {
        allows_refusals: std::env::var_os(tessellate_linux::ALLOW_REFUSALS)
            .is_some_and(|it| it == "1"),
        counter,
        has_allocator: recipe.shortcuts.allocator && can_reserve,
        cpus: reports.iter().map(cpus).sum(),
        memory_bytes: budgets.iter().copied().fold(0, u64::saturating_add),
        most_threads: most_threads(
            reports.iter().map(|it| (it.most_threads, it.most_threads_in_worker)),
            recipe.placement,
        ),
        most_children: reports[0].most_children,
        most_descriptors: most_descriptors(limits::descriptors(), reports.len() as u64),
        limits: host.as_ref().map_or_else(|| limits::of_process(0), Host::first_limits),
        cpu_model: cpu_model.map_err(|why| anyhow!(why))?,
        realtime_at_zero: since_1970.saturating_sub(Duration::from_nanos(now.0)),
    };
    board.keeper.record().allowance.raise(&mut present);
    // An earlier release noted it only there.
    former.inspect(|it| Allowance::of(it).raise(&mut present));
    // The guest has been told about its machine, and may rely on that.
    let cluster = Cluster {
        counter,
        cpu_model: present.cpu_model.clone(),
        most_threads: present.most_threads,
        most_children: present.most_children,
        most_descriptors: present.most_descriptors,
        limits: present.limits.clone(),
        allows_refusals: present.allows_refusals || former.is_some_and(|it| it.allows_refusals),
        ..former.cloned().unwrap_or(present)
    };

    let capacity = |(report, &memory_bytes)| Capacity { cores: cpus(report), memory_bytes };
    let capacities: Vec<_> = reports.iter().zip(&budgets).map(capacity).collect();

    let mut shortcuts = recipe.shortcuts;
    if reports.len() == 1 || !can_reserve || !reports.iter().all(|it| it.can_split_pages) {
        // Both need translated code.
        (shortcuts.split_pages, shortcuts.lines) = (false, Lending::Never);
    }

    Ok(Plan {
        nodes: reports.len() as u16,
        cluster,
        first_cpu: 0,
        memory_budget_bytes: budgets[0],
        capacities,
        margins: shares.iter().map(|it| it.margin_bytes).collect(),
        placement: recipe.placement,
        shortcuts,
        consistency: recipe.consistency,
        fan_out: recipe.fan_out,
        is_traced,
    })
}

/// Such a node would be killed by its kernel before it began to evict.
fn warn_of_overreach(recipe: &Recipe, addresses: &[String], reports: &[NodeReport]) {
    let free = reports.iter().map(|report| report.memory.usable_bytes());
    if let Some((free, address)) = free.zip(addresses).min()
        && recipe.memory_per_node.is_some_and(|budget| budget > free)
    {
        let free = free >> 20;
        tell_user(format_args!(
            "warning: {address} has only {free} MiB free: give a lower --memory-per-node, or none"
        ));
    }
}

/// From what each node's host and its worker allow. Threads that may be gathered must fit on any one node.
/// Those that are left spread must fit on half of them, since a job keeps its limit through the loss of the rest.
fn most_threads(limits: impl ExactSizeIterator<Item = (u32, u32)>, placement: Placement) -> u32 {
    let workers = if placement == Placement::Spread { (limits.len() as u32 / 2).max(1) } else { 1 };
    limits.map(|(host, worker)| host.min(worker.saturating_mul(workers))).fold(u32::MAX, u32::min)
}

#[cfg(test)]
mod tests {
    use tessellate_wire::Placement::{Auto, Spread};

    #[test]
    fn only_threads_that_stay_spread_may_be_more_than_one_worker_can_have() {
        let most = |nodes, placement| {
            super::most_threads(std::iter::repeat_n((30_000, 9_000), nodes), placement)
        };
        assert_eq!([1, 3, 4, 128].map(|it| most(it, Spread)), [9_000, 9_000, 18_000, 30_000]);
        assert_eq!(most(128, Auto), 9_000);
    }
}
