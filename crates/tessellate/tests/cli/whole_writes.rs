//! A write that Linux keeps whole is whole here: jobs beside native runs, by kind of stream, size of write,
//! number of threads and fault. `WHOLE_WRITES_SEED=N` tries others.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::pipe::{PipeFlags, fcntl_setpipe_size, pipe_with};
use rustix::process::Signal;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{OptionalActions, tcgetattr, tcsetattr};
use serde_json::Value;
use tempfile::TempDir;

use crate::live::{WORKER, signal};
use crate::support::{Owned, TESSELLATE, eventually, guest, tessellate};

/// What a stranger writes to the same stream all the while.
const STRANGERS: &[u8] = b"# another run's line\n";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Sink {
    Log,
    Pipe,
    Socket,
    Terminal,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    Kill,
    /// The same command follows. A pipe then has a new reader, who gets it all.
    Stop,
}

#[derive(Clone, Copy, Debug)]
struct Trial {
    seed: u64,
    sink: Sink,
    threads: u32,
    longest: u32,
    has_stranger: bool,
    fault: Fault,
}

struct Desk(TempDir);

impl Desk {
    fn new() -> Desk {
        let desk = Desk(TempDir::new().unwrap());
        ["signs", "gates"].iter().for_each(|it| fs::create_dir(desk.path(it)).unwrap());
        desk
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn command(&self, options: Option<&str>, args: &[String]) -> Command {
        let mut command =
            Command::new(options.map_or(guest("whole_writes"), |_| TESSELLATE.into()));
        if let Some(options) = options {
            command.args("run --nodes 2 --placement spread --job-dir job".split(' '));
            command.args(options.split(' ')).arg("--").arg(guest("whole_writes"));
        }
        command.args(args).current_dir(&self.0).env("TESSELLATE_IGNORE", "signs:gates");
        command
    }

    fn checkpoint(&self) {
        let outcome = tessellate(["checkpoint", &self.path("job").display().to_string()]);
        assert!(outcome.succeeded(), "{outcome}");
    }

    fn status(&self) -> Option<Value> {
        let job = self.path("job").display().to_string();
        serde_json::from_str(&tessellate(["status", "--json", &job]).stdout).ok()
    }

    fn await_round(&self, round: u32) {
        eventually("a round", || self.path(&format!("signs/{round}")).exists().then_some(()));
    }

    fn open_gates(&self, rounds: impl IntoIterator<Item = u32>) {
        rounds.into_iter().for_each(|it| fs::write(self.path(&format!("gates/{it}")), "").unwrap());
    }

    /// The first round is committed, and the second meets the fault. `start` gives the job's command.
    fn run<T>(&self, fault: Fault, mut start: impl FnMut() -> (Owned, T)) -> Vec<T> {
        let (mut launcher, first) = start();
        let mut ends = vec![first];
        self.await_round(0);
        self.checkpoint();
        self.open_gates([0]);
        self.await_round(1);
        match fault {
            Fault::None => self.checkpoint(),
            Fault::Kill => {
                let status = self.status().unwrap();
                let worker = status["nodes"][1]["pids"][WORKER].as_u64().unwrap();
                signal(worker as u32, Signal::KILL);
                // Or the program might end before the loss is noticed.
                eventually("a recovery", || self.status().filter(|it| it["recoveries"] == 1));
            }
            Fault::Stop => {
                signal(launcher.0.id(), Signal::TERM);
                assert!(!eventually("the stop", || launcher.0.try_wait().unwrap()).success());
                let (next, second) = start();
                launcher = next;
                ends.push(second);
            }
        }
        self.open_gates([1, 2]);
        assert!(eventually("the end", || launcher.0.try_wait().unwrap()).success());
        ends
    }
}

/// The far end of standard output and error.
struct Reader {
    reads: JoinHandle<Vec<Vec<u8>>>,
    has_ended: Arc<AtomicBool>,
}

impl Reader {
    /// It is slow enough for the stream to fill.
    fn start(trial: Trial, desk: &Desk, command: &mut Command) -> (Owned, Reader) {
        let (near, far): (OwnedFd, OwnedFd) = match trial.sink {
            Sink::Log => {
                let log = File::options().create(true).append(true).open(desk.path("log"));
                (log.unwrap().into(), File::open("/dev/null").unwrap().into())
            }
            Sink::Pipe => pipe_with(PipeFlags::CLOEXEC).map(|(far, near)| (near, far)).unwrap(),
            Sink::Socket => UnixStream::pair().map(|it| (it.0.into(), it.1.into())).unwrap(),
            Sink::Terminal => terminal(),
        };
        let [output, errors] = [(); 2].map(|()| near.try_clone().unwrap());
        let child = command.stdin(Stdio::null()).stdout(output).stderr(errors).spawn().unwrap();
        let has_ended = Arc::new(AtomicBool::new(!trial.has_stranger));
        let (mut near, mut far, is_over) = (File::from(near), File::from(far), has_ended.clone());
        thread::spawn(move || {
            while !is_over.load(Relaxed) {
                near.write_all(STRANGERS).unwrap();
                thread::sleep(Duration::from_micros(200));
            }
        });
        let reads = thread::spawn(move || {
            let (mut reads, mut buffer) = (Vec::new(), vec![0; 1 << 20]);
            while let Ok(len @ 1..) = far.read(&mut buffer) {
                reads.push(buffer[..len].to_vec());
                thread::sleep(Duration::from_nanos(20 * len as u64));
            }
            reads
        });
        (Owned(child), Reader { reads, has_ended })
    }

    fn finish(self) -> Vec<Vec<u8>> {
        self.has_ended.store(true, Relaxed);
        self.reads.join().unwrap()
    }
}

fn terminal() -> (OwnedFd, OwnedFd) {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let far = openpt(flags).unwrap();
    let near = unlockpt(&far).and_then(|()| ioctl_tiocgptpeer(&far, flags)).unwrap();
    let mut settings = tcgetattr(&near).unwrap();
    settings.make_raw();
    tcsetattr(&near, OptionalActions::Now, &settings).unwrap();
    (near, far)
}

/// They are sorted. Between them may be only others' lines, and those that a rollback has blanked.
fn records(stream: &[u8], trial: Trial) -> Vec<&[u8]> {
    let (mut rest, mut records) = (stream, Vec::new());
    while !rest.is_empty() {
        let line = rest.split_inclusive(|&it| it == b'\n').next().unwrap();
        if line == STRANGERS || line.starts_with(b"tessellate: ") || line.trim_ascii().is_empty() {
            rest = &rest[line.len()..];
            continue;
        }
        let record = String::from_utf8_lossy(line).split_once('>').and_then(|(head, _)| {
            let len: usize = head.strip_prefix('<')?.rsplit(' ').next()?.parse().ok()?;
            let record = rest.get(..head.len() + 1 + len)?;
            let is_own = |it: &u8| it.is_ascii_lowercase() || *it == b'\n';
            record[head.len() + 1..].iter().all(is_own).then_some(record)
        });
        let shown = || rest[..rest.len().min(60)].escape_ascii();
        records.push(record.unwrap_or_else(|| panic!("{trial:?}: {} is torn", shown())));
        rest = &rest[records[records.len() - 1].len()..];
    }
    records.sort();
    records
}

impl Trial {
    fn output(self, is_native: bool) -> Vec<u8> {
        let desk = Desk::new();
        let args = [self.seed, self.threads.into(), self.longest.into()].map(|it| it.to_string());
        // These release output beside the program's writes, and interrupt some of those.
        let options = match (self.sink, self.fault) {
            (Sink::Log, Fault::Kill) => "--checkpoint-every 1h --stdout-is-log",
            (Sink::Log, _) => "--checkpoint-every 100ms --stdout-is-log",
            (_, Fault::Kill) => "--checkpoint-every 1h",
            _ => "--checkpoint-every 100ms",
        };
        let options = (!is_native).then_some(options);
        let start = || Reader::start(self, &desk, &mut desk.command(options, &args));
        let readers = if is_native {
            desk.open_gates(0..3);
            let (mut child, reader) = start();
            assert!(child.0.wait().unwrap().success());
            vec![reader]
        } else {
            desk.run(self.fault, start)
        };
        let mut all = Vec::from_iter(readers.into_iter().map(Reader::finish));
        if matches!(self.sink, Sink::Pipe | Sink::Socket) {
            all.drain(..all.len() - 1);
        }
        if self.sink == Sink::Pipe && self.longest <= 4000 {
            all[0].iter().for_each(|read| drop(records(read, self)));
        }
        fs::read(desk.path("log")).unwrap_or_else(|_| all.concat().concat())
    }
}

fn first_seed() -> u64 {
    std::env::var("WHOLE_WRITES_SEED").map_or(1, |it| it.parse().unwrap())
}

fn compare(sink: Sink) {
    let mut random = StdRng::seed_from_u64(first_seed() * 4 + sink as u64);
    for fault in [Fault::None, Fault::Kill, Fault::Stop] {
        for longest in [4000, [70_000, 1_500_000][random.random_range(0..2)]] {
            // A pipe or a socket keeps a long write whole only if it has one writer.
            let is_alone = longest > 4000 && matches!(sink, Sink::Pipe | Sink::Socket);
            let threads = if is_alone { 1 } else { random.random_range(2..9) };
            // A checkpoint or a second chunk parts a write to a terminal, though only for other processes.
            let may_part = sink == Sink::Terminal && (fault != Fault::Kill || longest > 1 << 20);
            let has_stranger = !is_alone && !may_part;
            let seed = random.random_range(0..1000);
            let trial = Trial { seed, sink, threads, longest, has_stranger, fault };
            let [native, ours] = [true, false].map(|it| trial.output(it));
            let [native, ours] = [&native, &ours].map(|it| records(it, trial));
            assert!(native == ours, "{trial:?}: {} records, for {}", ours.len(), native.len());
        }
    }
}

#[test]
fn in_a_log() {
    compare(Sink::Log);
}

#[test]
fn down_a_pipe() {
    compare(Sink::Pipe);
}

#[test]
fn down_a_socket() {
    compare(Sink::Socket);
}

#[test]
fn on_a_terminal() {
    compare(Sink::Terminal);
}

/// Each write ends with a `$`.
fn feed(seed: u64, capacity: usize, command: &mut Command) -> Owned {
    let (near, far) = pipe_with(PipeFlags::CLOEXEC).unwrap();
    fcntl_setpipe_size(&far, capacity).unwrap();
    thread::spawn(move || {
        let (mut far, mut random) = (File::from(far), StdRng::seed_from_u64(seed));
        (0..2500).try_for_each(|it| {
            let letters = vec![b'a' + (it % 26) as u8; random.random_range(0..4096)];
            far.write_all(&[&letters[..], b"$"].concat())
        })
    });
    Owned(command.stdin(near).stderr(Stdio::null()).spawn().unwrap())
}

#[test]
fn in_the_input() {
    for capacity in [64 << 10, 1 << 20] {
        let start = |desk: &Desk, options| {
            let mut command = desk.command(options, &["read".into()]);
            command.stdout(File::create(desk.path("out")).unwrap());
            feed(first_seed(), capacity, &mut command)
        };
        let native = Desk::new();
        native.open_gates(0..3);
        assert!(start(&native, None).0.wait().unwrap().success());
        for fault in [Fault::None, Fault::Kill, Fault::Stop] {
            let desk = Desk::new();
            desk.run(fault, || (start(&desk, Some("--checkpoint-every 1h")), ()));
            let [native, ours] = [&native, &desk].map(|it| fs::read_to_string(it.path("out")));
            assert_eq!(ours.unwrap(), native.unwrap(), "{capacity}, {fault:?}");
        }
    }
}
