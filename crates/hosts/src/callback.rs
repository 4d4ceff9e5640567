//! A connection in place of a daemon's standard input and output.
//!
//! PBS gives a task no input, and sends its output to the job's log. So under the schedulers in
//! [`batch`](crate::batch), the daemon calls its launcher back. Anyone can call that port, so a
//! caller hears nothing until it has proved its user.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};
use std::{mem, thread};

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{RecvFlags, Shutdown, recv, shutdown};
use rustix::stdio::{dup2_stdin, dup2_stdout};
use tessellate_net::Gate;

use crate::proof::{Proof, Vouched};
use crate::{Host, Interface};

const GREETING_PATIENCE: Duration = Duration::from_secs(10);
const LONGEST_GREETING: usize = 4096;
const SECOND: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };
const AFTER_FAILURE: Duration = Duration::from_millis(10);

/// Each caller has a clone, at whichever port.
static SEATS: LazyLock<Arc<()>> = LazyLock::new(Arc::default);

/// A port for one daemon. It closes when that has called, or when this is dropped.
pub struct Callback {
    listener: Arc<TcpListener>,
    pub address: String,
}

impl Callback {
    pub fn open(caller: &Host) -> Result<Callback> {
        let chosen = caller.interface.as_ref().map(Interface::address).transpose();
        let chosen = chosen.context("the launching machine")?;
        let listener = TcpListener::bind((chosen.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), 0))?;
        let port = listener.local_addr()?.port();
        let address = match chosen {
            Some(number) => SocketAddr::new(number, port).to_string(),
            None => format!("{}:{port}", crate::own_name()),
        };
        Ok(Callback { listener: listener.into(), address })
    }

    /// Gives `serve` the daemon's connection, on another thread.
    pub fn answer(&self, proof: Proof, serve: impl FnOnce(TcpStream) + Send + 'static) {
        let (listener, address) = (self.listener.clone(), self.address.clone());
        thread::spawn(move || {
            let is_proved = |line: &[u8]| {
                let greeting = serde_json::from_slice::<Vouched>(line);
                greeting.is_ok_and(|it| proof.check(&[address.as_bytes()], &it).is_ok())
            };
            if let Ok(stream) = admit(&listener, is_proved) {
                let _ = shutdown(&listener, Shutdown::Both);
                serve(stream);
            }
        });
    }
}

impl Drop for Callback {
    fn drop(&mut self) {
        let _ = shutdown(&self.listener, Shutdown::Both);
    }
}

/// One that has yet to prove its user.
struct Caller {
    stream: TcpStream,
    deadline: Instant,
    said: Vec<u8>,
    _seat: Arc<()>,
}

/// Waits for the first caller whose line `is_proved`, and hangs up on the others. Fails once the port is closed.
fn admit(listener: &TcpListener, is_proved: impl Fn(&[u8]) -> bool) -> io::Result<TcpStream> {
    listener.set_nonblocking(true)?;
    let mut callers = VecDeque::<Caller>::new();
    loop {
        let mut watched =
            Vec::from_iter(callers.iter().map(|it| PollFd::new(&it.stream, PollFlags::IN)));
        watched.push(PollFd::new(listener, PollFlags::IN));
        retry_on_intr(|| poll(&mut watched, Some(&SECOND)))?;
        for mut caller in mem::take(&mut callers) {
            match caller.has_said_its_line() {
                Ok(true) if is_proved(&caller.said) => return Ok(caller.stream),
                Ok(false) if Instant::now() < caller.deadline => callers.push_back(caller),
                _ => {}
            }
        }
        // One at a time, so that a flood cannot turn out a caller before it has been heard.
        match listener.accept() {
            Ok((stream, _)) => {
                let deadline = Instant::now() + GREETING_PATIENCE;
                callers.push_back(Caller {
                    stream,
                    deadline,
                    said: Vec::new(),
                    _seat: SEATS.clone(),
                });
            }
            Err(error) if error.raw_os_error() == Some(libc::EINVAL) => return Err(error),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(_) => thread::sleep(AFTER_FAILURE),
        }
        // A flood at another port must leave this one some room.
        if Arc::strong_count(&SEATS) > Gate::room() && callers.len() > 1 {
            callers.pop_front();
        }
    }
}

impl Caller {
    /// The daemon says no more until it has its orders, so this swallows nothing.
    fn has_said_its_line(&mut self) -> io::Result<bool> {
        let mut piece = [0; LONGEST_GREETING];
        match recv(&self.stream, &mut piece[self.said.len()..], RecvFlags::DONTWAIT) {
            Ok((0, _)) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok((count, _)) => self.said.extend(&piece[self.said.len()..][..count]),
            Err(Errno::AGAIN) => {}
            Err(errno) => return Err(errno.into()),
        }
        Ok(self.said.ends_with(b"\n") || self.said.len() == LONGEST_GREETING)
    }
}

/// The daemon's side. From now on its standard input and output lead to the launcher.
pub fn call(address: &str, proof: &Proof) -> Result<()> {
    let mut stream = TcpStream::connect(address).with_context(|| {
        format!("cannot call the launcher at {address} (choose a network with --interface)")
    })?;
    let greeting = proof.vouch(&[address.as_bytes()], Vec::new())?;
    stream.write_all(format!("{}\n", serde_json::json!(greeting)).as_bytes())?;
    Ok(dup2_stdin(&stream).and_then(|()| dup2_stdout(&stream))?)
}

#[test]
fn a_caller_without_the_secret_hears_nothing_and_holds_nobody_up() {
    let scratch = tempfile::tempdir().unwrap();
    let (proof, _files) = Proof::by_secret(&[scratch.path().into()]).unwrap();
    let host = Host { interface: "lo".parse().ok(), ..Host::default() };
    let callback = Callback::open(&host).unwrap();
    callback.answer(proof.clone(), |mut stream| stream.write_all(b"orders").unwrap());
    let _silent = TcpStream::connect(&callback.address).unwrap();
    let heard = [Proof::Needless, proof].map(|proof| {
        let mut stream = TcpStream::connect(&callback.address).unwrap();
        let greeting = proof.vouch(&[callback.address.as_bytes()], Vec::new()).unwrap();
        writeln!(stream, "{}", serde_json::json!(greeting)).unwrap();
        std::io::read_to_string(stream).unwrap()
    });
    assert_eq!(heard, ["", "orders"]);
}
