//! The thread that others see when they look at this process, and that does none of its work.
//!
//! The program has the launcher's pid. So `/proc/PID/fd`, which shows the first thread's descriptors,
//! must not lead its children to the launcher's files. The launcher finds its own in `/proc/thread-self`.

use std::convert::Infallible;
use std::ffi::OsString;
use std::sync::{OnceLock, mpsc};
use std::{fs, io, process, thread};

use crate::checked;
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
    thread::Builder::new().stack_size(STACK_BYTES).spawn(|| {
        let _ = own_number().map(|number| SUCCESSOR.set(number));
        process::exit(work().into())
    })?;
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

/// The name in `/proc/PID/task` of a thread that has our descriptors for as long as the process lasts.
pub fn holder_of_descriptors() -> io::Result<OsString> {
    SUCCESSOR.get().cloned().map_or_else(|| Ok(fs::read_link("/proc/self")?.into()), Ok)
}

/// As `/proc` has it, which may be of another PID namespace than ours.
fn own_number() -> io::Result<OsString> {
    let task = fs::read_link("/proc/thread-self")?;
    Ok(task.file_name().ok_or(io::ErrorKind::NotFound)?.into())
}
