//! System V semaphores and message queues are the machine's. A job has only its own semaphores, and no queues.

use std::{fs, io};

use anyhow::{Context, Result};
use tessellate_sys::frozen::last_user_of_semaphore;
use tessellate_tasks::NativeSet;

use crate::{Obstacles, Original};

/// Returns all the sets of this machine: the kernel does not say which of them a process knows.
pub fn check(original: &Original, obstacles: &mut Obstacles) -> Result<Vec<NativeSet>> {
    let mut waits = original.threads.iter().filter_map(|thread| thread.interrupted_call());
    if waits.any(|(number, _)| [libc::SYS_semop, libc::SYS_semtimedop].contains(&number)) {
        obstacles.add("it is waiting for a System V semaphore");
    }
    for [_, id, _, _, _, sender, receiver] in table("msg")? {
        if [sender, receiver].contains(&original.pid.as_raw_pid()) {
            obstacles.add(format!("it uses the System V message queue {id}"));
        }
    }
    let mut sets = Vec::new();
    for [key, id, _, count] in table("sem")? {
        let mut users = (0..count).map_while(|index| last_user_of_semaphore(id, index).ok());
        if users.any(|user| user == original.pid.as_raw_pid()) {
            obstacles.add(format!("it uses the System V semaphore set {id}"));
        }
        sets.push(NativeSet { key, id });
    }
    Ok(sets)
}

/// The first columns of one of the kernel's lists.
fn table<const N: usize>(name: &str) -> Result<Vec<[i32; N]>> {
    let text = match fs::read_to_string(format!("/proc/sysvipc/{name}")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        text => text?,
    };
    let row = |line: &str| {
        let fields =
            line.split_whitespace().take(N).map(|it| it.parse::<i64>().ok().map(|it| it as i32));
        fields.collect::<Option<Vec<_>>>()?.try_into().ok()
    };
    text.lines().skip(1).map(|line| row(line).context("an odd list in /proc/sysvipc")).collect()
}
