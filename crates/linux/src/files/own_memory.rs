//! `/proc/self/mem`. The origin keeps only its offset.

use tessellate_types::{Access, Addr, Span};

use super::buffers::Buffers;
use crate::Errno;
use crate::calls::{CHUNK, Fd, FileCall, Position};
use crate::context::{Context, SysResult};
use crate::memory::own_regions;

/// Copies between `buffers`, after their first `skip` bytes, and the memory from `start` on.
pub fn transfer(
    cx: &mut Context,
    (fd, at): (Fd, Position),
    start: Addr,
    buffers: &Buffers,
    skip: u64,
    access: Access,
) -> SysResult {
    let len = buffers.len() - skip;
    let (memory, mut done) = (Buffers::one(start, len), 0);
    let ((from, from_skip), (to, to_skip)) = match access {
        Access::Read => ((&memory, 0), (buffers, skip)),
        Access::Write => ((buffers, skip), (&memory, 0)),
    };
    while done < len {
        let wanted = CHUNK.min(len - done);
        let bytes = from.gather(cx.machine, from_skip + done, wanted);
        let stored = to.scatter(cx.machine, to_skip + done, &bytes) as u64;
        done += stored;
        if stored < wanted {
            break;
        }
    }
    if done < len {
        // Linux goes past protections, as a debugger must. That would show to other threads here.
        let next = own_regions(cx.machine, Span::at(start + done, 1).page_aligned());
        let errno = match next.first() {
            Some(region) if region.mapping.prot.allows(access) => Errno::EFAULT,
            Some(_) => {
                let what = "going past a page's protection in /proc/self/mem";
                crate::table::refuse(cx.machine, cx.thread.caller(), what);
                Errno(libc::EIO)
            }
            None => Errno(libc::EIO),
        };
        if done == 0 {
            return Err(errno.into());
        }
    }
    if at == Position::Current {
        cx.ask(FileCall::Seek { fd, offset: done as i64, whence: libc::SEEK_CUR })?;
    }
    Ok(done)
}
