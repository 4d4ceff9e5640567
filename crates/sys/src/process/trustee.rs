//! Memory that outlives its worker, for the next worker of the same job to copy from.
//!
//! A *trustee* is a process that shares the worker's memory and nothing else: no thread, and no descriptor but
//! its socket. The worker can be killed as ever, and the pages stay. The trustee says where a list of them is,
//! frees the spans that it is told to, and ends when its socket is closed.

use std::arch::asm;
use std::ffi::c_void;
use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::time::Duration;
use std::{io, mem, ptr};

use parking_lot::Mutex;
use rustix::io::retry_on_intr;
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{RecvFlags, SendFlags, Shutdown, recv, send, shutdown};
use rustix::process::Pid;
use tessellate_types::{Addr, Extent, PAGE_SIZE, PageSet, Span};

use crate::checked;

const STACK_WORDS: usize = 4096;
/// Freeing the memory of a whole node takes seconds.
const PATIENCE: Duration = Duration::from_secs(8);

/// This worker's end of the socket for a trustee of its own, and its predecessor's trustee.
static SOCKETS: Mutex<(Option<OwnedFd>, Option<OwnedFd>)> = Mutex::new((None, None));

/// The trustee's pid, the address and length of its list, and how many bytes that names.
type Greeting = [u64; 4];
type Listed = (Extent, PageSet);

struct Orders {
    socket: u64,
    greeting: Greeting,
}

/// For a worker's first moments.
pub fn set_sockets(own: Option<OwnedFd>, predecessors: Option<OwnedFd>) {
    *SOCKETS.lock() = (own, predecessors);
}

/// For a worker that is about to be killed. It does nothing the second time.
pub fn leave(pages: &[Listed]) -> io::Result<()> {
    let Some(socket) = SOCKETS.lock().0.take() else { return Ok(()) };
    let list = Vec::from_iter(pages.iter().map(|(extent, pages)| [extent.0, pages.0])).leak();
    let bytes = pages.iter().map(|it| u64::from(it.1.count()) * PAGE_SIZE).sum();
    let greeting = [0, list.as_ptr() as u64, list.len() as u64, bytes];
    let orders = Box::into_raw(Box::new(Orders { socket: socket.as_raw_fd() as u64, greeting }));
    mem::forget(socket);
    let stack = vec![0_u128; STACK_WORDS].leak().as_mut_ptr_range().end;
    // Its parent is ours, which reaps it.
    let flags = libc::CLONE_VM | libc::CLONE_FILES | libc::CLONE_PARENT | libc::SIGCHLD;
    // SAFETY: the child touches only its stack and its orders, which are never freed, and no thread's
    // own storage. It is born with all signals blocked, so no handler runs in it.
    unsafe {
        let (mut all, mut before) = (mem::zeroed(), mem::zeroed());
        libc::sigfillset(&mut all);
        libc::pthread_sigmask(libc::SIG_SETMASK, &all, &mut before);
        let started = checked(libc::clone(keep, stack.cast(), flags, orders.cast()));
        libc::pthread_sigmask(libc::SIG_SETMASK, &before, ptr::null_mut());
        started.map(drop)
    }
}

extern "C" fn keep(orders: *mut c_void) -> i32 {
    // SAFETY: the orders are ours alone, and each pointer is to a live array of that size. Only the reader
    // of the greeting names spans, and it is started once the worker has been killed.
    unsafe {
        let Orders { socket, mut greeting } = orders.cast::<Orders>().read();
        let unshare = libc::CLOSE_RANGE_UNSHARE.into();
        if call(libc::SYS_close_range, [socket + 1, u32::MAX.into(), unshare]) < 0
            || call(libc::SYS_close_range, [0, socket.wrapping_sub(1), 0]) < 0
        {
            return 1;
        }
        // Yama would keep the next worker out, which is our parent's child too.
        let parent = call(libc::SYS_getppid, [0; 3]) as u64;
        call(libc::SYS_prctl, [libc::PR_SET_PTRACER as u64, parent, 0]);
        greeting[0] = call(libc::SYS_getpid, [0; 3]) as u64;
        call(libc::SYS_write, [socket, greeting.as_ptr() as u64, size_of::<Greeting>() as u64]);
        let mut span = [0_u64; 2];
        while call(libc::SYS_read, [socket, span.as_mut_ptr() as u64, 16]) == 16 {
            call(libc::SYS_madvise, [span[0], span[1], libc::MADV_DONTNEED as u64]);
        }
        0
    }
}

/// The C library would set the `errno` of the thread that started us.
///
/// # Safety
/// As for the call itself.
unsafe fn call(number: i64, [first, second, third]: [u64; 3]) -> i64 {
    let result;
    // SAFETY: our caller has promised.
    unsafe {
        asm!("syscall", inlateout("rax") number => result, in("rdi") first, in("rsi") second, in("rdx") third,
            in("r10") 0, in("r8") 0, lateout("rcx") _, lateout("r11") _, options(nostack));
    }
    result
}

/// The pid of the trustee at the other end once it has greeted, and whether it lists any page. `None` if
/// there will be none, or it is late.
pub fn await_pid(socket: &OwnedFd, patience: Option<Duration>) -> Option<(Pid, bool)> {
    let [pid, _, _, bytes] = await_greeting(socket, patience)?;
    Some((Pid::from_raw(pid as i32)?, bytes > 0))
}

/// It is left for the next to read.
fn await_greeting(socket: &OwnedFd, patience: Option<Duration>) -> Option<Greeting> {
    let mut bytes = [[0; 8]; 4];
    set_socket_timeout(socket, Timeout::Recv, patience).ok()?;
    let (_, len) =
        retry_on_intr(|| recv(socket, bytes.as_flattened_mut(), RecvFlags::PEEK)).ok()?;
    (len == size_of::<Greeting>()).then(|| bytes.map(u64::from_ne_bytes))
}

/// How much memory the predecessor's trustee has, until it is [taken](Trustee::take). That may be far more
/// than it lists, as when a checkpoint's copies were waiting for a disk.
pub fn kept_bytes() -> u64 {
    let greeting = SOCKETS.lock().1.as_ref().and_then(|it| await_greeting(it, Some(PATIENCE)));
    let Some([pid, _, _, listed]) = greeting else { return 0 };
    let resident = super::status(pid).ok().and_then(|it| it.rssanon);
    listed.max(resident.unwrap_or(0) << 10)
}

/// The predecessor's. It ends when this is dropped. What it has is only a hint: the bytes may be of any moment.
pub struct Trustee {
    socket: OwnedFd,
    greeting: Greeting,
    /// Reads pages whatever their protection, but slowly.
    memory: Option<File>,
}

impl Trustee {
    pub fn take() -> Option<Trustee> {
        let socket = SOCKETS.lock().1.take()?;
        let greeting = await_greeting(&socket, Some(PATIENCE))?;
        set_socket_timeout(&socket, Timeout::Send, Some(PATIENCE)).ok()?;
        let memory = File::open(format!("/proc/{}/mem", greeting[0])).ok();
        Some(Trustee { socket, greeting, memory })
    }

    pub fn bytes(&self) -> u64 {
        self.greeting[3]
    }

    /// It is empty if the host does not let us read them.
    pub fn pages(&self) -> Vec<Listed> {
        let mut list = vec![[[0; 8]; 2]; self.greeting[2] as usize];
        if !self.read(Addr(self.greeting[1]), list.as_flattened_mut().as_flattened_mut()) {
            list.clear();
        }
        let listed = list.into_iter().map(|it| it.map(u64::from_ne_bytes));
        listed.map(|[extent, pages]| (Extent(extent), PageSet(pages))).collect()
    }

    /// Says whether it could.
    pub fn read(&self, from: Addr, into: &mut [u8]) -> bool {
        let ours = libc::iovec { iov_base: into.as_mut_ptr().cast(), iov_len: into.len() };
        let theirs = libc::iovec { iov_base: from.0 as *mut _, iov_len: into.len() };
        // SAFETY: it writes only to `into`.
        let len =
            unsafe { libc::process_vm_readv(self.greeting[0] as i32, &ours, 1, &theirs, 1, 0) };
        len == into.len() as isize
            || self.memory.as_ref().is_some_and(|it| it.read_exact_at(into, from.0).is_ok())
    }

    /// It waits only while the trustee is some hundreds of spans behind.
    pub fn free(&self, span: Span) {
        let bytes = [span.start.0, span.len()].map(u64::to_ne_bytes);
        let _ = retry_on_intr(|| send(&self.socket, bytes.as_flattened(), SendFlags::NOSIGNAL));
    }

    /// Returns once the memory of `span` is back, even if a thread of the worker is stuck on a disk.
    pub fn end(self, span: Span) {
        self.free(span);
        let _ = shutdown(&self.socket, Shutdown::Write);
        while retry_on_intr(|| recv(self.socket.as_fd(), &mut [0; 1], RecvFlags::empty()))
            .is_ok_and(|it| it.0 > 0)
        {}
    }
}
