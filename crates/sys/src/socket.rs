//! Calls on sockets, with addresses, options and control messages as the plain bytes that a guest has.
//!
//! Some options and control messages hold pointers or descriptors, which would be taken for this
//! process's own. Only those that are known to hold neither get through.

use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::path::PathBuf;

use libc::*;
use procfs::process::{FDTarget, Process};

use crate::checked;

const MOST_ADDRESS: usize = size_of::<sockaddr_storage>();
const CONTROL_HEADER: usize = size_of::<cmsghdr>();
/// Missing from `libc`. Like `SCM_RIGHTS`, it brings a descriptor.
const SCM_PIDFD: c_int = 4;

/// Whether the option's value is plain bytes, and its whole effect is to change that value.
#[rustfmt::skip]
pub fn is_plain_option(level: c_int, name: c_int) -> bool {
    match level {
        SOL_SOCKET => matches!(name,
            SO_DEBUG..=SO_SNDTIMEO | SO_BINDTODEVICE | SO_TIMESTAMP | SO_ACCEPTCONN | SO_PEERSEC
            | SO_SNDBUFFORCE | SO_RCVBUFFORCE | SO_TIMESTAMPNS | SO_MARK | SO_PROTOCOL | SO_DOMAIN
            | SO_BUSY_POLL | SO_PEERGROUPS),
        IPPROTO_IP => matches!(name,
            IP_TOS..=IP_OPTIONS | IP_RECVOPTS..=IP_PKTINFO | IP_MTU_DISCOVER..=IP_FREEBIND
            | IP_RECVORIGDSTADDR | IP_MINTTL | IP_BIND_ADDRESS_NO_PORT
            | IP_MULTICAST_IF..=IP_DROP_SOURCE_MEMBERSHIP | MCAST_JOIN_GROUP..=MCAST_LEAVE_SOURCE_GROUP
            | IP_MULTICAST_ALL | IP_UNICAST_IF),
        IPPROTO_IPV6 => matches!(name,
            IPV6_UNICAST_HOPS..=IPV6_DROP_MEMBERSHIP | IPV6_MTU_DISCOVER..=IPV6_V6ONLY
            | MCAST_JOIN_GROUP..=MCAST_LEAVE_SOURCE_GROUP | IPV6_RECVPKTINFO..=IPV6_RECVHOPLIMIT
            | IPV6_DONTFRAG | IPV6_RECVTCLASS | IPV6_TCLASS | IPV6_ADDR_PREFERENCES | IPV6_FREEBIND),
        IPPROTO_TCP => matches!(name,
            TCP_NODELAY..=TCP_CONGESTION | TCP_USER_TIMEOUT | TCP_FASTOPEN | TCP_NOTSENT_LOWAT),
        SOL_NETLINK => matches!(name,
            NETLINK_ADD_MEMBERSHIP..=NETLINK_NO_ENOBUFS | NETLINK_CAP_ACK..=NETLINK_GET_STRICT_CHK),
        _ => false,
    }
}

pub fn set_option(fd: BorrowedFd, level: c_int, name: c_int, value: &[u8]) -> io::Result<()> {
    assert!(is_plain_option(level, name), "option {name} of level {level} is not plain");
    let (start, len) = (value.as_ptr().cast(), value.len() as socklen_t);
    // SAFETY: a plain option reads only its value.
    checked(unsafe { setsockopt(fd.as_raw_fd(), level, name, start, len) }).map(drop)
}

/// `value` is cut to the length that the kernel gives.
pub fn get_option(
    fd: BorrowedFd,
    level: c_int,
    name: c_int,
    value: &mut Vec<u8>,
) -> io::Result<()> {
    assert!(is_plain_option(level, name), "option {name} of level {level} is not plain");
    let mut len = value.len() as socklen_t;
    // SAFETY: a plain option writes at most `len` bytes.
    checked(unsafe {
        getsockopt(fd.as_raw_fd(), level, name, value.as_mut_ptr().cast(), &mut len)
    })?;
    value.truncate(len as usize);
    Ok(())
}

pub fn new(family: c_int, kind: c_int, protocol: c_int) -> io::Result<OwnedFd> {
    // SAFETY: no memory is involved, and the descriptor is new.
    Ok(unsafe { OwnedFd::from_raw_fd(checked(socket(family, kind | SOCK_CLOEXEC, protocol))?) })
}

/// Whether a TCP connection has for some time sent nothing, though it has bytes to send, none in
/// flight, and room at its peer. Then this machine's own queue has dropped them, and it waits for a timer.
pub fn is_shut_out(fd: BorrowedFd) -> bool {
    // Places of `tcpi_unacked`, `_last_data_sent`, `_notsent_bytes` and `_snd_wnd`, some of which `libc` lacks.
    const FIELDS: [usize; 4] = [6, 11, 36, 57];
    let [in_flight, idle_ms, unsent, room] = tcp_info(fd, FIELDS);
    in_flight == 0 && idle_ms >= 8 && unsent > 0 && room >= unsent.min(1 << 16)
}

/// How much longer a TCP connection's round trips have lately been than its shortest.
pub fn queueing(fd: BorrowedFd) -> std::time::Duration {
    // Places of `tcpi_rtt` and `_min_rtt`.
    let [smoothed_us, shortest_us] = tcp_info(fd, [17, 37]);
    std::time::Duration::from_micros(smoothed_us.saturating_sub(shortest_us).into())
}

/// How many segments a TCP connection has ever sent again, and how many are unacknowledged now.
pub fn losses(fd: BorrowedFd) -> (u32, u32) {
    // Places of `tcpi_total_retrans` and `_unacked`.
    tcp_info(fd, [25, 6]).into()
}

fn tcp_info<const N: usize>(fd: BorrowedFd, places: [usize; N]) -> [u32; N] {
    let mut info = [0_u32; 58];
    let mut len = size_of_val(&info) as socklen_t;
    // SAFETY: the buffer is as long as we say. A failure leaves it zeroes.
    unsafe {
        getsockopt(fd.as_raw_fd(), IPPROTO_TCP, TCP_INFO, info.as_mut_ptr().cast(), &mut len)
    };
    places.map(|place| info[place])
}

pub fn bind(fd: BorrowedFd, address: &[u8]) -> io::Result<()> {
    let len = address.len() as socklen_t;
    // SAFETY: the kernel only reads that many bytes.
    checked(unsafe { libc::bind(fd.as_raw_fd(), address.as_ptr().cast(), len) }).map(drop)
}

pub fn connect(fd: BorrowedFd, address: &[u8]) -> io::Result<()> {
    let len = address.len() as socklen_t;
    // SAFETY: the kernel only reads that many bytes.
    checked(unsafe { libc::connect(fd.as_raw_fd(), address.as_ptr().cast(), len) }).map(drop)
}

/// Returns the connection, and its peer's address.
pub fn accept(fd: BorrowedFd, flags: c_int) -> io::Result<(OwnedFd, Vec<u8>)> {
    let (mut peer, mut len) = (vec![0_u8; MOST_ADDRESS], MOST_ADDRESS as socklen_t);
    // SAFETY: the kernel writes at most `len` bytes, and the descriptor is new.
    let new = unsafe {
        let new = accept4(fd.as_raw_fd(), peer.as_mut_ptr().cast(), &mut len, flags | SOCK_CLOEXEC);
        OwnedFd::from_raw_fd(checked(new)?)
    };
    peer.truncate(len as usize);
    Ok((new, peer))
}

pub fn address(fd: BorrowedFd, of_peer: bool) -> io::Result<Vec<u8>> {
    let (mut address, mut len) = (vec![0_u8; MOST_ADDRESS], MOST_ADDRESS as socklen_t);
    let ask = if of_peer { getpeername } else { getsockname };
    // SAFETY: the kernel writes at most `len` bytes.
    checked(unsafe { ask(fd.as_raw_fd(), address.as_mut_ptr().cast(), &mut len) })?;
    address.truncate(len as usize);
    Ok(address)
}

/// `SIOCGIFCONF`: as many `ifreq`s as fit in `room` bytes.
pub fn interfaces(fd: BorrowedFd, room: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0_u8; room];
    let ifc_ifcu = __c_anonymous_ifc_ifcu { ifcu_buf: bytes.as_mut_ptr().cast() };
    let mut list = ifconf { ifc_len: room as c_int, ifc_ifcu };
    // SAFETY: the kernel writes only the list, and at most `ifc_len` bytes where it points.
    checked(unsafe { ioctl(fd.as_raw_fd(), SIOCGIFCONF as Ioctl, &mut list) })?;
    bytes.truncate(list.ifc_len as usize);
    Ok(bytes)
}

/// The data of each control message that holds descriptors. It walks them as the kernel does.
fn descriptors_in(mut control: &[u8]) -> impl Iterator<Item = &[u8]> {
    let messages = std::iter::from_fn(move || {
        let (len, rest) = control.split_first_chunk()?;
        let (level, rest) = rest.split_first_chunk()?;
        let (len, kind) = (usize::from_ne_bytes(*len), c_int::from_ne_bytes(*rest.first_chunk()?));
        let data = control.get(CONTROL_HEADER..len)?;
        control = control.get(len.next_multiple_of(size_of::<usize>())..).unwrap_or_default();
        Some((c_int::from_ne_bytes(*level), kind, data))
    });
    messages.filter(|it| matches!(it, (SOL_SOCKET, SCM_RIGHTS | SCM_PIDFD, _))).map(|it| it.2)
}

pub fn carries_descriptors(control: &[u8]) -> bool {
    descriptors_in(control).next().is_some()
}

fn header(address: *mut [u8], vector: &mut iovec, control: *mut [u8]) -> msghdr {
    // SAFETY: zeroes are a valid `msghdr`.
    let mut header: msghdr = unsafe { std::mem::zeroed() };
    if !address.is_empty() {
        (header.msg_name, header.msg_namelen) = (address.cast(), address.len() as socklen_t);
    }
    (header.msg_iov, header.msg_iovlen) = (vector, 1);
    (header.msg_control, header.msg_controllen) = (control.cast(), control.len() as _);
    header
}

pub fn send(
    fd: BorrowedFd,
    bytes: &[u8],
    to: &[u8],
    control: &[u8],
    flags: c_int,
) -> io::Result<u64> {
    assert!(!carries_descriptors(control), "the descriptors would be ours");
    let only_read = |bytes: &[u8]| std::ptr::from_ref(bytes).cast_mut();
    let mut vector = iovec { iov_base: only_read(bytes).cast(), iov_len: bytes.len() };
    let header = header(only_read(to), &mut vector, only_read(control));
    // SAFETY: the kernel only reads the three slices. It has finished with them when it returns,
    // since `SO_ZEROCOPY` is not a plain option.
    Ok(checked(unsafe { sendmsg(fd.as_raw_fd(), &header, flags) })? as u64)
}

pub struct Received {
    pub bytes: Vec<u8>,
    /// With `MSG_TRUNC` it may be more than there are bytes.
    pub len: usize,
    pub sender: Vec<u8>,
    pub control: Vec<u8>,
    pub flags: c_int,
    /// They were closed, and all control messages left out, as if there had been no room.
    pub had_descriptors: bool,
}

pub fn receive(
    fd: BorrowedFd,
    room: usize,
    control_room: usize,
    flags: c_int,
) -> io::Result<Received> {
    let (mut bytes, mut sender) = (vec![0_u8; room], vec![0; MOST_ADDRESS]);
    let mut control = vec![0; control_room];
    let mut vector = iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: room };
    let mut header = header(&mut sender[..], &mut vector, &mut control[..]);
    // SAFETY: the kernel writes only the header, and within the three buffers that it describes.
    let len = checked(unsafe { recvmsg(fd.as_raw_fd(), &mut header, flags | MSG_CMSG_CLOEXEC) })?;
    bytes.truncate(len as usize);
    sender.truncate(header.msg_namelen as usize);
    control.truncate(header.msg_controllen as _);
    let mut flags = header.msg_flags & (flags | !MSG_CMSG_CLOEXEC);
    let had_descriptors = carries_descriptors(&control);
    if had_descriptors {
        for &number in descriptors_in(&control).flat_map(|data| data.as_chunks().0) {
            // SAFETY: the kernel has just given us this descriptor, or an error in its place.
            unsafe { close(c_int::from_ne_bytes(number)) };
        }
        (control, flags) = (Vec::new(), flags | MSG_CTRUNC);
    }
    Ok(Received { bytes, len: len as usize, sender, control, flags, had_descriptors })
}

/// Whether a TCP port is in use, but only by connections that have been closed.
pub fn is_lingering(port: u16) -> bool {
    let all = [procfs::net::tcp(), procfs::net::tcp6()].into_iter().flatten().flatten();
    all.filter(|it| it.local_address.port() == port).map(|it| it.inode).max() == Some(0)
}

/// A socket's own address.
pub enum Bound {
    Internet(SocketAddr),
    /// An abstract name has `@` for each zero.
    Unix(PathBuf),
}

/// Those of all the sockets that these processes can be seen to have.
pub fn bound_by(pids: &[i32]) -> Vec<Bound> {
    use procfs::net;
    let files = pids.iter().flat_map(|&pid| Process::new(pid)?.fd()).flatten().flatten();
    let inode = |target| if let FDTarget::Socket(inode) = target { Some(inode) } else { None };
    let held: HashSet<u64> = files.filter_map(|it| inode(it.target)).collect();
    let tcp = [net::tcp(), net::tcp6()].into_iter().flatten().flatten();
    let udp = [net::udp(), net::udp6()].into_iter().flatten().flatten();
    let unix = net::unix().into_iter().flatten();
    (tcp.map(|it| (it.inode, Bound::Internet(it.local_address))))
        .chain(udp.map(|it| (it.inode, Bound::Internet(it.local_address))))
        .chain(unix.filter_map(|it| Some((it.inode, Bound::Unix(it.path?)))))
        .filter_map(|(inode, bound)| held.contains(&inode).then_some(bound))
        .collect()
}
