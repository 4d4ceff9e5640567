//! What a launcher must guard against if it stands in for a lost one, unknown to the user.
//!
//! A path may lead elsewhere on its machine.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Weak;

use tessellate_hostfs::world::{self, Need};
use tessellate_linux::calls::{Change, Fd, FileCall};
use tessellate_rollback::Tracker;
use tessellate_sys::child::{Sighting, Use, kill};

use super::Description;
use super::request::{Outcome, Request, Stop};
use super::resolve::Name;
use crate::OriginState;

pub const GO_HOME: &str = "go on there, or wherever the job's files are, with `tessellate resume`";

/// What the call does with the paths that it names.
pub fn need_of(call: &FileCall) -> Need {
    const WRITING: u32 = (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) as u32;
    match call {
        FileCall::Change(Change::MakeDirectory { .. }) => Need::Make,
        FileCall::Change(_) => Need::Change,
        FileCall::Open { flags, .. } if flags & WRITING != 0 => Need::Change,
        _ => Need::Look,
    }
}

impl Request<'_> {
    pub fn check_world(&self, name: &Name) -> Outcome<()> {
        self.check_path(&name.from, &name.path, self.need)
    }

    pub fn check_listing(&self, fd: Fd) -> Outcome<()> {
        self.check_path(&*self.with_table(|table| table.get(fd))?, b"", Need::List)
    }

    fn check_path(&self, from: &Description, path: &[u8], need: Need) -> Outcome<()> {
        if !world::is_visited() {
            return Ok(());
        }
        let start =
            if path.starts_with(b"/") { Vec::new() } else { from.path().unwrap_or_default() };
        let whole = Path::new(OsStr::from_bytes(&start)).join(OsStr::from_bytes(path));
        world::check(&whole, need).map_err(|doubt| self.go_home(doubt))
    }

    pub(super) fn go_home(&self, doubt: impl std::fmt::Display) -> Stop {
        let why = format!("{doubt}: {GO_HOME}");
        self.files.tracker().inspect(|it| _ = it.halt(why.clone()));
        self.halt(&why)
    }
}

/// Otherwise the job is halted, and the child killed before it makes the call.
pub fn child_may(
    Sighting { thread, usage, path, overwrites }: &Sighting,
    tracker: &Tracker,
    job: &Weak<OriginState>,
) -> bool {
    let check = |need| world::check(path.as_ref(), need);
    let checked = match usage {
        Use::Seek | Use::Read | Use::Signal => check(Need::Look),
        Use::Make => check(Need::Make),
        Use::List => check(Need::List),
        Use::Write | Use::Replace => check(Need::Change),
        // Nothing comes of what a child hears once its epoch has gone.
        Use::Reach => job.upgrade().map_or(Ok(()), |it| it.check_peer(path.as_bytes())),
    };
    let Err(doubt) = checked else {
        job.upgrade().filter(|_| *overwrites).inspect(|it| it.files.heads.lend(path.as_ref()));
        return true;
    };
    tracker.halt(format!("{doubt}: {GO_HOME}"));
    let _ = kill(*thread, libc::SIGKILL);
    false
}
