use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tessellate_net::{Credentials, Gate, Key};
use tessellate_store::{
    Author, Block, Catalog, Cause, Checkpoint, Client, Error, Home, Machine, Segment, Store, Writer,
};
use tessellate_types::{Epoch, JobId, NodeId};

fn credentials() -> Credentials {
    Credentials { key: Key::from_secret(b"the tests' key"), version: "1.0".into() }
}

pub fn client(epoch: u32) -> Client {
    Client::new(credentials(), JobId(7), Epoch(epoch))
}

/// Returns the new daemon's address.
pub fn serve(path: &Path) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let store = Arc::new(Store::open(path, Machine(address.clone()), credentials()).unwrap());
    let mut gate = Gate::new(listener, credentials()).unwrap();
    thread::spawn(move || {
        loop {
            let (store, (_, session)) = (store.clone(), gate.admit().unwrap());
            thread::spawn(move || Store::serve(Some(&store), session));
        }
    });
    address
}

/// Some stores.
pub struct Site {
    root: TempDir,
    pub stores: Vec<String>,
}

impl Site {
    pub fn of(count: usize) -> Site {
        let mut site = Site { root: TempDir::new().unwrap(), stores: Vec::new() };
        site.stores = (0..count).map(|node| serve(&site.path(node))).collect();
        site
    }

    pub fn path(&self, node: usize) -> PathBuf {
        self.root.path().join(node.to_string())
    }

    pub fn home(&self, node: usize, epoch: u32) -> Home {
        let (stores, directory) = (self.stores.clone(), Some(self.path(node)));
        Home { client: client(epoch), node: NodeId(node as u16), stores, directory }
    }

    /// Begins node 0's part at stores 0 and 1.
    pub fn writer(&self, checkpoint: u64) -> Writer {
        let stores = [&*self.stores[0], &self.stores[1]];
        self.home(0, 0).writer(Checkpoint(checkpoint), 0, stores).unwrap()
    }

    /// Writes a manifest to stores 0 and 1.
    pub fn put(&self, epoch: u32, checkpoint: u64, data: &[u8]) -> Result<Block, Error> {
        let stores = [&*self.stores[0], &self.stores[1]];
        let mut writer = client(epoch).writer(Checkpoint(checkpoint), Author::Manifest, stores)?;
        let block = writer.append(data)?;
        writer.finish().map(|()| block)
    }

    pub fn catalog(&self) -> Catalog {
        let mut catalog = Catalog::default();
        self.stores.iter().for_each(|store| catalog.add(store, &client(0).list(store).unwrap()));
        catalog
    }

    pub fn segments(&self, node: usize) -> Vec<Segment> {
        client(0).list(&self.stores[node]).unwrap().segments.into_keys().collect()
    }

    /// The one file at `node` whose name ends so.
    pub fn file(&self, node: usize, ending: &str) -> PathBuf {
        let mut files = everything_under(&self.path(node));
        files.retain(|file| file.to_str().unwrap().ends_with(ending));
        assert_eq!(files.len(), 1, "{files:?}");
        files.remove(0)
    }

    /// Waits until no store has a draft.
    pub fn assert_tidy(&self) {
        let started = Instant::now();
        let has_draft = |node| self.path(node).join("drafts").read_dir().unwrap().count() > 0;
        while (0..self.stores.len()).any(has_draft) {
            assert!(started.elapsed() < Duration::from_secs(60), "a draft was left behind");
            thread::sleep(Duration::from_millis(5));
        }
    }
}

pub fn everything_under(path: &Path) -> Vec<PathBuf> {
    let children = path.read_dir().into_iter().flatten().map(|entry| entry.unwrap().path());
    children.flat_map(|child| everything_under(&child)).chain([path.into()]).collect()
}

pub fn flip_bit(file: &Path, offset: u64) {
    let mut bytes = fs::read(file).unwrap();
    bytes[offset as usize] ^= 4;
    fs::write(file, bytes).unwrap();
}

/// Bytes that differ from those of any other seed or position.
pub fn data(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

pub fn failure<T>(store: &str, cause: Cause) -> Result<T, Error> {
    Err(Error::At { store: store.into(), cause })
}
