//! Says at the start how large a heap can have checkpoints, if the nodes' memory holds a larger one.
//!
//! It takes no memory from the job. What a checkpoint needs depends on how much of the heap changes,
//! so a limit would halt jobs that can commit.

use anyhow::{Result, ensure};
use tessellate_store::Inventory;
use tessellate_wire::Plan;

use crate::commit::{Coordinator, GENERATIONS, room_of};
use crate::course::Course;
use crate::job_dir::is_local;
use crate::pool::OTHER_PLACES;
use crate::warn_user;

/// Nodes that share one computer are a trial, which seldom fills its memory.
const ENOUGH_FOR_A_TRIAL: u64 = 1 << 30;

/// Only a job that `is_new` is ever refused, since any other has work to lose.
pub fn check(
    plan: &Plan,
    course: &Course,
    coordinator: &mut Coordinator,
    is_new: bool,
) -> Result<()> {
    // One node alone takes no checkpoints anyway.
    if course.has_run() || course.recipe.checkpoint_every.is_none() || plan.nodes < 2 {
        return Ok(());
    }
    let most = plan.capacities.iter().map(|it| it.memory_bytes).max().unwrap_or(0);
    let in_mirrors = coordinator.room_in_mirrors();
    if let Some(room) = in_mirrors.filter(|&room| room < most) {
        let text = shortage_on_each(room, most);
        // Unless the user has asked for that much, nothing shows that the program will use it.
        let is_hopeless = coordinator.lacks_mirrors() || course.recipe.memory_per_node.is_some();
        ensure!(!(is_new && is_hopeless), "{text}: {OTHER_PLACES}");
        warn_user(&format!("{text}; if it needs more, {OTHER_PLACES}"));
    }

    let stores = coordinator.inventories();
    let Some(largest) = stores.iter().map(room_of).max() else { return Ok(()) };
    // No disk holds both copies of anything.
    let others = stores.iter().map(room_of).sum::<u64>() - largest;
    let each = (others + largest.min(others)) / stores.len() as u64;
    let computer = |store: &Inventory| store.disk.as_ref().map(|disk| disk.machine.clone());
    let is_trial = stores.iter().all(|store| computer(store) == computer(&stores[0]));
    let is_short = |room, memory| room < memory && !(is_trial && room >= ENOUGH_FOR_A_TRIAL);
    let copies = GENERATIONS * if in_mirrors.is_some() { 1 } else { 2 };
    if coordinator.members.iter().all(|member| is_local(&member.name)) {
        let held: u64 = stores.iter().flat_map(|store| store.segments.values()).sum();
        let (room, all) = ((stores[0].free_bytes + held) / copies, super::plan::room(plan));
        if is_short(room, all) {
            warn_user(&format!(
                "the job's directory has room for the checkpoints of {} MiB, and the program may \
                 use {} MiB; if it needs more, give a --job-dir on a larger file system",
                room >> 20,
                all >> 20
            ));
        }
    } else if stores.len() > 1 && is_short(each / copies, most) {
        let text = shortage_on_each(each / copies, most);
        warn_user(&format!("{text}; if it needs more, give each --store a larger disk"));
    }
    Ok(())
}

fn shortage_on_each(room: u64, memory: u64) -> String {
    format!(
        "the nodes' own disks have room for the checkpoints of {} MiB on each node, and the program \
         may use {} MiB",
        room >> 20,
        memory >> 20
    )
}
