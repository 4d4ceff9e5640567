//! Has a frozen process fork, to see what it would do next without letting it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use procfs::process::{MMapPath, Process};
use tessellate_types::Addr;

use super::Frozen;
use crate::trace::{DIE_WITH_US, FOLLOW, Tracee};

const SYSCALL: [u8; 2] = [0x0f, 0x05];

impl Frozen {
    /// As [`Frozen::call`], for one that has no errand. It crashes if we die meanwhile.
    pub fn call_unprepared(&mut self, number: i64, arguments: &[u64]) -> io::Result<u64> {
        let maps = Process::new(self.id).and_then(|it| it.maps()).map_err(io::Error::other)?;
        let vdso = maps.into_iter().find(|it| it.pathname == MMapPath::Vdso);
        let (start, end) = vdso.ok_or(io::ErrorKind::NotFound)?.address;
        let mut code = vec![0; (end - start) as usize];
        File::open(format!("/proc/{}/mem", self.id))?.read_exact_at(&mut code, start)?;
        let at = code.windows(2).position(|it| it == SYSCALL).ok_or(io::ErrorKind::NotFound)?;
        self.call((Addr(start + at as u64), Addr(self.registers.rsp)), number, arguments)
    }

    /// Its end sends no signal, and no ordinary `wait` finds it. It needs [`Frozen::reap`].
    pub fn copy(&mut self) -> io::Result<Frozen> {
        let id = self.call_unprepared(libc::SYS_clone, &[libc::CLONE_PTRACE as u64, 0])? as i32;
        let copy = Frozen { id, registers: self.registers, is_suspended: false.into() };
        let prepare = || {
            copy.next_stop()?;
            copy.request(
                libc::PTRACE_SETOPTIONS,
                DIE_WITH_US | FOLLOW | libc::PTRACE_O_TRACESYSGOOD,
            )?;
            copy.set_registers(&self.registers)?;
            copy.set_signal_mask(self.signal_mask()?)
        };
        // SAFETY: it takes only numbers.
        prepare().inspect_err(|_| _ = unsafe { libc::kill(id, libc::SIGKILL) })?;
        Ok(copy)
    }

    /// For a copy whose end we have seen.
    pub fn reap(&mut self, copy: i32) -> io::Result<()> {
        let flags = libc::__WALL | libc::WNOHANG;
        self.call_unprepared(libc::SYS_wait4, &[copy as u64, 0, flags as u64, 0]).map(drop)
    }

    /// It stays stopped and traced.
    pub fn into_tracee(self) -> Tracee {
        Tracee(std::mem::ManuallyDrop::new(self).id)
    }
}
