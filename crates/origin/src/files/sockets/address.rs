//! Socket addresses, in the kernel's layout.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

const DNS_PORT: u16 = 53;
/// Where the C library's modules ask for users, groups and hosts.
const NAME_SERVICES: [&[u8]; 4] = [
    b"/var/lib/sss/pipes/nss",
    b"/run/systemd/userdb/",
    b"/run/systemd/resolve/",
    b"/run/nslcd/socket",
];
const NAME_CACHE: &[u8] = b"/run/nscd/socket";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Address(ByteBuf);

impl<T: AsRef<[u8]>> From<&T> for Address {
    fn from(bytes: &T) -> Address {
        Address(bytes.as_ref().to_vec().into())
    }
}

impl std::ops::Deref for Address {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Address {
    pub fn of_path(path: &[u8]) -> Address {
        Address([&(libc::AF_UNIX as u16).to_ne_bytes(), path].concat().into())
    }

    pub fn family(&self) -> i32 {
        self.first_chunk().map_or(libc::AF_UNSPEC, |&family| u16::from_ne_bytes(family).into())
    }

    /// `None` unless it names a Unix socket in the file system.
    pub fn path(&self) -> Option<&[u8]> {
        let text = self.get(2..).filter(|_| self.family() == libc::AF_UNIX)?;
        text.split(|&byte| byte == 0).next().filter(|path| !path.is_empty())
    }

    pub fn internet(&self) -> Option<SocketAddr> {
        let host: IpAddr = match self.family() {
            libc::AF_INET => (*self.get(4..)?.first_chunk::<4>()?).into(),
            libc::AF_INET6 => (*self.get(8..)?.first_chunk::<16>()?).into(),
            _ => return None,
        };
        Some(SocketAddr::new(host, u16::from_be_bytes([self[2], self[3]])))
    }

    /// Whether it asks `bind` to choose a port, which nobody can know of yet.
    pub fn is_any_port(&self) -> bool {
        self.internet().is_some_and(|it| it.port() == 0)
    }

    /// Zero for a socket that has not been bound.
    pub fn netlink_port(&self) -> Option<u32> {
        let port = u32::from_ne_bytes(*self.get(4..)?.first_chunk()?);
        (self.family() == libc::AF_NETLINK).then_some(port)
    }

    /// The same port, on every interface.
    pub fn on_any_host(&self) -> Address {
        let mut any = self.clone();
        if self.internet().is_some() {
            any.0[4..].fill(0);
        }
        any
    }

    /// Whether it means another socket on each machine.
    pub fn is_of_this_machine(&self) -> bool {
        match self.internet().map(|it| it.ip().to_canonical()) {
            Some(host) => host.is_loopback() || host.is_unspecified(),
            None => self.family() == libc::AF_UNIX,
        }
    }

    pub fn is_name_service(&self) -> bool {
        let is_one = |path| NAME_SERVICES.iter().any(|it| is_under(path, it));
        self.internet().is_some_and(|it| it.port() == DNS_PORT) || self.path().is_some_and(is_one)
    }

    pub fn is_name_cache(&self) -> bool {
        self.path().is_some_and(|path| is_under(path, NAME_CACHE))
    }
}

/// `/var/run` is `/run`.
pub fn is_under(path: &[u8], start: &[u8]) -> bool {
    path.starts_with(start) || path.strip_prefix(b"/var").is_some_and(|it| it.starts_with(start))
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match (self.internet(), self.path(), self.get(3..)) {
            (Some(address), ..) => write!(f, "{address}"),
            (_, Some(path), _) => write!(f, "{}", path.escape_ascii()),
            (.., Some(name)) if self.family() == libc::AF_UNIX => {
                write!(f, "@{}", name.escape_ascii())
            }
            _ => f.write_str("an unnamed socket"),
        }
    }
}
