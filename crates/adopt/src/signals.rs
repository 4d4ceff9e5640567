//! Signals that come to the original after its state has been read.
//!
//! They wait in its queues. Those that are there at the hand-over are moved to the launcher's inbox,
//! and the proxy forwards the later ones.

use anyhow::{Result, bail};
use libc::{SIGALRM, SIGCONT, SIGHUP, SIGINT, SIGTERM};
use procfs::process::Process;
use tessellate_linux::calls::{SigInfo, SigSet};
use tessellate_sys::child::{Sent, kill};
use tessellate_sys::inbox;
use tessellate_types::Tid;
use zerocopy::{FromBytes, IntoBytes};

use crate::Original;

/// With the thread that each is for, if it is not for the whole process.
pub type Pending = Vec<(Option<Tid>, SigInfo)>;

/// The way from the original, or its proxy, to the job.
#[derive(Clone, Copy)]
pub struct Relay {
    launcher: i32,
    ignored: SigSet,
}

impl Relay {
    pub fn new(original: &Process, launcher: i32) -> Result<Relay> {
        Ok(Relay { launcher, ignored: SigSet(original.status()?.sigign) })
    }

    pub fn pass_on(self, sent: Sent) {
        let _ = match sent.signal {
            // As under `nohup`. The launcher would stop the job for these, whatever the program wants.
            SIGHUP | SIGINT | SIGTERM if self.ignored.contains(sent.signal) => Ok(()),
            // The job has that timer too.
            SIGALRM if sent.code == libc::SI_KERNEL => Ok(()),
            // It was held back.
            SIGCONT if sent.sender == self.launcher => Ok(()),
            // Only the signal itself wakes a launcher that is stopped.
            SIGCONT => kill(self.launcher, SIGCONT),
            _ => inbox::forward(self.launcher, sent),
        };
    }
}

impl Original {
    pub(crate) fn pending(&self) -> Result<Pending> {
        let own = self.threads.iter().map(|thread| (thread, Some(Tid(thread.id))));
        let mut all = Vec::new();
        for (thread, receiver) in own.chain([(&self.threads[0], None)]) {
            for bytes in thread.pending_signals(receiver.is_none())? {
                all.push((receiver, SigInfo::read_from_prefix(&bytes).expect("it is shorter").0));
            }
        }
        Ok(all)
    }

    /// Those that the snapshot lacks.
    fn late(&self, mut pending: Pending) -> Pending {
        for carried in &self.carried_signals {
            pending.iter().position(|it| it == carried).map(|place| pending.remove(place));
        }
        pending
    }

    /// To hold the original back takes `SIGSTOP`, and to let it go again `SIGCONT`. Each wipes out
    /// signals of the opposite kind.
    pub(crate) fn check_late_signals(&self) -> Result<()> {
        for (_, SigInfo { signal, .. }) in self.late(self.pending()?) {
            if signal == SIGCONT || SigSet::STOPPING.contains(signal) {
                bail!("signal {signal} has just come, and cannot be carried over: try again");
            }
        }
        Ok(())
    }

    /// Leaves the proxy none that the job has got.
    pub(crate) fn hand_over_signals(&self, relay: Relay, keep: fn(Sent)) -> Result<()> {
        let (pending, main) = (self.pending()?, &self.threads[0]);
        let scratch = self.scratch(0, size_of::<[u64; 3]>()).start;
        for (_, info) in pending.iter().filter(|(it, _)| it.is_none_or(|it| it.0 == main.id)) {
            // A set of one, and a time-out of zero.
            self.write(scratch, [SigSet::of(&[info.signal]).0, 0, 0].as_bytes())?;
            let arguments = [scratch.0, 0, scratch.0 + 8, 8];
            // It may have been wiped out since.
            let _ = main.call_for_good(self.errand(), libc::SYS_rt_sigtimedwait, &arguments);
        }
        for (thread, info) in self.late(pending) {
            match thread {
                Some(Tid(id)) => keep(Sent { thread: Some(id), ..sent(info) }),
                None => relay.pass_on(sent(info)),
            }
        }
        Ok(())
    }
}

fn sent(info: SigInfo) -> Sent {
    let [_, _, ids, value] = <[u64; 4]>::read_from_prefix(info.as_bytes()).expect("it is longer").0;
    Sent {
        signal: info.signal,
        code: info.code,
        sender: ids as i32,
        uid: (ids >> 32) as u32,
        value,
        thread: None,
    }
}
