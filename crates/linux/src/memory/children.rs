//! What the job's process must leave alone for its separate children: the copies that hold their
//! private memory, and the mappings of its own that they share.

use tessellate_types::{Mapping, Marks, Region, Sharing, Span, USER_SPACE};

use super::{Contents, map};
use crate::calls::ProcessCall;
use crate::context::{Context, Stop, SysResult};
use crate::restart::Restart;
use crate::{Errno, Machine, files};

/// Those that the program itself has mapped.
pub fn own_regions(machine: &mut dyn Machine, span: Span) -> Vec<Region> {
    Contents::of(machine, span).regions
}

/// For `execve`. Returns what was there.
pub fn unmap_program(cx: &mut Context) -> Vec<Region> {
    let everything = Contents::of(cx.machine, USER_SPACE);
    map::unmap(cx, &everything);
    everything.regions
}

/// Comes before a change to these, and before its turn, which a child needs to let go of them.
pub fn await_those_replaced(
    cx: &mut Context,
    mappings: impl IntoIterator<Item = Mapping>,
) -> SysResult<()> {
    if cx.thread.is_in_child() || !mappings.into_iter().any(|it| it.sharing.is_shared()) {
        return Ok(());
    }
    cx.query_blocking(ProcessCall::AwaitOldMemory).or(Err(Stop::Interrupted(Restart::Always)))
}

/// Fails if a child would lose memory, or its right to it, were these regions changed.
pub fn refuse_if_shared(cx: &mut Context, regions: &[Region]) -> SysResult<()> {
    for region in regions.iter().filter(|region| region.mapping.sharing.is_shared()) {
        if cx.thread.separate_child.is_none() && cx.query(ProcessCall::IsShared(region.span))? {
            return cx.refuse("changing a mapping that a child shares", Errno::ENOMEM);
        }
    }
    Ok(())
}

/// Whether a region that the program is unmapping must stay, until no child shares it and no key leads to it.
pub fn must_stay(cx: &mut Context, region: Region) -> bool {
    let stays = region.mapping.sharing.is_shared()
        && cx.thread.separate_child.is_none()
        && cx.query(ProcessCall::Abandon(region.span)) == Ok(true);
    // Not for files that are only read, since the C library maps its caches so.
    if stays
        && region.mapping.sharing == Sharing::Shared
        && cx.query(ProcessCall::IsShared(region.span)) == Ok(true)
    {
        cx.machine.warn("munmap: memory that a child shares stays mapped until the child lets go");
    }
    if stays {
        cx.machine.mark(region.span, Marks::NONE, Marks::UNCOUNTED);
    }
    stays
}

/// A separate child has just stopped sharing something, or a segment may have gone.
pub fn unmap_abandoned(cx: &mut Context) {
    let caller = cx.caller();
    files::turn(cx.machine.job(), caller, |machine| {
        let mut cx = Context { thread: cx.thread, machine, progress: Default::default() };
        for span in cx.query::<Vec<Span>>(ProcessCall::TakeAbandoned).expect("it cannot fail") {
            let mut regions = own_regions(cx.machine, span);
            // The program may have mapped something else over a segment that it had detached.
            regions.retain(|it| it.mapping.marks.has_any(Marks::UNCOUNTED));
            super::shared_files::retire_from(&mut cx, &regions, true);
            regions.iter().for_each(|it| cx.machine.unmap(it.span));
        }
    });
}
