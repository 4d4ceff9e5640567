//! A userfaultfd that nobody reads: its faults are raised as `SIGBUS` in the thread that made them.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use linux_raw_sys::general as abi;
use linux_raw_sys::ioctl::{UFFDIO_API, UFFDIO_COPY, UFFDIO_REGISTER, UFFDIO_WRITEPROTECT};
use tessellate_types::{Addr, PAGE_SIZE, Span};

use crate::checked;

const API_VERSION: u64 = 0xaa;
const REGISTER_MISSING_AND_PROTECTED: u64 = 0b11;
const COPY_PROTECTED: u64 = 1 << 1;
/// `_IOWR(0xaa, 5, struct uffdio_move)`, which our bindings lack.
const UFFDIO_MOVE: u32 = 0xc028_aa05;
const PROTECT: u64 = 1 << 0;

/// Its requests reach only the memory that was registered with it.
pub struct Userfault(OwnedFd);

impl Userfault {
    /// # Safety
    /// No Rust object may live in `spans` for as long as the result exists.
    pub unsafe fn register(mut spans: impl Iterator<Item = Span>) -> Result<Userfault, String> {
        // SAFETY: the call takes only flags.
        let open = |flags: i32| checked(unsafe { libc::syscall(libc::SYS_userfaultfd, flags) });
        let opened = match open(libc::O_CLOEXEC | abi::UFFD_USER_MODE_ONLY as i32) {
            // Before Linux 5.11 there is no such flag. The kernel's own accesses fail all the same.
            Err(error) if error.raw_os_error() == Some(libc::EINVAL) => open(libc::O_CLOEXEC),
            opened => opened,
        };
        let fd = opened.map_err(|error| {
            format!(
                "userfaultfd is not available ({error}): give a container the seccomp profile in \
                 examples/containers/seccomp.json, and before Linux 5.11 have \
                 vm.unprivileged_userfaultfd set to 1"
            )
        })?;
        // SAFETY: the descriptor is new, so nothing else owns it.
        let userfault = Userfault(unsafe { OwnedFd::from_raw_fd(fd as i32) });

        let features = (abi::UFFD_FEATURE_SIGBUS | abi::UFFD_FEATURE_PAGEFAULT_FLAG_WP).into();
        let mut api = abi::uffdio_api { api: API_VERSION, features, ioctls: 0 };
        // SAFETY: our caller has promised the same.
        let register = |span| unsafe { userfault.watch(span) };
        userfault
            .request(UFFDIO_API, &mut api)
            .and_then(|()| spans.try_for_each(register))
            .map_err(|error| format!("this kernel's userfaultfd cannot write-protect: {error}"))?;
        Ok(userfault)
    }

    /// # Safety
    /// As for [`Userfault::register`].
    pub unsafe fn watch(&self, span: Span) -> io::Result<()> {
        let (range, mode) = (range(span), REGISTER_MISSING_AND_PROTECTED);
        self.request(UFFDIO_REGISTER, &mut abi::uffdio_register { range, mode, ioctls: 0 })
    }

    pub fn copy(&self, to: Addr, bytes: &[u8], writable: bool) -> io::Result<()> {
        let mode = if writable { 0 } else { COPY_PROTECTED };
        in_pieces(Span::at(to, bytes.len() as u64), |piece| {
            let src = bytes[(piece.start - to) as usize..].as_ptr() as u64;
            let mut copy =
                abi::uffdio_copy { dst: piece.start.0, src, len: piece.len(), mode, copy: 0 };
            match self.request(UFFDIO_COPY, &mut copy) {
                Err(error) if copy.copy <= 0 => Err(error),
                _ => Ok(copy.copy as u64),
            }
        })
    }

    /// Moves frames to absent pages. It may fail half done.
    ///
    /// # Safety
    /// No Rust object may live in them.
    pub unsafe fn take_from(&self, from: Addr, to: Span) -> io::Result<()> {
        let (src, dst, len) = (from.0, to.start.0, to.len());
        self.request(UFFDIO_MOVE, &mut abi::uffdio_move { dst, src, len, mode: 0, move_: 0 })
    }

    pub fn set_protected(&self, span: Span, protected: bool) -> io::Result<()> {
        let mode = if protected { PROTECT } else { 0 };
        in_pieces(span, |piece| {
            let mut change = abi::uffdio_writeprotect { range: range(piece), mode };
            self.request(UFFDIO_WRITEPROTECT, &mut change).map(|()| piece.len())
        })
    }

    fn request<T>(&self, request: u32, argument: &mut T) -> io::Result<()> {
        // SAFETY: each caller in this file passes the structure that its request is defined with.
        checked(unsafe { libc::ioctl(self.0.as_raw_fd(), request as _, argument as *mut T) })?;
        Ok(())
    }
}

fn range(span: Span) -> abi::uffdio_range {
    abi::uffdio_range { start: span.start.0, len: span.len() }
}

/// Repeats `apply`, which returns how many bytes it did, until it has done all of `span`.
///
/// The kernel refuses with `ENOENT` a request that crosses a change of protection. We do not know
/// where those are, and it seldom happens, so we find them by halving.
fn in_pieces(mut span: Span, mut apply: impl FnMut(Span) -> io::Result<u64>) -> io::Result<()> {
    let mut len = span.len();
    while !span.is_empty() {
        match apply(Span::at(span.start, len)) {
            Ok(done) => {
                span.start = span.start + done;
                len = span.len();
            }
            Err(error) => match error.raw_os_error() {
                Some(libc::ENOENT) if len > PAGE_SIZE => len = len / PAGE_SIZE / 2 * PAGE_SIZE,
                Some(libc::EAGAIN | libc::EINTR) => {}
                _ => return Err(error),
            },
        }
    }
    Ok(())
}
