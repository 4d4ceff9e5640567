//! Writes a segment on the machine whose store it is.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tessellate_net::Session;
use tessellate_sys::ours;
use tessellate_types::{Author, Block, Checkpoint, NodeId, Segment};

use super::{Catalog, Client, Reader, answer, ask, wait_up_to};
use crate::Error;
use crate::disk::{Directory, Spool, format};
use crate::request::{Answer, Request, TRANSFER_PATIENCE};

/// A worker's own node, as a place to keep checkpoints.
#[derive(Clone)]
pub struct Home {
    pub client: Client,
    pub node: NodeId,
    /// The stores of this epoch's nodes, this one among them.
    pub stores: Vec<String>,
    /// `None` if the node has no store.
    pub directory: Option<PathBuf>,
}

impl Home {
    /// Begins this node's segment. It waits for the daemon, so call it before threads are stopped.
    pub fn writer(&self, checkpoint: Checkpoint) -> Result<Writer, Error> {
        let segment = self.client.segment(checkpoint, Author::Node(self.node));
        let store = &self.stores[self.node.index()];
        Writer::begin(&self.client, store, segment).map_err(|cause| cause.at(store))
    }

    pub fn reader(&self, catalog: Catalog) -> Reader {
        let store = self.stores[self.node.index()].clone();
        let own = self.directory.clone().map(|path| (store, Directory(path)));
        Reader::with_own_store(self.client.clone(), catalog, own)
    }
}

/// If it is dropped before it is finished, or its process dies, nothing is left behind.
pub struct Writer {
    client: Client,
    store: String,
    segment: Segment,
    spool: Spool,
    /// The daemon keeps the draft while this is open.
    loan: Mutex<Option<Session>>,
    published: OnceLock<Answer<()>>,
}

impl Writer {
    fn begin(client: &Client, store: &str, segment: Segment) -> Answer<Writer> {
        let mut session = client.dial(store)?;
        let draft: OsString = ask(&mut session, &Request::Draft(segment))?;
        wait_up_to(&session, TRANSFER_PATIENCE)?;
        let spool = Spool::new(ours::open_to_write(draft.as_ref())?)?;
        spool.append(format::SEGMENT_MAGIC)?;
        let loan = Mutex::new(Some(session));
        Ok(Writer {
            client: client.clone(),
            store: store.into(),
            segment,
            spool,
            loan,
            published: OnceLock::new(),
        })
    }

    pub fn segment(&self) -> Segment {
        self.segment
    }

    /// Hashes `data` and copies it to the page cache, without waiting for the disk or the network.
    /// After one failure, every later call fails.
    pub fn append(&self, data: &[u8]) -> Result<Block, Error> {
        let position = self.spool.reserve(format::LABEL_BYTES + data.len());
        let (label, block) = format::label(self.segment, position, data);
        let written = self.spool.write_at(position, &label);
        let written = written.and(self.spool.write_at(block.offset, data));
        written.map(|()| block).map_err(|cause| cause.at(&self.store))
    }

    /// Waits while the disk is far behind. Whoever writes in bulk calls this between blocks, holding
    /// no lock, and so keeps the page cache small.
    pub fn pace(&self) {
        self.spool.pace();
    }

    /// Returns once this store and `replica` have both synced the segment. If the error names the
    /// replica, it can be called again with another. Nothing may be appended meanwhile or later.
    pub fn finish(&self, replica: &str) -> Result<(), Error> {
        self.finish_paced(replica, drop)
    }

    /// The same, with the `pace` of [`Client::copy_paced`].
    pub fn finish_paced(&self, replica: &str, pace: impl Fn(Duration)) -> Result<(), Error> {
        self.publish().map_err(|cause| cause.at(&self.store))?;
        self.client.copy_paced(self.segment, &self.store, replica, pace)
    }

    fn publish(&self) -> Answer<()> {
        let publish = |mut session: Session| {
            self.spool.append(&format::END)?;
            self.spool.finish()?;
            session.send(&())?;
            answer(&mut session)
        };
        let once = || publish(self.loan.lock().take().expect("it is taken once"));
        self.published.get_or_init(once).clone()
    }
}
