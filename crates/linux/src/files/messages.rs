//! Sending and receiving on sockets.
//!
//! The origin either makes a transfer and says how far it got, or gives it up with no effect. What
//! is left of an interrupted call is in its progress, so no byte is moved twice.

use std::mem::offset_of;

use libc::{MSG_DONTWAIT, MSG_NOSIGNAL, MSG_PEEK, MSG_WAITFORONE};
use serde_bytes::ByteBuf;
use tessellate_types::Addr;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::ask::answer;
use super::buffers::Buffers;
use super::data::{partial_or, raise_if_broken, send_all};
use super::socket::{read_address, write_address};
use crate::calls::{
    CHUNK, Fd, FileCall, FileReply, Incoming, MOST_ADDRESS, MOST_SIDE_DATA, Outgoing, Position,
    SocketCall,
};
use crate::context::{Context, SysResult};
use crate::time::TimeFormat;
use crate::{Errno, Machine};

const MOST_MESSAGES: u32 = 1024;

/// A `struct msghdr`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    address: u64,
    address_len: u32,
    _gap: u32,
    vectors: u64,
    vector_count: u64,
    control: u64,
    control_len: u64,
    flags: i32,
    _tail: u32,
}

impl Header {
    /// A `struct mmsghdr` is one of these, and then a word for the length.
    fn in_array(array: Addr, index: u64) -> (Addr, Addr) {
        const SIZE: u64 = size_of::<Header>() as u64;
        let header = array + index * (SIZE + 8);
        (header, header + SIZE)
    }

    fn buffers(&self, machine: &mut dyn Machine) -> Result<Buffers, Errno> {
        Buffers::vector(machine, Addr(self.vectors), self.vector_count as usize)
    }
}

struct Message {
    buffers: Buffers,
    to: ByteBuf,
    control: ByteBuf,
}

impl Message {
    fn read(machine: &mut dyn Machine, at: Addr) -> Result<Message, Errno> {
        let header: Header = machine.read_value(at)?;
        if header.control_len > MOST_SIDE_DATA as u64 {
            return Err(Errno(libc::ENOBUFS));
        }
        let address_len = if header.address == 0 { 0 } else { header.address_len };
        Ok(Message {
            buffers: header.buffers(machine)?,
            to: read_address(machine, Addr(header.address), address_len.min(MOST_ADDRESS as u32))?,
            control: machine.read_bytes(Addr(header.control), header.control_len as usize)?.into(),
        })
    }

    fn send(&self, cx: &mut Context, fd: Fd, flags: i32) -> SysResult {
        send_all(cx, self.buffers.len(), flags & MSG_NOSIGNAL == 0, |cx, skip| {
            self.send_some(cx, fd, flags, skip)
        })
    }

    fn send_some(&self, cx: &mut Context, fd: Fd, flags: i32, skip: u64) -> SysResult {
        let left = self.buffers.len().saturating_sub(skip);
        let bytes = self.buffers.gather(cx.machine, skip, left.min(CHUNK));
        if (bytes.len() as u64) < left.min(CHUNK) {
            return Err(Errno::EFAULT.into());
        }
        let control = if skip == 0 { self.control.clone() } else { ByteBuf::new() };
        let (bytes, is_whole, to) = (bytes.into(), left <= CHUNK, self.to.clone());
        let send = SocketCall::Send(Outgoing { bytes, is_whole, to, control, flags });
        cx.forward_part(FileCall::Socket(fd, send), skip > 0)
    }
}

pub fn sendto(
    cx: &mut Context,
    fd: Fd,
    from: Addr,
    len: u64,
    flags: i32,
    to: Addr,
    to_len: u32,
) -> SysResult {
    let to = read_address(cx.machine, to, if to.is_null() { 0 } else { to_len })?;
    Message { buffers: Buffers::one(from, len), to, control: ByteBuf::new() }.send(cx, fd, flags)
}

pub fn sendmsg(cx: &mut Context, fd: Fd, header: Addr, flags: i32) -> SysResult {
    Message::read(cx.machine, header)?.send(cx, fd, flags)
}

/// As on Linux, a message that goes only in part is the last.
pub fn sendmmsg(cx: &mut Context, fd: Fd, array: Addr, count: u32, flags: i32) -> SysResult {
    each_message(cx, array, count, |cx, header| {
        let message = Message::read(cx.machine, header)?;
        let (_, len_at) = Header::in_array(array, cx.progress.done);
        loop {
            let sent = message
                .send_some(cx, fd, flags, cx.progress.part)
                .inspect_err(|stop| raise_if_broken(cx, stop, flags & MSG_NOSIGNAL == 0));
            let part = cx.progress.part;
            let sent = sent.map(|count| part + count).or_else(|stop| partial_or(part, stop))?;
            if sent == part || sent == message.buffers.len() {
                cx.progress.part = 0;
                return Ok((sent, sent == message.buffers.len()));
            }
            cx.progress.part = sent;
            // A signal handler may make this the last.
            cx.machine.write_value(len_at, &(sent as u32))?;
        }
    })
}

pub fn recvfrom(
    cx: &mut Context,
    fd: Fd,
    to: Addr,
    len: u64,
    flags: i32,
    sender: Option<Addr>,
    sender_len: Addr,
) -> SysResult {
    let message = receive_all(cx, fd, &Buffers::one(to, len), flags, 0)?;
    sender.map(|to| write_address(cx.machine, to, sender_len, &message.sender)).transpose()?;
    Ok(message.len)
}

pub fn recvmsg(cx: &mut Context, fd: Fd, header: Addr, flags: i32) -> SysResult {
    with_header(cx, header, |cx, buffers, room| receive_all(cx, fd, buffers, flags, room))
}

pub fn recvmmsg(
    cx: &mut Context,
    fd: Fd,
    array: Addr,
    count: u32,
    flags: i32,
    timeout: Option<Addr>,
) -> SysResult {
    let time = timeout.map(|at| TimeFormat::Timespec.read(cx.machine, at)).transpose()?;
    let deadline = time.map(|time| cx.deadline_after(time));
    let count = each_message(cx, array, count, |cx, header| {
        let is_content = flags & MSG_WAITFORONE != 0 && cx.progress.done > 0;
        let flags = flags & !MSG_WAITFORONE | if is_content { MSG_DONTWAIT } else { 0 };
        let len = receive_entry(cx, fd, header, flags)?;
        // Linux too looks at the time only when a message has come.
        Ok((len, deadline.is_none_or(|deadline| cx.machine.now() < deadline)))
    })?;
    if let Some((at, deadline)) = timeout.zip(deadline) {
        let left = deadline.since(cx.machine.now());
        TimeFormat::Timespec.write(cx.machine, at, left)?;
    }
    Ok(count)
}

/// One message of a `recvmmsg`. A `MSG_WAITALL` goes on from where it was interrupted.
fn receive_entry(cx: &mut Context, fd: Fd, at: Addr, flags: i32) -> SysResult {
    let mut more = true;
    if cx.progress.part == 0 {
        cx.progress.part = with_header(cx, at, |cx, buffers, room| {
            receive_some(cx, fd, buffers, flags, room, 0).inspect(|it| more = it.more)
        })?;
    }
    while more {
        let part = cx.progress.part;
        // A signal handler may make this the last.
        cx.machine.write_value(Header::in_array(at, 0).1, &(part as u32))?;
        let buffers = cx.machine.read_value::<Header>(at)?.buffers(cx.machine)?;
        let message = receive_some(cx, fd, &buffers, flags, 0, part)
            .or_else(|stop| partial_or(part, stop).map(|_| Incoming::default()))?;
        (cx.progress.part, more) = (part + message.len, message.more);
    }
    Ok(std::mem::take(&mut cx.progress.part))
}

/// The call's progress is in messages. `transfer` gives the length of one, and whether to go on.
fn each_message(
    cx: &mut Context,
    array: Addr,
    count: u32,
    mut transfer: impl FnMut(&mut Context, Addr) -> SysResult<(u64, bool)>,
) -> SysResult {
    let mut goes_on = true;
    while goes_on && cx.progress.done < count.min(MOST_MESSAGES).into() {
        let (header, len_at) = Header::in_array(array, cx.progress.done);
        let outcome = transfer(cx, header).and_then(|(len, goes_on)| {
            cx.machine.write_value(len_at, &(len as u32))?;
            Ok(goes_on)
        });
        match outcome {
            Ok(more) => (goes_on, cx.progress.done) = (more, cx.progress.done + 1),
            Err(stop) => return partial_or(cx.progress.done, stop),
        }
    }
    Ok(cx.progress.done)
}

/// Gives `receive` the header's buffers and its room for control messages, and fills in the rest.
fn with_header(
    cx: &mut Context,
    at: Addr,
    receive: impl FnOnce(&mut Context, &Buffers, u32) -> SysResult<Incoming>,
) -> SysResult {
    let header: Header = cx.machine.read_value(at)?;
    let buffers = header.buffers(cx.machine)?;
    let room = if header.control == 0 { 0 } else { header.control_len.min(MOST_SIDE_DATA as u64) };
    let message = receive(cx, &buffers, room as u32)?;
    let (machine, field) = (&mut *cx.machine, |offset: usize| at + offset as u64);
    if header.address != 0 {
        let len = field(offset_of!(Header, address_len));
        write_address(machine, Addr(header.address), len, &message.sender)?;
    }
    machine.write(Addr(header.control), &message.control)?;
    machine.write_value(field(offset_of!(Header, control_len)), &(message.control.len() as u64))?;
    machine.write_value(field(offset_of!(Header, flags)), &message.flags)?;
    Ok(message.len)
}

/// Goes on with a `MSG_WAITALL` from where it was interrupted, perhaps on another node.
fn receive_all(
    cx: &mut Context,
    fd: Fd,
    buffers: &Buffers,
    flags: i32,
    control_room: u32,
) -> SysResult<Incoming> {
    loop {
        let done = cx.progress.done;
        let message = match receive_some(cx, fd, buffers, flags, control_room, done) {
            Ok(message) => message,
            Err(stop) => {
                return Ok(Incoming { len: partial_or(done, stop)?, ..Incoming::default() });
            }
        };
        cx.progress.done += message.len;
        if !message.more {
            return Ok(Incoming { len: cx.progress.done, ..message });
        }
    }
}

fn receive_some(
    cx: &mut Context,
    fd: Fd,
    buffers: &Buffers,
    flags: i32,
    control_room: u32,
    skip: u64,
) -> SysResult<Incoming> {
    let len = buffers.len().saturating_sub(skip);
    let receive = SocketCall::Receive { len, flags, control_room, is_rest: skip > 0 };
    let reply = cx.ask_blocking(FileCall::Socket(fd, receive))?;
    let message = *answer!(reply, FileReply::Received(message) => message);
    let stored = buffers.scatter(cx.machine, skip, &message.bytes);
    if stored == message.bytes.len() {
        return Ok(message);
    }
    if flags & MSG_PEEK == 0 {
        cx.ask(FileCall::Unread { fd, at: Position::Current, bytes: message.bytes })?;
    }
    Err(Errno::EFAULT.into())
}
