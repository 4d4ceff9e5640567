//! A job that began at a terminal may go on with `/dev/null` in its place. The end of that is not
//! the end of the input, so the job halts when it is read.
//!
//! A child's reads do not pass through us. It gets a terminal at which nobody types, and we watch
//! for a reader there. So the many children that never read their input can run.

use std::io::IsTerminal;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::io::read;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use tessellate_hostfs::{magic_link, start_thread};
use tessellate_linux::Errno;
use tessellate_rollback::Tracker;

use super::resolve::Name;
use super::{Description, Files, Rollback};

const PAUSE: Duration = Duration::from_millis(50);
const REMEDY: &str = "go on with the job at a terminal, or pipe in what it is to read";

impl Files {
    /// The number of the terminal that this stands for, if it does.
    fn mute(&self, file: &Description) -> Option<(i32, &Arc<Tracker>)> {
        let (number, Rollback { host, tracker }) = file.given.zip(self.rollback.as_ref())?;
        host.given.get(number).is_ok_and(|slot| slot.is_mute).then_some((number, tracker))
    }

    /// Before the read, since `nohup`'s `/dev/null` gives an error, which most programs take for the end.
    pub fn will_read_device(&self, file: &Description) -> Result<(), Errno> {
        let Some((number, tracker)) = self.mute(file) else { return Ok(()) };
        Err(tracker.halt(format!(
            "descriptor {number} was a terminal, and the program now reads it: {REMEDY}"
        )))
    }

    /// The number of the given terminal that a name such as `/dev/stdin` leads to. What is opened by
    /// that name follows the descriptor, since the terminal's own name does not outlast it.
    pub fn terminal_behind(&self, name: &Name) -> Option<i32> {
        let (file, number) = (&name.from, name.from.given?);
        let is_terminal = || self.mute(file).is_some() || file.as_fd().is_terminal();
        (name.path == magic_link(file).as_bytes() && is_terminal()).then_some(number)
    }

    /// What a child gets for this descriptor.
    pub fn for_child(&self, file: Arc<Description>) -> Result<Arc<Description>, Errno> {
        file.habit.lock().is_inherited = true;
        let Some((number, tracker)) = self.mute(&file) else { return Ok(file) };
        let mut terminal = self.idle_terminal.lock();
        if let Some(terminal) = &*terminal {
            return Ok(terminal.clone());
        }
        let new = idle_terminal(number, tracker)
            .with_context(|| {
                format!("descriptor {number} was a terminal, and a child can have none")
            })
            .map_err(|error| tracker.halt(format!("{error:#}: {REMEDY}")))?;
        Ok(terminal.insert(new).clone())
    }
}

/// It stays up for as long as the result is kept.
fn idle_terminal(number: i32, tracker: &Arc<Tracker>) -> Result<Arc<Description>> {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let screen = openpt(flags)?;
    unlockpt(&screen)?;
    let terminal = Description::new(ioctl_tiocgptpeer(&screen, flags)?)?;
    let probe = ioctl_tiocgptpeer(&screen, flags)?;
    fcntl_setfl(&screen, OFlags::NONBLOCK)?;
    fcntl_setfl(&probe, OFlags::NONBLOCK)?;
    let (kept, tracker) = (Arc::downgrade(&terminal), Arc::downgrade(tracker));
    start_thread("origin-terminal", move || {
        while kept.strong_count() > 0 {
            if has_reader(&probe) {
                let why = format!(
                    "descriptor {number} was a terminal, and a child now reads it: {REMEDY}, with \
                     --rerun-children if that is safe"
                );
                tracker.upgrade().map(|tracker| tracker.halt(why));
            }
            while read(&screen, &mut [0; 4096]).is_ok_and(|count| count > 0) {}
            sleep(PAUSE);
        }
    });
    Ok(terminal)
}

/// A terminal has one reader at a time, and turns away another even if that asks for nothing.
fn has_reader(terminal: &OwnedFd) -> bool {
    read(terminal, &mut [0_u8; 0]) == Err(rustix::io::Errno::AGAIN)
}
