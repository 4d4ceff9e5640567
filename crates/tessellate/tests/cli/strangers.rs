//! Nothing that someone without the key sends to a node's port disturbs the jobs on it.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::live::LiveJob;
use crate::support::{Daemon, KeyFile};

const GREETING_BYTES: usize = 160;
/// A greeting, and the frame that proves it.
const OPENING_BYTES: usize = GREETING_BYTES + 28;
const FLOOD: usize = 2000;

/// Relays calls to `target`. Returns its own address, and how each call began.
fn eavesdrop(target: &str) -> (String, Receiver<Vec<u8>>) {
    let (tap, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), target.to_owned());
    let address = tap.local_addr().unwrap().to_string();
    let (record, recordings) = channel();
    thread::spawn(move || {
        for caller in tap.incoming().flatten() {
            let (node, record) = (TcpStream::connect(&target).unwrap(), record.clone());
            thread::spawn(move || {
                thread::scope(|scope| {
                    scope.spawn(|| relay(&node, &caller));
                    let mut opening = vec![0; OPENING_BYTES];
                    let (greeting, proof) = opening.split_at_mut(GREETING_BYTES);
                    let pass_on = |part: &mut [u8]| {
                        (&caller).read_exact(part).and_then(|()| (&node).write_all(part))
                    };
                    if pass_on(greeting).and_then(|()| pass_on(proof)).is_ok() {
                        let _ = record.send(opening);
                    }
                    relay(&caller, &node);
                });
            });
        }
    });
    (address, recordings)
}

fn relay(mut from: &TcpStream, mut to: &TcpStream) {
    let _ = to.set_nodelay(true).and_then(|()| io::copy(&mut from, &mut to));
    let _ = to.shutdown(Shutdown::Write);
}

/// Says its piece, and returns how much the node answered before it hung up.
fn say(address: &str, bytes: &[u8]) -> usize {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let _ = socket.write_all(bytes).and_then(|()| socket.shutdown(Shutdown::Write));
    let mut heard = Vec::new();
    let end = socket.read_to_end(&mut heard).map_err(|error| error.kind());
    assert!(matches!(end, Ok(_) | Err(io::ErrorKind::ConnectionReset)), "{end:?}");
    heard.len()
}

#[test]
fn garbage_replays_huge_lengths_and_a_flood_disturb_no_job() {
    let key = KeyFile::generate();
    let [other, victim] = [(); 2].map(|()| Daemon::start(&key));
    let (tapped, recordings) = eavesdrop(&victim.address);
    let hosts = format!("{},{tapped}", other.address);
    let start_job = || LiveJob::start(&["--hosts", &hosts, "--key", &key.path]);
    let mut running = start_job();
    // The launcher's calls, and the other worker's: all of this very job and epoch.
    let openings = Vec::from_iter(recordings.try_iter());
    assert!(openings.len() >= 3, "only {} calls were overheard", openings.len());

    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let idle = |index: usize| {
        let mut socket = TcpStream::connect(&victim.address).unwrap();
        socket.write_all(&openings[index % openings.len()][..index % OPENING_BYTES]).unwrap();
        socket
    };
    let _flood = Vec::from_iter((0..FLOOD).map(idle));

    let mut rng = StdRng::seed_from_u64(1);
    for opening in openings.iter().cycle().take(100) {
        let garbage = Vec::from_iter((0..rng.random_range(1..5000)).map(|_| rng.random::<u8>()));
        let greeting = &opening[..GREETING_BYTES];
        for attack in
            [[&garbage[..], &[]], [opening, &[]], [greeting, &garbage], [greeting, &[0xff; 64]]]
        {
            assert!(say(&victim.address, &attack.concat()) <= GREETING_BYTES);
        }
    }

    let daemon = victim.process.0.id();
    assert!(fs::read_dir(format!("/proc/{daemon}/fd")).unwrap().count() < FLOOD / 3);
    start_job().assert_finishes();
    assert_eq!(running.status()["epoch"], 0, "the job had to be recovered");
    running.assert_finishes();
}
