//! Addresses above [`WINDOW`] that an adopted process was already using.
//!
//! Linux puts programs, libraries and stacks up there at random, a worker's own among them. So a
//! worker that finds itself in the way starts again, until it is somewhere else.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::OnceLock;
use std::{env, io};

use tessellate_types::{Addr, Span, WINDOW};

use super::reservation::Reservation;

/// Each takes a millisecond or two. Half of them fail if the process fills half of the usual range.
const MOST_STARTS: u32 = 200;
/// In the environment, which a new start keeps, and so does the process that runs a forked child.
const SPANS: &str = "TESSELLATE_INHERITED_SPANS";
const STARTS: &str = "TESSELLATE_WORKER_STARTS";

static RESERVED: OnceLock<Vec<Reservation>> = OnceLock::new();

/// For the command that starts a worker.
pub fn pass_on_inherited(worker: &mut Command, spans: &[Span]) {
    let bounds = spans.iter().flat_map(|span| [span.start, span.end]);
    worker.env(SPANS, String::from_iter(bounds.map(|addr| format!("{} ", addr.0))));
}

/// Call it before this process has done anything that it could not do twice.
pub fn reserve_inherited() -> io::Result<()> {
    let text = env::var(SPANS).unwrap_or_default();
    let bounds = text.split_whitespace().map(str::parse).collect::<Result<Vec<u64>, _>>();
    let bounds = bounds.map_err(io::Error::other)?;
    let reserve = |&[start, end]: &[u64; 2]| Reservation::new(Some(Addr(start)), end - start);
    let starts = env::var(STARTS).ok().and_then(|it| it.parse().ok()).unwrap_or(1_u32);
    match bounds.as_chunks().0.iter().map(reserve).collect() {
        Ok(reserved) => RESERVED.set(reserved).or(Err(io::ErrorKind::AlreadyExists.into())),
        Err(error) if error.raw_os_error() != Some(libc::EEXIST) => Err(error),
        Err(_) if starts >= MOST_STARTS => Err(io::Error::other(
            "its worker is at the program's addresses: turn kernel.randomize_va_space on",
        )),
        Err(_) => Err(Command::new("/proc/self/exe")
            .arg0("tessellate")
            .args(env::args_os().skip(1))
            .env(STARTS, (starts + 1).to_string())
            .exec()),
    }
}

pub(super) fn reservations() -> &'static [Reservation] {
    RESERVED.get().map_or(&[], Vec::as_slice)
}

pub fn has_inherited() -> bool {
    !reservations().is_empty()
}

/// The guest's addresses around `addr`, or else [`WINDOW`].
pub fn guest_span_at(addr: Addr) -> Span {
    reservations().iter().map(Reservation::span).find(|span| span.contains(addr)).unwrap_or(WINDOW)
}

pub fn is_guests(addr: Addr) -> bool {
    guest_span_at(addr).contains(addr)
}
