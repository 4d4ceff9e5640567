//! Writes a worker's segment: on its own machine's disk, or at another store if that is left out.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tessellate_net::Session;
use tessellate_net::bulk::{Burst, Priority};
use tessellate_sys::ours;
use tessellate_types::{Author, Block, Checkpoint, NodeId, Segment};

use super::{Catalog, Client, Reader, RemoteWriter, answer, ask, wait_up_to};
use crate::disk::{Directory, Spool, format};
use crate::request::{Answer, Request, TRANSFER_PATIENCE};
use crate::{Cause, Error, unless_stuck};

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
        self.writer_at(self.node, checkpoint)
    }

    /// The same, with the first copy in the store of `host`.
    pub fn writer_at(&self, host: NodeId, checkpoint: Checkpoint) -> Result<Writer, Error> {
        let segment = self.client.segment(checkpoint, Author::Node(self.node));
        let (client, store) = (self.client.clone(), self.stores[host.index()].clone());
        let draft = match host == self.node {
            true => Draft::borrow(&client, &store, segment).map_err(|cause| cause.at(&store))?,
            false => {
                let upload = RemoteWriter::begin(&client, segment, [&*store])?;
                Draft::Elsewhere(Mutex::new(Some(upload)))
            }
        };
        let (published, is_abandoned) = Default::default();
        Ok(Writer { client, store, segment, draft, published, is_abandoned })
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
    /// It takes the first copy.
    store: String,
    segment: Segment,
    draft: Draft,
    published: OnceLock<Result<(), Error>>,
    is_abandoned: AtomicBool,
}

enum Draft {
    /// The daemon keeps it while the `loan` is open.
    Here {
        spool: Spool,
        loan: Mutex<Option<Session>>,
    },
    Elsewhere(Mutex<Option<RemoteWriter>>),
}

impl Draft {
    fn borrow(client: &Client, store: &str, segment: Segment) -> Answer<Draft> {
        let mut session = client.dial(store)?;
        let path: OsString = ask(&mut session, &Request::Draft(segment))?;
        wait_up_to(&session, TRANSFER_PATIENCE)?;
        let begin = move || -> Answer<Draft> {
            let spool = Spool::new(ours::open_to_write(path.as_ref())?)?;
            spool.append(format::SEGMENT_MAGIC)?;
            Ok(Draft::Here { spool, loan: Mutex::new(Some(session)) })
        };
        unless_stuck(client.patience, begin).map_err(|_| Cause::Silent)?
    }
}

impl Writer {
    pub fn segment(&self) -> Segment {
        self.segment
    }

    /// Hashes `data` and copies it to the page cache without waiting for the disk, or else sends it.
    /// After one failure, every later call fails.
    pub fn append(&self, data: &[u8]) -> Result<Block, Error> {
        match &self.draft {
            Draft::Here { spool, .. } => {
                let position = spool.reserve(format::LABEL_BYTES + data.len());
                let (label, block) = format::label(self.segment, position, data);
                let written = spool.write_at(position, &label);
                let written = written.and(spool.write_at(block.offset, data));
                written.map(|()| block).map_err(|cause| cause.at(&self.store))
            }
            Draft::Elsewhere(upload) => {
                upload.lock().as_mut().expect("a finished segment was written to").append(data)
            }
        }
    }

    /// Waits while the disk is far behind. Whoever writes in bulk calls this between blocks, holding
    /// no lock, and so keeps the page cache small.
    pub fn pace(&self) {
        if let Draft::Here { spool, .. } = &self.draft {
            spool.pace();
        }
    }

    /// Ends all pacing, and the second copy after its present burst. Returns the error to report.
    pub fn abandon(&self) -> Error {
        self.is_abandoned.store(true, Relaxed);
        if let Draft::Here { spool, .. } = &self.draft {
            spool.abandon();
        }
        Cause::Abandoned.at(&self.store)
    }

    /// Returns once the first store and `replica` have both synced the segment. If the error names
    /// the replica, it can be called again with another. Nothing may be appended meanwhile or later.
    pub fn finish(&self, replica: &str) -> Result<(), Error> {
        self.finish_with(&Priority::Demand, replica, drop)
    }

    /// The same, with a priority for the second copy. Nothing is sent until `on_burst` returns.
    pub fn finish_with(
        &self,
        priority: &Priority,
        replica: &str,
        on_burst: impl Fn(Burst),
    ) -> Result<(), Error> {
        let goes_on = || match self.is_abandoned.load(Relaxed) {
            true => Err(Cause::Abandoned.at(&self.store)),
            false => Ok(()),
        };
        self.published.get_or_init(|| self.publish()).clone()?;
        goes_on()?;
        self.client.copy_with(priority, self.segment, [&self.store, replica], |burst| {
            on_burst(burst);
            goes_on()
        })
    }

    fn publish(&self) -> Result<(), Error> {
        let publish = |spool: &Spool, mut session: Session| {
            spool.append(&format::END)?;
            spool.finish()?;
            session.send(&())?;
            answer(&mut session)
        };
        match &self.draft {
            Draft::Here { spool, loan } => {
                let session = loan.lock().take().expect("it is taken once");
                publish(spool, session).map_err(|cause| cause.at(&self.store))
            }
            Draft::Elsewhere(upload) => upload.lock().take().expect("it is taken once").finish(),
        }
    }
}
