//! A batch script that may act on the status of a piped command, as by requeueing its job.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::Result;
use procfs::process::Process;
use tessellate_sys::trace::{self, Stop};

const WORDS: [&str; 2] = ["pipefail", "PIPESTATUS"];
const MOST_SCRIPT_BYTES: u64 = 1 << 20;

/// Whether that shell's command line or script names a way to see inside a pipeline. It may not use it.
/// `None` if the process has ended.
pub fn may_check_status(shell: i32) -> Option<bool> {
    let words = Process::new(shell).and_then(|it| it.cmdline()).ok().filter(|it| !it.is_empty())?;
    let directory = Path::new("/proc").join(shell.to_string()).join("cwd");
    let name = words.iter().skip(1).find(|it| !it.starts_with('-'));
    let mut text = words.join(" ").into_bytes();
    if let Some(script) = name.map(|it| directory.join(it)).filter(|it| it.is_file()) {
        text.push(b'\n');
        let _ = File::open(script).and_then(|it| it.take(MOST_SCRIPT_BYTES).read_to_end(&mut text));
    }
    let text = String::from_utf8_lossy(&text);
    let mut lines = text.lines().filter(|it| !it.trim_start().starts_with('#'));
    Some(lines.any(|line| WORDS.iter().any(|word| line.contains(word))))
}

/// For one that has been seized: whether it is about to exit with 0. It cannot until this process has.
pub fn is_about_to_succeed() -> Result<bool> {
    while let Some((script, stop)) = trace::next_stop()? {
        // These fail only if it has just been killed.
        let _ = match stop {
            Stop::Ending(status) => return Ok(status.success()),
            Stop::Signalled(signal) => script.resume(signal),
            Stop::Suspended => script.leave_suspended(),
            _ => script.resume(0),
        };
    }
    Ok(false)
}
