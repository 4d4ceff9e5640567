//! `fork` and `vfork` without forking.
//!
//! The calling thread plays the child, under the child's id and with the child's own descriptors
//! and signal actions at the origin, until the child calls `execve` or ends. Then the parent's
//! registers come back, and it sees its call return. For `fork`, the machine also stops the other
//! threads and afterwards undoes the child's stores. A child may have children in the same way.

use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, Prot, Span, Tid, VectorState};

use super::clone::Request;
use crate::calls::{NOT_BESIDE_PARENT, ProcessCall};
use crate::context::{Context, Stop, SysResult};
use crate::restart::Restart;
use crate::table::{self, Sysno};
use crate::{Errno, Thread};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Memory {
    Shared,
    Copied,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StandIn {
    parent: Thread,
    parent_vectors: VectorState,
    id_in_parent: Option<Addr>,
    memory: Memory,
    /// What a forked child has mapped. The parent knows nothing of it.
    own_mappings: Vec<Span>,
}

pub fn begin(cx: &mut Context, request: Request, memory: Memory) -> SysResult {
    if memory == Memory::Copied {
        cx.machine.begin_fork().map_err(|_| Stop::Interrupted(Restart::Always))?;
    }
    let fork = ProcessCall::Fork { clear_handlers: request.clears_handlers() };
    let child: Tid = cx.query(fork).inspect_err(|_| {
        if memory == Memory::Copied {
            cx.machine.end_fork();
        }
    })?;
    let stand_in = StandIn {
        parent: cx.thread.clone(),
        parent_vectors: cx.machine.vector_state(),
        id_in_parent: request.id_in_parent(),
        memory,
        own_mappings: Vec::new(),
    };
    cx.thread.child = Some(Box::new(stand_in));
    cx.thread.pid = child;
    cx.thread.is_main = true;
    cx.thread.registers = request.child_registers(cx.thread.registers);
    // Linux ignores a bad address.
    let _ = cx.machine.write_optional(request.id_in_child(), &child.0);
    Ok(0)
}

/// The child whose copy of memory the thread is using: itself, or if `vfork` made it, an ancestor.
pub fn forked_child(thread: &mut Thread) -> Option<&mut StandIn> {
    let child = thread.child.as_deref_mut()?;
    if child.is_forked() { Some(child) } else { forked_child(&mut child.parent) }
}

impl Context<'_> {
    /// For a wait that another process could have ended. If this is a forked child, that may have
    /// been its parent, which is stopped. The child would then go on as it never does on Linux.
    pub fn on_time_out(&mut self) {
        if !self.progress.only_looks && forked_child(self.thread).is_some() {
            let call = table::name(self.number());
            self.machine
                .halt(&format!("fork: a child's {call} timed out, and {NOT_BESIDE_PARENT}"));
        }
    }

    /// A sleep may be only a delay, or a way to let the parent go first.
    pub fn on_sleep(&mut self) {
        if !self.progress.only_looks && forked_child(self.thread).is_some() {
            self.machine.warn(&format!("fork: a child sleeps, and {NOT_BESIDE_PARENT}"));
        }
    }
}

impl StandIn {
    fn is_forked(&self) -> bool {
        self.memory == Memory::Copied
    }

    /// Returns from the parent's call, now that the child has gone its own way.
    pub fn resume_parent(self, cx: &mut Context) {
        if self.is_forked() {
            cx.machine.end_fork();
            self.own_mappings.into_iter().for_each(|span| cx.machine.unmap(span));
        }
        let child = cx.thread.pid;
        *cx.thread = self.parent;
        cx.thread.set_result(Ok(child.0 as u64));
        cx.machine.set_vector_state(&self.parent_vectors).expect("it came from this job's CPUs");
        let _ = cx.machine.write_optional(self.id_in_parent, &child.0);
        // The child may have taken a poke that was meant for the parent.
        cx.thread.signals.recheck();
    }
}

/// Runs the thread's call, but keeps a forked child's hands off its parent's mappings, since
/// changes to those cannot be undone. Allocators take each of these refusals in their stride.
pub(crate) fn dispatch(cx: &mut Context) -> SysResult {
    let [start, len, prot, flags, ..] = cx.arguments();
    let Some(child) = forked_child(cx.thread) else { return table::dispatch(cx) };
    let pages_at = |start| Span::at(Addr(start), len).page_aligned();
    let is_own = child.own_mappings.iter().any(|own| own.covers(pages_at(start)));
    let is_fixed = flags as i32 & libc::MAP_FIXED != 0;
    match Sysno::new(cx.number() as usize) {
        Some(Sysno::brk) => Ok(cx.machine.heap().end.0),
        Some(Sysno::munmap) => Ok(0),
        Some(Sysno::mremap) => Err(Errno::ENOMEM.into()),
        Some(Sysno::mmap) if !is_fixed => {
            let start = table::dispatch(cx)?;
            forked_child(cx.thread).expect("it still is").own_mappings.push(pages_at(start));
            Ok(start)
        }
        // This is how `malloc` grows a thread's arena. It maps fresh memory instead.
        Some(Sysno::mprotect) if !is_own && prot == u64::from(Prot::READ_WRITE.0) => {
            Err(Errno::ENOMEM.into())
        }
        Some(Sysno::mmap | Sysno::mprotect | Sysno::pkey_mprotect | Sysno::madvise) if !is_own => {
            cx.refuse("a forked child's change to an inherited mapping", Errno::ENOMEM)
        }
        _ => table::dispatch(cx),
    }
}
