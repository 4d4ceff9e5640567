//! Shares the launcher's standard error between the guest, our messages and a progress line.
//!
//! The line is taken away before anything else is written, and drawn only where a line begins. The
//! cursor is left at its start, so a stranger that writes to the terminal writes over it.

use std::io::{self, IoSlice, Write, stderr};
use std::os::fd::AsFd;
use std::sync::LazyLock;

use parking_lot::Mutex;
use rustix::fs::{SeekFrom, fstat, seek};
use rustix::io::{ReadWriteFlags, pwritev2};
use rustix::process::Pid;
use rustix::termios::{isatty, tcgetpgrp, tcgetwinsize};
use tessellate_sys::process::Stat;

use crate::floor::Floor;
use crate::{Inode, inode_of};

pub const SIGNATURE: &str = "tessellate: ";
const ERASE_REST: &str = "\x1b[K";

struct Screen {
    is_shown: bool,
    is_mid_line: bool,
    writers: usize,
    is_retired: bool,
}

static SCREEN: Mutex<Screen> =
    Mutex::new(Screen { is_shown: false, is_mid_line: false, writers: 0, is_retired: false });

/// While a write of held output is under way there, which lasts as long as its reader likes.
static DEFERRED: Mutex<Option<Vec<String>>> = Mutex::new(None);

/// What standard error leads to, and whether that is a terminal.
static OURS: LazyLock<(Option<Inode>, bool)> =
    LazyLock::new(|| (inode_of(stderr()), isatty(stderr())));

/// Writes a message of ours, on a line of its own, where people and scripts will find it.
pub fn tell(message: &str) {
    if DEFERRED.lock().as_mut().map(|all| all.push(message.into())).is_some() {
        return;
    }
    let _floor = Floor::wait_briefly();
    let start = if SCREEN.lock().is_mid_line { "\n" } else { "" };
    let line = format!("{start}{SIGNATURE}{message}\n").into_bytes();
    let _ = make_way(stderr(), OURS.0, &line, || write_over_nothing(&line));
}

/// From now on [`tell`] only notes its messages.
pub fn defer_messages() {
    DEFERRED.lock().get_or_insert_default();
}

pub fn tell_deferred() {
    let messages = DEFERRED.lock().take();
    messages.iter().flatten().for_each(|it| tell(it));
}

/// Whether [`tell`] may have written all of these bytes.
pub fn are_messages(bytes: &[u8]) -> bool {
    let mut lines = bytes.strip_prefix(b"\n").unwrap_or(bytes).split_inclusive(|&it| it == b'\n');
    lines.all(|line| line.starts_with(SIGNATURE.as_bytes()))
}

/// Standard error may be the program's output too, and a successor may have gone on with that.
fn write_over_nothing(line: &[u8]) -> io::Result<()> {
    let len = fstat(stderr())?.st_size as u64;
    if seek(stderr(), SeekFrom::Current(0)).is_ok_and(|offset| offset < len)
        && pwritev2(stderr(), &[IoSlice::new(line)], 0, ReadWriteFlags::APPEND).is_ok()
    {
        return Ok(());
    }
    stderr().write_all(line)
}

/// Does nothing unless standard error is a terminal that has us in its foreground. `line` is told
/// how long it may be.
pub fn show(line: impl FnOnce(usize) -> String) {
    let is_dumb = std::env::var_os("TERM").is_some_and(|it| it == "dumb");
    // It is zero if it is outside our pid namespace, which `rustix` cannot represent.
    let own_group = || Stat::of("self").map_or(0, |it| it.relatives()[1]);
    let is_ours = |group: Pid| group.as_raw_pid() == own_group();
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

/// Whether it surely leads where standard error does. Only our session's terminal has a second name, `/dev/tty`.
pub fn is_shared(file: impl AsFd, inode: Option<Inode>) -> bool {
    inode == OURS.0 || OURS.1 && tcgetpgrp(file).is_ok_and(|it| tcgetpgrp(stderr()) == Ok(it))
}

/// `write` is to put `bytes` in `file`, which may lead where standard error does.
pub fn make_way<T>(
    file: impl AsFd,
    inode: Option<Inode>,
    bytes: &[u8],
    write: impl FnOnce() -> T,
) -> T {
    // One terminal has several inodes, such as `/dev/tty`.
    let is_ours = || inode == OURS.0 || (OURS.1 && isatty(file));
    if bytes.is_empty() || !is_ours() {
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
