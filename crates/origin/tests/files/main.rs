//! The origin's side of the calls on files, driven directly. The guests test both sides together.

mod cancel;
mod cost;
mod long_transfers;
mod mappings;
mod paths;
mod rollback;

use std::fs::{File, OpenOptions};
use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use tempfile::TempDir;
use tessellate_linux::calls::{
    Call, Caller, Fd, FileCall, FileReply, Path, Position, Reply, Subject,
};
use tessellate_linux::{Cluster, Errno, Interrupted};
use tessellate_origin::{CallKey, Events, Origin};
use tessellate_rollback::Observer;
use tessellate_types::{CpuModel, JobTime, NodeId, Tid};

const CPUS: u32 = 70;
const PATIENCE: Duration = Duration::from_secs(30);

struct Ignored;

impl Observer for Ignored {
    fn now(&self) -> JobTime {
        JobTime(0)
    }

    fn warn(&self, _: &str) {}
    fn halt(&self, why: &str) {
        self.warn(why);
    }
}

impl Events for Ignored {
    fn poke(&self, _: Tid) {}
    fn thread_exited(&self, _: Tid) {}
    fn finished(&self, _: u8) {}
}

/// An origin whose guest works in an empty directory.
struct Guest {
    origin: Origin,
    home: Arc<TempDir>,
    calls: AtomicU64,
}

struct Pending(CallKey, Receiver<Result<Reply, Interrupted>>);

impl Pending {
    fn wait(self) -> Result<FileReply, Interrupted> {
        self.1.recv_timeout(PATIENCE).expect("a reply").map(|reply| match reply {
            Reply::File(reply) => reply,
            other => panic!("{other:?}"),
        })
    }
}

fn cluster() -> Cluster {
    Cluster {
        cpus: CPUS,
        memory_bytes: 1 << 40,
        most_threads: u32::MAX,
        most_children: u32::MAX,
        most_descriptors: u64::MAX,
        limits: tessellate_sys::limits::of_process(0),
        cpu_model: CpuModel::default(),
        realtime_at_zero: Duration::ZERO,
        allows_refusals: false,
        counter: Default::default(),
        has_allocator: false,
    }
}

impl Guest {
    fn new() -> Guest {
        let origin = Origin::new(cluster(), "/bin/true".as_ref(), Box::new(Ignored));
        let guest = Guest { origin, home: TempDir::new().unwrap().into(), calls: 0.into() };
        let home = named(guest.home.path().to_str().unwrap());
        guest.number(FileCall::ChangeDirectory(home)).unwrap();
        guest
    }

    fn start_as(&self, thread: Tid, call: FileCall) -> Pending {
        self.submit(thread, Call::File(call))
    }

    fn submit(&self, thread: Tid, call: Call) -> Pending {
        let key = CallKey(NodeId(0), self.calls.fetch_add(1, Relaxed));
        let (sender, receiver) = channel();
        let caller = Caller { process: self.origin.pid(), thread };
        self.origin.submit(key, caller, call, move |reply| sender.send(reply).unwrap());
        Pending(key, receiver)
    }

    fn start(&self, call: FileCall) -> Pending {
        self.start_as(self.origin.pid(), call)
    }

    fn call(&self, call: FileCall) -> FileReply {
        self.start(call).wait().unwrap()
    }

    fn number(&self, call: FileCall) -> Result<u64, Errno> {
        match self.call(call) {
            FileReply::Number(number) | FileReply::Written { count: number, .. } => Ok(number),
            FileReply::Failed(errno) | FileReply::Refused { errno, .. } => Err(errno),
            other => panic!("{other:?}"),
        }
    }

    fn bytes(&self, call: FileCall) -> Vec<u8> {
        bytes_of(self.call(call))
    }

    fn open(&self, name: &str, flags: i32) -> Result<Fd, Errno> {
        self.number(open(name, flags)).map(|number| Fd(number as i32))
    }

    fn create(&self, name: &str, content: &[u8]) -> Fd {
        std::fs::write(self.home.path().join(name), content).unwrap();
        self.open(name, libc::O_RDWR).unwrap()
    }

    fn pipe(&self) -> (Fd, Fd) {
        match self.call(FileCall::Pipe { flags: 0 }) {
            FileReply::Pair(reader, writer) => (reader, writer),
            other => panic!("{other:?}"),
        }
    }

    fn offset(&self, fd: Fd) -> u64 {
        self.number(FileCall::Seek { fd, offset: 0, whence: libc::SEEK_CUR }).unwrap()
    }

    fn text(&self, name: &str) -> String {
        let fd = self.open(name, libc::O_RDONLY).unwrap();
        String::from_utf8(self.bytes(read(fd, 1 << 20))).unwrap()
    }

    /// The file as another process would find it.
    fn outside(&self, name: &str) -> File {
        OpenOptions::new().read(true).write(true).open(self.home.path().join(name)).unwrap()
    }

    fn content(&self, name: &str) -> Vec<u8> {
        let mut content = Vec::new();
        self.outside(name).read_to_end(&mut content).unwrap();
        content
    }
}

fn bytes_of(reply: FileReply) -> Vec<u8> {
    match reply {
        FileReply::Bytes(bytes) | FileReply::Data { bytes, .. } => bytes.into_vec(),
        other => panic!("{other:?}"),
    }
}

fn path(name: &str) -> Path {
    Path::new(Fd::CWD, name)
}

fn named(name: &str) -> Subject {
    Subject::Named { path: path(name), follow: true }
}

fn open(name: &str, flags: i32) -> FileCall {
    FileCall::Open { path: path(name), flags: flags as u32, mode: 0o666 }
}

fn read(fd: Fd, len: u64) -> FileCall {
    FileCall::Read { fd, at: Position::Current, len }
}

fn write(fd: Fd, bytes: &[u8]) -> FileCall {
    let total = bytes.len() as u64;
    FileCall::Write { fd, at: Position::Current, bytes: bytes.to_vec().into(), total }
}
