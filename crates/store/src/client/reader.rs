//! Finds a sound copy of a block.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessellate_net::Session;
use tessellate_types::{Block, Segment};

use super::peer::Peer;
use super::{ATTEMPTS, Client, ask, wait_up_to};
use crate::disk::{Directory, Fetched};
use crate::request::{Answer, Request};
use crate::{Cause, Error, Inventory};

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
    /// Of `peers`, when a read has ended.
    has_room: Condvar,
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
        let (peers, has_room, idle_threads, damaged) = Default::default();
        Reader { client, catalog, own, peers, has_room, idle_threads, damaged }
    }

    /// The very bytes that were appended, or an error that says what became of each copy.
    pub fn read(&self, block: &Block) -> Result<Vec<u8>, Error> {
        let (mut attempts, began) = (Vec::new(), Instant::now());
        while let Some((store, patience)) = self.await_turn(block, began, &mut attempts) {
            let (asked_at, fetched) = (Instant::now(), self.fetch(store, block, patience));
            let is_sound = |it: &Vec<u8>| blake3::hash(it) == block.blake3;
            let outcome = fetched.and_then(|it| Some(it).filter(is_sound).ok_or(Cause::Damaged));
            let is_last_try = patience > self.client.patience;
            self.with_peer(store, |peer| {
                peer.end_read(block.len, asked_at.elapsed());
                match outcome {
                    Ok(_) => {}
                    Err(Cause::Damaged | Cause::Missing | Cause::Disk(_)) => {
                        self.damaged.lock().insert((block.segment, store.into()));
                    }
                    Err(Cause::Silent) if is_last_try => peer.give_up(),
                    Err(_) => peer.suspect(),
                }
            });
            self.has_room.notify_all();
            match outcome {
                Ok(bytes) => return Ok(bytes),
                // It may only be busy, so it is asked again once the others have failed.
                Err(Cause::Silent) if !is_last_try => {}
                Err(cause) => attempts.push((store.into(), cause)),
            }
        }
        Err(Error::NoCopy { segment: block.segment, attempts })
    }

    /// Closes the connections that no read is using. Each costs its store a thread and a buffer.
    pub fn hang_up(&self) {
        self.peers.lock().values_mut().for_each(|peer| peer.idle.clear());
    }

    /// The copies that were found wanting, each with its store. [`Client::copy`] mends them.
    pub fn damaged(&self) -> BTreeSet<(Segment, String)> {
        self.damaged.lock().clone()
    }

    /// Waits until the best store that is not among the `attempts` can take another read. Also says
    /// how long it may be silent.
    fn await_turn(
        &self,
        block: &Block,
        began: Instant,
        attempts: &mut Vec<(String, Cause)>,
    ) -> Option<(&str, Duration)> {
        let mut stores = Vec::from_iter(self.catalog.holders(block.segment));
        let turn = ((block.offset / STRETCH_BYTES) as usize).checked_rem(stores.len());
        stores.rotate_left(turn.unwrap_or(0));
        stores.retain(|store| attempts.iter().all(|(tried, _)| tried != *store));
        let mut peers = self.peers.lock();
        stores.iter().for_each(|&store| _ = peers.entry(store.clone()).or_default());
        loop {
            let hung = stores.extract_if(.., |store| peers[*store].was_given_up_since(began));
            attempts.extend(hung.map(|store| (store.clone(), Cause::Silent)));
            let &best = stores.iter().min_by_key(|&&store| {
                let is_outsider = self.catalog.outsiders.contains(store);
                (peers[store].suspicion(), is_outsider, self.directory_of(store).is_none())
            })?;
            let peer = peers.get_mut(best).expect("it was just added");
            if peer.begin_read(block.len) {
                let more = peer.suspicion().map(|_| self.client.transfer_patience);
                return Some((best, self.client.patience + more.unwrap_or_default()));
            }
            self.has_room.wait(&mut peers);
        }
    }

    fn directory_of(&self, store: &str) -> Option<&Directory> {
        self.own.as_ref().filter(|(own, _)| own == store).map(|(_, directory)| directory)
    }

    fn fetch(&self, store: &str, block: &Block, patience: Duration) -> Answer<Vec<u8>> {
        if let Some(directory) = self.directory_of(store) {
            let idle = self.idle_threads.lock().pop();
            let thread = idle.map_or_else(|| DiskThread::start(directory.0.clone()), Ok)?;
            let read = thread.read(*block, patience).ok_or(Cause::Silent)?;
            self.idle_threads.lock().push(thread);
            return read;
        }
        let mut idle = self.with_peer(store, |peer| peer.take_session());
        for _ in 0..ATTEMPTS {
            let mut session = idle.take().map_or_else(|| self.client.dial(store), Ok)?;
            wait_up_to(&session, patience)?;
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
