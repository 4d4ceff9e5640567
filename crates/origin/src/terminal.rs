//! Shares the launcher's terminal between the guest and a progress line.
//!
//! The line is taken away before anything else is written, and drawn only where a line begins. The
//! cursor is left at its start, so a stranger that writes to the terminal writes over it.

use std::io::stderr;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use rustix::process::Pid;
use rustix::termios::{isatty, tcgetpgrp, tcgetwinsize};

use crate::process::process_group;

const ERASE_REST: &str = "\x1b[K";

struct Screen {
    is_shown: bool,
    is_mid_line: bool,
    writers: usize,
    is_retired: bool,
}

static SCREEN: Mutex<Screen> =
    Mutex::new(Screen { is_shown: false, is_mid_line: false, writers: 0, is_retired: false });

/// Whether the guest has left a line of its standard error unfinished, on a terminal or not.
static IS_LINE_OPEN: AtomicBool = AtomicBool::new(false);

pub(crate) fn on_stderr(bytes: &[u8]) {
    bytes.last().inspect(|&&last| IS_LINE_OPEN.store(last != b'\n', Relaxed));
}

/// What a message of ours must begin with, so that people and scripts find it on a line of its own.
pub fn take_line_break() -> &'static str {
    if IS_LINE_OPEN.swap(false, Relaxed) { "\n" } else { "" }
}

/// Does nothing unless standard error is a terminal that has us in its foreground. `line` is told
/// how long it may be.
pub fn show(line: impl FnOnce(usize) -> String) {
    let is_dumb = std::env::var_os("TERM").is_some_and(|it| it == "dumb");
    let is_ours = |group: Pid| group.as_raw_pid() == process_group().0;
    if is_dumb || !tcgetpgrp(stderr()).is_ok_and(is_ours) {
        return;
    }
    let columns = tcgetwinsize(stderr()).map(|it| it.ws_col).ok().filter(|&it| it > 0);
    let text = line(usize::from(columns.unwrap_or(80)) - 1);
    let mut screen = SCREEN.lock();
    if !screen.is_retired && !screen.is_mid_line && screen.writers == 0 {
        screen.is_shown = true;
        let _ = rustix::io::write(stderr(), format!("\r{text}{ERASE_REST}\r").as_bytes());
    }
}

pub fn clear() {
    SCREEN.lock().clear();
}

/// Clears it for good.
pub fn retire() {
    let mut screen = SCREEN.lock();
    screen.is_retired = true;
    screen.clear();
}

/// `write` is to put `bytes` in `file`, which may be the terminal.
pub fn make_way<T>(file: impl AsFd, bytes: &[u8], write: impl FnOnce() -> T) -> T {
    if bytes.is_empty() || !isatty(file) {
        return write();
    }
    let mut screen = SCREEN.lock();
    screen.clear();
    (screen.writers, screen.is_mid_line) = (screen.writers + 1, !bytes.ends_with(b"\n"));
    drop(screen);
    let result = write();
    SCREEN.lock().writers -= 1;
    result
}

impl Screen {
    fn clear(&mut self) {
        if std::mem::take(&mut self.is_shown) {
            let _ = rustix::io::write(stderr(), ERASE_REST.as_bytes());
        }
    }
}
