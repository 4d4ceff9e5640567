//! A host thread set up to run a guest, and the signal frame that holds the guest while it is stopped.

use std::arch::asm;
use std::cell::Cell;
use std::io;
use std::ptr::{self, NonNull};

use libc::{mcontext_t, siginfo_t, stack_t};
use linux_raw_sys::general::SS_AUTODISARM;
use linux_raw_sys::prctl::{
    PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_OFF, PR_SYS_DISPATCH_ON,
    SYSCALL_DISPATCH_FILTER_BLOCK,
};
use tessellate_types::Registers;

use super::call;
use super::switch::{self, Switch};
use crate::cpu::counter;
use crate::split::runners::{self, Runner};
use crate::{arch, checked, seccomp, signals};

thread_local!(static IN_USE: Cell<bool> = const { Cell::new(false) });

/// The code and stack selectors of a 64-bit program, as a frame packs them.
const LONG_MODE_SELECTORS: i64 = 0x33 | 0x2b << 48;

/// The pointer keeps it on its thread, whose settings it puts back when dropped.
pub struct Frame {
    switch: NonNull<Switch>,
    /// The guest's.
    gs_base: u64,
    /// What GS really holds while the guest's is zero.
    unused_gs: u64,
    /// For the guest's next run.
    pub guest_mask: u64,
    pub traps_counter: bool,
    old_mask: u64,
    old_stack: stack_t,
}

impl Frame {
    pub fn new(has_fsgsbase: bool) -> Result<Frame, String> {
        assert!(!IN_USE.replace(true), "a thread can have only one Vcpu");
        signals::install_handlers();
        let old_mask = signals::replace_mask(signals::runtime_mask());
        let old_stack = replace_stack(None).expect("asking for the signal stack cannot fail");
        let mut frame = Frame {
            switch: allocate(has_fsgsbase),
            gs_base: 0,
            unused_gs: 0,
            guest_mask: signals::guest_mask(),
            traps_counter: false,
            old_mask,
            old_stack,
        };
        // SAFETY: `drop` unlists it, and runs on this thread.
        unsafe { runners::list(frame.runner()) };
        // A new thread inherits GS from its creator, which may have been running a guest.
        frame.set_gs_base(0);
        frame.make_first().map_err(|error| format!("cannot set up a signal stack: {error}"))?;
        frame.trap_syscalls().or_else(|_| seccomp::trap_guests_calls())?;
        Ok(frame)
    }

    /// Takes a trap on purpose, so that the frame's format is the kernel's own and not our guess.
    fn make_first(&mut self) -> io::Result<()> {
        let switch = self.switch.as_ptr();
        let (ss_flags, ss_size) = (SS_AUTODISARM as i32, size_of::<Switch>());
        replace_stack(Some(&stack_t { ss_sp: switch.cast(), ss_flags, ss_size }))?;
        // SAFETY: the handlers are installed and the stack is armed, so this returns, with a frame.
        unsafe {
            (*switch).selector = SYSCALL_DISPATCH_FILTER_BLOCK as u8;
            switch::enter(switch);
        }
        Ok(())
    }

    /// Points GS at the switch, if it can, which is where translated code looks for its slots.
    pub fn prepare_for_translation(&mut self) -> bool {
        if self.has_fsgsbase() {
            self.unused_gs = self.switch.as_ptr() as u64;
            // Each time, since the guest may have written zero itself.
            self.set_gs_base(self.gs_base);
        }
        self.unused_gs != 0
    }

    /// Undoes that, so that the guest's own code finds the base that it set.
    pub fn prepare_for_native_code(&mut self) {
        if std::mem::take(&mut self.unused_gs) != 0 {
            self.set_gs_base(self.gs_base);
        }
    }

    pub fn runner(&self) -> &Runner {
        // SAFETY: the switch is ours until we are dropped, and this part of it is all atomics.
        unsafe { &(*self.switch.as_ptr()).runner }
    }

    fn trap_syscalls(&self) -> io::Result<()> {
        let (option, on) = (PR_SET_SYSCALL_USER_DISPATCH as i32, u64::from(PR_SYS_DISPATCH_ON));
        let exempt = switch::after_sigreturn as *const ();
        // SAFETY: the selector says "allow" outside the guest, and outlives the setting.
        checked(unsafe {
            libc::prctl(option, on, exempt, 1_u64, &raw const (*self.switch.as_ptr()).selector)
        })
        .map(drop)
    }

    /// Whether the registers can be given to `run`.
    pub fn accepts(&self, registers: &Registers) -> bool {
        let is_valid = |base: u64| match self.has_fsgsbase() {
            true => (base << 16) as i64 >> 16 == base as i64,
            false => base < (1 << 47) - 4096,
        };
        is_valid(registers.fs_base) && is_valid(registers.gs_base)
    }

    /// Runs the guest until the next signal.
    pub fn run(&mut self, registers: &mut Registers) {
        assert!(self.accepts(registers));
        if registers.gs_base != self.gs_base {
            self.set_gs_base(registers.gs_base);
        }
        let saved = &mut self.context_mut().gregs;
        saved.iter_mut().zip(registers.in_frame_order()).for_each(|(slot, r)| *slot = *r as i64);
        saved[libc::REG_CSGSFS as usize] = LONG_MODE_SELECTORS;

        self.traps_counter.then(|| counter::set_trapped(true));
        let switch = self.switch.as_ptr();
        // SAFETY: the frame is the kernel's own, changed only in ways that it accepts, and FS is
        // valid. Whatever the guest does ends in a signal, which restores the host's state. The
        // kernel's signal mask is the first word of libc's.
        unsafe {
            (&raw mut (*(*switch).context).uc_sigmask).cast::<u64>().write(self.guest_mask);
            (*switch).guest_fs = registers.fs_base;
            (*switch).has_called = false;
            switch::enter(switch);
            registers.fs_base = (*switch).guest_fs;
        }
        self.traps_counter.then(|| counter::set_trapped(false));

        let saved = &self.context().gregs;
        saved.iter().zip(registers.in_frame_order()).for_each(|(slot, r)| *r = *slot as u64);
        call::roll_back(registers);
        if self.has_called() {
            // A signal would have done this.
            let disarmed =
                stack_t { ss_sp: ptr::null_mut(), ss_flags: libc::SS_DISABLE, ss_size: 0 };
            replace_stack(Some(&disarmed)).expect("the thread is not on its signal stack");
        }
        if self.has_fsgsbase() {
            // SAFETY: the kernel has enabled the instruction.
            unsafe { asm!("rdgsbase {}", out(reg) self.gs_base, options(nomem, nostack)) };
            if self.gs_base == self.unused_gs {
                self.gs_base = 0;
            }
            registers.gs_base = self.gs_base;
        }
    }

    /// The runtime's own code makes no use of GS, so the guest's stays loaded.
    fn set_gs_base(&mut self, base: u64) {
        self.gs_base = base;
        let base = if base == 0 { self.unused_gs } else { base };
        if self.has_fsgsbase() {
            // SAFETY: the kernel has enabled the instruction, and the base is canonical.
            unsafe { asm!("wrgsbase {}", in(reg) base, options(nomem, nostack)) };
        } else {
            // SAFETY: it changes only a register that the runtime does not use.
            let result = unsafe { libc::syscall(libc::SYS_arch_prctl, arch::SET_GS, base) };
            checked(result).expect("the base was checked");
        }
    }

    fn has_fsgsbase(&self) -> bool {
        // SAFETY: the switch is ours until we are dropped.
        unsafe { (*self.switch.as_ptr()).has_fsgsbase }
    }

    /// Whether the last run ended in a [`call`], and not in a signal.
    pub fn has_called(&self) -> bool {
        // SAFETY: the switch is ours until we are dropped.
        unsafe { (*self.switch.as_ptr()).has_called }
    }

    pub fn was_in_long_mode(&self) -> bool {
        self.context().gregs[libc::REG_CSGSFS as usize] as u16 == LONG_MODE_SELECTORS as u16
    }

    pub fn info(&self) -> &siginfo_t {
        // SAFETY: it is in the frame, which changes only in methods that borrow us mutably.
        unsafe { &*(*self.switch.as_ptr()).info }
    }

    pub fn context(&self) -> &mcontext_t {
        // SAFETY: as in `info`.
        unsafe { &(*(*self.switch.as_ptr()).context).uc_mcontext }
    }

    fn context_mut(&mut self) -> &mut mcontext_t {
        // SAFETY: as in `info`.
        unsafe { &mut (*(*self.switch.as_ptr()).context).uc_mcontext }
    }

    pub fn xsave_area(&self) -> &[u8] {
        // SAFETY: as in `info`.
        unsafe { &*self.xsave_pointer() }
    }

    /// # Safety
    /// The area must be left in a state that `XRSTOR` and the kernel accept.
    pub unsafe fn xsave_area_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `info`.
        unsafe { &mut *self.xsave_pointer() }
    }

    fn xsave_pointer(&self) -> *mut [u8] {
        const MAGIC: u32 = u32::from_be_bytes(*b"FPXS");
        let area = self.context().fpregs.cast::<u8>();
        // SAFETY: every frame has the 512-byte legacy area, whose tail the kernel uses for these.
        let [magic, _, _, _, size] = unsafe { area.add(464).cast::<[u32; 5]>().read() };
        assert_eq!(magic, MAGIC, "the kernel does not use XSAVE");
        ptr::slice_from_raw_parts_mut(area, size as usize)
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        runners::unlist(self.runner());
        let (option, off) = (PR_SET_SYSCALL_USER_DISPATCH as i32, u64::from(PR_SYS_DISPATCH_OFF));
        // SAFETY: it takes only numbers. It fails only where it could never be turned on.
        unsafe { libc::prctl(option, off, 0_u64, 0_u64, 0_u64) };
        self.unused_gs = 0;
        self.set_gs_base(0);
        replace_stack(Some(&self.old_stack)).expect("the old signal stack was valid");
        signals::replace_mask(self.old_mask);
        // SAFETY: it came from a box, and the kernel no longer refers to it.
        drop(unsafe { Box::from_raw(self.switch.as_ptr()) });
        IN_USE.set(false);
    }
}

fn allocate(has_fsgsbase: bool) -> NonNull<Switch> {
    let switch = Box::into_raw(Box::<Switch>::new_uninit()).cast::<Switch>();
    // SAFETY: zero is valid for every field before the stack, which may stay uninitialised.
    // The kernel writes one word through the pointer that it is given.
    unsafe {
        switch.cast::<u8>().write_bytes(0, std::mem::offset_of!(Switch, stack));
        (*switch).has_fsgsbase = has_fsgsbase;
        checked(libc::syscall(libc::SYS_arch_prctl, arch::GET_FS, &raw mut (*switch).host_fs))
            .expect("a thread can ask for its own FS");
        NonNull::new_unchecked(switch)
    }
}

fn replace_stack(new: Option<&stack_t>) -> io::Result<stack_t> {
    let mut old = stack_t { ss_sp: ptr::null_mut(), ss_flags: 0, ss_size: 0 };
    // SAFETY: a `Frame` installs only its own stack, which it removes before freeing, and the one
    // that it found, which the thread keeps until it exits.
    checked(unsafe { libc::sigaltstack(new.map_or(ptr::null(), ptr::from_ref), &mut old) })?;
    Ok(old)
}
