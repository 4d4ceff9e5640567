//! What strangers can and cannot do at a node's port.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_bytes::ByteBuf;
use tessellate_net::{Credentials, Error, Key, Lane, MAX_MESSAGE_BYTES, Purpose, Session};

use crate::cluster::{Setup, credentials, open_gate};
use crate::recorder::start;

const PATIENCE: Duration = Duration::from_secs(30);
const GREETING_BYTES: usize = 160;

/// A gate that tells each peer how many were admitted before it.
fn counting_gate() -> String {
    let (mut gate, address) = open_gate();
    thread::spawn(move || {
        for admitted in 0_u32.. {
            let _ = gate.admit().unwrap().1.send(&admitted);
        }
    });
    address
}

fn dial(address: &str, credentials: &Credentials) -> Result<u32, Error> {
    Session::dial(address, credentials, Purpose::Control, PATIENCE).map(|(_, first)| first)
}

/// Says its piece, and returns all that the other end says before it hangs up.
fn say(address: &str, bytes: &[u8]) -> Vec<u8> {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let _ = socket.write_all(bytes).and_then(|()| socket.shutdown(Shutdown::Write));
    let mut heard = Vec::new();
    let end = socket.read_to_end(&mut heard).map_err(|error| error.kind());
    assert!(matches!(end, Ok(_) | Err(ErrorKind::ConnectionReset)), "{end:?}");
    heard
}

/// Makes one real call through a tap, and returns what the dialer sent.
fn eavesdrop(address: &str) -> Vec<u8> {
    let tap = TcpListener::bind("127.0.0.1:0").unwrap();
    let tap_address = tap.local_addr().unwrap().to_string();
    let dialer = thread::spawn(move || dial(&tap_address, &credentials()).unwrap());
    let (inner, outer) = (tap.accept().unwrap().0, TcpStream::connect(address).unwrap());
    let mut recording = Vec::new();
    thread::scope(|scope| {
        scope.spawn(|| io::copy(&mut &outer, &mut &inner));
        let mut buffer = [0; 256];
        while let Ok(count @ 1..) = (&inner).read(&mut buffer) {
            recording.extend(&buffer[..count]);
            (&outer).write_all(&buffer[..count]).unwrap();
        }
    });
    dialer.join().unwrap();
    recording
}

#[test]
fn a_wrong_key_and_a_wrong_version_are_told_apart() {
    let address = counting_gate();
    let wrong_key = Credentials { key: Key::generate(), ..credentials() };
    assert!(matches!(dial(&address, &wrong_key), Err(Error::WrongKey)));
    for right_or_wrong in [credentials(), wrong_key] {
        let newer = Credentials { version: "1.1".into(), ..right_or_wrong };
        let complaint = dial(&address, &newer).unwrap_err().to_string();
        assert_eq!(
            complaint,
            "version mismatch: it runs 1.0 and this is 1.1; install one build on every machine, and restart the node"
        );
    }
    assert_eq!(dial(&address, &credentials()).unwrap(), 0);
}

#[test]
fn another_kind_of_server_is_recognized_at_once() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let dialer = thread::spawn(move || dial(&address, &credentials()));
    let mut socket = listener.accept().unwrap().0;
    socket.write_all(b"SSH-2.0-OpenSSH\r\n").unwrap();
    assert!(matches!(dialer.join().unwrap(), Err(Error::Stranger)));
}

#[test]
fn a_replayed_call_is_not_admitted() {
    let address = counting_gate();
    let recording = eavesdrop(&address);
    assert!(say(&address, &recording).len() <= GREETING_BYTES);
    assert_eq!(dial(&address, &credentials()).unwrap(), 1);
}

/// `FUZZ_ROUNDS` makes it longer.
#[test]
fn damaged_calls_are_not_admitted() {
    let rounds = std::env::var("FUZZ_ROUNDS").map_or(2000, |text| text.parse().unwrap());
    let address = counting_gate();
    let recording = eavesdrop(&address);
    for seed in 0..rounds {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut call = recording.clone();
        for _ in 0..rng.random_range(1..4) {
            let at = rng.random_range(0..=call.len());
            match rng.random_range(0..5) {
                0 => call.truncate(at),
                1 => rng.fill(&mut call[at..]),
                2 => call.splice(at..at, [0xff; 4]).for_each(drop),
                _ => call.iter_mut().skip(at).take(1).for_each(|byte| *byte = rng.random()),
            }
        }
        assert!(say(&address, &call).len() <= GREETING_BYTES, "seed {seed}");
    }
    assert_eq!(dial(&address, &credentials()).unwrap(), 1);
}

#[test]
fn an_idle_visitor_is_turned_out() {
    let mut idler = TcpStream::connect(counting_gate()).unwrap();
    idler.set_read_timeout(Some(PATIENCE)).unwrap();
    idler.write_all(b"TESS").unwrap();
    assert_eq!(idler.read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_flood_of_idle_connections_is_bounded_and_keeps_no_peer_out() {
    const FLOOD: usize = 1500;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let (membership, members) = start(Setup::of(2));
    members[0].post(1, Lane::Urgent, 0, &[]);
    members[1].letter();

    let connect = |_| TcpStream::connect(&membership.addresses[1]).unwrap();
    let flood: Vec<_> = (0..FLOOD).map(connect).collect();
    // One lane is open already; the other must get through the crowd.
    for lane in Lane::ALL {
        members[0].post(1, lane, 1, &[]);
        assert_eq!(members[1].letter().lane, lane);
    }
    let is_kept = |mut socket: &TcpStream| {
        socket.set_nonblocking(true).unwrap();
        socket.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    assert!(flood.iter().filter(|socket| is_kept(socket)).count() <= 512);
}

#[test]
fn a_session_carries_a_message_of_any_size() {
    let (mut gate, address) = open_gate();
    thread::spawn(move || {
        let mut session = gate.admit().unwrap().1;
        session.send(&()).unwrap();
        while let Ok(bytes) = session.receive::<ByteBuf>() {
            session.send(&bytes).unwrap();
        }
    });
    let (mut session, ()) =
        Session::dial(&address, &credentials(), Purpose::Control, PATIENCE).unwrap();
    let mut random = StdRng::seed_from_u64(1);
    // The length itself takes four bytes.
    for len in [MAX_MESSAGE_BYTES - 4, MAX_MESSAGE_BYTES - 3, 0, (40 << 20) - 4, 5] {
        let mut bytes = ByteBuf::from(vec![0; len]);
        random.fill(&mut bytes[..]);
        session.send(&bytes).unwrap();
        assert!(session.receive::<ByteBuf>().unwrap() == bytes, "{len} bytes");
    }
}
