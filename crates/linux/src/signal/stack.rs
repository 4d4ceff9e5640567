//! Alternate signal stacks.

use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, Span};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Errno;
use crate::context::{Context, SysResult};

const SS_AUTODISARM: i32 = 1 << 31;

/// `stack_t`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct StackRecord {
    base: u64,
    flags: i32,
    padding: u32,
    size: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct AltStack {
    pub span: Option<Span>,
    /// Whether it is forgotten while a handler runs, so that the handler may switch away from it.
    pub disarms: bool,
}

impl AltStack {
    pub fn is_in_use(self, rsp: u64) -> bool {
        !self.disarms && self.span.is_some_and(|span| span.contains(Addr(rsp) - 1))
    }

    pub fn record(self, rsp: u64) -> StackRecord {
        let (base, size, state) = match self.span {
            None => (0, 0, libc::SS_DISABLE),
            Some(span) if self.is_in_use(rsp) => (span.start.0, span.len(), libc::SS_ONSTACK),
            Some(span) => (span.start.0, span.len(), 0),
        };
        let flags = state | if self.disarms { SS_AUTODISARM } else { 0 };
        StackRecord { base, flags, padding: 0, size }
    }

    pub fn set(&mut self, new: StackRecord, rsp: u64) -> Result<(), Errno> {
        if self.is_in_use(rsp) {
            return Err(Errno::EPERM);
        }
        let span = match new.flags & !SS_AUTODISARM {
            libc::SS_DISABLE => None,
            0 | libc::SS_ONSTACK if new.size < libc::MINSIGSTKSZ as u64 => {
                return Err(Errno::ENOMEM);
            }
            0 | libc::SS_ONSTACK => Some(Span::at(Addr(new.base), new.size)),
            _ => return Err(Errno::EINVAL),
        };
        *self = AltStack { span, disarms: new.flags & SS_AUTODISARM != 0 };
        Ok(())
    }
}

pub fn sigaltstack(cx: &mut Context, new: Option<Addr>, old: Option<Addr>) -> SysResult {
    let rsp = cx.thread.registers.rsp;
    let previous = cx.thread.signals.stack.record(rsp);
    if let Some(new) = cx.machine.read_optional(new)? {
        cx.thread.signals.stack.set(new, rsp)?;
    }
    cx.machine.write_optional(old, &previous)?;
    Ok(0)
}
