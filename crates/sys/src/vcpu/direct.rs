//! A way between a guest and the runtime that does not go through the kernel.
//!
//! Guest code that is about to make a system call may instead put the address of its `syscall`
//! instruction in `rcx`, and jump to the *threshold*. That saves its state in a signal frame of our
//! own, and returns from [`switch::enter`](super::switch::enter) as a signal would have. It finds
//! the thread's [`Switch`] through GS, if the guest has no use for that.
//!
//! The signal mask and the alternate stack then stay as the guest had them, so the selector says whose
//! a signal is. A kick that comes for the runtime is *owed*: it turns the way out into a trap.
//!
//! Whatever stops a guest on the threshold, in either direction, it can go on from `rcx`.

use std::arch::global_asm;
use std::mem::{self, offset_of};
use std::ptr;

use libc::{mcontext_t, ucontext_t};
use linux_raw_sys::prctl::{SYSCALL_DISPATCH_FILTER_ALLOW, SYSCALL_DISPATCH_FILTER_BLOCK};
use tessellate_types::WINDOW;

use super::switch::Switch;

/// The guest's addresses have no more bits than this.
const WINDOW_BITS: u32 = 46;
const _: () = assert!(WINDOW.end.0 <= 1 << WINDOW_BITS);
const XSTATE_BV: usize = 512;
/// Where the kernel notes which parts of the vector state a frame has.
const FRAME_FEATURES: usize = 472;
const X87_AND_SSE: u8 = 0b11;
const DEFAULT_MXCSR: u32 = 0x1f80;

/// What `rt_sigreturn` needs, away from the alternate stack.
#[repr(C, align(64))]
pub struct OwnFrame {
    xsave: [u8; 12 << 10],
    pub context: ucontext_t,
}

impl OwnFrame {
    /// # Safety
    /// The arguments must be of a frame that the kernel made.
    pub unsafe fn copy_of(context: *const ucontext_t, xsave: *const [u8]) -> Box<OwnFrame> {
        /// The kernel's context ends with one word of mask, and its XSAVE area with a mark.
        const CONTEXT_LEN: usize = offset_of!(ucontext_t, uc_sigmask) + size_of::<u64>();
        const MARK_LEN: usize = 4;
        // SAFETY: zeroes are valid for both fields, and the frame has the bytes that are read.
        unsafe {
            let mut frame: Box<OwnFrame> = Box::new(mem::zeroed());
            let area = &mut frame.xsave[..xsave.len() + MARK_LEN];
            ptr::copy_nonoverlapping(xsave.cast(), area.as_mut_ptr(), area.len());
            ptr::copy_nonoverlapping(
                context.cast::<u8>(),
                (&raw mut frame.context).cast(),
                CONTEXT_LEN,
            );
            frame.context.uc_mcontext.fpregs = frame.xsave.as_mut_ptr().cast();
            frame
        }
    }
}

unsafe extern "C" {
    /// As `enter`, for a guest that came in this way and is to go on from `rcx`.
    #[link_name = "tessellate_go_back"]
    pub fn go_back(switch: *mut Switch);

    fn tessellate_threshold_start();
    fn tessellate_threshold();
    fn tessellate_go_on();
    fn tessellate_threshold_end();
}

/// Where guests must jump.
pub fn entrance(has_fsgsbase: bool) -> u64 {
    if has_fsgsbase { tessellate_threshold as *const () as u64 } else { plain_way_out() }
}

/// For [`Switch::way_out`], while no kick is owed.
pub fn plain_way_out() -> u64 {
    tessellate_go_on as *const () as u64
}

pub fn is_on_threshold(rip: u64) -> bool {
    let (start, end) =
        (tessellate_threshold_start as *const (), tessellate_threshold_end as *const ());
    (start as u64..end as u64).contains(&rip)
}

global_asm!(
    include_str!("direct.s"),
    host_rsp = const offset_of!(Switch, host_rsp),
    host_fs = const offset_of!(Switch, host_fs),
    guest_fs = const offset_of!(Switch, guest_fs),
    context = const offset_of!(Switch, context),
    info = const offset_of!(Switch, info),
    selector = const offset_of!(Switch, selector),
    own_frame = const offset_of!(Switch, own_frame),
    way_out = const offset_of!(Switch, way_out),
    own_context = const offset_of!(OwnFrame, context),
    registers = const offset_of!(OwnFrame, context.uc_mcontext) + offset_of!(mcontext_t, gregs),
    allow = const SYSCALL_DISPATCH_FILTER_ALLOW,
    block = const SYSCALL_DISPATCH_FILTER_BLOCK,
    window_bits = const WINDOW_BITS,
    xstate_bv = const XSTATE_BV,
    features = const FRAME_FEATURES,
    x87_and_sse = const X87_AND_SSE,
    default_mxcsr = const DEFAULT_MXCSR,
);
