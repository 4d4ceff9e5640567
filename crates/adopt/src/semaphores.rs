//! System V semaphores are the machine's, and a job has only its own.

use std::{fs, io};

use anyhow::{Context, Result};
use tessellate_origin::NativeSet;
use tessellate_sys::frozen::last_user_of_semaphore;

use crate::{Obstacles, Original};

/// Returns all the sets of this machine: the kernel does not say which of them a process knows.
pub fn check(original: &Original, obstacles: &mut Obstacles) -> Result<Vec<NativeSet>> {
    let mut waits = original.threads.iter().filter_map(|thread| thread.interrupted_call());
    if waits.any(|(number, _)| [libc::SYS_semop, libc::SYS_semtimedop].contains(&number)) {
        obstacles.add("it is waiting for a System V semaphore");
    }
    let table = match fs::read_to_string("/proc/sysvipc/sem") {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        table => table?,
    };
    let mut sets = Vec::new();
    for line in table.lines().skip(1) {
        let fields = line.split_whitespace().take(4).map(str::parse);
        let fields = fields.collect::<Result<Vec<i32>, _>>()?;
        let [key, id, _, count] = fields.try_into().ok().context("an odd list of semaphores")?;
        let mut users = (0..count).map_while(|index| last_user_of_semaphore(id, index).ok());
        if users.any(|user| user == original.pid.as_raw_pid()) {
            obstacles.add(format!("it uses the System V semaphore set {id}"));
        }
        sets.push(NativeSet { key, id });
    }
    Ok(sets)
}
