//! Calls on sockets. Addresses, options and control messages keep the kernel's own layout.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::Fd;

/// The size of a `sockaddr_storage`.
pub const MOST_ADDRESS: usize = 128;
/// More than any option or control message that we pass on, or a list of a thousand interfaces.
pub const MOST_SIDE_DATA: usize = 64 << 10;

/// Each says which [`FileReply`](super::FileReply) it gets on success, unless that is `Number(0)`.
#[derive(Debug, Serialize, Deserialize)]
#[rustfmt::skip]
pub enum SocketCall {
    Bind(ByteBuf),
    Connect(ByteBuf),
    Listen { backlog: i32 },
    /// Gets `Accepted`.
    Accept { flags: u32 },
    Shutdown { how: i32 },
    /// Gets `Bytes`.
    Address { of_peer: bool },
    SetOption(SocketOption),
    /// The value is what the guest's buffer holds now. Gets `Bytes`.
    GetOption(SocketOption),
    /// `SIOCGIFCONF`. Gets `Bytes`.
    Interfaces,
    /// Gets the `Number` of bytes that were taken.
    Send(Outgoing),
    /// Gets `Received`. With `is_rest`, this goes on with a `MSG_WAITALL` that has some bytes already.
    Receive { len: u64, flags: i32, control_room: u32, is_rest: bool },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SocketOption {
    pub level: i32,
    pub name: i32,
    pub value: ByteBuf,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Outgoing {
    pub bytes: ByteBuf,
    /// Otherwise they are only the start, which suits nothing but a stream.
    pub is_whole: bool,
    /// Empty for the socket's peer.
    pub to: ByteBuf,
    pub control: ByteBuf,
    pub flags: i32,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Incoming {
    pub bytes: ByteBuf,
    /// What the call returns. With `MSG_TRUNC` it may be more than there are bytes.
    pub len: u64,
    pub sender: ByteBuf,
    pub control: ByteBuf,
    pub flags: i32,
    /// A `MSG_WAITALL` was cut short by us, and not by the connection.
    pub more: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Accepted {
    pub fd: Fd,
    pub peer: ByteBuf,
}
