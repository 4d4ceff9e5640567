//! Sends segments over the network.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde_bytes::Bytes;
use tessellate_net::Session;
use tessellate_types::{Block, Segment};

use super::{Client, answer, ask, wait_up_to};
use crate::Error;
use crate::disk::format;
use crate::request::{Answer, PIECE_BYTES, Piece, Request};

/// A segment on its way to one store. If this is dropped early, the store keeps nothing.
pub struct Upload {
    session: Session,
    piece: Vec<u8>,
}

impl Upload {
    pub fn begin(client: &Client, store: &str, segment: Segment, is_copy: bool) -> Answer<Upload> {
        let mut session = client.dial(store)?;
        ask::<()>(&mut session, &Request::Put { segment, by: client.epoch, is_copy })?;
        wait_up_to(&session, client.transfer_patience)?;
        Ok(Upload { session, piece: Vec::new() })
    }

    pub fn write(&mut self, mut bytes: &[u8]) -> Answer<()> {
        while !bytes.is_empty() {
            let (fits, rest) = bytes.split_at(bytes.len().min(PIECE_BYTES - self.piece.len()));
            self.piece.extend_from_slice(fits);
            bytes = rest;
            if self.piece.len() == PIECE_BYTES {
                self.send_piece()?;
            }
        }
        Ok(())
    }

    pub fn end(&mut self) -> Answer<()> {
        if !self.piece.is_empty() {
            self.send_piece()?;
        }
        Ok(self.session.send(&Piece::None)?)
    }

    /// Waits until the pieces that have been sent are off the network.
    pub fn await_arrival(&mut self) -> Answer<()> {
        self.session.send(&Some(Bytes::new(&[])))?;
        answer(&mut self.session)
    }

    /// Waits until the store has synced it.
    pub fn confirm(&mut self) -> Answer<()> {
        answer(&mut self.session)
    }

    fn send_piece(&mut self) -> Answer<()> {
        // A store that answers early has failed.
        let mut socket = [PollFd::new(&self.session, PollFlags::IN)];
        if poll(&mut socket, Some(&Timespec::default())) == Ok(1) {
            self.confirm()?;
        }
        self.session.send(&Some(Bytes::new(&self.piece)))?;
        self.piece.clear();
        Ok(())
    }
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
        let begin = |store: &str| match Upload::begin(client, store, segment, false) {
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
