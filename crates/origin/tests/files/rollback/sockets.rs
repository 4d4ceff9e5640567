//! Sockets that lead outside the job, where nothing rolls back.

use std::io::{ErrorKind, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::unix::net::UnixStream;

use libc::{AF_INET, AF_NETLINK, AF_UNIX, SOCK_DGRAM, SOCK_STREAM};
use serde_bytes::ByteBuf;
use tessellate_linux::calls::{Outgoing, SocketCall};

use super::*;

const OPTION: &str = "--reset-connections";
const RESET: Errno = Errno(libc::ECONNRESET);

fn loopback(port: u16) -> ByteBuf {
    [&[AF_INET as u8, 0][..], &port.to_be_bytes(), &[127, 0, 0, 1], &[0; 8]].concat().into()
}

impl Job {
    fn allowing_resets() -> Job {
        let mut job = Job::stopped();
        job.settings.reset_connections = true;
        job.resume(Vec::new()).unwrap();
        job
    }
}

impl Guest {
    fn socket(&self, family: i32, kind: i32) -> Fd {
        let call = FileCall::NewSocket { family, kind: kind as u32, protocol: 0 };
        Fd(self.number(call).unwrap() as i32)
    }

    fn on(&self, fd: Fd, call: SocketCall) {
        self.number(FileCall::Socket(fd, call)).unwrap();
    }

    /// The job's end, and the server's.
    fn connect(&self) -> (Fd, TcpStream) {
        let (fd, server) = (self.socket(AF_INET, SOCK_STREAM), TcpListener::bind("127.0.0.1:0"));
        let server = server.unwrap();
        self.on(fd, SocketCall::Connect(loopback(server.local_addr().unwrap().port())));
        (fd, server.accept().unwrap().0)
    }

    fn send_to(&self, fd: Fd, to: ByteBuf, bytes: &[u8]) {
        let (bytes, control) = (bytes.to_vec().into(), ByteBuf::new());
        self.on(fd, SocketCall::Send(Outgoing { bytes, is_whole: true, to, control, flags: 0 }));
    }

    fn accept(&self, listener: Fd) -> Fd {
        match self.call(FileCall::Socket(listener, SocketCall::Accept { flags: 0 })) {
            FileReply::Accepted(accepted) => accepted.fd,
            other => panic!("{other:?}"),
        }
    }

    fn port(&self, fd: Fd) -> u16 {
        let address = self.bytes(FileCall::Socket(fd, SocketCall::Address { of_peer: false }));
        u16::from_be_bytes([address[2], address[3]])
    }
}

#[test]
fn going_back_past_any_traffic_halts() {
    type Deed = fn(&Job, Fd, &mut TcpStream);
    let deeds: [(&str, Deed); 5] = [
        ("has sent to 127.0.0.1:", |job, fd, _| job.put(fd, b"x")),
        ("has received from", |job, fd, server| {
            server.write_all(b"x").unwrap();
            job.bytes(read(fd, 1));
        }),
        ("has shut", |job, fd, _| job.on(fd, SocketCall::Shutdown { how: libc::SHUT_WR })),
        ("has connected to", |job, _, _| drop(job.connect())),
        ("is no longer as it was", |job, fd, _| _ = job.number(FileCall::Close(fd))),
    ];
    for (words, deed) in deeds {
        let mut job = Job::start(Vec::new());
        let (fd, mut server) = job.connect();
        assert!(job.heard.has(OPTION));
        job.checkpoint();
        deed(&job, fd, &mut server);
        assert_fails(job.recover(), words);
        assert_fails(job.recover(), OPTION);
    }
}

#[test]
fn a_connection_that_the_job_has_not_touched_outlives_its_epoch() {
    let _no_forks = NO_FORKS.read();
    let mut job = Job::start(Vec::new());
    let (fd, mut server) = job.connect();
    job.put(fd, b"one ");
    job.checkpoint();
    let waiting = job.start(read(fd, 9));
    job.recover().unwrap();
    assert!(waiting.wait().is_err());
    server.write_all(b"meanwhile").unwrap();
    job.recover().unwrap();
    assert_eq!(job.bytes(read(fd, 9)), b"meanwhile");
    job.put(fd, b"two");
    job.number(FileCall::Close(fd)).unwrap();
    assert_eq!(io::read_to_string(server).unwrap(), "one two");
}

#[test]
fn a_new_launcher_has_no_connection_to_give_back() {
    let mut job = Job::start(Vec::new());
    let (fd, _server) = job.connect();
    job.checkpoint();
    assert_fails(job.resume(Vec::new()), OPTION);
    job.settings.reset_connections = true;
    job.resume(Vec::new()).unwrap();
    assert!(job.heard.has("is reset"));
    assert_eq!(job.number(write(fd, b"x")), Err(RESET));
}

#[test]
fn neither_side_can_take_a_reset_for_the_end_of_the_stream() {
    let _no_forks = NO_FORKS.read();
    let mut job = Job::allowing_resets();
    let ((used, mut server), (idle, mut idle_server)) = (job.connect(), job.connect());
    let port = job.port(used);
    job.checkpoint();
    job.put(used, b"half");
    server.read_exact(&mut [0; 4]).unwrap();
    for _ in 0..2 {
        job.recover().unwrap();
        assert_eq!([0; 2].map(|_| job.number(read(used, 1))), [Err(RESET); 2]);
        assert_eq!(job.port(used), port);
        job.checkpoint();
    }
    assert_eq!(server.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    job.put(idle, b"x");
    idle_server.read_exact(&mut [0]).unwrap();
}

#[test]
fn listeners_and_datagram_sockets_are_made_again_at_their_addresses() {
    let _no_forks = NO_FORKS.read();
    let mut job = Job::allowing_resets();
    let [tcp, udp, unix] = [(AF_INET, SOCK_STREAM), (AF_INET, SOCK_DGRAM), (AF_UNIX, SOCK_STREAM)]
        .map(|(family, kind)| job.socket(family, kind));
    let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
    job.on(tcp, SocketCall::Bind(loopback(0)));
    job.on(unix, SocketCall::Bind([&[AF_UNIX as u8, 0][..], b"door"].concat().into()));
    for listener in [tcp, unix] {
        job.on(listener, SocketCall::Listen { backlog: 1 });
    }
    job.on(udp, SocketCall::Connect(loopback(peer.local_addr().unwrap().port())));
    let ports = [job.port(tcp), job.port(udp)];
    job.checkpoint();
    job.remove("door").unwrap();
    for is_new_launcher in [false, true] {
        if is_new_launcher { job.resume(Vec::new()) } else { job.recover() }.unwrap();
        let _clients = (
            TcpStream::connect(("127.0.0.1", ports[0])).unwrap(),
            UnixStream::connect(job.at("door")).unwrap(),
        );
        let _accepted = [job.accept(tcp), job.accept(unix)];
        job.put(udp, b"x");
        assert_eq!(peer.recv_from(&mut [0]).unwrap().1.port(), ports[1]);
    }
}

#[test]
fn a_listener_stays_when_only_what_it_accepted_is_reset() {
    let mut job = Job::allowing_resets();
    let listener = job.socket(AF_INET, SOCK_STREAM);
    job.on(listener, SocketCall::Listen { backlog: 1 });
    let port = job.port(listener);
    let connect = || TcpStream::connect(("127.0.0.1", port)).unwrap();
    // While this is open, no other socket could have the port.
    let _kept = (connect(), job.accept(listener));
    job.checkpoint();
    for _ in 0..2 {
        let _undone = (connect(), job.accept(listener));
        job.recover().unwrap();
    }
}

#[test]
fn an_inherited_socket_leads_outside_too_unless_it_is_standard_error() {
    for number in [2, 5] {
        let (own, _other) = UnixStream::pair().unwrap();
        let mut job = Job::start(vec![(number, own.into())]);
        job.checkpoint();
        job.put(Fd(number), b"x");
        assert_eq!(job.recover().is_ok(), number == 2);
    }
}

#[test]
fn a_launcher_that_has_been_replaced_sends_nothing() {
    let mut job = Job::allowing_resets();
    let (fd, server) = job.connect();
    job.checkpoint();
    let old = job.take_over(Vec::new());
    assert!(old.number(write(fd, b"late")).is_err());
    server.set_nonblocking(true).unwrap();
    assert_eq!(server.peek(&mut [0]).unwrap_err().kind(), ErrorKind::WouldBlock);
}

#[test]
fn without_the_log_nobody_knows_what_was_sent() {
    let mut job = Job::start(Vec::new());
    job.number(FileCall::Close(job.connect().0)).unwrap();
    assert!(job.heard.has("checkpoint wanted"));
    job.checkpoint();
    job.resume(Vec::new()).unwrap();
    job.checkpoint();
    job.kill_launcher();
    fs::remove_dir_all(job.undo.path()).unwrap();
    assert_fails(job.resume(Vec::new()), OPTION);
}

#[test]
fn looking_things_up_halts_nothing_but_is_not_cut_in_two() {
    let mut job = Job::start(Vec::new());
    let (dns, kernel) = (job.socket(AF_INET, SOCK_DGRAM), job.socket(AF_NETLINK, SOCK_DGRAM));
    let flags = (libc::NLM_F_REQUEST | libc::NLM_F_DUMP) as u16;
    let ask = [20, 0, libc::RTM_GETADDR, flags, 0, 0, 0, 0, 0, 0].map(u16::to_ne_bytes).concat();
    job.send_to(dns, loopback(53), b"?");
    job.checkpoint();
    job.send_to(dns, loopback(53), b"?");
    job.put(kernel, &ask);
    assert!(job.origin.cut().is_err_and(|why| why.0.contains("looked up")));
    job.recover().unwrap();
    job.resume(Vec::new()).unwrap();
    job.put(kernel, &ask);
    assert!(!job.bytes(read(kernel, 1 << 16)).is_empty() && !job.heard.has(OPTION));
}
