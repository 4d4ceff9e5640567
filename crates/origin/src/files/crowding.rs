//! As `room`, for children. Their calls cannot be made again, so the job halts if one finds no room
//! where we take some. The observer tells of each such call. A child that it cannot follow may not
//! run beside our data at all, unless the user vouches for the room. We also watch the disks, and
//! halt if one may have filled that both we and a child take room on.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::{fstat, fstatvfs};
use tessellate_hostfs::start_thread;
use tessellate_linux::Errno;
use tessellate_sys::Disk;
use tessellate_sys::child::{Observer, Shortage, gains_rights};
use tessellate_types::Tid;

use super::Files;
use super::observed::may_matter;
use crate::OriginState;

/// A file system refuses writes a little before it says that it has no room.
const SLACK: u64 = 1 << 20;
/// What ext4 keeps even from root.
const ROOTS_SLACK: u64 = 16 << 20;
/// No disk is filled faster than this, in bytes a second.
const FASTEST: u64 = 8 << 30;
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const TRUST_ROOM: &str = "TESSELLATE_TRUST_ROOM";

#[derive(Default)]
pub struct Gauges(Mutex<State>);

#[derive(Default)]
struct State {
    by_device: BTreeMap<u64, Gauge>,
    /// Where we have held room at any look, if only for a moment.
    crowded: BTreeSet<Disk>,
    /// One of the children may find no room without our seeing it.
    is_blind: bool,
    /// A child has started since the last look that came after all had ended.
    is_wanted: bool,
    /// Those that are being started, and so are not among the job's descendants yet.
    starting: usize,
    has_thread: bool,
}

/// Of free bytes.
struct Gauge {
    first: u64,
    least: u64,
}

impl Gauge {
    /// A child may fill a disk and clear up again between two looks, but not without writing that
    /// much. One that was full at first is judged at the child's end, which may have made room.
    fn may_have_filled(&self, written: u64) -> bool {
        let is_near = self.least as f64 <= FASTEST as f64 * SHORTEST_PAUSE.as_secs_f64();
        self.first > SLACK && (self.least <= SLACK || is_near && written + SLACK >= self.first)
    }
}

impl OriginState {
    /// Watches from before `start` starts a child, until the last descendant has ended.
    pub(crate) fn watching_room<T>(self: &Arc<OriginState>, start: impl FnOnce() -> T) -> T {
        let mut state = self.files.gauges.0.lock();
        (state.is_wanted, state.starting) = (true, state.starting + 1);
        self.files.look(&mut state, None);
        if !std::mem::replace(&mut state.has_thread, true) {
            let job = self.clone();
            start_thread("origin-room", move || job.watch_room());
        }
        drop(state);
        let outcome = start();
        self.files.gauges.0.lock().starting -= 1;
        outcome
    }

    /// For before its parent can hear of it. What the job takes from now on is no longer beside that child.
    pub(crate) fn stop_guarding_room_for(&self, child: Tid) {
        let mut state = self.files.gauges.0.lock();
        state.is_blind =
            state.is_blind && (state.starting > 0 || self.has_descendant_besides(child));
    }

    fn watch_room(&self) {
        let mut pause = SHORTEST_PAUSE;
        loop {
            thread::sleep(pause);
            self.files.disks.singly.pin();
            let mut state = self.files.gauges.0.lock();
            if !state.is_wanted {
                state.has_thread = false;
                return;
            }
            if state.starting == 0 && !self.has_descendant() {
                self.files.look_once_more(&mut state);
                continue;
            }
            self.files.look(&mut state, None);
            let least = state.by_device.values().map(|it| it.least).min().unwrap_or(u64::MAX);
            pause = Duration::from_secs_f64(least as f64 / FASTEST as f64)
                .clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        }
    }
}

impl Files {
    /// For before its parent can hear of it. It must not have been reaped.
    pub fn child_has_ended(&self, pid: i32) {
        let counts = fs::read_to_string(format!("/proc/{pid}/io")).unwrap_or_default();
        let count = |name| counts.lines().find_map(|it| it.strip_prefix(name)?.parse().ok());
        if count("write_bytes: ") != Some(0) {
            self.disks.note_dirty_pages();
        }
        self.look(&mut self.gauges.0.lock(), Some(count("wchar: ").unwrap_or(0)));
    }

    /// For before anything is noted of it, so that the job can go on from its checkpoint.
    pub fn refuse_unseen_child(&self, program: &Path, name: &str) -> Result<(), Errno> {
        let is_unseen = || gains_rights(program) || Observer::is_forbidden();
        match self.tracker() {
            Some(tracker) if is_unseen() && self.may_crowd_unseen_child() => {
                Err(tracker.halt(unseen(name)))
            }
            _ => Ok(()),
        }
    }

    fn may_crowd_unseen_child(&self) -> bool {
        let Some(tracker) = self.tracker().filter(|_| !is_room_trusted()) else { return false };
        File::open(tracker.fence.directory()).map_or(true, |it| self.is_crowded(it))
            || self.room.may_return()
            || tracker.fence.spare.lock().takes_room()
    }

    /// It waits meanwhile, unless it was never followed.
    pub fn child_falls_short(&self, shortage: Shortage) {
        let Some(tracker) = self.tracker() else { return };
        let mut state = self.gauges.0.lock();
        let what = match shortage {
            Shortage::Unseen => {
                state.is_blind = true;
                return self.look(&mut state, None);
            }
            Shortage::On(disk, name) => {
                // What the undo directory held a moment ago may have gone.
                let home = File::open(tracker.fence.directory()).and_then(Disk::of);
                let stores = self.used_store_disks();
                let mut ours = home.iter().chain(&stores).chain(&state.crowded);
                if !ours.any(|it| it.may_share_room(&disk))
                    && !tracker.fence.spare.lock().takes_room_on(&disk)
                {
                    return;
                }
                format!("has found no room for {name}")
            }
            Shortage::Somewhere => "may have found no room on a disk".into(),
        };
        if state.is_wanted {
            tracker.halt(format!(
                "a child {what}, beside what the job keeps to recover: make some, and go on with \
                 --rerun-children"
            ));
        }
    }

    /// The epoch is over, and what its children did will not count.
    pub fn stop_watching_room(&self) {
        self.gauges.0.lock().is_wanted = false;
    }

    /// For before a checkpoint or the exit counts what they did.
    pub fn children_have_ended(&self) {
        self.look_once_more(&mut self.gauges.0.lock());
        self.disks.singly.cut();
    }

    fn look_once_more(&self, state: &mut State) {
        self.look(state, Some(0));
        (state.is_wanted, state.is_blind) = (false, false);
        state.by_device.clear();
        state.crowded.clear();
    }

    /// At a child's end, it is told how many bytes that has `written`.
    fn look(&self, state: &mut State, written: Option<u64>) {
        let Some(tracker) = self.tracker().filter(|_| state.is_wanted) else { return };
        if state.is_blind && self.may_crowd_unseen_child() {
            tracker.halt(format!("{} with --rerun-children", unseen("a child")));
        }
        let home = tracker.fence.directory();
        let home = File::open(home).ok().map(|it| (home.to_owned(), it));
        let is_ours =
            |it: &File| self.is_crowded(it) || self.room.may_return() && self.holds_store(it);
        let places = self.disks.open_places().into_iter().chain(home);
        for (path, directory) in places.filter(|(_, it)| is_ours(it)) {
            state.crowded.extend(Disk::of(&directory));
            let (Ok(status), Some(free)) = (fstat(&directory), free_bytes(&directory)) else {
                continue;
            };
            let new = Gauge { first: free, least: free };
            let gauge = state.by_device.entry(status.st_dev).or_insert(new);
            gauge.least = gauge.least.min(free);
            let is_followed = tracker.fence.is_durable && may_matter(&path);
            if is_followed && !self.disks.may_be_childs(&directory) {
                continue;
            }
            if gauge.may_have_filled(written.unwrap_or(0)) || written.is_some() && free <= SLACK {
                tracker.halt(format!(
                    "a child may have found no room on the file system of {}, beside what the job \
                     keeps to recover: make some, and go on with --rerun-children",
                    path.display()
                ));
            }
        }
    }
}

/// For the start of a job with checkpoints, so that nobody learns it only at the first child.
pub fn warning_of_unseen_children() -> Option<String> {
    (!is_room_trusted() && Observer::is_forbidden()).then(|| {
        format!(
            "this machine forbids ptrace, so the job will halt if it runs another program beside a \
             checkpoint: if its disks and quotas have room for both, set {TRUST_ROOM}=1"
        )
    })
}

fn unseen(child: &str) -> String {
    format!(
        "{child} cannot be followed, so nothing would show if it found no room beside what the job \
         keeps to recover: if the disks and quotas have room for both, set {TRUST_ROOM}=1, and go on"
    )
}

fn is_room_trusted() -> bool {
    std::env::var_os(TRUST_ROOM).is_some_and(|it| it == "1")
}

/// `None` if the file system does not say.
fn free_bytes(directory: &File) -> Option<u64> {
    let disk = fstatvfs(directory).ok().filter(|it| it.f_blocks > 0)?;
    if disk.f_files > 0 && disk.f_favail == 0 {
        return Some(0);
    }
    let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
    let for_root = bytes(disk.f_bfree).saturating_sub(ROOTS_SLACK);
    let is_root = rustix::process::geteuid().is_root();
    Some(bytes(disk.f_bavail).max(if is_root { for_root } else { 0 }))
}
