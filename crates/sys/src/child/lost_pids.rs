//! Keeps a command's new tasks off the pids that the job's processes had before a resume.
//!
//! To choose a pid takes privilege. But Linux gives them out in turn, so those can be used up first.

use std::ffi::c_void;
use std::{fs, ptr};

use crate::trace::Call;

/// Others may take so many between our look and the command's call.
const MARGIN: i32 = 256;

pub fn pass_before(call: &Call, lost: &[i32]) {
    use libc::{SYS_clone, SYS_clone3, SYS_fork, SYS_vfork};
    let makes_task = matches!(call, Call::Native(it, _) if [SYS_fork, SYS_vfork, SYS_clone, SYS_clone3].contains(it));
    let is_near = |last: i32| lost.iter().any(|it| (1..=MARGIN).contains(&(it - last)));
    // They may lie all round the circle.
    let mut tries = 0..lost.len() * MARGIN as usize;
    while makes_task && tries.next().is_some() && last_pid().is_some_and(is_near) && use_one_up() {}
}

fn last_pid() -> Option<i32> {
    fs::read_to_string("/proc/loadavg").ok()?.split_whitespace().last()?.parse().ok()
}

/// Not by `std::thread`, whose locks this process may have been forked with.
fn use_one_up() -> bool {
    extern "C" fn end(nothing: *mut c_void) -> *mut c_void {
        nothing
    }
    let mut thread = 0;
    // SAFETY: the thread touches nothing, and is joined only if it was made.
    unsafe {
        libc::pthread_create(&mut thread, ptr::null(), end, ptr::null_mut()) == 0
            && libc::pthread_join(thread, ptr::null_mut()) == 0
    }
}
