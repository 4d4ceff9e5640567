//! Preload this into a position-independent program, to patch checks into a seventh of its accesses.
//! Compare it with `TESSELLATE_TRANSLATE=seventh`. No page is split in either.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::{mem, slice};

use tessellate_translate::{Layout, Slots, prototype};

type Start = extern "C" fn(*mut c_void) -> *mut c_void;

#[used]
#[unsafe(link_section = ".init_array")]
static AT_START: extern "C" fn() = at_start;

extern "C" fn at_start() {
    give_thread_slots();
    // SAFETY: the callback has the right signature.
    unsafe { libc::dl_iterate_phdr(Some(patch_program), std::ptr::null_mut()) };
}

unsafe extern "C" fn patch_program(
    info: *mut libc::dl_phdr_info,
    _: usize,
    _: *mut c_void,
) -> c_int {
    const ROOM: u64 = 64 << 20;
    let everything = libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: the first object is the program, none of which has run. The mappings replace nothing.
    unsafe {
        let (base, segments) = (
            (*info).dlpi_addr,
            slice::from_raw_parts((*info).dlpi_phdr, (*info).dlpi_phnum.into()),
        );
        let text = segments.iter().find(|it| it.p_flags & libc::PF_X != 0).expect("it has code");
        let (start, len) = (base + text.p_vaddr, text.p_memsz as usize);
        let near = flags | libc::MAP_FIXED_NOREPLACE;
        let code = libc::mmap((base - ROOM) as _, ROOM as usize, everything, near, -1, 0);
        let index = libc::mmap(0 as _, 8 << 32, libc::PROT_READ, flags, -1, 0) as u64;
        assert_eq!(libc::mprotect(start as _, len, everything), 0);
        let layout = Layout { code: code as u64, index, readable: 1 << 16, writable: 2 << 16 };
        let (bytes, census) =
            prototype::patch(slice::from_raw_parts_mut(start as _, len), start, layout);
        code.cast::<u8>().copy_from(bytes.as_ptr(), bytes.len());
        eprintln!("{census:?}");
    }
    1
}

fn give_thread_slots() {
    // SAFETY: slots are valid as zeroes, and the program makes no use of GS.
    unsafe {
        let slots: *mut Slots = Box::into_raw(Box::new(mem::zeroed()));
        (*slots).fs_base = libc::pthread_self().into();
        std::arch::asm!("wrgsbase {}", in(reg) slots);
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_create(
    id: *mut c_void,
    attributes: *mut c_void,
    start: Start,
    argument: *mut c_void,
) -> c_int {
    extern "C" fn begin(pair: *mut c_void) -> *mut c_void {
        give_thread_slots();
        // SAFETY: it was boxed below.
        let (start, argument) = unsafe { *Box::from_raw(pair.cast::<(Start, *mut c_void)>()) };
        start(argument)
    }
    type Create = extern "C" fn(*mut c_void, *mut c_void, Start, *mut c_void) -> c_int;
    // SAFETY: that is glibc's signature.
    let create: Create =
        unsafe { mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"pthread_create".as_ptr())) };
    create(id, attributes, begin, Box::into_raw(Box::new((start, argument))).cast())
}
