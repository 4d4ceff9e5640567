//! Waiting for descriptors.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};
use tessellate_hostfs::Kind;
use tessellate_linux::calls::{Call, Caller, EpollEvent, Fd, FileCall, FileReply, SocketCall};

use super::request::{Outcome, Request, done};
use super::{Description, Files};
use crate::pool::Stream;

impl Files {
    /// It is only a hint.
    pub fn streams_awaited_by(&self, caller: Caller, call: &Call) -> Vec<Stream> {
        use FileCall::{EpollWait, Poll, Read, Socket, Write};
        let call = match call {
            Call::File(call) => call,
            Call::FileAgain(_, call) => call,
            Call::Process(_) => return Vec::new(),
        };
        let wanted = match *call {
            Read { fd, .. }
            | EpollWait { epoll: fd, .. }
            | Socket(fd, SocketCall::Accept { .. } | SocketCall::Receive { .. }) => {
                vec![(fd, PollFlags::IN.bits())]
            }
            Write { fd, .. } | Socket(fd, SocketCall::Send(_)) => vec![(fd, PollFlags::OUT.bits())],
            Poll { ref watched, .. } => watched.clone(),
            _ => Vec::new(),
        };
        let Ok(table) = self.table(caller.process) else { return Vec::new() };
        let table = table.lock();
        let stream = |(fd, events)| {
            let file = table.get(fd).ok().filter(|it| it.kind == Kind::Stream)?;
            Some(Stream(file, PollFlags::from_bits_retain(events)))
        };
        wanted.into_iter().filter_map(stream).collect()
    }
}

impl Request<'_> {
    pub fn poll(&self, watched: &[(Fd, u16)], timeout: Option<Duration>) -> Outcome {
        watched.iter().try_for_each(|it| self.follow_later_writer(it.0))?;
        let files: Vec<Option<Arc<Description>>> = self
            .with_table(|table| Ok(watched.iter().map(|&(fd, _)| table.get(fd).ok()).collect()))?;
        let mut found = vec![PollFlags::empty(); watched.len()];
        let (mut real, mut places) = (Vec::new(), Vec::new());
        for (place, (&(fd, wanted), file)) in watched.iter().zip(&files).enumerate() {
            let wanted = PollFlags::from_bits_retain(wanted);
            match file {
                None if fd.0 < 0 => {}
                None => found[place] = PollFlags::NVAL,
                Some(file) => {
                    // Many programs begin by asking only whether their descriptors are open.
                    if !wanted.is_empty() || timeout != Some(Duration::ZERO) {
                        self.files.will_read(file)?;
                    }
                    if !file.unread.lock().is_empty() {
                        found[place] = wanted & (PollFlags::IN | PollFlags::RDNORM);
                    }
                    real.push(PollFd::new(file, wanted));
                    places.push(place);
                }
            }
        }
        let is_answered = found.iter().any(|events| !events.is_empty());
        let timeout = if is_answered { Some(Duration::ZERO) } else { timeout };
        self.for_at_most(timeout, |left| poll(&mut real, left))?;
        places.into_iter().zip(real).for_each(|(place, real)| found[place] |= real.revents());
        Ok(FileReply::Events(found.iter().map(PollFlags::bits).collect()))
    }

    pub fn epoll_control(&self, set: Fd, operation: i32, fd: Fd, event: EpollEvent) -> Outcome {
        self.follow_later_writer(fd)?;
        let (set, file) = (self.file(set)?, self.file(fd)?);
        self.files.will_read(&file)?;
        done(set.control_watch(operation, &file, event))
    }

    pub fn epoll_wait(&self, set: Fd, most: u32, timeout: Option<Duration>) -> Outcome {
        /// The rest stay ready for the next call.
        const MOST_EVENTS: u32 = 1 << 16;
        let set = self.file(set)?;
        let mut found = Vec::with_capacity(most.min(MOST_EVENTS) as usize);
        self.for_at_most(timeout, |left| epoll::wait(&set, spare_capacity(&mut found), left))?;
        let convert = |epoll::Event { flags, data, .. }| EpollEvent {
            events: flags.bits(),
            data: data.u64(),
        };
        Ok(FileReply::EpollEvents(found.into_iter().map(convert).collect()))
    }

    /// Gives `wait` the time that is left, each time that it has to be started.
    fn for_at_most(
        &self,
        timeout: Option<Duration>,
        mut wait: impl FnMut(Option<&Timespec>) -> rustix::io::Result<usize>,
    ) -> Outcome<usize> {
        let start = Instant::now();
        self.blocking(|| {
            let left = timeout.map(|timeout| timeout.saturating_sub(start.elapsed()));
            wait(left.and_then(|left| left.try_into().ok()).as_ref())
        })
    }
}
