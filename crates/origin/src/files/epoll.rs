//! Epoll sets.
//!
//! The kernel cannot be given a one-shot watch that has fired already: whatever is added is armed,
//! at least for errors and hang-ups. So after a restore those wait here, until the guest arms them.

use std::collections::HashMap;
use std::os::fd::AsRawFd;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::{Errno, Result};
use tessellate_linux::calls::EpollEvent;

use super::Description;
use super::description::Made;

/// By the launcher's number for what is watched.
#[derive(Default)]
pub struct Disarmed(Mutex<HashMap<i32, (Weak<Description>, EpollEvent)>>);

impl Description {
    /// As `epoll_ctl`.
    pub fn control_watch(&self, operation: i32, file: &Self, event: EpollEvent) -> Result<()> {
        let (data, events) =
            (EventData::new_u64(event.data), EventFlags::from_bits_retain(event.events));
        let (number, mut disarmed) = (file.as_raw_fd(), self.disarmed().map(|it| it.0.lock()));
        let is_disarmed = (disarmed.as_ref().and_then(|all| all.get(&number)))
            .is_some_and(|(watched, _)| std::ptr::eq(watched.as_ptr(), file));
        match (operation, is_disarmed) {
            (libc::EPOLL_CTL_ADD, true) => Err(Errno::EXIST),
            (libc::EPOLL_CTL_ADD, false) | (libc::EPOLL_CTL_MOD, true) => {
                epoll::add(self, file, data, events)
            }
            (libc::EPOLL_CTL_MOD, false) => epoll::modify(self, file, data, events),
            (libc::EPOLL_CTL_DEL, true) => Ok(()),
            (libc::EPOLL_CTL_DEL, false) => epoll::delete(self, file),
            _ => Err(Errno::INVAL),
        }?;
        disarmed.as_mut().map(|all| all.remove(&number));
        Ok(())
    }

    /// `event` is as the kernel showed it.
    pub fn restore_watch(&self, file: &Arc<Description>, event: EpollEvent) -> Result<()> {
        let is_armed = event.events & libc::EPOLLHUP as u32 != 0;
        let Some(disarmed) = self.disarmed().filter(|_| !is_armed) else {
            return self.control_watch(libc::EPOLL_CTL_ADD, file, event);
        };
        disarmed.0.lock().insert(file.as_raw_fd(), (Arc::downgrade(file), event));
        Ok(())
    }

    /// Those that the kernel does not know of.
    pub fn disarmed_watches(&self) -> Vec<(Arc<Description>, EpollEvent)> {
        let Some(all) = self.disarmed().map(|it| it.0.lock()) else { return Vec::new() };
        all.values().filter_map(|(file, event)| Some((file.upgrade()?, *event))).collect()
    }

    fn disarmed(&self) -> Option<&Disarmed> {
        if let Some(Made::Epoll(disarmed)) = &self.made { Some(disarmed) } else { None }
    }
}
