//! Connects the origin's saved files and held output to the stores.

use std::io;

use anyhow::Result;
use tessellate_origin::{Sink, Source};
use tessellate_store::{Reader, RemoteWriter};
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
    writer: Option<RemoteWriter>,
}

impl Sink for Storing<'_> {
    fn append(&mut self, bytes: &[u8]) -> io::Result<Block> {
        let begin = || self.scribe.writer(self.checkpoint, Author::Files).map_err(io::Error::other);
        let writer = self.writer.take().map_or_else(begin, Ok)?;
        self.writer.insert(writer).append(bytes).map_err(io::Error::other)
    }
}

impl Scribe {
    /// Returns once all that `save` appended is synced.
    pub fn store_bulk<T>(
        &self,
        checkpoint: Checkpoint,
        save: impl FnOnce(&mut dyn Sink) -> Result<T>,
    ) -> Result<T> {
        let mut sink = Storing { scribe: self, checkpoint, writer: None };
        let saved = save(&mut sink)?;
        sink.writer.map(RemoteWriter::finish).transpose()?;
        Ok(saved)
    }
}
