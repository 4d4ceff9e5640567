//! Writes all copies of a segment at once: straight to this machine's own disk, and over a stream to any other.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::mpsc;

use serde::{Deserialize, Serialize};
use tessellate_net::Session;
use tessellate_net::bulk::Stream;
use tessellate_sys::ours;
use tessellate_sys::thread::try_start;
use tessellate_types::{Author, Block, Checkpoint, NodeId, Segment};

use super::{Catalog, Client, Reader, answer, ask};
use crate::disk::{Directory, Meter, Spool, at_disk, format};
use crate::request::{Answer, Request, TRANSFER_PATIENCE};
use crate::{Cause, Error};

/// A worker's own node, as a place to keep checkpoints.
#[derive(Clone)]
pub struct Home {
    pub client: Client,
    pub node: NodeId,
    /// The stores of this epoch's nodes, this one among them.
    pub stores: Vec<String>,
    /// `None` if the node has no store, or that is to be used like any other, through its daemon.
    pub directory: Option<PathBuf>,
}

impl Home {
    /// Begins one stripe of this node's part, at each of `stores`.
    pub fn writer<'a>(
        &self,
        checkpoint: Checkpoint,
        stripe: u16,
        stores: impl IntoIterator<Item = &'a str>,
    ) -> Result<Writer, Error> {
        let segment = self.client.segment(checkpoint, Author::of_stripe(self.node, stripe));
        Writer::begin(&self.client, segment, stores, self.directory.as_ref().map(|_| self.store()))
    }

    pub fn reader(&self, catalog: Catalog) -> Reader {
        let own = self.directory.clone().map(|path| (self.store().into(), Directory(path)));
        Reader::with_own_store(self.client.clone(), catalog, own)
    }

    pub fn store(&self) -> &str {
        &self.stores[self.node.index()]
    }
}

/// One of the segments that a node writes at the same time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stripe {
    pub stores: [String; 2],
    /// It takes no more once it has been given pages of this many bytes, changed or not. Those that are no relief can take them all.
    pub bytes: u64,
    /// It takes blocks only while the other stripes wait for their disks, since both of its copies cross the link.
    pub is_relief: bool,
}

/// If it is dropped before it is finished, or its process dies, nothing is left behind.
pub struct Writer {
    segment: Segment,
    drafts: Vec<(String, Draft)>,
    position: u64,
    /// Once a write has failed, the segment can never be whole.
    health: Result<(), Error>,
}

/// What holds a writer back.
#[derive(Clone, Copy, Default)]
pub struct Lag {
    pub disk: bool,
    pub link: bool,
}

impl Writer {
    pub(super) fn begin<'a>(
        client: &Client,
        segment: Segment,
        stores: impl IntoIterator<Item = &'a str>,
        own: Option<&str>,
    ) -> Result<Writer, Error> {
        let begin = |store: &str| {
            let draft = match own == Some(store) {
                true => Draft::borrow(client, store, segment),
                false => upload(client, store, segment, false).map(Draft::Elsewhere),
            };
            draft.map(|draft| (store.into(), draft)).map_err(|cause| cause.at(store))
        };
        let drafts = stores.into_iter().map(begin).collect::<Result<_, _>>()?;
        let mut writer = Writer { segment, drafts, position: 0, health: Ok(()) };
        writer.write(format::SEGMENT_MAGIC)?;
        Ok(writer)
    }

    pub fn segment(&self) -> Segment {
        self.segment
    }

    /// A block may be of any size. This waits while a disk or a link is far behind. After one
    /// failure, every later call fails.
    pub fn append(&mut self, data: &[u8]) -> Result<Block, Error> {
        let (label, block) = format::label(self.segment, self.position, data);
        self.write(&label)?;
        // Neither store is idle for long while the other takes its turn.
        data.chunks(crate::Buffer::BYTES).try_for_each(|bytes| self.write(bytes))?;
        Ok(block)
    }

    /// Ask straight after an append.
    pub fn lag(&self) -> Lag {
        let mut lag = Lag::default();
        self.drafts.iter().for_each(|(_, draft)| match draft {
            Draft::Here { spool, .. } => lag.disk |= spool.is_behind(),
            Draft::Elsewhere(upload) => {
                lag.disk |= upload.is_receiver_behind();
                lag.link |= upload.is_link_behind();
            }
        });
        lag
    }

    /// Returns once every store has synced it. After a failure some may have it, to be collected.
    pub fn finish(mut self) -> Result<(), Error> {
        self.write(&format::END)?;
        self.each(|draft| match draft {
            Draft::Here { .. } => Ok(()),
            Draft::Elsewhere(upload) => upload.end(),
        })?;
        let mut drafts = self.drafts.into_iter();
        drafts.try_for_each(|(store, draft)| draft.publish().map_err(|cause| cause.at(&store)))
    }

    fn write(&mut self, bytes: &[u8]) -> Result<(), Error> {
        self.position += bytes.len() as u64;
        self.each(|draft| match draft {
            Draft::Here { spool, .. } => spool.append(bytes),
            Draft::Elsewhere(upload) => upload.write(bytes),
        })
    }

    fn each(&mut self, step: impl Fn(&mut Draft) -> Answer<()>) -> Result<(), Error> {
        self.health.clone()?;
        let mut drafts = self.drafts.iter_mut();
        self.health = drafts.try_for_each(|(store, it)| step(it).map_err(|cause| cause.at(store)));
        self.health.clone()
    }
}

/// One copy on its way.
enum Draft {
    /// The daemon keeps it while the `loan` is open.
    Here {
        spool: Spool,
        loan: Session,
    },
    Elsewhere(Upload),
}

impl Draft {
    fn borrow(client: &Client, store: &str, segment: Segment) -> Answer<Draft> {
        let mut loan = client.dial(store)?;
        client.wait_for_disks(&mut loan, &[store], client.patience)?;
        let path: OsString = ask(&mut loan, &Request::Draft(segment))?;
        client.wait_for_disks(&mut loan, &[store], TRANSFER_PATIENCE)?;
        let begin = move || -> Answer<Draft> {
            Ok(Draft::Here { spool: Spool::new(ours::open_to_write(path.as_ref())?)?, loan })
        };
        let (tell, begun) = mpsc::channel();
        // The thread is left behind if the disk sticks.
        try_start("disk", move || tell.send(at_disk(begin)).ok())?;
        Meter::default().await_answer(&begun, client.patience).ok_or(Cause::Silent)?
    }

    fn publish(self) -> Answer<()> {
        match self {
            Draft::Here { spool, mut loan } => {
                spool.finish()?;
                loan.send(&())?;
                answer(&mut loan)
            }
            Draft::Elsewhere(mut upload) => upload.confirm(),
        }
    }
}

/// A segment on its way to one store, which confirms once it has synced it. If this is dropped
/// early, the store keeps nothing.
type Upload = Stream<Cause>;

pub fn upload(client: &Client, store: &str, segment: Segment, is_copy: bool) -> Answer<Upload> {
    let mut session = client.dial(store)?;
    client.wait_for_disks(&mut session, &[store], client.patience)?;
    ask::<()>(&mut session, &Request::Put { segment, by: client.epoch, is_copy })?;
    client.wait_for_disks(&mut session, &[store], client.transfer_patience)?;
    Ok(Stream::new(session))
}
