//! Which heap a thread has, from its first call until it exits.

use core::arch::{asm, global_asm};
use core::cell::Cell;
use core::ffi::c_int;
use core::mem::transmute;
use core::sync::atomic::AtomicUsize;
use core::sync::atomic::Ordering::{AcqRel, Acquire};

use crate::heap::Heap;
use crate::layout::{self, HeapId, OwnPage};
use crate::system;

/// glibc frees a little in a thread after its destructors have run. A heap that was taken only for
/// that would never be returned, so none is taken once [`end`] has run. It cannot run in a thread
/// that has made no call by then, so a thread's first frees take none either.
const FREES_WITHOUT_HEAP: u8 = 32;

#[repr(C)]
struct Local {
    /// The heap, unless there is something to do first. The runtime clears it: see [`crate::PR_WATCH_THREAD`].
    ready: Cell<Option<&'static Heap>>,
    heap: Cell<Option<&'static Heap>>,
    only_borrows: Cell<bool>,
    frees: Cell<u8>,
}

// Stable Rust has thread-local variables only with `std`, and the general model may call `malloc`.
global_asm!(
    ".pushsection .tbss.tessellate_allocator_local, \"awT\", @nobits",
    ".globl tessellate_allocator_local",
    ".hidden tessellate_allocator_local",
    ".balign 8",
    "tessellate_allocator_local: .zero {size}",
    ".popsection",
    size = const size_of::<Local>(),
);

#[inline]
fn local() -> &'static Local {
    let local: *const Local;
    // SAFETY: it starts as zeroes, and it outlives every call by this thread, to which it is confined.
    unsafe {
        asm!("mov {0}, [rip + tessellate_allocator_local@gottpoff]", "add {0}, fs:0", out(reg) local,
            options(nostack, pure, nomem));
        &*local
    }
}

/// How a thread may use a heap.
#[derive(Clone, Copy)]
pub enum Access {
    Own(&'static Heap),
    /// Only its arena: the thread is exiting, or no heap was left.
    Borrowed(&'static Heap),
}

impl Access {
    pub fn heap(self) -> &'static Heap {
        let (Access::Own(heap) | Access::Borrowed(heap)) = self;
        heap
    }
}

#[inline]
pub fn ready_heap() -> Option<&'static Heap> {
    local().ready.get()
}

pub fn access() -> Option<Access> {
    let local = local();
    match (local.ready.get(), local.heap.get()) {
        (Some(heap), _) => Some(Access::Own(heap)),
        (None, None) => begin(local),
        (None, Some(heap)) if local.only_borrows.get() => Some(Access::Borrowed(heap)),
        (None, Some(heap)) => {
            // It has made a thread.
            heap.credits.restore();
            local.ready.set(Some(heap));
            Some(Access::Own(heap))
        }
    }
}

/// Where it is now.
pub fn situation() -> system::Situation {
    let local = local();
    let word = if local.only_borrows.get() { 0 } else { local.ready.as_ptr() as usize };
    // SAFETY: it is the word that is watched already, if any is.
    unsafe { system::watch_thread(word) }
}

pub fn heap_for_free() -> Option<&'static Heap> {
    let local = local();
    if local.only_borrows.get() {
        return None;
    }
    if local.heap.get().is_none() && local.frees.get() < FREES_WITHOUT_HEAP {
        if local.frees.replace(local.frees.get() + 1) == 0 {
            call_end_at_exit();
        }
        return None;
    }
    if let Access::Own(heap) = access()? { Some(heap) } else { None }
}

#[cold]
fn begin(local: &'static Local) -> Option<Access> {
    // SAFETY: zero is `None`, and the word lasts as long as the thread.
    let situation = unsafe { system::watch_thread(local.ready.as_ptr() as usize) };
    // A forked child may have none to borrow.
    let borrows = local.only_borrows.get() && HeapId::all_usable().next().is_some();
    let adopted = (!borrows).then(|| Heap::adopt(&situation));
    let Some(heap) = adopted.flatten() else {
        local.heap.set(Some(HeapId::all_usable().last()?.heap()));
        local.only_borrows.set(true);
        return access();
    };
    local.heap.set(Some(heap));
    local.ready.set(Some(heap));
    if heap.id() == HeapId::FIRST || situation.is_one_of_few {
        heap.credits.restore();
    }
    if heap.id() != HeapId::FIRST {
        call_end_at_exit();
    }
    Some(Access::Own(heap))
}

extern "C" fn end(_: usize) {
    let local = local();
    local.ready.set(None);
    if !local.only_borrows.replace(true)
        && let Some(heap) = local.heap.get()
    {
        // SAFETY: null names no word.
        heap.retire(unsafe { system::watch_thread(0) }.node);
    }
}

type KeyCreate = extern "C" fn(&mut u32, extern "C" fn(usize)) -> c_int;
type SetSpecific = extern "C" fn(u32, usize) -> c_int;

/// A program that makes no thread is left all of its keys.
fn call_end_at_exit() {
    static KEY_PLUS_ONE: OwnPage<AtomicUsize> = OwnPage(AtomicUsize::new(0));
    // SAFETY: those are their types. Before glibc 2.34 they are null in a program without threads.
    let (create, set) = unsafe {
        let (create, set): (usize, usize);
        asm!(".weak pthread_key_create, pthread_setspecific",
            "mov {}, [rip + pthread_key_create@gotpcrel]", "mov {}, [rip + pthread_setspecific@gotpcrel]",
            out(reg) create, out(reg) set, options(nostack, pure, nomem));
        (
            transmute::<usize, Option<KeyCreate>>(create),
            transmute::<usize, Option<SetSpecific>>(set),
        )
    };
    let (Some(create), Some(set)) = (create, set) else { return };
    let mut key = 0;
    if KEY_PLUS_ONE.0.load(Acquire) == 0 && create(&mut key, end) == 0 {
        // If two threads race here, one key goes unused.
        let _ = KEY_PLUS_ONE.0.compare_exchange(0, key as usize + 1, AcqRel, Acquire);
    }
    if let Some(key) = KEY_PLUS_ONE.0.load(Acquire).checked_sub(1) {
        set(key as u32, 1);
    }
}

type Handler = Option<extern "C" fn()>;

unsafe extern "C" {
    safe fn __register_atfork(_: Handler, _: Handler, in_child: Handler, library: usize) -> c_int;
}

/// It runs before any other library's constructor, so in a child its handler runs before theirs.
#[cfg_attr(guest, unsafe(link_section = ".init_array"))]
#[cfg_attr(guest, used)]
#[cfg_attr(not(guest), expect(dead_code))]
static CONSTRUCTOR: extern "C" fn() = {
    extern "C" fn in_child() {
        layout::on_fork_in_child();
        let local = local();
        local.ready.set(None);
        local.heap.set(None);
        local.only_borrows.set(false);
    }
    extern "C" fn construct() {
        // Later the program may have taken the addresses for itself.
        layout::base();
        __register_atfork(None, None, Some(in_child), 0);
    }
    construct
};
