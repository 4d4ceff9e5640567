//! Connects the origin's saved files and held output to the stores.

use std::sync::mpsc;
use std::time::Duration;
use std::{io, thread};

use anyhow::Result;
use tessellate_origin::{Sink, Source};
use tessellate_store::{Reader, Writer};
use tessellate_types::{Author, Block, Checkpoint};

use super::Scribe;

pub struct Stored(pub Reader);

impl Source for Stored {
    fn read(&mut self, block: &Block) -> io::Result<Vec<u8>> {
        self.0.read(block).map_err(io::Error::other)
    }
}

/// It makes no segment unless something is appended.
struct Storing<'a> {
    scribe: &'a Scribe,
    checkpoint: Checkpoint,
    writer: Option<Writer>,
    /// Is told how long a block has been waiting for the stores.
    gives_up: &'a dyn Fn(Duration) -> bool,
}

impl Sink for Storing<'_> {
    /// The block is sent by another thread, which can be left behind.
    fn append(&mut self, bytes: &[u8]) -> io::Result<Block> {
        const LOOK: Duration = Duration::from_millis(250);
        let begin = || self.scribe.writer(self.checkpoint, Author::Files).map_err(io::Error::other);
        let mut writer = self.writer.take().map_or_else(begin, Ok)?;
        let (bytes, (done, outcome)) = (bytes.to_vec(), mpsc::channel());
        let append = move || drop(done.send((writer.append(&bytes), writer)));
        thread::Builder::new().name("store-append".into()).spawn(append)?;
        let mut waited = Duration::ZERO;
        while !(self.gives_up)(waited) && self.scribe.unfit.lock().is_empty() {
            if let Ok((block, writer)) = outcome.recv_timeout(LOOK) {
                self.writer = Some(writer);
                return block.map_err(io::Error::other);
            }
            waited += LOOK;
        }
        Err(io::Error::other("a node's disk is stuck"))
    }
}

impl Scribe {
    /// Returns once all that `save` appended is synced.
    pub fn store_bulk<T>(
        &self,
        checkpoint: Checkpoint,
        save: impl FnOnce(&mut dyn Sink) -> Result<T>,
    ) -> Result<T> {
        self.store_bulk_unless(checkpoint, &|_| false, save)
    }

    /// The same, unless `gives_up` finds that a block has waited too long.
    pub fn store_bulk_unless<T>(
        &self,
        checkpoint: Checkpoint,
        gives_up: &dyn Fn(Duration) -> bool,
        save: impl FnOnce(&mut dyn Sink) -> Result<T>,
    ) -> Result<T> {
        let mut sink = Storing { scribe: self, checkpoint, writer: None, gives_up };
        let saved = save(&mut sink)?;
        sink.writer.map(Writer::finish).transpose()?;
        Ok(saved)
    }
}
