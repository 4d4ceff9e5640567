//! glibc's functions, under all of their names. They are exported only from the guest's library.

#![allow(clippy::missing_safety_doc, reason = "the C standard and glibc's manual are the contract")]

use core::ffi::{c_char, c_int, c_void};

use crate::blocks::{self, NATURAL_ALIGNMENT};
use crate::huge::Huge;
use crate::layout::HeapId;
use crate::{PAGE, system};

const ENOMEM: c_int = 12;
const EINVAL: c_int = 22;

unsafe extern "C" {
    safe fn __errno_location() -> *mut c_int;
    fn fprintf(stream: *mut c_void, format: *const c_char, ...) -> c_int;
    static stderr: *mut c_void;
}

#[cold]
fn refuse(errno: c_int) -> usize {
    // SAFETY: it is this thread's own variable.
    unsafe { *__errno_location() = errno };
    0
}

/// Defines a function once for each of its names. A pointer to a block is written as `usize`.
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

#[inline(never)]
fn allocate(size: usize, alignment: usize) -> usize {
    blocks::allocate(size, alignment).map_or_else(|| refuse(ENOMEM), |block| block.addr)
}

export! {
    fn malloc | __libc_malloc (size: usize) -> usize {
        blocks::take_cached(size).unwrap_or_else(|| allocate(size, NATURAL_ALIGNMENT))
    }

    fn free | __libc_free | cfree | free_sized | free_aligned_sized (block: usize) -> () {
        blocks::free(block)
    }

    fn calloc | __libc_calloc (count: usize, size: usize) -> usize {
        let size = count.saturating_mul(size);
        let cached = blocks::take_cached(size).map(|addr| blocks::Block { addr, dirty_bytes: usize::MAX });
        let Some(block) = cached.or_else(|| blocks::allocate(size, NATURAL_ALIGNMENT)) else {
            return refuse(ENOMEM);
        };
        system::clear(block.addr, block.dirty_bytes.min(crate::classes::with_slack(size)));
        block.addr
    }

    fn realloc | __libc_realloc (block: usize, size: usize) -> usize {
        match (block, size) {
            (0, _) => malloc(size),
            (_, 0) => {
                blocks::free(block);
                0
            }
            _ => blocks::resize(block, size).unwrap_or_else(|| refuse(ENOMEM)),
        }
    }

    /// glibc rounds an odd alignment up.
    fn memalign | __libc_memalign | aligned_alloc (alignment: usize, size: usize) -> usize {
        alignment.checked_next_power_of_two().map_or_else(|| refuse(EINVAL), |it| allocate(size, it))
    }

    fn posix_memalign(to: *mut usize, alignment: usize, size: usize) -> c_int {
        if !alignment.is_power_of_two() || alignment < size_of::<usize>() {
            return EINVAL;
        }
        blocks::allocate(size, alignment).map(|block| *to = block.addr).map_or(ENOMEM, |()| 0)
    }

    /// A block that starts at a page is whole pages.
    fn valloc | __libc_valloc | pvalloc | __libc_pvalloc (size: usize) -> usize {
        allocate(size, PAGE)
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
        fprintf(stderr, format.as_ptr(), arena + huge, arena - free + huge);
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
    pub static mut __malloc_hook: unsafe extern "C" fn(usize) -> usize = super::malloc;
    #[cfg_attr(guest, unsafe(no_mangle))]
    pub static mut __free_hook: unsafe extern "C" fn(usize) = super::free;
    #[cfg_attr(guest, unsafe(no_mangle))]
    pub static mut __realloc_hook: unsafe extern "C" fn(usize, usize) -> usize = super::realloc;
    #[cfg_attr(guest, unsafe(no_mangle))]
    pub static mut __memalign_hook: unsafe extern "C" fn(usize, usize) -> usize = super::memalign;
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
