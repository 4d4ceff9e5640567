//! A connection in place of a daemon's standard input and output.
//!
//! PBS gives a task no input, and sends its output to the job's log. So under the schedulers in
//! [`batch`](crate::batch), the daemon calls its launcher back. Anyone can call that port, so a
//! caller hears nothing until it has proved its user.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::net::{Shutdown, shutdown};
use rustix::stdio::{dup2_stdin, dup2_stdout};

use crate::proof::{Proof, Vouched};
use crate::{Host, Interface};

const GREETING_PATIENCE: Duration = Duration::from_secs(10);
const LONGEST_GREETING: u64 = 4096;
const AFTER_FAILURE: Duration = Duration::from_millis(10);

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
        let call = Arc::new((self.listener.clone(), self.address.clone(), Mutex::new(Some(serve))));
        thread::spawn(move || {
            loop {
                let (stream, call, proof) = match call.0.accept() {
                    Ok((stream, _)) => (stream, call.clone(), proof.clone()),
                    Err(error) if error.raw_os_error() == Some(libc::EINVAL) => break,
                    Err(_) => {
                        thread::sleep(AFTER_FAILURE);
                        continue;
                    }
                };
                // A silent caller must not keep the daemon waiting.
                let _ = thread::Builder::new().spawn(move || {
                    let (listener, address, serve) = &*call;
                    let serve =
                        admit(&stream, address, &proof).ok().and_then(|()| serve.lock().take());
                    if let Some(serve) = serve {
                        let _ = shutdown(listener, Shutdown::Both);
                        serve(stream);
                    }
                });
            }
        });
    }
}

impl Drop for Callback {
    fn drop(&mut self) {
        let _ = shutdown(&self.listener, Shutdown::Both);
    }
}

/// The daemon says no more until it has its orders, so the buffer swallows nothing.
fn admit(stream: &TcpStream, address: &str, proof: &Proof) -> Result<()> {
    let mut line = String::new();
    stream.set_read_timeout(Some(GREETING_PATIENCE))?;
    BufReader::new(stream.take(LONGEST_GREETING)).read_line(&mut line)?;
    proof.check(&[address.as_bytes()], &serde_json::from_str::<Vouched>(&line)?)?;
    Ok(stream.set_read_timeout(None)?)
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
