//! The thread that others see when they look at this process, and that does none of its work.
//!
//! The program has the launcher's pid. So `/proc/PID/fd`, which shows the first thread's descriptors,
//! must not lead its children to the launcher's files. It shows the program's standard three instead,
//! and its working directory. The launcher finds its own in `/proc/thread-self`.

use std::convert::Infallible;
use std::ffi::OsString;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::{OnceLock, mpsc};
use std::{fs, io, process, thread};

use rustix::fs::{Mode, OFlags};
use rustix::stdio::{stderr, stdin, stdout};

use crate::apart::apart;
use crate::checked;
use crate::descriptor::blank;
use crate::inbox::rare;
use crate::signals::replace_mask;

/// What a first thread usually has.
const STACK_BYTES: usize = 8 << 20;

type Errand = Box<dyn FnOnce() + Send>;

static ERRANDS: OnceLock<mpsc::Sender<Errand>> = OnceLock::new();
static SUCCESSOR: OnceLock<OsString> = OnceLock::new();

/// Has a new thread do `work`, and the process exit with its result. Call it before starting any other.
pub fn retire(work: impl FnOnce() -> u8 + Send + 'static) -> io::Result<Infallible> {
    let (sender, errands) = mpsc::channel::<Errand>();
    ERRANDS.set(sender).expect("it retires once");
    let successor = || {
        let _ = own_number().map(|number| SUCCESSOR.set(number));
        process::exit(work().into())
    };
    apart(|| thread::Builder::new().stack_size(STACK_BYTES).spawn(successor))?;
    // The kernel offers a signal to this thread first, and drops an ignored one unless it is blocked here.
    replace_mask(!rare::ALL);
    loop {
        errands.recv().expect("the sender is never dropped")();
    }
}

/// Returns once the first thread has run `errand`, and so any handler that it had due. If it has not
/// retired, nothing is run. The errand may use no descriptor.
pub fn run(errand: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
    let Some(errands) = ERRANDS.get() else { return Ok(()) };
    let (sender, outcome) = mpsc::channel();
    errands.send(Box::new(move || drop(sender.send(errand())))).expect("it never ends");
    outcome.recv().expect("it never ends")
}

/// Leaves only the standard three in `/proc/PID/fd`, and so in our own `/proc/self/fd` and `/dev/fd`.
pub fn hide_descriptors() -> io::Result<()> {
    run(|| {
        let flags = libc::CLOSE_RANGE_UNSHARE;
        // SAFETY: it closes copies, in a table that only this thread has, which uses none of them.
        checked(unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, flags) }).map(drop)
    })
}

/// Has one of the standard three in `/proc/PID/fd` lead to `file`, or failing that nowhere. It only
/// marks the file, so it keeps no pipe open, and releases no lock when it goes.
pub fn show_descriptor(number: RawFd, file: Option<BorrowedFd>) -> io::Result<()> {
    let link = file.map(link_to).transpose()?;
    hide_descriptors()?;
    run(move || {
        let mark = link.and_then(|link| {
            // Or the mark would for a moment have the number of one that is closed.
            let _gaps = [blank().ok()?, blank().ok()?, blank().ok()?];
            rustix::fs::open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()
        });
        // SAFETY: only this thread has the table, and it uses none of those three.
        unsafe {
            if mark.is_none_or(|mark| libc::dup2(mark.as_raw_fd(), number) < 0) {
                libc::close(number);
            }
        }
        Ok(())
    })
}

/// For when the program and its children have gone. The user may have named `/dev/stdout` to us.
pub fn show_own_descriptors() -> io::Result<()> {
    [stdin(), stdout(), stderr()]
        .into_iter()
        .try_for_each(|it| show_descriptor(it.as_raw_fd(), Some(it)))
}

/// Has `/proc/PID/cwd` lead to `directory`. The other threads stay where they are.
pub fn show_directory(directory: BorrowedFd) -> io::Result<()> {
    let link = link_to(directory)?;
    run(|| std::env::set_current_dir(link))
}

/// A path by which the first thread reaches one of the others' descriptors.
fn link_to(file: BorrowedFd) -> io::Result<String> {
    Ok(format!("/proc/self/task/{}/fd/{}", holder_of_descriptors()?.display(), file.as_raw_fd()))
}

/// The name in `/proc/PID/task` of a thread that has our descriptors for as long as the process lasts.
pub fn holder_of_descriptors() -> io::Result<OsString> {
    SUCCESSOR.get().cloned().map_or_else(|| Ok(fs::read_link("/proc/self")?.into()), Ok)
}

/// As `/proc` has it, which may be of another PID namespace than ours.
fn own_number() -> io::Result<OsString> {
    let task = fs::read_link("/proc/thread-self")?;
    Ok(task.file_name().ok_or(io::ErrorKind::NotFound)?.into())
}
