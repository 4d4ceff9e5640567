//! Keeps an administrator's loan of a capability from reaching a user's program.

use std::io;

use rustix::process::{Pid, geteuid};
use rustix::thread::{CapabilitySet, capabilities, capability_is_in_ambient_set, set_capabilities};

/// Whether this process has any that came from its executable, and not from whoever started it.
pub fn come_from_file() -> io::Result<bool> {
    let permitted = capabilities(None)?.permitted.bits();
    let each = (0..u64::BITS).map(|bit| 1 << bit).filter(|bit| permitted & bit != 0);
    let mut each = each.map(CapabilitySet::from_bits_retain);
    Ok(!geteuid().is_root() && !each.all(|it| capability_is_in_ambient_set(it) == Ok(true)))
}

/// Gives up those that the process `other` lacks. Call it before starting any thread but the
/// first one's successor, since each has its own. Root is left as it is: its next `execve` would bring
/// them all back.
pub fn keep_only_those_of(other: i32) -> io::Result<()> {
    if geteuid().is_root() {
        return Ok(());
    }
    let (mut ours, theirs) = (capabilities(None)?, capabilities(Pid::from_raw(other))?.permitted);
    if theirs.contains(ours.permitted) {
        return Ok(());
    }
    // The ambient set shrinks with these.
    for set in [&mut ours.effective, &mut ours.permitted, &mut ours.inheritable] {
        *set &= theirs;
    }
    crate::process::first_thread::run(move || Ok(set_capabilities(None, ours)?))?;
    Ok(set_capabilities(None, ours)?)
}
