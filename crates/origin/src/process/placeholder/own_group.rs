//! A real process group for the job's children, if the program leads a group and the launcher does not.
//!
//! In the launcher's, the `kill 0` of a command that is not traced would reach whoever started the
//! job. This one's leader stands for the program. With a terminal there is none, since only the
//! launcher's group could read that.

use std::sync::atomic::{AtomicI32, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tessellate_hostfs::start_thread;
use tessellate_sys::child::{Bell, News, Reserved, kill};
use tessellate_sys::process::is_gone;
use tessellate_tasks::process_group;

use crate::OriginState;

/// Its leader may have been stopped.
const ECHO_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct OwnGroup {
    /// Zero if there is none.
    id: AtomicI32,
    /// With an echo of each signal that we send it.
    leader: Mutex<Option<(Bell, Receiver<()>)>>,
}

impl OwnGroup {
    pub fn dissolve(&self) {
        let mut leader = self.leader.lock();
        self.id.store(0, SeqCst);
        *leader = None;
    }
}

impl OriginState {
    /// For before a child is put in the program's group. Without room for a leader there is none.
    pub(crate) fn make_own_group(self: &Arc<Self>) {
        let leads = self.table.lock().group == self.pid;
        let has_terminal = || std::fs::File::open("/dev/tty").is_ok();
        let mut own = self.family.own_group.leader.lock();
        if own.is_some()
            || !leads
            || process_group().0 as u32 == std::process::id()
            || has_terminal()
        {
            return;
        }
        let (job, (report, made)) = (Arc::downgrade(self), mpsc::channel());
        start_thread("origin-group", move || {
            let Ok((leader, bell)) = Reserved::new(None) else { return };
            let (id, (echo, echoes)) = (leader.pid(), mpsc::channel());
            if bell.join_group(id).is_ok() && report.send((id, (bell, echoes))).is_ok() {
                pass_signals_on(&job, &leader, || _ = echo.send(()));
            }
        });
        if let Ok((id, leader)) = made.recv() {
            self.family.own_group.id.store(id, SeqCst);
            *own = Some(leader);
        }
    }

    /// The real group of those that are in the program's.
    pub(crate) fn own_group(&self) -> Option<i32> {
        Some(self.family.own_group.id.load(SeqCst)).filter(|&it| it != 0)
    }

    /// Returns when those that the group has had are the program's.
    pub(super) fn await_groups_signals(&self) {
        if let (Some((_, echoes)), Some(id)) =
            (&*self.family.own_group.leader.lock(), self.own_group())
        {
            echoes.try_iter().for_each(drop);
            let _ = kill(id, libc::SIGRTMAX()).map(|()| echoes.recv_timeout(ECHO_PATIENCE));
        }
    }
}

fn pass_signals_on(job: &Weak<OriginState>, leader: &Reserved, echo: impl Fn()) {
    let launcher = std::process::id() as i32;
    loop {
        let news = leader.listen();
        let Some(job) = job.upgrade() else { return };
        match news {
            Some(News::Signal(sent)) if sent.sender == launcher => echo(),
            // A stranger who signals every process has told the launcher too. One that has gone may have been ours.
            Some(News::Signal(sent)) => {
                let has_gone = is_gone(sent.sender as u32);
                if !job.claim_signal(None, sent) && has_gone {
                    let _ = kill(launcher, sent.signal);
                }
            }
            Some(News::Stopped | News::Child(..) | News::Ready) => {}
            None if job.own_group() != Some(leader.pid()) => return,
            None => return job.events.halt("SIGKILL has been sent to the program's process group"),
        }
    }
}
