//! Tells how to replay a failure, even one that ends the process.

use std::cell::RefCell;
use std::fmt;
use std::sync::Once;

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

/// Records what this thread is about to check, for a panic to report.
pub(crate) fn checking(replay: &str) {
    static HOOK: Once = Once::new();
    HOOK.call_once(explain_panics);
    REPLAY.with_borrow_mut(|current| replay.clone_into(current));
}

/// The protocols' own assertions abort, so there is no catching them.
fn explain_panics() {
    let usual = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        usual(panic);
        let file = panic.location().map_or("", |at| at.file());
        if file.contains("crates/protocol") || file.contains("crates/lines") {
            eprintln!("assertion: the protocol stopped itself");
        }
        REPLAY.with_borrow(|replay| eprintln!("was checking: {COMMAND} {replay}"));
    }));
}
