//! Finds a sound copy of a block.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_net::Session;
use tessellate_types::{Block, Segment};

use super::{ATTEMPTS, Client, ask};
use crate::disk::{Directory, Fetched};
use crate::request::{Answer, Request};
use crate::{Cause, Error, Inventory};

/// For this long after a store failed to answer, it is asked last.
const SUSPICION: Duration = Duration::from_secs(60);
/// Copies share the reading, in stretches long enough for their disks to read ahead.
const STRETCH_BYTES: u64 = 64 << 20;

/// Which stores said that they have each segment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    holders: BTreeMap<Segment, Vec<String>>,
    /// Asked last: a store that was left out may be slow, or beyond some member's reach.
    pub outsiders: BTreeSet<String>,
}

impl Catalog {
    pub fn add(&mut self, store: &str, inventory: &Inventory) {
        for &segment in inventory.segments.keys() {
            self.holders.entry(segment).or_default().push(store.into());
        }
    }

    pub fn holders(&self, segment: Segment) -> &[String] {
        self.holders.get(&segment).map_or(&[], Vec::as_slice)
    }
}

/// Each read takes one round trip, so load with many threads. They get a connection each.
pub struct Reader {
    client: Client,
    catalog: Catalog,
    own: Option<(String, Directory)>,
    peers: Mutex<HashMap<String, Peer>>,
    idle_threads: Mutex<Vec<DiskThread>>,
    damaged: Mutex<BTreeSet<(Segment, String)>>,
}

/// Reads this machine's own store. A read that sticks cannot be given up, but its thread can.
struct DiskThread {
    asked: mpsc::Sender<Block>,
    answers: mpsc::Receiver<Answer<Vec<u8>>>,
}

impl DiskThread {
    fn start(path: PathBuf) -> Answer<DiskThread> {
        let ((asked, blocks), (answer, answers)) = (mpsc::channel::<Block>(), mpsc::channel());
        let (directory, mut room) = (Directory(path), Fetched::default());
        let mut read =
            move |it: Block| Ok(directory.read(it.segment, it.offset, it.len, &mut room)?.into());
        let serve = move || blocks.into_iter().try_for_each(|it| answer.send(read(it)).ok());
        let started = thread::Builder::new().name("store-read".into()).spawn(serve);
        started.map_err(|error| Cause::Unreachable(format!("cannot start a thread: {error}")))?;
        Ok(DiskThread { asked, answers })
    }

    fn read(&self, block: Block, patience: Duration) -> Option<Answer<Vec<u8>>> {
        self.asked.send(block).ok()?;
        self.answers.recv_timeout(patience).ok()
    }
}

#[derive(Default)]
struct Peer {
    idle: Vec<Session>,
    failed_at: Option<Instant>,
}

impl Reader {
    /// For a process with no store of its own.
    pub fn new(client: Client, catalog: Catalog) -> Reader {
        Reader::with_own_store(client, catalog, None)
    }

    pub(super) fn with_own_store(
        client: Client,
        catalog: Catalog,
        own: Option<(String, Directory)>,
    ) -> Reader {
        let (peers, idle_threads, damaged) = Default::default();
        Reader { client, catalog, own, peers, idle_threads, damaged }
    }

    /// The very bytes that were appended, or an error that says what became of each copy.
    pub fn read(&self, block: &Block) -> Result<Vec<u8>, Error> {
        let mut attempts = Vec::new();
        for store in self.sources(block) {
            let cause = match self.fetch(store, block) {
                Ok(bytes) if blake3::hash(&bytes) == block.blake3 => return Ok(bytes),
                Ok(_) => Cause::Damaged,
                Err(cause) => cause,
            };
            match cause {
                Cause::Damaged | Cause::Missing | Cause::Disk(_) => {
                    self.damaged.lock().insert((block.segment, store.into()));
                }
                _ => self.with_peer(store, |peer| peer.failed_at = Some(Instant::now())),
            }
            attempts.push((store.into(), cause));
        }
        Err(Error::NoCopy { segment: block.segment, attempts })
    }

    /// The copies that were found wanting, each with its store. [`Client::copy`] mends them.
    pub fn damaged(&self) -> BTreeSet<(Segment, String)> {
        self.damaged.lock().clone()
    }

    /// Best first.
    fn sources(&self, block: &Block) -> Vec<&str> {
        let mut stores: Vec<_> =
            self.catalog.holders(block.segment).iter().map(|it| &**it).collect();
        let turn = ((block.offset / STRETCH_BYTES) as usize).checked_rem(stores.len());
        stores.rotate_left(turn.unwrap_or(0));
        stores.sort_by_cached_key(|store| {
            let failed_at = self.with_peer(store, |peer| peer.failed_at);
            let is_suspect = failed_at.is_some_and(|time| time.elapsed() < SUSPICION);
            (
                is_suspect,
                self.catalog.outsiders.contains(*store),
                self.directory_of(store).is_none(),
            )
        });
        stores
    }

    fn directory_of(&self, store: &str) -> Option<&Directory> {
        self.own.as_ref().filter(|(own, _)| own == store).map(|(_, directory)| directory)
    }

    fn fetch(&self, store: &str, block: &Block) -> Answer<Vec<u8>> {
        if let Some(directory) = self.directory_of(store) {
            let idle = self.idle_threads.lock().pop();
            let thread = idle.map_or_else(|| DiskThread::start(directory.0.clone()), Ok)?;
            let read = thread.read(*block, self.client.patience).ok_or(Cause::Silent)?;
            self.idle_threads.lock().push(thread);
            return read;
        }
        let mut idle = self.with_peer(store, |peer| peer.idle.pop());
        for _ in 0..ATTEMPTS {
            let mut session = idle.take().map_or_else(|| self.client.dial(store), Ok)?;
            match download(&mut session, block) {
                Err(Cause::Dropped) => continue,
                Ok(bytes) => {
                    self.with_peer(store, |peer| peer.idle.push(session));
                    return Ok(bytes);
                }
                failure => return failure,
            }
        }
        Err(Cause::Dropped)
    }

    fn with_peer<T>(&self, store: &str, step: impl FnOnce(&mut Peer) -> T) -> T {
        step(self.peers.lock().entry(store.into()).or_default())
    }
}

fn download(session: &mut Session, block: &Block) -> Answer<Vec<u8>> {
    let mut from = |done: usize| {
        let (offset, len) = (block.offset + done as u64, block.len - done as u64);
        ask::<ByteBuf>(session, &Request::Read { segment: block.segment, offset, len })
    };
    let mut bytes = from(0)?.into_vec();
    while (bytes.len() as u64) < block.len {
        bytes.extend_from_slice(&from(bytes.len())?);
    }
    Ok(bytes)
}
