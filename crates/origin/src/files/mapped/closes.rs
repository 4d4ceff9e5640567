//! A lease shows that nobody can store to a file now. This shows that nobody has come and gone.

use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;

use parking_lot::Mutex;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use tessellate_hostfs::magic_link;

use crate::files::Description;

#[derive(Default)]
pub struct Closes(Mutex<Option<(OwnedFd, u64)>>);

impl Closes {
    /// From now on this number rises before a writer's last descriptor or mapping of the file has gone.
    /// `None` if the kernel has no room to watch it.
    pub fn count(&self, file: &Description) -> Option<u64> {
        let mut state = self.0.lock();
        if state.is_none() {
            *state = Some((inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?, 0));
        }
        let (events, count) = state.as_mut()?;
        inotify::add_watch(&events, magic_link(file), WatchFlags::CLOSE_WRITE).ok()?;
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&events, &mut buffer);
        while reader.next().is_ok() {
            *count += 1;
        }
        Some(*count)
    }
}
