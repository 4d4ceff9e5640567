//! Commands that were started before their parents' `fork` had returned.
//!
//! On Linux the parent nearly always has time to put such a child in a group. So the command waits at
//! its first call until the parent has done that, or something else.

use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessellate_linux::Errno;
use tessellate_linux::calls::{Call, Caller, Detachment, FileCall, ProcessCall};
use tessellate_sys::child::Observer;
use tessellate_sys::process::{Stat, is_gone};
use tessellate_types::Tid;

use crate::OriginState;

/// For a parent that makes no call.
const LONGEST_HOLD: Duration = Duration::from_millis(20);
/// For a command that makes none. It joins the group before it does.
const LONGEST_JOIN: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_micros(200);

#[derive(Default)]
pub struct Newborns(Mutex<Vec<Newborn>>);

struct Newborn {
    pid: i32,
    /// The child, and its parent's thread.
    player: Caller,
    /// The parent takes one, and the tracer the other.
    ends: (Option<Sender<i32>>, Option<Receiver<i32>>),
}

impl Newborns {
    pub fn add(&self, pid: i32, player: Caller) {
        let (sender, receiver) = mpsc::channel();
        self.0.lock().push(Newborn { pid, player, ends: (Some(sender), Some(receiver)) });
    }

    pub fn forget(&self, pid: i32) {
        self.0.lock().retain(|it| it.pid != pid);
    }

    pub fn note_call(&self, caller: Caller, call: &Call) {
        use ProcessCall::{ExitProcess, Fork, Pause, Send, Wait};
        let has_moved_on = match call {
            Call::File(call) => !matches!(call, FileCall::Close(..)),
            Call::FileAgain(..) => false,
            Call::Process(call) => {
                matches!(call, Wait { .. } | Fork { .. } | Send(..) | Pause | ExitProcess(_))
            }
        };
        if has_moved_on {
            let is_own = |it: &Newborn| it.player.thread == caller.thread && it.player != caller;
            self.0.lock().retain(|it| !is_own(it) || it.ends.0.is_none());
        }
    }

    /// The real group that its parent has chosen, if any.
    pub fn await_group(&self, pid: i32) -> Option<i32> {
        let receiver = self.0.lock().iter_mut().find(|it| it.pid == pid)?.ends.1.take()?;
        let group = receiver.recv_timeout(LONGEST_HOLD);
        self.forget(pid);
        // The parent may be in its call just now.
        group.or_else(|_| receiver.recv()).ok()
    }

    fn claim(&self, child: Tid) -> Option<(i32, Sender<i32>)> {
        let mut all = self.0.lock();
        let found = all.iter_mut().find(|it| it.player.process == child)?;
        Some((found.pid, found.ends.0.take()?))
    }
}

impl OriginState {
    pub(super) fn detach(&self, caller: Tid, child: Tid, how: Detachment) -> Result<(), Errno> {
        let newborn = self.newborns.claim(child).filter(|it| Observer::is_on(it.0));
        self.update(|table| table.detach(caller, child, how, newborn.is_some()))?;
        self.mirror_group(child);
        if child == self.pid {
            self.halt_if_group_is_unseen();
        }
        if let Some((pid, tracer)) = newborn {
            let (group, began) = (self.real_group_of(child), Instant::now());
            let is_elsewhere = || Stat::of(pid).is_some_and(|it| it.relatives()[1] != group);
            let _ = tracer.send(group);
            while is_elsewhere() && !is_gone(pid as u32) && began.elapsed() < LONGEST_JOIN {
                std::thread::sleep(PAUSE);
            }
        }
        Ok(())
    }
}
