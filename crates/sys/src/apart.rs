//! Threads with a working directory and a umask of their own. Containers often forbid `unshare`.

use std::arch::asm;
use std::io;

use libc::{CLONE_FILES, CLONE_SIGHAND, CLONE_SYSVSEM, CLONE_THREAD, CLONE_VFORK, CLONE_VM};

/// Those of any thread, less `CLONE_FS`, and with the caller asleep until it has gone.
const FLAGS: i32 =
    CLONE_VM | CLONE_FILES | CLONE_SIGHAND | CLONE_SYSVSEM | CLONE_THREAD | CLONE_VFORK;

/// A thread that `start` starts has a copy of the caller's directory and umask. `start` runs under
/// another thread id, so it should do nothing else.
pub(crate) fn apart<T>(start: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    extern "C" fn enter(work: &mut &mut dyn FnMut()) {
        work();
    }
    let (mut start, mut outcome) = (Some(start), None);
    let mut work: &mut dyn FnMut() = &mut || outcome = start.take().map(|start| start());
    let result: i64;
    // SAFETY: as with `vfork`, the new thread borrows the stack below ours and our thread-local
    // storage while we sleep. It never leaves this block, and `enter` does not unwind.
    unsafe {
        asm!(
            "syscall",
            "test rax, rax",
            "jnz 2f",
            "mov rdi, r12",
            "call {enter}",
            "mov eax, {exit}",
            "xor edi, edi",
            "syscall",
            "2:",
            enter = sym enter,
            exit = const libc::SYS_exit,
            inlateout("rax") libc::SYS_clone => result,
            in("rdi") i64::from(FLAGS),
            in("rsi") 0_u64,
            in("r12") &raw mut work,
            clobber_abi("C"),
        );
    }
    outcome.unwrap_or_else(|| Err(io::Error::from_raw_os_error(-result as i32)))
}

/// Does `work` on a thread that has this umask, and that may change its directory.
pub fn with_umask<T: Send>(mask: u32, work: impl FnOnce() -> T + Send) -> io::Result<T> {
    let work = move || {
        rustix::process::umask(rustix::fs::Mode::from_raw_mode(mask));
        work()
    };
    std::thread::scope(|scope| {
        let thread = apart(|| std::thread::Builder::new().spawn_scoped(scope, work))?;
        Ok(thread.join().expect("a panic aborts"))
    })
}
