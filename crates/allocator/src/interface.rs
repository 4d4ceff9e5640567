//! glibc's functions, under all of their names. They are exported only from the guest's library.

#![allow(clippy::missing_safety_doc, reason = "the C standard and glibc's manual are the contract")]

use core::arch::naked_asm;
use core::ffi::{c_char, c_int, c_void};
use core::mem::MaybeUninit;

use crate::blocks::{self, Block, NATURAL_ALIGNMENT};
use crate::classes::with_slack;
use crate::huge::Huge;
use crate::layout::HeapId;
use crate::sites::Site;
use crate::{PAGE, system};

const ENOMEM: c_int = 12;
const EINVAL: c_int = 22;
const CANCEL_DISABLE: c_int = 1;

unsafe extern "C" {
    safe fn __errno_location() -> *mut c_int;
    fn fprintf(stream: *mut c_void, format: *const c_char, ...) -> c_int;
    fn pthread_setcancelstate(state: c_int, old: *mut c_int) -> c_int;
    static stderr: *mut c_void;
}

#[cold]
fn refuse(errno: c_int) -> usize {
    // SAFETY: it is this thread's own variable.
    unsafe { *__errno_location() = errno };
    0
}

/// Gives a function its names. Each passes on up to three arguments, and its call site as the fourth.
macro_rules! export_with_site {
    ($($function:ident: $($name:ident)|+;)*) => {$($(
        #[cfg_attr(guest, unsafe(no_mangle))]
        #[unsafe(naked)]
        pub unsafe extern "C" fn $name() {
            naked_asm!(".cfi_startproc", "mov rcx, rsp", "shl rcx, 24", "add rcx, [rsp]", "jmp {}",
                ".cfi_endproc", sym $function)
        }
    )+)*};
}

export_with_site! {
    plain: malloc | __libc_malloc;
    zeroed: calloc | __libc_calloc;
    resized: realloc | __libc_realloc;
    aligned: memalign | __libc_memalign | aligned_alloc;
    strictly_aligned: posix_memalign;
    paged: valloc | __libc_valloc | pvalloc | __libc_pvalloc;
}

/// A register that the caller left anything in.
type Unused = MaybeUninit<usize>;

// A pointer to a block is written as `usize`.

#[inline(never)]
extern "C" fn allocate(size: usize, alignment: usize, _: Unused, site: Site) -> usize {
    blocks::allocate(size, alignment, site).map_or_else(|| refuse(ENOMEM), |block| block.addr)
}

extern "C" fn plain(size: usize, _: Unused, _: Unused, site: Site) -> usize {
    let uncached = || allocate(size, NATURAL_ALIGNMENT, Unused::uninit(), site);
    blocks::take_cached(size, site).unwrap_or_else(uncached)
}

extern "C" fn zeroed(count: usize, size: usize, _: Unused, site: Site) -> usize {
    let size = count.saturating_mul(size);
    let cached =
        blocks::take_cached(size, site).map(|addr| Block { addr, dirty_bytes: usize::MAX });
    let Some(block) = cached.or_else(|| blocks::allocate(size, NATURAL_ALIGNMENT, site)) else {
        return refuse(ENOMEM);
    };
    // SAFETY: the block has that many bytes, and is not yet the program's.
    unsafe { system::clear(block.addr, block.dirty_bytes.min(with_slack(size))) };
    block.addr
}

unsafe extern "C" fn resized(block: usize, size: usize, unused: Unused, site: Site) -> usize {
    // SAFETY: the program gives up the block.
    unsafe {
        match (block, size) {
            (0, _) => plain(size, unused, unused, site),
            (_, 0) => {
                blocks::free(block);
                0
            }
            _ => blocks::resize(block, size, site).unwrap_or_else(|| refuse(ENOMEM)),
        }
    }
}

/// glibc rounds an odd alignment up.
extern "C" fn aligned(alignment: usize, size: usize, unused: Unused, site: Site) -> usize {
    let alignment = alignment.checked_next_power_of_two();
    alignment.map_or_else(|| refuse(EINVAL), |alignment| allocate(size, alignment, unused, site))
}

extern "C" fn strictly_aligned(
    to: &mut Unused,
    alignment: usize,
    size: usize,
    site: Site,
) -> c_int {
    if !alignment.is_power_of_two() || alignment < size_of::<usize>() {
        return EINVAL;
    }
    blocks::allocate(size, alignment, site).map(|block| to.write(block.addr)).map_or(ENOMEM, |_| 0)
}

/// A block that starts at a page is whole pages.
extern "C" fn paged(size: usize, unused: Unused, _: Unused, site: Site) -> usize {
    allocate(size, PAGE, unused, site)
}

/// Defines a function once for each of its names.
macro_rules! export {
    ($($(#[$doc:meta])* fn $($name:ident)|+ ($($argument:ident: $type:ty),*) -> $result:ty $body:block)*) => {
        $(export!(@each [$($name)+] ($($argument: $type),*) -> $result $body);)*
    };
    (@each [$($name:ident)+] $arguments:tt -> $result:ty $body:block) => {$(
        #[cfg_attr(guest, unsafe(no_mangle))]
        #[allow(unsafe_op_in_unsafe_fn, clippy::unused_unit)]
        pub unsafe extern "C" fn $name $arguments -> $result $body
    )+};
}

export! {
    fn free | __libc_free | cfree | free_sized | free_aligned_sized (block: usize) -> () {
        blocks::free(block)
    }

    fn malloc_usable_size(block: usize) -> usize {
        if block == 0 { 0 } else { blocks::size(block) }
    }

    /// The settings describe glibc's own design, so they are accepted and ignored.
    fn mallopt | __libc_mallopt (_setting: c_int, _value: c_int) -> c_int {
        1
    }

    fn malloc_trim(_kept: usize) -> c_int {
        let before = Usage::now().arena;
        HeapId::all_usable().for_each(|id| id.heap().trim());
        (Usage::now().arena < before).into()
    }

    fn mallinfo2() -> Info<usize> {
        Usage::now().info(|bytes| bytes)
    }

    fn mallinfo | __libc_mallinfo () -> Info<c_int> {
        Usage::now().info(|bytes| bytes as c_int)
    }

    fn malloc_stats() -> () {
        let Usage { arena, free, huge: [_, huge] } = Usage::now();
        let format = c"Total (incl. mmap):\nsystem bytes     = %10zu\nin use bytes     = %10zu\n";
        let mut state = CANCEL_DISABLE;
        pthread_setcancelstate(state, &mut state);
        fprintf(stderr, format.as_ptr(), arena + huge, arena - free + huge);
        pthread_setcancelstate(state, &mut state);
    }

    fn malloc_info(options: c_int, stream: *mut c_void) -> c_int {
        if options != 0 {
            return EINVAL;
        }
        let Usage { arena, free, huge: [count, huge] } = Usage::now();
        let format = c"<malloc version=\"1\">\n<total type=\"rest\" count=\"0\" size=\"%zu\"/>\n\
            <total type=\"mmap\" count=\"%zu\" size=\"%zu\"/>\n<system type=\"current\" size=\"%zu\"/>\n</malloc>\n";
        fprintf(stream, format.as_ptr(), free, count, huge, arena);
        0
    }
}

/// Before version 2.34, glibc's own functions call these. Each is given one more argument, which it can ignore.
#[allow(non_upper_case_globals)]
pub mod hooks {
    #[cfg_attr(guest, unsafe(no_mangle))]
    pub static mut __malloc_hook: unsafe extern "C" fn() = super::malloc;
    #[cfg_attr(guest, unsafe(no_mangle))]
    pub static mut __free_hook: unsafe extern "C" fn(usize) = super::free;
    #[cfg_attr(guest, unsafe(no_mangle))]
    pub static mut __realloc_hook: unsafe extern "C" fn() = super::realloc;
    #[cfg_attr(guest, unsafe(no_mangle))]
    pub static mut __memalign_hook: unsafe extern "C" fn() = super::memalign;
}

/// `struct mallinfo` and `struct mallinfo2`.
#[repr(C)]
pub struct Info<T>([T; 10]);

#[derive(Default)]
struct Usage {
    /// Bytes in the heaps' pages, other than clean ones, and how many of them are free.
    arena: usize,
    free: usize,
    huge: [usize; 2],
}

impl Usage {
    fn now() -> Usage {
        let mut total = Usage { huge: Huge::totals(), ..Usage::default() };
        for id in HeapId::all_usable() {
            id.heap().with_arena(|arena| {
                let ((used, room), dirty) = (arena.usage(), arena.runs.dirty_pages.get() * PAGE);
                total.arena += used + dirty;
                total.free += room + dirty;
            });
        }
        total
    }

    fn info<T>(self, narrow: fn(usize) -> T) -> Info<T> {
        let Usage { arena, free, huge: [count, huge] } = self;
        Info([arena, 0, 0, count, huge, 0, 0, arena - free, free, 0].map(narrow))
    }
}
