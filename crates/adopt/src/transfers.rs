//! Our stop ends a blocking transfer early, with a short count. Whoever goes on, the job or the
//! original, must finish it.

mod messages;
mod own_copy;

use std::io;
use std::mem::offset_of;
use std::os::fd::OwnedFd;

use libc::{
    MSG_DONTWAIT, MSG_NOSIGNAL, MSG_PEEK, MSG_WAITALL, POLLERR, POLLHUP, POLLIN, POLLOUT, msghdr,
};
use rustix::fs::fstat;
use rustix::net::ipproto::TCP;
use rustix::net::sockopt::{Timeout, socket_protocol, socket_timeout};
use tessellate_sys::frozen::{AfterRest, Frozen, Rest};
use tessellate_types::{Addr, RED_ZONE, Registers, Span};
use zerocopy::{FromBytes, IntoBytes};

use crate::{Original, descriptors};

/// An `iovec`.
type Piece = [u64; 2];
/// A `msghdr`.
type Message = [u64; size_of::<msghdr>() / 8];
const PIECES: usize = offset_of!(msghdr, msg_iov) / 8;
const COUNT: usize = offset_of!(msghdr, msg_iovlen) / 8;

/// A call as it was when it was cut short.
#[derive(Clone, Copy)]
pub struct Transfer {
    pub number: u64,
    /// In bytes, or else in messages and bytes of the next.
    pub done: (u64, u64),
    pub registers: Registers,
}

/// How a call names its buffers.
enum Form {
    Plain,
    Vector,
    Message,
    /// It has only a length, since the bytes come from a file.
    File,
}

/// If the thread's call was cut short, it will finish that when it runs on, even if we die.
pub fn mend(original: &Original, thread: &mut Frozen) -> io::Result<Option<Transfer>> {
    let Some((number, done)) = thread.ended_call() else { return Ok(None) };
    let r = thread.registers();
    let file = || descriptors::take_one(original.pid, r.rdi as i32);
    // Zeroes and random bytes can simply be asked for again.
    let is_short = |form| pieces(original, &form, &r).map(|it| !skip(it, done).is_empty());
    if match reading_form(number) {
        Some(form) => file().is_some_and(descriptors::is_endless) && is_short(form)?,
        None => number == libc::SYS_getrandom && done < r.rsi,
    } {
        return thread.repeat_call().map(|()| None);
    }
    if matches!(number, libc::SYS_sendmmsg | libc::SYS_recvmmsg) && done > 0 {
        let waits =
            |it: &OwnedFd| r.r10 as i32 & MSG_DONTWAIT == 0 && descriptors::is_blocking_stream(it);
        let Some(file) = file().filter(waits) else { return Ok(None) };
        return messages::mend(original, thread, &file, number, done);
    }
    if matches!(number, libc::SYS_splice | libc::SYS_copy_file_range) && (1..r.r8).contains(&done) {
        return file().map_or(Ok(None), |from| mend_copy(original, thread, &from, number, done));
    }
    let Some(form) = form(number, &r).filter(|_| done > 0) else { return Ok(None) };
    let rest = skip(pieces(original, &form, &r)?, done);
    let takes_all = match form {
        Form::File => descriptors::takes_whole_file,
        _ => descriptors::is_blocking_stream,
    };
    let Some(file) = (!rest.is_empty()).then(file).flatten().filter(takes_all) else {
        return Ok(None);
    };

    let message_at = below_stack(&r, size_of::<Message>() + rest.as_bytes().len());
    let rest_at = message_at + size_of::<Message>() as u64;
    // Its address and its control messages went with the first part.
    let mut message = Message::default();
    (message[PIECES], message[COUNT]) = (rest_at, rest.len() as u64);
    let receives = matches!(number, libc::SYS_recvfrom | libc::SYS_recvmsg);
    let sends = !receives && !matches!(form, Form::File) && socket_protocol(&file).is_ok();
    let flags = match number {
        libc::SYS_sendto => r.r10,
        libc::SYS_sendmsg => r.rdx,
        _ => 0,
    };
    let arguments = match form {
        // A socket raises no SIGPIPE in a call that has sent something, as the first one has.
        _ if sends => [message_at, flags | MSG_NOSIGNAL as u64, 0],
        Form::Plain => [rest[0][0], rest[0][1], r.r10],
        Form::Vector => [rest_at, rest.len() as u64, r.r10],
        Form::Message => [message_at, r.rdx, r.r10],
        Form::File => [r.rsi, r.rdx, rest[0][1]],
    };
    let call = call_on(original, &file, receives, arguments)?;
    let call = Rest { number: sends.then_some(libc::SYS_sendmsg), ..call };
    send_for(original, thread, &call, message_at, &[message.as_bytes(), rest.as_bytes()].concat())?;
    Ok(Some(Transfer { number: number as u64, done: (done, 0), registers: r }))
}

/// For a `splice` or a `copy_file_range` that has returned `count`. Linux has moved its offsets on.
fn mend_copy(
    original: &Original,
    thread: &mut Frozen,
    from: &OwnedFd,
    number: i64,
    count: u64,
) -> io::Result<Option<Transfer>> {
    let (r, is_splice) = (thread.registers(), number == libc::SYS_splice);
    // A `splice` ends when its pipe is empty, and gives a pipe only what fits.
    let to =
        descriptors::take_one(original.pid, r.rdx as i32).filter(descriptors::takes_whole_file);
    let Some(to) = to.filter(|_| descriptors::is_readable(from)) else { return Ok(None) };
    let inode = |file| fstat(file).map(|it| (it.st_dev, it.st_ino));
    if inode(from)? == inode(&to)? {
        return own_copy::finish(original, thread, [from, &to], count).map(|()| None);
    }
    // Another reader may yet empty the pipe.
    let flags = if is_splice { r.r9 | u64::from(libc::SPLICE_F_NONBLOCK) } else { r.r9 };
    let call = call_on(original, &to, false, [r.rsi, r.rdx, r.r10])?;
    let call = Rest { copy: Some([r.r8 - count, flags]), ..call };
    send_for(original, thread, &call, below_stack(&r, 0), &[])?;
    Ok(Some(Transfer { number: number as u64, done: (count, 0), registers: r }))
}

fn below_stack(r: &Registers, len: usize) -> u64 {
    (r.rsp - RED_ZONE - len as u64) & !15
}

/// The call needs `data` at `at`, which is [`below_stack`].
fn send_for(
    original: &Original,
    thread: &mut Frozen,
    call: &Rest,
    at: u64,
    data: &[u8],
) -> io::Result<()> {
    original.plant_code()?;
    let stack = Addr(at - size_of::<AfterRest>() as u64);
    original.write(stack, &[thread.after_rest(call).as_bytes(), data].concat())?;
    thread.send_for_rest(original.rest(), stack, call)
}

/// Undoes what an earlier attempt's [`mend`] did, if the thread is still waiting in that call.
pub fn take_back(original: &Original, thread: &mut Frozen) -> io::Result<()> {
    if thread.is_at_rest(original.rest()) {
        let note_part = |at| messages::note_part(original, at);
        thread.leave_rest(original.rest(), read(original, thread.registers().rsp)?, note_part)?;
    }
    Ok(())
}

fn call_on(
    original: &Original,
    file: &OwnedFd,
    receives: bool,
    arguments: [u64; 3],
) -> io::Result<Rest> {
    let (event, way, failure) = match receives {
        true => (POLLIN, Timeout::Recv, POLLERR | POLLHUP),
        false => (POLLOUT, Timeout::Send, POLLHUP),
    };
    // Only a socket spares such a call its error. A pipe raises SIGPIPE.
    let (timeout, failure) = socket_timeout(file, way).map_or((None, 0xff), |it| (it, failure));
    let timeout = timeout.and_then(|it| it.as_millis().try_into().ok()).unwrap_or(-1);
    let inode = fstat(file)?.st_ino;
    // TCP's error is EPIPE if the peer had shut its side down before the reset.
    let reset = if !receives && socket_protocol(file) == Ok(Some(TCP)) { POLLHUP } else { 0 };
    let failed = original.failed();
    Ok(Rest {
        number: None,
        arguments,
        copy: None,
        event,
        failure,
        reset,
        timeout,
        inode,
        sequel: 0,
        failed,
    })
}

fn reading_form(number: i64) -> Option<Form> {
    match number {
        libc::SYS_read | libc::SYS_pread64 => Some(Form::Plain),
        libc::SYS_readv | libc::SYS_preadv | libc::SYS_preadv2 => Some(Form::Vector),
        _ => None,
    }
}

/// `None` unless the call waits until it has moved all of its bytes.
fn form(number: i64, r: &Registers) -> Option<Form> {
    let sends_all = |flags: u64| flags as i32 & MSG_DONTWAIT == 0;
    let receives_all =
        |flags: u64| flags as i32 & (MSG_WAITALL | MSG_DONTWAIT | MSG_PEEK) == MSG_WAITALL;
    match number {
        libc::SYS_write => Some(Form::Plain),
        libc::SYS_writev => Some(Form::Vector),
        libc::SYS_pwritev2 if r.r9 as i32 & libc::RWF_NOWAIT == 0 => Some(Form::Vector),
        libc::SYS_sendfile => Some(Form::File),
        libc::SYS_sendto if sends_all(r.r10) => Some(Form::Plain),
        libc::SYS_sendmsg if sends_all(r.rdx) => Some(Form::Message),
        libc::SYS_recvfrom if receives_all(r.r10) => Some(Form::Plain),
        libc::SYS_recvmsg if receives_all(r.rdx) => Some(Form::Message),
        _ => None,
    }
}

fn pieces(original: &Original, form: &Form, r: &Registers) -> io::Result<Vec<Piece>> {
    let (at, count) = match form {
        Form::Plain => return Ok(vec![[r.rsi, r.rdx]]),
        Form::File => return Ok(vec![[0, r.r10]]),
        Form::Vector => (r.rsi, r.rdx),
        Form::Message => read(original, r.rsi).map(|it: Message| (it[PIECES], it[COUNT]))?,
    };
    (0..count).map(|index| read(original, at + index * size_of::<Piece>() as u64)).collect()
}

fn skip(mut pieces: Vec<Piece>, mut bytes: u64) -> Vec<Piece> {
    pieces.retain_mut(|[at, len]| {
        let skipped = bytes.min(*len);
        (*at, *len, bytes) = (*at + skipped, *len - skipped, bytes - skipped);
        *len > 0
    });
    pieces
}

fn read<T: FromBytes>(original: &Original, at: u64) -> io::Result<T> {
    let bytes = original.read(Span::at(Addr(at), size_of::<T>() as u64))?;
    Ok(T::read_from_bytes(&bytes).expect("it has that size"))
}
