//! A private channel between a parent and its child, which carries keys and open sockets.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::io::retry_on_intr;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recv, recvmsg, sendmsg, socketpair,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, decode, encode_onto};

const ONE_DESCRIPTOR: usize = rustix::cmsg_space!(ScmRights(1));

/// One end of the channel. The child usually gets its end as standard input.
pub struct Hatch(pub OwnedFd);

impl Hatch {
    pub fn pair() -> io::Result<(Hatch, Hatch)> {
        let (near, far) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        Ok((Hatch(near), Hatch(far)))
    }

    pub fn from_stdin() -> io::Result<Hatch> {
        io::stdin().as_fd().try_clone_to_owned().map(Hatch)
    }

    /// Fails rather than wait, so that a paused child cannot hold up its parent.
    pub fn send(&self, message: &impl Serialize, socket: Option<BorrowedFd>) -> Result<(), Error> {
        let mut bytes = Vec::new();
        encode_onto(&mut bytes, message);
        let mut space = [MaybeUninit::uninit(); ONE_DESCRIPTOR];
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        if socket.is_some() {
            ancillary.push(SendAncillaryMessage::ScmRights(socket.as_slice()));
        }
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        sendmsg(&self.0, &[IoSlice::new(&bytes)], &mut ancillary, flags)?;
        Ok(())
    }

    pub fn receive<T: DeserializeOwned>(&self) -> Result<(T, Option<OwnedFd>), Error> {
        let peek = || recv(&self.0, &mut [0; 0], RecvFlags::PEEK | RecvFlags::TRUNC);
        let (_, length) = retry_on_intr(peek)?;
        if length == 0 {
            return Err(Error::Closed);
        }
        let mut bytes = vec![0; length];
        let mut space = [MaybeUninit::uninit(); ONE_DESCRIPTOR];
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        let into = &mut [IoSliceMut::new(&mut bytes)];
        recvmsg(&self.0, into, &mut ancillary, RecvFlags::CMSG_CLOEXEC)?;
        let socket = ancillary.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut sockets) => sockets.next(),
            _ => None,
        });
        Ok((decode(&bytes)?, socket))
    }
}
