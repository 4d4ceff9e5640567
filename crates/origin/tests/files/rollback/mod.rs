//! Checkpoints and recoveries, with a launcher and a store that the tests play.

mod children;
mod cost;
mod descriptors;
mod inputs;
mod model;
mod neighbour;
mod others;
mod output;
mod rights;
mod sockets;
mod tree;

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Mutex;
use std::{fs, io};

use tessellate_linux::calls::{Change, ProcessCall, ProcessReply};
use tessellate_origin::{Host, OriginImage};
use tessellate_rollback::{Observer, Settings, Sink, Source};
use tessellate_types::{Author, Block, Checkpoint, Epoch, JobId, Segment};

use super::*;

/// Between `fork` and `execve`, a child holds every test's pipes and locks.
static NO_FORKS: std::sync::RwLock<()> = std::sync::RwLock::new(());

#[derive(Default)]
struct Store {
    segments: BTreeMap<Segment, Vec<u8>>,
    started: u32,
    /// How many more blocks can be read, if there is a limit.
    reads_left: Option<u32>,
}

impl Sink for Store {
    fn append(&mut self, bytes: &[u8]) -> io::Result<Block> {
        let checkpoint = Checkpoint(self.started.into());
        let segment = Segment { job: JobId(1), epoch: Epoch(0), checkpoint, author: Author::Files };
        let content = self.segments.entry(segment).or_default();
        let (offset, len) = (content.len() as u64, bytes.len() as u64);
        content.extend(bytes);
        Ok(Block { segment, offset, len, blake3: blake3::hash(bytes).into() })
    }
}

impl Source for Store {
    fn read(&mut self, block: &Block) -> io::Result<Vec<u8>> {
        if let Some(left) = &mut self.reads_left {
            *left = left.checked_sub(1).ok_or(io::Error::other("the store has gone"))?;
        }
        Ok(self.segments[&block.segment][block.offset as usize..][..block.len as usize].to_vec())
    }
}

impl Store {
    fn size(&self) -> usize {
        self.segments.values().map(Vec::len).sum()
    }
}

#[derive(Clone, Default)]
struct Heard(Arc<Mutex<Vec<String>>>);

impl Observer for Heard {
    fn now(&self) -> JobTime {
        JobTime(0)
    }

    fn warn(&self, text: &str) {
        self.0.lock().unwrap().push(text.into());
    }

    fn wants_checkpoint(&self) {
        self.warn("checkpoint wanted");
    }
    fn halt(&self, why: &str) {
        self.warn(why);
    }
}

impl Events for Heard {
    fn poke(&self, _: Tid) {}
    fn thread_exited(&self, _: Tid) {}
    fn finished(&self, _: u8) {}
}

impl Heard {
    fn has(&self, words: &str) -> bool {
        self.0.lock().unwrap().iter().any(|text| text.contains(words))
    }
}

/// What outlives launchers, and the current one.
struct Job {
    home: Arc<TempDir>,
    undo: TempDir,
    /// A rollback sets files aside here, beside `undo`.
    _directory: TempDir,
    settings: Settings,
    store: Store,
    image: Option<OriginImage>,
    epoch: u32,
    heard: Heard,
    host: Option<Host>,
    guest: Option<Guest>,
}

impl std::ops::Deref for Job {
    type Target = Guest;

    fn deref(&self) -> &Guest {
        self.guest.as_ref().expect("it is running")
    }
}

impl Job {
    fn prepare(directory: TempDir) -> Job {
        let undo = TempDir::new_in(&directory).unwrap();
        Job {
            home: TempDir::new().unwrap().into(),
            settings: Settings { directory: Some(undo.path().into()), ..Settings::default() },
            undo,
            _directory: directory,
            store: Store::default(),
            image: None,
            epoch: 0,
            heard: Heard::default(),
            host: None,
            guest: None,
        }
    }

    fn stopped() -> Job {
        Job::prepare(TempDir::new().unwrap())
    }

    fn start(given: Vec<(i32, OwnedFd)>) -> Job {
        let mut job = Job::stopped();
        job.resume(given).unwrap();
        job
    }

    fn at(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    /// The launcher dies, and another takes over.
    fn resume(&mut self, given: Vec<(i32, OwnedFd)>) -> anyhow::Result<()> {
        self.kill_launcher();
        let host = self.host.insert(Host::with_descriptors(self.settings.clone(), given)?);
        self.settings.originals.get_or_insert(host.originals()?);
        self.recover()
    }

    fn kill_launcher(&mut self) {
        self.guest.take().inspect(|guest| guest.origin.retire());
        self.host = None;
        let heard = std::mem::take(&mut self.heard);
        eventually(|| Arc::strong_count(&heard.0) == 1);
    }

    /// The launcher is paused, and another takes over. Returns the old one, which knows nothing.
    fn take_over(&mut self, given: Vec<(i32, OwnedFd)>) -> Guest {
        let old = self.guest.take().unwrap();
        self.heard = Heard::default();
        self.resume(given).unwrap();
        old
    }

    fn recover(&mut self) -> anyhow::Result<()> {
        self.guest.take().inspect(|guest| guest.origin.retire());
        self.epoch += 1;
        let from = self.image.as_ref().map(|image| (image, &mut self.store as &mut dyn Source));
        let (host, heard) = (self.host.as_ref().unwrap(), Box::new(self.heard.clone()));
        let origin =
            Origin::restore(host, Epoch(self.epoch), from, cluster(), "/bin/true".as_ref(), heard)?;
        self.guest = Some(Guest { origin, home: self.home.clone(), calls: 0.into() });
        if self.image.is_none() {
            self.number(FileCall::ChangeDirectory(named(self.at("").to_str().unwrap()))).unwrap();
        }
        Ok(())
    }

    fn checkpoint(&mut self) {
        self.save_and_record();
        self.origin.committed(self.image.as_ref().unwrap());
    }

    /// The checkpoint counts, though the origin has not heard so.
    fn save_and_record(&mut self) {
        self.store.started += 1;
        let image = self.origin.cut().unwrap().save(&mut self.store).unwrap();
        self.record(&image);
    }

    fn record(&mut self, image: &OriginImage) {
        let needed = image.segments();
        self.store.segments.retain(|segment, _| needed.contains(segment));
        self.image = Some(postcard::from_bytes(&postcard::to_stdvec(image).unwrap()).unwrap());
    }
}

impl Guest {
    fn put(&self, fd: Fd, bytes: &[u8]) {
        assert_eq!(self.number(write(fd, bytes)), Ok(bytes.len() as u64));
    }

    fn make(&self, name: &str, content: &[u8]) -> Fd {
        let fd = self.open(name, libc::O_RDWR | libc::O_CREAT | libc::O_TRUNC).unwrap();
        self.put(fd, content);
        fd
    }

    fn remove(&self, name: &str) -> Result<u64, Errno> {
        self.number(FileCall::Change(Change::Remove { path: path(name), directory: false }))
    }

    fn process_call(&self, process: Tid, call: ProcessCall) -> ProcessReply {
        let key = CallKey(NodeId(0), self.calls.fetch_add(1, Relaxed));
        let (sender, receiver) = channel();
        let caller = Caller { process, thread: self.origin.pid() };
        self.origin.submit(key, caller, Call::Process(call), move |it| sender.send(it).unwrap());
        match receiver.recv_timeout(PATIENCE).unwrap() {
            Ok(Reply::Process(reply)) => reply,
            other => panic!("{other:?}"),
        }
    }
}

#[track_caller]
fn eventually(condition: impl Fn() -> bool) {
    let start = std::time::Instant::now();
    while !condition() {
        assert!(start.elapsed() < PATIENCE, "it never happened");
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[track_caller]
fn assert_fails(result: anyhow::Result<()>, words: &str) {
    let message = format!("{:#}", result.expect_err(words));
    assert!(message.contains(words) && !message.contains('\n'), "{message}");
}
