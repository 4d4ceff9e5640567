//! Tells how to replay a failure, even one that ends the process.

use std::cell::RefCell;
use std::fmt;

/// A broken promise, as seen from outside the protocol.
#[derive(Debug)]
pub struct Failure {
    pub violation: String,
    /// The arguments that make `tessellate-sim` find it again.
    pub replay: String,
}

const COMMAND: &str = "cargo run --release -p tessellate-sim --";

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "violation: {}\nreplay: {COMMAND} {}", self.violation, self.replay)
    }
}

thread_local! {
    static REPLAY: RefCell<String> = const { RefCell::new(String::new()) };
}

/// Records what this thread is about to check.
pub(crate) fn checking(replay: &str) {
    REPLAY.with_borrow_mut(|current| replay.clone_into(current));
}

/// The protocols' own assertions abort, so there is no catching them.
pub fn explain_panics() {
    std::panic::set_hook(Box::new(|panic| {
        let in_protocol = panic.location().is_some_and(|at| at.file().contains("crates/protocol"));
        let kind = if in_protocol { "assertion" } else { "crash" };
        REPLAY.with_borrow(|replay| eprintln!("{kind}: {panic}\nreplay: {COMMAND} {replay}"));
        std::process::exit(1);
    }));
}
