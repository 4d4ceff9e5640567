//! The cores that a process has confined its threads to.

use anyhow::Result;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity};
use tessellate_types::Tid;

use crate::Original;

/// Leaves out a mask that the program seems only to have been started with, as `run` does. That
/// takes in all of its threads', and has several cores or is its parent's.
pub fn read(original: &Original, parent: i32) -> Result<Vec<(Tid, Vec<u8>)>> {
    let masks = original.threads.iter().map(|it| Ok((Tid(it.id), cores_of(it.id)?)));
    let masks = masks.collect::<Result<Vec<_>>>()?;
    let mut all = Vec::from_iter(masks.iter().flat_map(|it| it.1.clone()));
    all.sort_unstable();
    all.dedup();
    let inherited = cores_of(parent).ok();
    let is_given =
        |cores: &Vec<_>| *cores == all && (all.len() > 1 || inherited.as_ref() == Some(cores));
    let bits = all.last().map_or(0, |it| it + 1).max(crate::process::cpus()? as usize);
    let encode = |(thread, cores): (Tid, Vec<usize>)| {
        let mut mask = vec![0; bits.next_multiple_of(64) / 8];
        cores.into_iter().for_each(|core| mask[core / 8] |= 1 << (core % 8));
        (thread, mask)
    };
    Ok(masks.into_iter().filter(|it| !is_given(&it.1)).map(encode).collect())
}

fn cores_of(thread: i32) -> Result<Vec<usize>> {
    let set = sched_getaffinity(Pid::from_raw(thread))?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect())
}
