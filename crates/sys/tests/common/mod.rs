//! A process has one window, so the tests in it each take their own part.

#![allow(dead_code, reason = "each test program uses some of this")]

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};

use tessellate_sys::Window;
use tessellate_types::{Addr, PAGE_SIZE, Prot, Registers, Span};

pub const PAGE: usize = PAGE_SIZE as usize;

pub fn window() -> &'static Window {
    static WINDOW: LazyLock<Window> = LazyLock::new(|| Window::reserve().unwrap());
    &WINDOW
}

/// Absent pages, with an inaccessible one after them.
pub fn pages(count: u64, prot: Prot) -> Span {
    static NEXT: AtomicU64 = AtomicU64::new(0x40_0000);
    let start = NEXT.fetch_add((count + 1) * PAGE_SIZE, Ordering::Relaxed);
    let span = Span::at(Addr(start), count * PAGE_SIZE);
    window().set_prot(span, prot).unwrap();
    span
}

/// Copies code into the window, and gives it a stack.
pub fn load(code: &[u8]) -> Registers {
    let (text, stack) = (pages(1, Prot::EXEC), pages(1, Prot::READ_WRITE));
    let mut page = code.to_vec();
    page.resize(PAGE, 0xcc);
    window().install(text.start, &page, false);
    window().install_zeroes(stack, true);
    Registers { rip: text.start.0, rsp: stack.end.0, rflags: 0x202, ..Registers::default() }
}

/// Assembles a guest and returns the registers that start it.
#[macro_export]
macro_rules! guest {
    ($($line:literal),* $(,)?) => {{
        let (start, end): (*const u8, *const u8);
        // SAFETY: it jumps over the guest's code, which is then read as bytes.
        #[allow(unsafe_code)]
        $crate::common::load(unsafe {
            std::arch::asm!(
                "lea {start}, [rip + 88f]", "lea {end}, [rip + 89f]", "jmp 89f",
                "88:", $($line,)* "89:",
                start = out(reg) start, end = out(reg) end,
            );
            std::slice::from_raw_parts(start, end.addr() - start.addr())
        })
    }};
}
