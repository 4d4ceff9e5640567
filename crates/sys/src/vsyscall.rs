//! The kernel answers calls of the vsyscall page itself, and only a seccomp filter can stop that.

use std::io;

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, sock_filter, sock_fprog};

use crate::checked;

/// The `si_code` of the `SIGSYS` that such a call then raises.
pub(crate) const TRAPPED: i32 = 1;

/// For this thread, and all threads and processes that it starts.
pub fn trap() -> io::Result<()> {
    const NUMBER: u32 = 0;
    const UPPER_HALF_OF_RIP: u32 = 12;
    let step = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load = |field| step(BPF_LD | BPF_W | BPF_ABS, field, 0, 0);
    let skip_if = |value, is, is_not| step(BPF_JMP | BPF_JEQ | BPF_K, value, is, is_not);
    // The number comes first, so that the kernel need not run the filter for any other call.
    let mut filter = [
        load(NUMBER),
        skip_if(libc::SYS_gettimeofday as u32, 2, 0),
        skip_if(libc::SYS_time as u32, 1, 0),
        skip_if(libc::SYS_getcpu as u32, 0, 3),
        load(UPPER_HALF_OF_RIP),
        skip_if(u32::MAX, 0, 1),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_TRAP, 0, 0),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0, 0),
    ];
    let program = sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // Without the flag, older kernels would slow the guest down to guard it against speculation.
    let (mode, flags) = (libc::SECCOMP_SET_MODE_FILTER, libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW);
    rustix::thread::set_no_new_privs(true)?;
    // SAFETY: the kernel copies the program, which stops no call that the runtime makes.
    checked(unsafe { libc::syscall(libc::SYS_seccomp, mode, flags, &program) }).map(drop)
}
