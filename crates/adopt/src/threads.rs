//! Each thread's registers, and what the kernel keeps for it.

use anyhow::{Context, Result, anyhow};
use procfs::process::Process;
use tessellate_linux::calls::{Caller, SigSet};
use tessellate_linux::{NativeThread, RSEQ_CPU, RSEQ_NO_CPU, Restart, Thread, unsupported_call};
use tessellate_sys::frozen::{self, Frozen};
use tessellate_types::{Addr, Span, Tid};
use tessellate_wire::ThreadImage;

use crate::layout::Layout;
use crate::process::cpu_time;
use crate::{Obstacles, Original, Pages, vdso};

/// A field of a thread's area for restartable sequences.
const RSEQ_SEQUENCE: u64 = 8;

pub fn check(original: &Original, layout: &Layout, obstacles: &mut Obstacles) -> Result<()> {
    if original.transfers.values().any(|it| it.number == libc::SYS_splice as u64) {
        obstacles.add("it is half way through a splice, which a job cannot finish: try later");
    }
    for thread in &original.threads {
        if thread.vector_state()?.is_none() {
            obstacles.add("it is using AMX or APX registers");
        }
        if let Some(area) = thread.rseq_area()?
            && original.read(Span::at(area + RSEQ_SEQUENCE, 8))? != [0; 8]
        {
            obstacles.add("it uses restartable sequences");
        }
        if vdso::is_returned_to(original, layout, Addr(thread.registers().rsp))? {
            obstacles.add("a signal handler has interrupted it while it read the clock: try later");
        }
        match interrupted_call(original, thread).map(|call| unsupported_call(call?.0)) {
            Ok(None) => {}
            Ok(Some(name)) => {
                obstacles.add(format!("it is waiting in {name}, which a job cannot call"))
            }
            Err(error) => obstacles.add(error.to_string()),
        }
    }
    Ok(())
}

pub fn read(
    process: &Process,
    original: &mut Original,
    pages: &mut Pages,
) -> Result<Vec<ThreadImage>> {
    let image = |index| {
        let thread = Thread::adopt(describe(original, index)?);
        let frozen: &Frozen = &original.threads[index];
        // Otherwise the C library would trust that number, and have new threads register.
        if let Some(area) = frozen.rseq_area()? {
            pages.patch(area + RSEQ_CPU, &RSEQ_NO_CPU.to_ne_bytes())?;
        }
        Ok(ThreadImage {
            thread: thread.map_err(|_| anyhow!("thread {} has an odd signal stack", frozen.id))?,
            vector_state: frozen.vector_state()?.expect("it was checked"),
            cpu_time: cpu_time(&process.task_from_tid(frozen.id)?.stat()?),
            moves: 0,
            placed_by_hand: false,
        })
    };
    (0..process.stat()?.num_threads as usize).map(image).collect()
}

fn describe(original: &mut Original, index: usize) -> Result<NativeThread> {
    let optional = |addr: u64| (addr != 0).then_some(Addr(addr));
    let signal_stack = original.ask(index, libc::SYS_sigaltstack, |to| [0, to])?;
    let get_tid_address = libc::PR_GET_TID_ADDRESS as u64;
    let clear_on_exit = original.ask(index, libc::SYS_prctl, |to| [get_tid_address, to])?;
    let [robust_list, _]: [u64; 2] =
        original.ask(index, libc::SYS_get_robust_list, |to| [0, to, to + 8])?;
    let thread = &original.threads[index];
    let transfer = original.transfers.get(&thread.id);
    Ok(NativeThread {
        id: Caller { process: Tid(original.pid.as_raw_pid()), thread: Tid(thread.id) },
        registers: transfer.map_or(thread.registers(), |it| it.registers),
        waits_in: match transfer {
            Some(transfer) => Some((transfer.number, Restart::IfAsked)),
            None => interrupted_call(original, thread)?,
        },
        moved: transfer.map_or((0, 0), |it| it.done),
        signal_mask: SigSet(thread.signal_mask()?),
        signal_stack,
        clear_on_exit: optional(clear_on_exit),
        robust_list: optional(robust_list),
    })
}

/// The job makes it again from the start, so a time-out that is not absolute may last longer.
fn interrupted_call(original: &Original, thread: &Frozen) -> Result<Option<(u64, Restart)>> {
    let Some((number, restart)) = thread.interrupted_call() else { return Ok(None) };
    let number = match number {
        libc::SYS_restart_syscall => number_in_code(original, thread).with_context(|| {
            format!("thread {} has been stopped before in its present wait: try later", thread.id)
        })?,
        number => number as u64,
    };
    let restart = match restart {
        frozen::Restart::IfHandlerAsks => Restart::IfAsked,
        frozen::Restart::Always => Restart::Always,
        frozen::Restart::UnlessHandled | frozen::Restart::WithTimeLeft => Restart::Never,
    };
    Ok(Some((number, restart)))
}

/// The kernel does not say which call it has restarted, but `mov eax, NUMBER` mostly comes just before.
fn number_in_code(original: &Original, thread: &Frozen) -> Option<u64> {
    const RESTARTED: [i64; 4] =
        [libc::SYS_futex, libc::SYS_clock_nanosleep, libc::SYS_nanosleep, libc::SYS_poll];
    let code = original.read(Span::at(Addr(thread.registers().rip) - 7, 5)).ok()?;
    RESTARTED.into_iter().find(|&number| code == [0xb8, number as u8, 0, 0, 0]).map(|it| it as u64)
}
