//! Making, naming and connecting sockets.

use std::ffi::OsStr;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use libc::{AF_INET, AF_INET6, AF_NETLINK, AF_UNIX, AF_UNSPEC, SOCK_CLOEXEC, SOCK_NONBLOCK};
use rustix::fs::OFlags;
use rustix::net::sockopt::{self, Timeout};
use rustix::net::{self, Shutdown};
use tessellate_hostfs::{Inode, Kind, Location, magic_link, scratch};
use tessellate_linux::Errno;
use tessellate_linux::calls::{
    Accepted, Fd, FileReply, MOST_SIDE_DATA, Outgoing, Path, SocketCall, SocketOption,
};
use tessellate_sys::apart::with_umask;
use tessellate_sys::socket as sys;

use super::{Address, Endpoint, Stage};
use crate::OriginState;
use crate::files::Description;
use crate::files::description::Made;
use crate::files::guard::Intent;
use crate::files::look::locate;
use crate::files::request::{DONE, Outcome, Request, Stop, done};

const FLAGS: i32 = SOCK_CLOEXEC | SOCK_NONBLOCK;

impl Request<'_> {
    pub fn new_socket(&self, family: i32, kind: i32, protocol: i32) -> Outcome {
        if !matches!(
            (family, protocol),
            (AF_UNIX | AF_INET | AF_INET6, _) | (AF_NETLINK, libc::NETLINK_ROUTE)
        ) {
            let what = format!("a socket of family {family} and protocol {protocol}");
            return Err(Stop::Refused(what, Errno(libc::EAFNOSUPPORT)));
        }
        let real = sys::new(family, kind, protocol)?;
        let file = Endpoint::new(family, kind & !FLAGS, protocol).attach(real)?;
        self.install(file, kind & SOCK_CLOEXEC != 0)
    }

    pub fn on_socket(&self, fd: Fd, call: &SocketCall) -> Outcome {
        use SocketCall::*;
        let file = &self.file(fd)?;
        if !file.file_type.is_socket() {
            return Err(Errno(libc::ENOTSOCK).into());
        }
        let bytes = |bytes: Vec<u8>| Ok(FileReply::Bytes(bytes.into()));
        match *call {
            Bind(ref address) => self.bind(file, &address.into()),
            Connect(ref address) => self.connect(file, &address.into()),
            Listen { backlog } => self.listen(file, backlog),
            Accept { flags } => self.accept(file, flags as i32),
            Shutdown { how } => self.shutdown(file, how),
            Address { of_peer } => bytes(file.socket_address(of_peer)?),
            SetOption(ref option) => set_option(file, option),
            GetOption(ref option) => bytes(get_option(self.job, file, option)?),
            Interfaces => bytes(sys::interfaces(file.as_fd(), MOST_SIDE_DATA)?),
            Send(Outgoing { ref bytes, is_whole, ref to, ref control, flags }) => {
                let to = (!to.is_empty()).then(|| to.into());
                self.send(file, bytes, is_whole, to.as_ref(), control, flags).map(FileReply::Number)
            }
            Receive { len, flags, control_room, is_rest } => {
                let message = self.receive(file, len, flags, control_room as usize, is_rest)?;
                Ok(FileReply::Received(message.into()))
            }
        }
    }

    fn bind(&self, file: &Description, address: &Address) -> Outcome {
        let endpoint = addressable(file)?;
        // From now on datagrams may come.
        if !endpoint.has_connections() && !address.is_any_port() {
            self.note_traffic(file, "listened at", Some(address))?;
        }
        let path = address.path().filter(|_| endpoint.family == AF_UNIX);
        let name = match path {
            Some(path) => self.bind_name(file, address, path)?,
            None => sys::bind(file.as_fd(), address).map(|()| None)?,
        };
        file.change_endpoint(|it| (it.bound, it.name) = (Some(address.clone()), name));
        Ok(DONE)
    }

    /// The kernel keeps the path as it is given, for any peer to see. So it gets the guest's own.
    fn bind_name(
        &self,
        file: &Description,
        address: &Address,
        path: &[u8],
    ) -> Outcome<Option<(Location, Inode, Location)>> {
        let (cwd, umask) = self.with_table(|table| Ok((table.cwd.clone(), table.umask)))?;
        let entry = self.entry(&Path::new(Fd::CWD, path))?;
        self.will_change(Kind::Stream)?;
        self.files.on_names([(entry.clone(), Intent::Create)], |_| {
            Ok(bind_from(cwd.as_fd(), umask, file, address)?)
        })?;
        let made = Description::new(locate(&entry, OFlags::empty())?)?;
        let directory = Location::from(OsStr::from_bytes(&cwd.path()?));
        Ok(Location::of(&made).map(|name| (name, made.inode, directory)))
    }

    /// The address to give the kernel, and what must stay open until it has been used.
    pub(super) fn route(
        &self,
        file: &Description,
        to: &Address,
    ) -> Outcome<(Address, Option<OwnedFd>)> {
        let family = addressable(file)?.family;
        self.job.check_peer(to).map_err(|doubt| self.go_home(doubt))?;
        let Some(path) = to.path().filter(|_| family == AF_UNIX) else {
            return Ok((to.clone(), None));
        };
        // Its clients map its memory, where no node would see it change. They can do without it.
        if to.is_name_cache() {
            return Err(Errno::ENOENT.into());
        }
        let name = self.lookalike(self.resolve(&Path::new(Fd::CWD, path), true)?)?;
        let found = locate(&name, OFlags::empty())?;
        Ok((Address::of_path(magic_link(&found).as_bytes()), Some(found)))
    }

    /// A TCP connection that is interrupted goes on being made, and the call that is made again
    /// waits for that same one.
    fn connect(&self, file: &Description, to: &Address) -> Outcome {
        let (endpoint, (route, found)) = (addressable(file)?, self.route(file, to)?);
        if file.is_reset() {
            return Err(Errno(libc::ECONNRESET).into());
        }
        let is_dissolving = to.family() == AF_UNSPEC;
        let stage = if is_dissolving { Stage::Idle } else { Stage::Connected(to.clone()) };
        if !endpoint.has_connections() {
            sys::connect(file.as_fd(), &route)?;
            // After a rollback, the working directory may be another.
            let name = found.and_then(Location::of);
            let whole =
                name.map(|name| Stage::Connected(Address::of_path(name.as_os_str().as_bytes())));
            file.change_endpoint(|it| it.stage = whole.unwrap_or(stage));
            return Ok(DONE);
        }
        self.will_change(Kind::Stream)?;
        let is_first = matches!(endpoint.stage, Stage::Idle);
        if is_first {
            file.change_endpoint(|it| it.stage = stage.clone());
        }
        self.note_traffic(file, "connected to", None)?;
        let is_unix = endpoint.family == AF_UNIX;
        let outcome = self.waiting(file, Timeout::Send, || sys::connect(file.as_fd(), &route));
        let errno = if let Err(Stop::Failed(Errno(errno))) = outcome { errno } else { 0 };
        match (&outcome, errno) {
            (Ok(()), _) => file.change_endpoint(|it| it.stage = stage),
            (_, libc::EAGAIN) if !is_unix => return Err(Errno(libc::EINPROGRESS).into()),
            (_, 0 | libc::EINPROGRESS) if !is_unix => {}
            _ if is_first => file.change_endpoint(|it| {
                (it.stage, it.is_known_outside) = (Stage::Idle, endpoint.is_known_outside);
            }),
            _ => {}
        }
        done(outcome)
    }

    fn listen(&self, file: &Description, backlog: i32) -> Outcome {
        addressable(file)?;
        self.note_traffic(file, "listened at", None)?;
        net::listen(file, backlog)?;
        file.change_endpoint(|it| it.stage = Stage::Listening { backlog });
        Ok(DONE)
    }

    fn accept(&self, file: &Description, flags: i32) -> Outcome {
        self.will_open()?;
        let (real, peer) =
            self.waiting(file, Timeout::Recv, || sys::accept(file.as_fd(), flags))?;
        let new = Endpoint::connected_to(real, &peer)?;
        // The listener stays as it was. A rollback that is allowed to cross this resets only the new one.
        self.note_traffic(&new, "accepted a connection from", None)?;
        let FileReply::Number(fd) = self.install(new, flags & SOCK_CLOEXEC != 0)? else {
            unreachable!("it gives a number")
        };
        Ok(FileReply::Accepted(Accepted { fd: Fd(fd as i32), peer: peer.into() }))
    }

    fn shutdown(&self, file: &Description, how: i32) -> Outcome {
        let how = match how {
            libc::SHUT_RD => Shutdown::Read,
            libc::SHUT_WR => Shutdown::Write,
            libc::SHUT_RDWR => Shutdown::Both,
            _ => return Err(Errno::EINVAL.into()),
        };
        self.will_change(Kind::Stream)?;
        self.note_traffic(file, "shut its connection to", None)?;
        if let Some(Made::Socket { has_shut_writing, .. }) = &file.made {
            has_shut_writing.fetch_or(how != Shutdown::Read, Relaxed);
        }
        file.change_endpoint(|it| it.is_sending &= how == Shutdown::Read);
        done(net::shutdown(file, how))
    }
}

impl Endpoint {
    /// One that an adopted process had made.
    pub(in crate::files) fn of_connection(real: OwnedFd) -> std::io::Result<Arc<Description>> {
        let peer = sys::address(real.as_fd(), true)?;
        Endpoint::connected_to(real, &peer)
            .inspect(|it| it.change_endpoint(|it| it.is_sending = true))
    }

    fn connected_to(real: OwnedFd, peer: &[u8]) -> std::io::Result<Arc<Description>> {
        let (family, kind) = (sockopt::socket_domain(&real)?, sockopt::socket_type(&real)?);
        let (family, kind) = (family.as_raw().into(), kind.as_raw() as i32);
        let stage = Stage::Connected((&peer).into());
        Endpoint { stage, is_known_outside: true, ..Endpoint::new(family, kind, 0) }.attach(real)
    }

    pub(super) fn attach(self, real: OwnedFd) -> std::io::Result<Arc<Description>> {
        Description::made(real, Some(Made::Endpoint(Box::new(self.into()))))
    }
}

impl Description {
    pub(super) fn socket_address(&self, of_peer: bool) -> std::io::Result<Vec<u8>> {
        match self.endpoint().map(|it| it.lock().stage.clone()) {
            Some(Stage::Reset(own)) if !of_peer => Ok(own.to_vec()),
            _ => sys::address(self.as_fd(), of_peer),
        }
    }
}

/// A checkpoint holds a pair on the understanding that only its ends speak to each other.
fn addressable(file: &Description) -> Outcome<Endpoint> {
    let what = "giving an address to a socket that is inherited, or one of a pair,";
    let endpoint = file.endpoint().ok_or_else(|| Stop::Refused(what.into(), Errno::EOPNOTSUPP))?;
    Ok(endpoint.lock().clone())
}

/// On a thread of its own, since there is no `bindat`.
pub(super) fn bind_from(
    directory: impl AsFd + Send,
    umask: u32,
    socket: impl AsFd + Send,
    address: &Address,
) -> std::io::Result<()> {
    let present = address.path().and_then(|it| scratch::to_present(OsStr::from_bytes(it).as_ref()));
    let present = present.map(|it| Address::of_path(it.as_os_str().as_bytes()));
    let address = present.as_ref().unwrap_or(address);
    let bind = move || {
        rustix::process::fchdir(directory)?;
        sys::bind(socket.as_fd(), address)
    };
    with_umask(umask, bind)?
}

fn allow(&SocketOption { level, name, .. }: &SocketOption) -> Outcome<()> {
    if sys::is_plain_option(level, name) {
        return Ok(());
    }
    Err(Stop::Refused(format!("socket option {name} of level {level}"), Errno(libc::ENOPROTOOPT)))
}

fn set_option(file: &Description, option: &SocketOption) -> Outcome {
    allow(option)?;
    sys::set_option(file.as_fd(), option.level, option.name, &option.value)?;
    file.change_endpoint(|endpoint| endpoint.options.note(option));
    if let Some(Made::Socket { options, .. }) = &file.made {
        options.lock().note(option);
    }
    Ok(DONE)
}

fn get_option(job: &OriginState, file: &Description, option: &SocketOption) -> Outcome<Vec<u8>> {
    allow(option)?;
    let mut value = option.value.to_vec();
    sys::get_option(file.as_fd(), option.level, option.name, &mut value)?;
    if (option.level, option.name) == (libc::SOL_SOCKET, libc::SO_PEERCRED)
        && let Some(pid) = value.first_chunk_mut()
    {
        *pid = job.id_of(i32::from_ne_bytes(*pid)).0.to_ne_bytes();
    }
    // An error is told only once.
    let is_error = (option.level, option.name) == (libc::SOL_SOCKET, libc::SO_ERROR);
    if is_error && let Some(Errno(late)) = file.take_late_error() {
        value = late.to_ne_bytes().into_iter().take(value.len()).collect();
    }
    if is_error && value.iter().any(|&byte| byte != 0) {
        file.change_endpoint(|_| ());
    }
    Ok(value)
}
