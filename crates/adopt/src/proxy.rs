//! What is left of the original: a process with its id, that ends when and as the job does.
//!
//! If it were simply killed, the script that started it would go on to read output that is not yet
//! complete, and a scheduler would take the machines away.

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::{process, thread};

use anyhow::{Context, Result};
use libc::{SIGHUP, SIGINT, SIGTERM};
use procfs::process::Process;
use rustix::process::{Pid, Signal, kill_process};
use tessellate_sys::outsiders;
use tessellate_sys::process::first_thread;
use tessellate_types::OWN_FAILURE;
use zerocopy::IntoBytes;

use crate::Original;

const ROBUST_LIST_HEAD_LEN: u64 = 24;

pub struct Proxy(PipeWriter);

impl Proxy {
    pub fn finish(mut self, status: u8) {
        // It may have been killed.
        let _ = self.0.write_all(&[status]);
    }
}

impl Original {
    /// Frees its memory and closes its files. If this fails, it has been killed instead.
    pub fn become_proxy(mut self) -> Result<Proxy> {
        let proxy = io::pipe()
            .map_err(Into::into)
            .and_then(|(reader, writer)| self.run_proxy(&reader).map(|()| Proxy(writer)));
        proxy.inspect_err(|_| _ = kill_process(self.pid, Signal::KILL))
    }

    fn run_proxy(&mut self, status: &PipeReader) -> Result<()> {
        self.threads[0].die_with_us()?;
        kill_process(self.pid, Signal::CONT)?;
        let errand = self.errand();
        // The job holds their robust mutexes now, which the kernel would mark as they end.
        for thread in &self.threads {
            thread.call_for_good(errand, libc::SYS_set_robust_list, &[0, ROBUST_LIST_HEAD_LEN])?;
        }
        for thread in self.threads.drain(1..) {
            // It does not come back.
            let _ = thread.call_for_good(errand, libc::SYS_exit, &[0]);
        }

        let (launcher, holder) = (process::id(), first_thread::holder_of_descriptors()?);
        let words = [
            format!("/proc/{launcher}/task/{}/fd/{}", holder.display(), status.as_raw_fd()),
            format!("/proc/{launcher}/exe"),
            "tessellate".into(),
            "proxy".into(),
            launcher.to_string(),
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
pub fn serve_as_proxy(launcher: i32) -> Result<u8> {
    rustix::thread::set_name(c"tessellate")?;
    let launcher = Pid::from_raw(launcher).context("this command is for Tessellate's own use")?;
    // As under `nohup`. The launcher would stop the job for these, whatever the program wants.
    let ignored = Process::myself()?.status()?.sigign;
    let is_dropped = move |signal| {
        [SIGHUP, SIGINT, SIGTERM].contains(&signal) && ignored >> (signal - 1) & 1 != 0
    };
    thread::spawn(move || {
        loop {
            let signal = outsiders::next_signal().ok().filter(|&signal| !is_dropped(signal));
            let signal = signal.and_then(Signal::from_named_raw);
            signal.inspect(|&signal| _ = kill_process(launcher, signal));
        }
    });
    let mut status = [OWN_FAILURE];
    io::stdin().read(&mut status).map(|_| status[0]).map_err(Into::into)
}
