//! Commands to Slurm's controller, which may be away for a while, as for a restart.

use std::process::{Command, Stdio};
use std::sync::Once;
use std::thread;
use std::time::{Duration, Instant};

/// For what is asked only once, and decides whether the job goes on.
pub const LONG: Duration = Duration::from_secs(3600);
const PAUSE: Duration = Duration::from_secs(2);
/// Slurm's words for a call that the controller has not answered.
const NO_ANSWER: [&str; 5] = [
    "Unable to contact slurm controller",
    "Socket timed out",
    "Zero Bytes were transmitted",
    "Communication connection failure",
    "standby mode",
];

/// What it prints, if it succeeds. Silence is no refusal, so that is asked again for as long as `patience`.
pub fn ask(command: &mut Command, patience: Duration) -> Option<Vec<u8>> {
    static TOLD: Once = Once::new();
    let began = Instant::now();
    loop {
        let said = command.stdin(Stdio::null()).output().ok()?;
        let complaint = String::from_utf8_lossy(&said.stderr);
        if said.status.success() {
            return Some(said.stdout);
        } else if began.elapsed() >= patience || !NO_ANSWER.iter().any(|it| complaint.contains(it))
        {
            return None;
        }
        TOLD.call_once(|| {
            crate::guard::say("waiting for Slurm's controller, which does not answer")
        });
        thread::sleep(PAUSE);
    }
}
