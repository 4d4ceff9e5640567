//! Mends a `sendmmsg` or a `recvmmsg`: first what is left of its last message, and then the later ones.
//!
//! Linux counts a part as a message.

use std::io;
use std::mem::offset_of;
use std::os::fd::OwnedFd;

use libc::{MSG_NOSIGNAL, MSG_PEEK, MSG_TRUNC, MSG_WAITALL, MSG_WAITFORONE, mmsghdr, msghdr};
use rustix::net::sockopt::{Timeout, socket_error, socket_timeout};
use tessellate_sys::frozen::{Frozen, MessagePart, Rest};
use tessellate_types::{Addr, Registers, Span};
use zerocopy::IntoBytes;

use super::{
    COUNT, Form, Message, PIECES, Piece, Transfer, below_stack, call_on, pieces, read, send_for,
    skip,
};
use crate::{Original, descriptors};

const ENTRY: u64 = size_of::<mmsghdr>() as u64;
const LENGTH: u64 = offset_of!(mmsghdr, msg_len) as u64;

/// The program's messages.
struct Array<'a> {
    original: &'a Original,
    call: Registers,
}

impl Array<'_> {
    fn at(&self, index: u64) -> u64 {
        self.call.rsi + index * ENTRY
    }

    fn moved(&self, index: u64) -> io::Result<u64> {
        read::<u32>(self.original, self.at(index) + LENGTH).map(u64::from)
    }

    fn buffers(&self, index: u64) -> io::Result<Vec<Piece>> {
        pieces(self.original, &Form::Message, &Registers { rsi: self.at(index), ..self.call })
    }

    fn rest(&self, index: u64) -> io::Result<Vec<Piece>> {
        Ok(skip(self.buffers(index)?, self.moved(index)?))
    }

    /// Whether `MSG_WAITALL` would have waited for more of it. Control data may end one early.
    fn is_short(&self, index: u64) -> io::Result<bool> {
        let control = self.at(index) + offset_of!(msghdr, msg_controllen) as u64;
        let flags = self.call.r10 as i32;
        Ok(flags & (MSG_WAITALL | MSG_PEEK) == MSG_WAITALL
            && (index == 0 || flags & MSG_WAITFORONE == 0)
            && !self.rest(index)?.is_empty()
            && read::<u64>(self.original, control)? == 0)
    }

    /// Linux goes on from a message that our stop has cut short to the next, with any bytes that have
    /// come meanwhile. This moves them up, and returns how many messages they then take.
    fn close_gaps(&self, count: u64) -> io::Result<u64> {
        let mut index = 0;
        while index + 1 < count && !self.is_short(index)? {
            index += 1;
        }
        if index + 1 == count || self.call.r10 as i32 & MSG_TRUNC != 0 {
            return Ok(count);
        }
        let mut bytes = Vec::new();
        for index in index..count {
            let mut left = self.moved(index)?;
            for [at, len] in self.buffers(index)? {
                bytes.extend(self.original.read(Span::at(Addr(at), len.min(left)))?);
                left -= len.min(left);
            }
        }
        let mut left = &bytes[..];
        loop {
            let before = left.len();
            for [at, len] in self.buffers(index)? {
                let (piece, later) = left.split_at(left.len().min(len as usize));
                self.original.write(Addr(at), piece)?;
                left = later;
            }
            let moved = (before - left.len()) as u32;
            self.original.write(Addr(self.at(index) + LENGTH), moved.as_bytes())?;
            index += 1;
            if left.is_empty() {
                return Ok(index);
            }
        }
    }
}

/// For a call on a blocking stream that has returned `count`.
pub fn mend(
    original: &Original,
    thread: &mut Frozen,
    file: &OwnedFd,
    number: i64,
    mut count: u64,
) -> io::Result<Option<Transfer>> {
    let (r, receives) = (thread.registers(), number == libc::SYS_recvmmsg);
    let array = Array { original, call: r };
    let mut wanted = u64::from(r.rdx as u32);
    if receives {
        if count < wanted {
            if descriptors::has_hung_up(file) {
                return Ok(None);
            }
            // Linux keeps our interruption as the next call's error. Asking for it takes it away.
            let _ = socket_error(file)?;
        }
        // A time-out leaves such gaps too, and so does the stream's end.
        if socket_timeout(file, Timeout::Recv)?.is_none() && array.moved(count - 1)? > 0 {
            count = array.close_gaps(count)?;
            thread.set_result(count)?;
        }
        // Linux has left the time that remains in its time-out.
        if r.r10 as i32 & MSG_WAITFORONE != 0
            || r.r8 != 0 && read::<[u64; 2]>(original, r.r8)? == [0, 0]
        {
            wanted = count;
        }
    } else {
        wanted = wanted.min(libc::UIO_MAXIOV as u64);
    }

    let flags = if receives { r.r10 } else { r.r10 | MSG_NOSIGNAL as u64 };
    let (last, later) = (count - 1, wanted - count);
    let rest = if receives && !array.is_short(last)? { Vec::new() } else { array.rest(last)? };
    let transfer = |done| Some(Transfer { number: number as u64, done, registers: r });
    if rest.is_empty() {
        if later == 0 {
            return Ok(None);
        }
        let call = call_on(original, file, receives, [array.at(count), later, flags])?;
        send_for(original, thread, &call, below_stack(&r, 0), &[])?;
        return Ok(transfer((count, 0)));
    }
    let at = below_stack(&r, size_of::<MessagePart>() + rest.as_bytes().len());
    let mut header = Message::default();
    (header[PIECES], header[COUNT]) = (at + size_of::<MessagePart>() as u64, rest.len() as u64);
    let wanted = rest.iter().map(|[_, len]| len).sum::<u64>() as u32;
    let part =
        MessagePart { header, moved: 0, wanted, next: array.at(count), code: original.rest().0 };
    let call = call_on(original, file, receives, [at, later << 32 | 1, flags])?;
    let call = Rest { sequel: original.sequel().0, ..call };
    send_for(original, thread, &call, at, &[part.as_bytes(), rest.as_bytes()].concat())?;
    Ok(transfer((last, array.moved(last)?)))
}

/// Adds what the [`MessagePart`] at this address has moved to the length of the program's message.
pub fn note_part(original: &Original, at: u64) -> io::Result<()> {
    let MessagePart { moved, next, .. } = read(original, at)?;
    let length = next - ENTRY + LENGTH;
    original.write(Addr(length), (read::<u32>(original, length)? + moved).as_bytes())
}
