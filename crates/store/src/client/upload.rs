//! Sends segments over the network.

use tessellate_net::bulk::{PIECE_BYTES, Priority, Stream};
use tessellate_types::{Block, Segment};

use super::{Client, ask, wait_up_to};
use crate::disk::format;
use crate::request::{Answer, Request};
use crate::{Cause, Error};

/// A segment on its way to one store, which confirms once it has synced it. If this is dropped
/// early, the store keeps nothing.
pub type Upload = Stream<Cause>;

pub fn upload(client: &Client, store: &str, segment: Segment, is_copy: bool) -> Answer<Upload> {
    let mut session = client.dial(store)?;
    ask::<()>(&mut session, &Request::Put { segment, by: client.epoch, is_copy })?;
    wait_up_to(&session, client.transfer_patience)?;
    Ok(Stream::new(session, Priority::Demand))
}

/// Writes a segment to two stores at once. If it is dropped early, neither keeps anything.
pub struct RemoteWriter {
    segment: Segment,
    uploads: Vec<(String, Upload)>,
    position: u64,
    /// Once a write has failed, the segment can never be whole.
    health: Result<(), Error>,
}

impl RemoteWriter {
    pub(super) fn begin<'a>(
        client: &Client,
        segment: Segment,
        stores: impl IntoIterator<Item = &'a str>,
    ) -> Result<RemoteWriter, Error> {
        let begin = |store: &str| match upload(client, store, segment, false) {
            Ok(upload) => Ok((store.into(), upload)),
            Err(cause) => Err(cause.at(store)),
        };
        let uploads = stores.into_iter().map(begin).collect::<Result<_, _>>()?;
        let mut writer = RemoteWriter { segment, uploads, position: 0, health: Ok(()) };
        writer.write(format::SEGMENT_MAGIC)?;
        Ok(writer)
    }

    /// A block may be of any size. This waits for the network.
    pub fn append(&mut self, data: &[u8]) -> Result<Block, Error> {
        let (label, block) = format::label(self.segment, self.position, data);
        self.write(&label)?;
        self.write(data)?;
        Ok(block)
    }

    /// Returns once both stores have synced it. After a failure one may have it, to be collected.
    pub fn finish(mut self) -> Result<(), Error> {
        self.write(&format::END)?;
        self.each(Upload::end)?;
        self.each(Upload::confirm)
    }

    fn write(&mut self, bytes: &[u8]) -> Result<(), Error> {
        self.position += bytes.len() as u64;
        bytes.chunks(PIECE_BYTES).try_for_each(|bytes| self.each(|upload| upload.write(bytes)))
    }

    fn each(&mut self, step: impl Fn(&mut Upload) -> Answer<()>) -> Result<(), Error> {
        self.health.clone()?;
        let mut uploads = self.uploads.iter_mut();
        self.health = uploads.try_for_each(|(store, it)| step(it).map_err(|cause| cause.at(store)));
        self.health.clone()
    }
}
