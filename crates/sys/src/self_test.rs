//! Tries each kernel feature that the promises rest on, since write-protection has had real bugs.

use std::io;
use std::sync::LazyLock;

use tessellate_types::{Access, CpuModel, PAGE_SIZE, Prot, Registers};

use crate::cpu::host;
use crate::{Cause, PageFault, Trap, Vcpu, Window, checked, vdso};

/// Outside the window, but where a filter takes code for the guest's.
const TRIAL_CODE: u64 = vdso::GATE - 2 * PAGE_SIZE;
const SYSCALL_THEN_UD2: [u8; 4] = [0x0f, 0x05, 0x0f, 0x0b];

/// Says in one line what this machine lacks, if anything. It leaves the window alone.
pub fn self_test() -> Result<(), String> {
    if host::xcr0() == 0 {
        return Err("this CPU has no XSAVE, or the kernel has turned it off".into());
    }
    // The caller's thread may have a `Vcpu` of its own.
    let thread = std::thread::Builder::new().spawn(|| {
        test_pages()?;
        test_calls()?;
        test_traps(host::has_fsgsbase())
    });
    let thread = thread.map_err(|error| format!("cannot start a thread: {error}"))?;
    thread.join().expect("the self-test reports its failures")
}

fn test_pages() -> Result<(), String> {
    let (window, word) = Window::scratch(PAGE_SIZE)?;
    let page = word.page().span();
    let protect = |prot| window.set_prot(page, prot).map_err(|error| error.to_string());
    let absent = |access| Err(PageFault { addr: word, access, fetch: false, cause: Cause::Absent });
    let store = || window.try_compare_exchange_u32(word, 0, 0);

    window.install_zeroes(page, false);
    window
        .read_forcibly(word, &mut [0; 4])
        .map_err(|error| format!("/proc/self/mem cannot read protected pages: {error}"))?;
    protect(Prot::READ_WRITE)?;
    require(store() == absent(Access::Write), "a page installed write-protected can be written")?;
    window.unprotect(page);
    require(store() == Ok(0), "an unprotected page cannot be written")?;
    protect(Prot::READ)?;
    window.write_protect(page);
    protect(Prot::READ_WRITE)?;
    require(store() == absent(Access::Write), "mprotect undoes write-protection")?;
    window.drop_pages(page);
    require(window.try_load_u32(word) == absent(Access::Read), "a dropped page can be read")
}

/// A vendor's kernel may have write-protection without them.
fn test_calls() -> Result<(), String> {
    let calls = [
        ("close_range", libc::SYS_close_range),
        ("openat2", libc::SYS_openat2),
        ("pidfd_send_signal", libc::SYS_pidfd_send_signal),
    ];
    let is_missing = |&(_, number): &(&str, i64)| {
        // SAFETY: each of them refuses these arguments.
        let answer = checked(unsafe { libc::syscall(number, -1, 0_usize, 0_usize, 0_usize) });
        answer.is_err_and(|it| it.raw_os_error() == Some(libc::ENOSYS))
    };
    calls.into_iter().find(is_missing).map_or(Ok(()), |(name, _)| {
        Err(format!("this kernel has no {name}: use Linux 5.10, RHEL 8.9 or a later one"))
    })
}

fn test_traps(use_fsgsbase: bool) -> Result<(), String> {
    static GUEST: LazyLock<io::Result<()>> =
        LazyLock::new(|| vdso::map_code(TRIAL_CODE, &SYSCALL_THEN_UD2));
    GUEST.as_ref().map_err(|error| format!("cannot map memory: {error}"))?;
    let mut vcpu = Vcpu::try_new(&CpuModel::default(), use_fsgsbase)?;
    let (rip, rax) = (TRIAL_CODE, libc::SYS_getpid as u64);
    let mut registers = Registers { rip, rax, fs_base: 8, gs_base: 16, ..Registers::default() };
    vcpu.kicker().kick();
    require(vcpu.run(&mut registers) == Trap::Kicked, "a pending signal is not delivered")?;
    require(vcpu.run(&mut registers) == Trap::Syscall, "a system call is not trapped")?;
    let found = (registers.rip, registers.rax, registers.fs_base, registers.gs_base);
    require(found == (rip + 2, rax, 8, 16), "a trapped system call has the wrong registers")
}

fn require(holds: bool, otherwise: &str) -> Result<(), String> {
    holds.then_some(()).ok_or_else(|| format!("this kernel cannot be trusted: {otherwise}"))
}

#[cfg(test)]
mod tests {
    #[test]
    fn this_machine_passes() {
        assert_eq!(super::self_test(), Ok(()));
    }

    #[test]
    fn traps_work_without_the_fsgsbase_instructions() {
        assert_eq!(super::test_traps(false), Ok(()));
    }
}
