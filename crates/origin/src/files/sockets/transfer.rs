//! Sending, receiving and waiting.

use std::os::fd::AsFd;
use std::time::Instant;

use libc::{MSG_DONTWAIT, MSG_PEEK, MSG_TRUNC, MSG_WAITALL};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::io::ioctl_fionread;
use rustix::net::SocketType;
use rustix::net::sockopt::{Timeout, socket_timeout, socket_type};
use tessellate_hostfs::Kind;
use tessellate_linux::Errno;
use tessellate_linux::calls::{CHUNK, Incoming};
use tessellate_sys::socket as sys;

use super::Address;
use crate::files::Description;
use crate::files::read::take_unread;
use crate::files::request::{Outcome, Request, Stop};

impl Request<'_> {
    /// Makes a real call that may wait, until it is cancelled or the socket's time-out is over.
    /// That is counted from the guest's first attempt, however often its thread has been moved.
    pub(in crate::files) fn waiting<T, E: Into<Stop>>(
        &self,
        socket: &Description,
        way: Timeout,
        call: impl FnMut() -> Result<T, E>,
    ) -> Outcome<T> {
        let Some(timeout) = socket_timeout(socket, way)? else { return self.blocking(call) };
        let now = self.job.events.now();
        let deadline = self.deadline.unwrap_or(now + timeout);
        self.blocking_for(Some(deadline.since(now)), call).map_err(|stop| match stop {
            Stop::Interrupted => Stop::Paused(deadline),
            stop => stop,
        })
    }

    pub(in crate::files) fn send(
        &self,
        socket: &Description,
        bytes: &[u8],
        is_whole: bool,
        to: Option<&Address>,
        control: &[u8],
        flags: i32,
    ) -> Outcome<u64> {
        let refuse = |what: &str| Err(Stop::Refused(what.into(), Errno::EOPNOTSUPP));
        if sys::carries_descriptors(control) {
            return refuse("sending a descriptor over a socket");
        } else if flags & libc::MSG_FASTOPEN != 0 {
            return refuse("MSG_FASTOPEN");
        } else if !is_whole && !socket.is_byte_stream() {
            return Err(Errno(libc::EMSGSIZE).into());
        }
        let is_netlink = socket.endpoint().is_some_and(|it| it.lock().family == libc::AF_NETLINK);
        if is_netlink && !only_asks(bytes) {
            return refuse("changing the network's configuration");
        }
        let (route, _open) = to.map(|to| self.route(socket, to)).transpose()?.unwrap_or_default();
        self.sending(socket, to, || sys::send(socket.as_fd(), bytes, &route, control, flags))
    }

    pub(in crate::files) fn sending<E: Into<Stop>>(
        &self,
        socket: &Description,
        to: Option<&Address>,
        send: impl FnMut() -> Result<u64, E>,
    ) -> Outcome<u64> {
        self.will_change(Kind::Stream)?;
        self.note_traffic(socket, "sent to", to)?;
        socket.change_endpoint(|it| (it.awaits_answer, it.is_sending) = (true, true));
        if self.is_rest {
            return socket.send_rest(|| self.waiting(socket, Timeout::Send, send));
        }
        self.waiting(socket, Timeout::Send, send).map_err(|stop| match stop {
            Stop::Failed(Errno::EPIPE) => socket.take_late_error().unwrap_or(Errno::EPIPE).into(),
            stop => stop,
        })
    }

    pub(in crate::files) fn receive(
        &self,
        socket: &Description,
        len: u64,
        flags: i32,
        control_room: usize,
        is_rest: bool,
    ) -> Outcome<Incoming> {
        let (room, consumes) = (len.min(CHUNK) as usize, flags & MSG_PEEK == 0);
        let wants_all = flags & (MSG_WAITALL | MSG_DONTWAIT) == MSG_WAITALL
            && socket.is_byte_stream()
            && !fcntl_getfl(socket)?.contains(OFlags::NONBLOCK);
        if let Some(bytes) = take_unread(socket, consumes, room) {
            let count = bytes.len() as u64;
            let more = wants_all && consumes && count < len;
            return Ok(Incoming { bytes: bytes.into(), len: count, more, ..Incoming::default() });
        }
        // An error that follows some bytes is for the next call, and must not be used up by this one.
        if is_rest && !self.awaits_bytes(socket)? {
            return Ok(Incoming::default());
        }
        let received = self.waiting(socket, Timeout::Recv, || {
            sys::receive(socket.as_fd(), room, control_room, flags)
        });
        let is_end = room > 0 && received.as_ref().is_ok_and(|it| it.len == 0);
        let late_error = is_end.then(|| socket.take_late_error()).flatten();
        let received = late_error.map_or(received, |errno| Err(errno.into()));
        let sys::Received { mut bytes, len: count, sender, control, flags: found, had_descriptors } =
            self.note_outcome(socket, consumes, received)?;
        if had_descriptors {
            self.job.events.warn("receiving a descriptor over a socket is not supported");
        }
        // TCP then discards the bytes.
        if flags & MSG_TRUNC != 0 && socket.is_tcp() {
            bytes.clear();
        }
        let was_cut_short = count == room || self.cancel.check().is_err();
        let more = wants_all && count > 0 && (count as u64) < len && was_cut_short;
        if more && !consumes && count < room {
            return Err(Stop::Interrupted);
        }
        let (bytes, sender, control) = (bytes.into(), sender.into(), control.into());
        Ok(Incoming {
            bytes,
            len: count as u64,
            sender,
            control,
            flags: found,
            more: more && consumes,
        })
    }

    fn awaits_bytes(&self, socket: &Description) -> Outcome<bool> {
        self.waiting(socket, Timeout::Recv, || {
            poll(&mut [PollFd::new(socket, PollFlags::IN)], None)
        })?;
        Ok(ioctl_fionread(socket)? > 0)
    }

    fn note_outcome(
        &self,
        socket: &Description,
        consumes: bool,
        outcome: Outcome<sys::Received>,
    ) -> Outcome<sys::Received> {
        // The kernel would say so once, and then let it pass for the end of the stream.
        if socket.is_reset() {
            return Err(Errno(libc::ECONNRESET).into());
        }
        let has_ended = match &outcome {
            Err(Stop::Failed(Errno::EAGAIN) | Stop::Interrupted | Stop::Paused(_)) => {
                return outcome;
            }
            Err(_) => true,
            Ok(received) => received.len == 0,
        };
        if has_ended && socket.endpoint().is_some_and(|it| it.lock().is_known_outside) {
            *self.files.network.last_hang_up.lock() = Some(Instant::now());
        }
        match &outcome {
            Ok(received) if consumes => {
                let sender = (!received.sender.is_empty()).then(|| (&received.sender).into());
                self.note_traffic(socket, "received from", sender.as_ref())?;
                socket.change_endpoint(|it| it.awaits_answer = false);
                self.files.has_read(socket)?;
            }
            Ok(_) => {}
            Err(_) => socket.change_endpoint(|_| ()),
        }
        outcome
    }
}

impl Description {
    pub fn is_byte_stream(&self) -> bool {
        !self.file_type.is_socket() || socket_type(self) == Ok(SocketType::STREAM)
    }

    pub(super) fn is_tcp(&self) -> bool {
        self.is_byte_stream() && self.endpoint().is_some_and(|it| it.lock().family != libc::AF_UNIX)
    }
}

/// Whether each netlink message is one of the `RTM_GET` kind.
fn only_asks(mut messages: &[u8]) -> bool {
    while let Some(&[a, b, c, d, kind, _]) = messages.first_chunk() {
        let len = (u32::from_ne_bytes([a, b, c, d]) as usize).max(1).next_multiple_of(4);
        if kind % 4 != (libc::RTM_GETLINK % 4) as u8 {
            return false;
        }
        messages = messages.get(len..).unwrap_or_default();
    }
    true
}
