//! A forked child that runs beside its parent.
//!
//! It uses the same addresses as its parent, for other bytes, so its code cannot run in a worker. It
//! runs in a process of its own, the [`runner`], which holds nothing that cannot be made again:
//!
//! - The child's threads are ordinary guest threads, which hand their registers to the runner for a
//!   few milliseconds at a time. They make their own system calls, as any thread does.
//! - Its memory is kept at other addresses in the job's own, as its [`areas`] say. The runner has only
//!   a [`cache`] of that, which is emptied whenever a thread stops for a checkpoint.
//! - Memory that it shares with its parent is never cached: see [`shared`].

mod areas;
mod cache;
mod contest;
mod machine;
mod runner;
mod shared;
mod space;

use std::sync::Arc;
use std::time::Duration;

use areas::{Areas, new_area, out_of_addresses};
use machine::InChild;
use parking_lot::{Mutex, MutexGuard};
use rangemap::RangeSet;
pub use runner::serve_child;
use rustc_hash::FxHashMap;
use space::Space;
use tessellate_linux::calls::{Area, Call, Caller, Layout, ProcessCall, ProcessReply, Reply};
use tessellate_linux::{Errno, Flow, Machine, Thread};
use tessellate_sys::Trap;
use tessellate_types::{Addr, Mapping, Marks, NodeId, Sharing, Span, Tid, USER_SPACE};

use crate::faults::Originals;
use crate::guest::Guest;
use crate::messages::{Peer, PeerReply, unpack};

/// Where all children run. It is the nearest to the origin, and every job has it.
pub const NODE: NodeId = NodeId(0);

/// A snapshot of this size takes long enough for the user to wonder.
const NOTABLE_BYTES: u64 = 4 << 30;

const PAUSE_POLL: Duration = Duration::from_millis(1);

/// Those that have run on this node, and have not ended.
#[derive(Default)]
pub struct Children(Mutex<FxHashMap<Tid, Arc<Child>>>);

impl Children {
    pub fn on_cut(&self, span: Span) {
        self.0.lock().values().for_each(|it| it.cuts.lock().insert(span.start..span.end));
    }
}

/// Addresses in the job whose pages have been cut off their files. A runner may still have stores to them.
type Cuts = Arc<Mutex<RangeSet<Addr>>>;

pub struct Child {
    id: Tid,
    cuts: Cuts,
    /// Held while any of its threads runs, so they take turns. `None` before the first has run, and
    /// after the last has ended.
    space: Mutex<Option<Space>>,
}

impl Child {
    fn lock(&self, guest: &Guest) -> MutexGuard<'_, Option<Space>> {
        self.space.try_lock().unwrap_or_else(|| guest.mailbox.block_on(|| self.space.lock()))
    }

    fn with_space<T>(
        &self,
        guest: &mut Guest,
        work: impl FnOnce(&mut Space, &mut Guest) -> T,
    ) -> T {
        let mut space = self.lock(guest);
        work(space.get_or_insert_with(|| Space::load(guest, self)), guest)
    }

    /// Leaves all that there is of the child in the job's memory and at the origin.
    pub(super) fn save(&self, guest: &mut Guest) {
        if let Some(space) = &mut *self.lock(guest) {
            space.write_back(guest, USER_SPACE);
            space.save_layout(guest);
        }
    }

    fn end(&self, guest: &mut Guest) {
        let mut locked = self.lock(guest);
        let mut space = locked.take().unwrap_or_else(|| Space::load(guest, self));
        space.unmap(guest, USER_SPACE);
        guest.services.children.0.lock().remove(&self.id);
    }
}

/// Takes a thread of child `id` to its next trap, and through that.
pub(super) fn advance(guest: &mut Guest, id: Tid, thread: &mut Thread, is_poked: bool) -> Flow {
    let child = guest.child.get_or_insert_with(|| {
        let new = || Arc::new(Child { id, cuts: Cuts::default(), space: Mutex::default() });
        guest.services.children.0.lock().entry(id).or_insert_with(new).clone()
    });
    let child = child.clone();
    if is_poked {
        return thread.on_poke(&mut InChild { guest, child: &child });
    }
    guest.check_lease();
    let run = |space: &mut Space, guest: &mut Guest| {
        space.core = super::telltales::prepare(guest, thread).map(|it| it.core);
        (space.pauses == 0).then(|| (space.run(guest, &mut thread.registers), space.barred.take()))
    };
    let Some((trap, barred)) = child.with_space(guest, run) else {
        let _ = guest.sleep_until(Some(guest.now() + PAUSE_POLL));
        return Flow::Resume;
    };
    if let Some((page, finding)) = barred {
        super::telltales::halt_unless_harmless(
            &mut InChild { guest, child: &child },
            page,
            finding,
        );
        super::telltales::answer_for(guest, finding);
        child.with_space(guest, |space, _| space.excuse(page, finding));
    }
    match trap {
        Trap::Syscall => thread.on_syscall(&mut InChild { guest, child: &child }),
        Trap::Exception(exception) => {
            thread.on_exception(&mut InChild { guest, child: &child }, exception)
        }
        _ => Flow::Resume,
    }
}

/// Has the child whose pages are kept in `span`, if any, drop them before it next uses its memory.
pub(super) fn announce_cut(guest: &mut Guest, span: Span) {
    if guest.regions(span).iter().any(|it| it.mapping.sharing == Sharing::Forked) {
        guest.link.tell(NODE, Peer::CutOff(guest.mailbox.asker(), span));
        unpack!(guest.mailbox.peer_reply(), PeerReply::Ack => ());
    }
}

/// Every other thread of the job's own process is stopped.
pub(super) fn snapshot_of_job(guest: &mut Guest, left_out: &[Span]) -> Layout {
    if guest.usage().resident_bytes >= NOTABLE_BYTES {
        guest.warn(
            "fork: a child runs beside its parent, so the program waits while all of its memory is \
             copied, and then needs room for both",
        );
    }
    let mut areas = Areas::default();
    // The job has those only for other children's sake, and they must go when those have let go.
    let is_others = |it: Marks| it.has_any(Marks::UNCOUNTED) && !it.has_any(Marks::SEGMENT);
    let is_childs = |it: Mapping| {
        it.sharing != Sharing::Forked && !it.marks.has_any(Marks::HIDDEN) && !is_others(it.marks)
    };
    for region in guest.regions(USER_SPACE).into_iter().filter(|it| is_childs(it.mapping)) {
        areas.insert(Area { region, kept_at: region.span.start });
    }
    left_out.iter().for_each(|&span| areas.remove(span));
    let heap = guest.heap();
    snapshot(guest, &areas, heap)
}

fn snapshot(guest: &mut Guest, areas: &Areas, heap: Span) -> Layout {
    let mut all = areas.within(USER_SPACE);
    // A child inherits no lock.
    all.iter_mut().for_each(|it| it.region.mapping = it.region.mapping.without(Marks::ANY_LOCK));
    let (shared, private): (Vec<Area>, _) = all.into_iter().partition(|area| area.is_shared());
    let mut copy = Areas::default();
    shared.into_iter().for_each(|area| copy.insert(area));
    for area in &private {
        copy.insert(new_area(guest, area.region).unwrap_or_else(|_| out_of_addresses(guest)));
    }
    for area in private {
        if copy.fill(guest, area, area.region.span.start, Originals::Kept).is_err() {
            guest.halt("fork: a file that the program has mapped and used has been cut short");
        }
    }
    Layout { areas: copy.within(USER_SPACE), heap, cpu_time: Duration::ZERO }
}

/// For a call that cannot fail.
pub(super) fn ask_origin<T: TryFrom<ProcessReply, Error = Errno>>(
    guest: &mut Guest,
    child: Tid,
    call: ProcessCall,
) -> T {
    let reply = guest.call(Caller { process: child, thread: guest.tid }, Call::Process(call));
    unpack!(reply, Reply::Process(reply) => reply).try_into().expect("the child exists")
}
