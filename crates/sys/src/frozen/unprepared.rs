//! Has a frozen process make a call, with none of our code in it.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use procfs::process::{MMapPath, Process};
use tessellate_types::Addr;

use super::Frozen;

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
}
