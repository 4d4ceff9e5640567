//! What is left of the original: a process with its id, that ends when and as the job does.
//!
//! If it were simply killed, the script that started it would go on to read output that is not yet
//! complete, and a scheduler would take the machines away.

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::{process, thread};

use anyhow::{Result, ensure};
use procfs::process::Process;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::process::{Signal, getpid, kill_process};
use tessellate_sys::child::Sent;
use tessellate_sys::inbox::Inbox;
use tessellate_sys::process::first_thread;
use tessellate_types::OWN_FAILURE;
use zerocopy::IntoBytes;

use crate::Original;
use crate::signals::Relay;

const ROBUST_LIST_HEAD_LEN: u64 = 24;

pub struct Proxy {
    status: PipeWriter,
    is_finished: Arc<AtomicBool>,
}

impl Proxy {
    /// Calls `act`, on a thread of its own, if it ends before it is told to.
    pub fn when_killed(&self, act: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let (pipe, is_finished) = (self.status.try_clone()?, self.is_finished.clone());
        let watch = move || {
            let has_no_reader = || poll(&mut [PollFd::new(&pipe, PollFlags::empty())], None);
            if retry_on_intr(has_no_reader).is_ok() && !is_finished.load(SeqCst) {
                act();
            }
        };
        thread::Builder::new().name("proxy".into()).spawn(watch).map(drop)
    }

    /// `is_own` says that the program has ended with that status, and has not been stopped or halted.
    pub fn finish(mut self, status: u8, is_own: bool) {
        self.is_finished.store(true, SeqCst);
        // It may have been killed.
        let _ = self.status.write_all(&[status, is_own.into()]);
    }
}

impl Original {
    /// Frees its memory and closes its files. If this fails, it has been killed instead.
    /// `keep` gets the signals that have just come for single threads.
    /// A proxy that `is_recipe` dies of a signal unless the program finishes, as `make` needs.
    pub fn become_proxy(mut self, keep: fn(Sent), is_recipe: bool) -> Result<Proxy> {
        let proxy = io::pipe().map_err(Into::into).and_then(|(reader, writer)| {
            self.run_proxy(&reader, keep, is_recipe)
                .map(|()| Proxy { status: writer, is_finished: Arc::default() })
        });
        proxy.inspect_err(|_| _ = kill_process(self.pid, Signal::KILL))
    }

    fn run_proxy(&mut self, status: &PipeReader, keep: fn(Sent), is_recipe: bool) -> Result<()> {
        self.threads[0].die_with_us()?;
        let (errand, launcher) = (self.errand(), process::id() as i32);
        let original = Process::new(self.pid.as_raw_pid())?;
        // The job holds their robust mutexes now, which the kernel would mark as they end.
        for thread in &self.threads {
            thread.call_for_good(errand, libc::SYS_set_robust_list, &[0, ROBUST_LIST_HEAD_LEN])?;
        }
        self.hand_over_signals(Relay::new(&original, launcher)?, keep)?;
        // Only if it must be, since this wipes out any signal that is to stop it.
        if self.threads[0].is_suspended() {
            kill_process(self.pid, Signal::CONT)?;
        }
        for thread in self.threads.drain(1..) {
            // It does not come back.
            let _ = thread.call_for_good(errand, libc::SYS_exit, &[0]);
        }

        let holder = first_thread::holder_of_descriptors()?;
        let words = [
            format!("/proc/{launcher}/task/{}/fd/{}", holder.display(), status.as_raw_fd()),
            format!("/proc/{launcher}/exe"),
            "tessellate".into(),
            "proxy".into(),
            launcher.to_string(),
            is_recipe.to_string(),
        ];
        let mut top = self.scratch(0, 0).start.0;
        let mut push = |bytes: &[u8]| {
            top -= (bytes.len() as u64).next_multiple_of(8);
            self.memory.write_all_at(bytes, top).map(|()| top)
        };
        let pointers = words.iter().map(|word| push(format!("{word}\0").as_bytes()));
        let pointers = pointers.chain([Ok(0)]).collect::<io::Result<Vec<u64>>>()?;
        let arguments = push(pointers[2..].as_bytes())?;

        let call =
            |number, arguments: &[u64]| self.threads[0].call_for_good(errand, number, arguments);
        call(libc::SYS_close_range, &[0, u32::MAX.into(), 0])?;
        call(libc::SYS_open, &[pointers[0], libc::O_RDONLY as u64])?;
        call(libc::SYS_execve, &[pointers[1], arguments, 0])?;
        Ok(())
    }
}

/// For `tessellate proxy`, which starts with all signals blocked. Returns the job's status.
pub fn serve_as_proxy(launcher: i32, is_recipe: bool) -> Result<u8> {
    rustix::thread::set_name(c"tessellate")?;
    ensure!(launcher > 0, "this command is for Tessellate's own use");
    let (relay, inbox) = (Relay::new(&Process::myself()?, launcher)?, Inbox::of_all_blocked()?);
    thread::spawn(move || {
        loop {
            inbox.wait();
            inbox.take().inspect(|&sent| relay.pass_on(sent));
        }
    });
    let mut end = [OWN_FAILURE, false.into()];
    let [status, is_own] = io::stdin().read(&mut end).map(|_| end)?;
    if is_recipe && is_own == 0 {
        kill_process(getpid(), Signal::KILL)?;
    }
    Ok(status)
}
