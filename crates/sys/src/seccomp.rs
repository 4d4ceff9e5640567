//! Filters that trap the calls which syscall user dispatch cannot.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, io};

use libc::{BPF_ABS, BPF_JEQ, BPF_JGT, BPF_JMP, BPF_LD, BPF_RET, sock_filter, sock_fprog};

use crate::vdso::GATE;
use crate::{checked, fault, window};

const NUMBER: u32 = 0;
const ARCHITECTURE: u32 = 4;
const UPPER_HALF_OF_RIP: u32 = 12;
const UPPER_HALF_OF_SECOND_ARGUMENT: u32 = 28;
const X86_64: u32 = 0xc000_003e;
const TRAP: sock_filter = step(BPF_RET, libc::SECCOMP_RET_TRAP, 0, 0);
const ALLOW: sock_filter = step(BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0);

static LETS_VSYSCALLS_THROUGH: AtomicBool = AtomicBool::new(false);

/// The kernel answers calls of the vsyscall page itself, and only a filter can stop that.
pub fn trap_vsyscalls() {
    // The number comes first, so that the kernel need not run the filter for any other call.
    let installed = install(&mut [
        load(NUMBER),
        skip_if(BPF_JEQ, libc::SYS_gettimeofday as u32, 2, 0),
        skip_if(BPF_JEQ, libc::SYS_time as u32, 1, 0),
        skip_if(BPF_JEQ, libc::SYS_getcpu as u32, 0, 3),
        load(UPPER_HALF_OF_RIP),
        skip_if(BPF_JEQ, u32::MAX, 0, 1),
        TRAP,
        ALLOW,
    ]);
    let has_page =
        || fs::read_to_string("/proc/self/maps").map_or(true, |it| it.contains("[vsyscall]"));
    LETS_VSYSCALLS_THROUGH.store(installed.is_err() && has_page(), Relaxed);
}

/// As where filters are forbidden.
pub fn lets_vsyscalls_through() -> bool {
    LETS_VSYSCALLS_THROUGH.load(Relaxed)
}

/// For a `SIGSYS`.
pub(crate) fn is_vsyscall(info: &libc::siginfo_t) -> bool {
    fault::address_in(info).0 >> 32 == u32::MAX.into()
}

/// For a kernel without syscall user dispatch. A filter cannot see who is running, so it goes by
/// addresses: all up to the gate's are the guest's, and the runtime's are far above.
pub(crate) fn trap_guests_calls() -> Result<(), String> {
    const HIGHEST: u32 = (GATE >> 32) as u32;
    static INSTALLED: LazyLock<io::Result<()>> = LazyLock::new(|| {
        install(&mut [
            load(ARCHITECTURE),
            skip_if(BPF_JEQ, X86_64, 0, 6),
            load(UPPER_HALF_OF_RIP),
            skip_if(BPF_JGT, HIGHEST, 0, 4),
            // The host's vDSO makes this call for the gate, on the guest's stack.
            load(NUMBER),
            skip_if(BPF_JEQ, libc::SYS_clock_gettime as u32, 0, 3),
            load(UPPER_HALF_OF_SECOND_ARGUMENT),
            skip_if(BPF_JGT, HIGHEST, 1, 0),
            TRAP,
            ALLOW,
        ])
    });
    // Its code lies among the runtime's.
    if window::has_inherited() {
        return Err("an adopted process needs Linux 5.11 or later on every node".into());
    }
    INSTALLED.as_ref().copied().map_err(|error| {
        format!("neither syscall user dispatch nor a seccomp filter is available: {error}")
    })
}

/// For every thread, and all threads and processes that they start.
fn install(filter: &mut [sock_filter]) -> io::Result<()> {
    let program = sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // Without the first, older kernels would slow the guest down to guard it against speculation.
    let flags = libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW | libc::SECCOMP_FILTER_FLAG_TSYNC;
    let mode = libc::SECCOMP_SET_MODE_FILTER;
    rustix::thread::set_no_new_privs(true)?;
    // SAFETY: the kernel copies the program, which stops no call that the runtime makes.
    match checked(unsafe { libc::syscall(libc::SYS_seccomp, mode, flags, &program) })? {
        0 => Ok(()),
        _ => Err(io::Error::other("a thread has a filter of its own")),
    }
}

const fn step(code: u32, k: u32, jt: u8, jf: u8) -> sock_filter {
    sock_filter { code: code as u16, jt, jf, k }
}

fn load(field: u32) -> sock_filter {
    step(BPF_LD | BPF_ABS, field, 0, 0)
}

fn skip_if(relation: u32, value: u32, holds: u8, does_not: u8) -> sock_filter {
    step(BPF_JMP | relation, value, holds, does_not)
}
