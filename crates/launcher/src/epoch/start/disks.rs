//! Holds a job to the memory whose checkpoints fit in its mirrors.
//!
//! A heap fills the first nodes before it uses others. With less memory on each, it is spread over
//! more of them, and so are its second copies.

use anyhow::{Result, ensure};
use tessellate_types::PAGE_SIZE;
use tessellate_wire::Plan;

use crate::commit::Scribe;
use crate::driver::Driver;
use crate::pool::OTHER_PLACES;
use crate::warn_user;

/// With less on each node, hardly a program could start.
const LEAST_BYTES: u64 = 8 << 20;

/// `saved_bytes` is the memory that the job begins with, unless it begins at the program's start.
pub fn fit(
    plan: &mut Plan,
    driver: &mut Driver,
    scribe: &mut Scribe,
    saved_bytes: Option<u64>,
) -> Result<()> {
    // Only at the start, so that the loss of a disk never takes memory from a running job.
    if !driver.has_run() && driver.recipe.checkpoint_every.is_some() {
        let is_asked_for = driver.recipe.memory_per_node.is_some();
        driver.memory_limit = choose_limit(plan, scribe, is_asked_for, saved_bytes)?;
    }
    match driver.memory_limit.and_then(|limit| within(plan, limit, saved_bytes)) {
        Some(held) => *plan = held,
        None => driver.memory_limit = None,
    }
    Ok(())
}

/// For all nodes together. It refuses a job that has done nothing yet and cannot be held to one.
fn choose_limit(
    plan: &Plan,
    scribe: &mut Scribe,
    is_asked_for: bool,
    saved_bytes: Option<u64>,
) -> Result<Option<u64>> {
    let most = plan.capacities.iter().map(|it| it.memory_bytes).max().unwrap_or(0);
    // One node alone takes no checkpoints anyway.
    let room = scribe.room_in_mirrors().filter(|&room| room < most && plan.nodes > 1);
    let Some(room) = room else { return Ok(None) };
    // Nodes will now be full. So allow for three checkpoints and not two, and for a store's margin.
    let each = room / 8 * 5;
    let limit = each * u64::from(plan.nodes);
    let text = "the nodes' own disks have room for the checkpoints of";
    if !is_asked_for && each >= LEAST_BYTES && within(plan, limit, saved_bytes).is_some() {
        let (each_mib, all_mib) = (each >> 20, limit >> 20);
        warn_user(&format!(
            "{text} {each_mib} MiB on each node, so the program may use only {all_mib} MiB in all; \
             if it needs more, {OTHER_PLACES}"
        ));
        return Ok(Some(limit));
    }
    let text = format!(
        "{text} {} MiB on each node, and the program may use {} MiB",
        room >> 20,
        most >> 20
    );
    ensure!(saved_bytes.is_some(), "{text}: {OTHER_PLACES}");
    warn_user(&format!("{text}; if it needs more, {OTHER_PLACES}"));
    Ok(None)
}

/// `None` if what is saved would not fit, with some room to work in.
fn within(plan: &Plan, limit: u64, saved_bytes: Option<u64>) -> Option<Plan> {
    let (mut held, each) = (plan.clone(), limit / u64::from(plan.nodes) / PAGE_SIZE * PAGE_SIZE);
    held.capacities.iter_mut().for_each(|it| it.memory_bytes = it.memory_bytes.min(each));
    held.memory_budget_bytes = held.capacities[0].memory_bytes;
    (saved_bytes.unwrap_or(0) <= super::plan::room(&held) / 8 * 7).then_some(held)
}
