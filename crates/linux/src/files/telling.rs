//! Saves the copies of mapped files before the program can tell another process of its stores.
//!
//! Their pages are dropped too. So the next call costs only as much as has been touched since.

use tessellate_types::{FileId, Region, USER_SPACE};

use super::mapped::{copies, tell, turn, write_back, write_back_region};
use crate::calls::{Call, Caller, Copies, FileCall, ProcessCall, Reply};
use crate::context::query;
use crate::memory::insist;
use crate::{Errno, Interrupted, Machine};

/// Makes a call by `attempt`, and again if the origin wants the copies saved first.
pub fn send(
    machine: &mut dyn Machine,
    caller: Caller,
    call: Call,
    attempt: impl Fn(&mut dyn Machine, Call) -> Result<Reply, Interrupted>,
) -> Result<Reply, Interrupted> {
    let reply = attempt(machine, call)?;
    let Reply::Unsaved(call) = reply else { return Ok(reply) };
    save_before_telling(machine, caller);
    tell(machine, caller, FileCall::NoteSaved(true));
    let reply = attempt(machine, *call);
    tell(machine, caller, FileCall::NoteSaved(false));
    reply
}

/// For a call that cannot block for long.
pub fn send_promptly(machine: &mut dyn Machine, caller: Caller, call: Call) -> Reply {
    send(machine, caller, call, |machine, call| Ok(machine.call(caller, call)))
        .expect("nothing interrupts it")
}

/// Asks every node, and stops no thread.
pub fn save_copies(machine: &mut dyn Machine, caller: Caller) {
    let saved = write_back(machine, caller, USER_SPACE);
    insist(machine, saved);
}

/// The caller must not have its turn.
pub fn save_before_telling(machine: &mut dyn Machine, caller: Caller) {
    let files = copies(machine, caller, Copies::Unsaved).unwrap_or_default();
    if files.is_empty() {
        return;
    }
    let may_stop = copies(machine, caller, Copies::OfOwnProcess).is_ok_and(|it| !it.is_empty());
    let saved = if may_stop && machine.stop_others().is_ok() {
        let dropped = turn(machine, caller, |machine| {
            let all = machine.regions(USER_SPACE);
            files.iter().try_for_each(|&file| drop_stores(machine, caller, file, &all))
        });
        machine.resume_others();
        dropped
    } else {
        // A separate child has views of its own.
        let own = if may_stop { Ok(()) } else { write_back(machine, caller, USER_SPACE) };
        own.and_then(|()| write_back(machine.job(), caller, USER_SPACE))
    };
    insist(machine, saved);
}

/// No other thread of the job's process runs. What a child shares is only saved.
fn drop_stores(
    machine: &mut dyn Machine,
    caller: Caller,
    file: FileId,
    all: &[Region],
) -> Result<(), Errno> {
    let mut are_all_gone = true;
    let holds_stores =
        |it: &&Region| it.mapping.stores_to_file() && it.mapping.file() == Some(file);
    for &region in all.iter().filter(holds_stores) {
        write_back_region(machine, caller, region)?;
        if query(machine, caller, ProcessCall::IsShared(region.span))? {
            are_all_gone = false;
        } else {
            machine.discard(region.span);
        }
    }
    if are_all_gone {
        tell(machine, caller, FileCall::NoteStoresDropped(file));
    }
    Ok(())
}
