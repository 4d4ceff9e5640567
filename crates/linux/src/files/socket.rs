//! Making, naming and connecting sockets. They are the launching machine's, wherever the thread is.

use serde_bytes::ByteBuf;
use tessellate_types::Addr;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::ask::answer;
use super::descriptors::{close, make_pair};
use crate::calls::{
    Accepted, Fd, FileCall, FileReply, MOST_ADDRESS, MOST_SIDE_DATA, SocketCall, SocketOption,
};
use crate::context::{Context, SysResult};
use crate::{Errno, Machine};

pub fn socket(cx: &mut Context, family: i32, kind: u32, protocol: i32) -> SysResult {
    cx.forward(FileCall::NewSocket { family, kind, protocol })
}

pub fn socketpair(cx: &mut Context, family: i32, kind: u32, _protocol: i32, to: Addr) -> SysResult {
    if family != libc::AF_UNIX {
        return Err(Errno::EOPNOTSUPP.into());
    }
    make_pair(cx, FileCall::SocketPair { kind }, to)
}

pub fn bind(cx: &mut Context, fd: Fd, address: Addr, len: u32) -> SysResult {
    let address = read_address(cx.machine, address, len)?;
    cx.forward(FileCall::Socket(fd, SocketCall::Bind(address)))
}

pub fn connect(cx: &mut Context, fd: Fd, address: Addr, len: u32) -> SysResult {
    let address = read_address(cx.machine, address, len)?;
    cx.forward_blocking(FileCall::Socket(fd, SocketCall::Connect(address)))
}

pub fn listen(cx: &mut Context, fd: Fd, backlog: i32) -> SysResult {
    cx.forward(FileCall::Socket(fd, SocketCall::Listen { backlog }))
}

pub fn accept(cx: &mut Context, fd: Fd, to: Option<Addr>, len: Addr) -> SysResult {
    accept4(cx, fd, to, len, 0)
}

pub fn accept4(cx: &mut Context, fd: Fd, to: Option<Addr>, len: Addr, flags: u32) -> SysResult {
    let reply = cx.ask_blocking(FileCall::Socket(fd, SocketCall::Accept { flags }))?;
    let Accepted { fd, peer } = answer!(reply, FileReply::Accepted(accepted) => accepted);
    if let Some(Err(errno)) = to.map(|to| write_address(cx.machine, to, len, &peer)) {
        close(cx, fd)?;
        return Err(errno.into());
    }
    Ok(fd.0 as u64)
}

pub fn shutdown(cx: &mut Context, fd: Fd, how: i32) -> SysResult {
    cx.forward(FileCall::Socket(fd, SocketCall::Shutdown { how }))
}

pub fn getsockname(cx: &mut Context, fd: Fd, to: Addr, len: Addr) -> SysResult {
    let address = cx.ask_bytes(FileCall::Socket(fd, SocketCall::Address { of_peer: false }))?;
    Ok(write_address(cx.machine, to, len, &address).map(|()| 0)?)
}

pub fn getpeername(cx: &mut Context, fd: Fd, to: Addr, len: Addr) -> SysResult {
    let address = cx.ask_bytes(FileCall::Socket(fd, SocketCall::Address { of_peer: true }))?;
    Ok(write_address(cx.machine, to, len, &address).map(|()| 0)?)
}

pub fn setsockopt(
    cx: &mut Context,
    fd: Fd,
    level: i32,
    name: i32,
    at: Addr,
    len: i32,
) -> SysResult {
    let option = read_option(cx.machine, level, name, at, len)?;
    cx.forward(FileCall::Socket(fd, SocketCall::SetOption(option)))
}

pub fn getsockopt(
    cx: &mut Context,
    fd: Fd,
    level: i32,
    name: i32,
    to: Addr,
    len: Addr,
) -> SysResult {
    let room = cx.machine.read_value(len)?;
    let option = read_option(cx.machine, level, name, to, room)?;
    let value = cx.ask_bytes(FileCall::Socket(fd, SocketCall::GetOption(option)))?;
    cx.machine.write(to, &value)?;
    cx.machine.write_value(len, &(value.len() as u32))?;
    Ok(0)
}

fn read_option(
    machine: &mut dyn Machine,
    level: i32,
    name: i32,
    at: Addr,
    len: i32,
) -> Result<SocketOption, Errno> {
    let len = usize::try_from(len).map_err(|_| Errno::EINVAL)?.min(MOST_SIDE_DATA);
    Ok(SocketOption { level, name, value: machine.read_bytes(at, len)?.into() })
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct InterfaceList {
    len: i32,
    _gap: u32,
    /// Null to learn the length.
    buffer: u64,
}

/// `SIOCGIFCONF`.
pub fn list_interfaces(cx: &mut Context, fd: Fd, at: Addr) -> SysResult {
    const ENTRY: usize = size_of::<libc::ifreq>();
    let InterfaceList { len, buffer, .. } = cx.machine.read_value(at)?;
    let mut list = cx.ask_bytes(FileCall::Socket(fd, SocketCall::Interfaces))?;
    if buffer != 0 {
        list.truncate(len.max(0) as usize / ENTRY * ENTRY);
        cx.machine.write(Addr(buffer), &list)?;
    }
    cx.machine.write_value(at, &(list.len() as i32))?;
    Ok(0)
}

pub fn read_address(machine: &mut dyn Machine, from: Addr, len: u32) -> Result<ByteBuf, Errno> {
    if len as usize > MOST_ADDRESS {
        return Err(Errno::EINVAL);
    }
    Ok(machine.read_bytes(from, len as usize)?.into())
}

/// Stores as much as `len` says that there is room for, and then the whole length there.
pub fn write_address(
    machine: &mut dyn Machine,
    to: Addr,
    len: Addr,
    address: &[u8],
) -> Result<(), Errno> {
    let room = usize::try_from(machine.read_value::<i32>(len)?).map_err(|_| Errno::EINVAL)?;
    machine.write(to, &address[..address.len().min(room)])?;
    machine.write_value(len, &(address.len() as u32))
}
