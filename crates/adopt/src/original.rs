//! The native process, while all of its threads stand still.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use procfs::process::{MMapPath, Process};
use rustix::process::{Pid, Signal, kill_process};
use tessellate_sys::frozen::{Freezing, Frozen, WayBack};
use tessellate_types::{Addr, RED_ZONE, Span};
use zerocopy::{FromBytes, IntoBytes};

use crate::planting::Planting;
use crate::signals::Pending;
use crate::transfers::{self, Transfer};

/// A thread that does nothing but read the clock is found outside the vDSO one time in ten.
const MOST_NUDGES: u32 = 5000;
const NUDGE: Duration = Duration::from_micros(50);

pub struct Original {
    pub(crate) pid: Pid,
    /// The main one is first.
    pub(crate) threads: Vec<Frozen>,
    /// By thread. Its own registers are set to finish the call.
    pub(crate) transfers: BTreeMap<i32, Transfer>,
    pub(crate) memory: File,
    pub(crate) vdso: Span,
    /// Those that were pending when its state was read.
    pub(crate) carried_signals: Pending,
    planting: Planting,
    is_held_back: bool,
}

impl Original {
    pub(crate) fn freeze(process: &Process) -> Result<Original> {
        let path = format!("/proc/{}/mem", process.pid);
        let memory = File::options().read(true).write(true).open(path).map_err(explain)?;
        let vdso = process.maps()?.into_iter().find(|map| map.pathname == MMapPath::Vdso);
        let (start, end) = vdso.context("it has no vDSO")?.address;
        let mut image = vec![0; (end - start) as usize];
        memory.read_exact_at(&mut image, start).context("its vDSO cannot be read")?;
        let mut original = Original {
            pid: Pid::from_raw(process.pid).expect("it exists"),
            threads: Vec::new(),
            transfers: BTreeMap::new(),
            memory,
            vdso: Span { start: Addr(start), end: Addr(end) },
            carried_signals: Vec::new(),
            planting: Planting::plan(&image),
            is_held_back: false,
        };

        // Until the last has stopped, threads may make more.
        let (mut seen, mut new, mut failure) = (BTreeSet::new(), vec![process.pid], None);
        while !new.is_empty() {
            seen.extend(new.iter().copied());
            // All at once, or each would wait for a core behind those that still run.
            let stopping = Vec::from_iter(new.iter().map(|&id| (id, Freezing::begin(id))));
            for (id, thread) in stopping {
                match thread.and_then(|thread| original.hold(thread.finish()?)) {
                    Ok(()) => {}
                    Err(_) if id != process.pid && has_ended(process, id) => {}
                    // The others have been told to stop, so their calls need mending too.
                    Err(error) => failure = failure.or(Some(error)),
                }
            }
            failure.take().map_or(Ok(()), |error| Err(explain(error)))?;
            let all = process.tasks()?.flatten().map(|task| task.tid);
            new = all.filter(|id| !seen.contains(id)).collect();
        }
        ensure!(original.threads.iter().all(Frozen::is_64_bit), "it is running 32-bit code");
        Ok(original)
    }

    fn hold(&mut self, thread: Frozen) -> io::Result<()> {
        let mut thread = self.leave_vdso(thread)?;
        let transfer = transfers::mend(self, &mut thread)?;
        self.transfers.extend(transfer.map(|it| (thread.id, it)));
        self.threads.push(thread);
        Ok(())
    }

    /// The kernel's vDSO cannot come along, so no thread may be in the middle of it.
    fn leave_vdso(&self, mut thread: Frozen) -> io::Result<Frozen> {
        for _ in 0..MOST_NUDGES {
            transfers::take_back(self, &mut thread)?;
            if !self.vdso.contains(Addr(thread.registers().rip)) {
                return Ok(thread);
            }
            thread.run_while(|| sleep(NUDGE))?;
        }
        Err(io::Error::other(format!("thread {} does not leave the vDSO", thread.id)))
    }

    pub(crate) fn read(&self, span: Span) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; span.len() as usize];
        self.memory.read_exact_at(&mut bytes, span.start.0).map(|()| bytes)
    }

    pub(crate) fn write(&self, at: Addr, bytes: &[u8]) -> io::Result<()> {
        self.memory.write_all_at(bytes, at.0)
    }

    /// Room for a call's arguments, where a signal's frame would go.
    pub(crate) fn scratch(&self, thread: usize, len: usize) -> Span {
        let top = self.threads[thread].registers().rsp - RED_ZONE;
        Span::at(Addr((top - len as u64) & !15), len as u64)
    }

    /// Where it has the code to make our calls with.
    pub(crate) fn errand(&self) -> Addr {
        self.vdso.start + self.planting.errand as u64
    }

    /// Where it has the code that finishes a transfer.
    pub(crate) fn rest(&self) -> Addr {
        self.vdso.start + self.planting.rest as u64
    }

    /// Where it has the code that goes on from a part of a message to the next message.
    pub(crate) fn sequel(&self) -> Addr {
        self.vdso.start + self.planting.sequel as u64
    }

    /// Where it has the code that follows a call for the rest that has moved nothing.
    pub(crate) fn failed(&self) -> Addr {
        self.vdso.start + self.planting.failed as u64
    }

    /// An earlier attempt may have left it there.
    pub(crate) fn plant_code(&self) -> io::Result<()> {
        self.planting.check(&self.read(self.vdso)?)?;
        let mut writes = self.planting.writes.iter();
        let written =
            writes.try_for_each(|(at, bytes)| self.write(self.vdso.start + *at as u64, bytes));
        written.map_err(|error| io::Error::other(format!("its vDSO cannot be written: {error}")))
    }

    /// Has a thread make a call that only fills in a `T`, whose address `arguments` is given.
    pub(crate) fn ask<T: FromBytes + IntoBytes, const N: usize>(
        &mut self,
        thread: usize,
        number: i64,
        arguments: impl FnOnce(u64) -> [u64; N],
    ) -> Result<T> {
        let (_, answer) = self.call(thread, number, size_of::<T>(), arguments)?;
        Ok(T::read_from_bytes(&answer).expect("it has that size"))
    }

    /// Returns the call's result, and the `len` bytes at the address that `arguments` is given.
    pub(crate) fn call<const N: usize>(
        &mut self,
        thread: usize,
        number: i64,
        len: usize,
        arguments: impl FnOnce(u64) -> [u64; N],
    ) -> Result<(u64, Vec<u8>)> {
        let scratch = self.scratch(thread, size_of::<WayBack>() + len);
        let answer = Span { start: scratch.start + size_of::<WayBack>() as u64, ..scratch };
        let before = self.read(scratch).context("a thread's stack is full")?;
        let (way_back, errand) = (self.threads[thread].way_back()?, self.errand());
        self.write(scratch.start, way_back.as_bytes())?;
        let result = self.threads[thread]
            .call((errand, scratch.start), number, &arguments(answer.start.0))
            .with_context(|| format!("it could not make system call {number}"))?;
        let answer = self.read(answer)?;
        self.write(scratch.start, &before)?;
        Ok((result, answer))
    }

    /// From now on it does not run on if we die, since a job may have a checkpoint of it.
    pub fn hold_back(&mut self) -> Result<()> {
        self.check_late_signals()?;
        self.is_held_back = true;
        Ok(kill_process(self.pid, Signal::STOP)?)
    }
}

impl Drop for Original {
    fn drop(&mut self) {
        if self.is_held_back {
            let _ = kill_process(self.pid, Signal::CONT);
        }
        // If it has been killed, its main thread can be waited for only after the others.
        while self.threads.pop().is_some() {}
    }
}

fn has_ended(process: &Process, id: i32) -> bool {
    let stat = process.task_from_tid(id).and_then(|task| task.stat());
    !stat.is_ok_and(|stat| !matches!(stat.state, 'Z' | 'X'))
}

fn explain(error: io::Error) -> anyhow::Error {
    match error.kind() {
        ErrorKind::PermissionDenied => anyhow!(
            "you may not trace it. That takes kernel.yama.ptrace_scope=0 and a process that has not \
             forbidden it, or else CAP_SYS_PTRACE"
        ),
        _ => error.into(),
    }
}
