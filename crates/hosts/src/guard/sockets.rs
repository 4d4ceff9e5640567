//! The Korn shell joins a pipeline by pairs of sockets, each shut down one way. Only `sock_diag` shows that.

use rustix::net::netlink::SOCK_DIAG;
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketType, recv, send, socket};

const BY_FAMILY: u32 = 20;
const SHOW_PEER: u32 = 4;
const PEER: u32 = 2;
const SHUTDOWN: u32 = 6;
/// `nlmsghdr` and `unix_diag_msg`.
const HEAD_WORDS: usize = 8;

pub struct End {
    /// The same for both ends.
    pub pair: u32,
    pub reads: bool,
    pub writes: bool,
}

impl End {
    /// `None` unless it is a Unix socket with a peer.
    pub fn of(inode: u32) -> Option<End> {
        let link = socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(SOCK_DIAG)).ok()?;
        let kind = BY_FAMILY | (libc::NLM_F_REQUEST as u32) << 16;
        // `nlmsghdr` and `unix_diag_req`, for any state and with no cookie.
        let request = [40, kind, 0, 0, libc::AF_UNIX as u32, !0, inode, SHOW_PEER, !0, !0];
        send(&link, request.map(u32::to_ne_bytes).as_flattened(), SendFlags::empty()).ok()?;
        let mut reply = [0; 256];
        let (len, _) = recv(&link, &mut reply, RecvFlags::DONTWAIT).ok()?;
        let words =
            Vec::from_iter(reply[..len].as_chunks().0.iter().map(|&it| u32::from_ne_bytes(it)));
        (words.get(1)? & 0xffff == BY_FAMILY).then_some(())?;
        // Each attribute that comes is of one word.
        let attributes = words.get(HEAD_WORDS..)?.as_chunks().0;
        let value = |kind| attributes.iter().find(|[head, _]| head >> 16 == kind).map(|it| it[1]);
        let (peer, shut) = (value(PEER).filter(|&it| it != 0)?, value(SHUTDOWN)?);
        Some(End { pair: inode.min(peer), reads: shut & 1 == 0, writes: shut & 2 == 0 })
    }
}
