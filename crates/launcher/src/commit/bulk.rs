//! Connects the origin's saved files and held output to the stores.

use std::io;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use tessellate_rollback::{Sink, Source};
use tessellate_store::{Reader, Writer};
use tessellate_sys::thread::try_start;
use tessellate_types::{Author, Block, Checkpoint};

use super::Coordinator;

pub struct Stored(pub Reader);

impl Source for Stored {
    fn read(&mut self, block: &Block) -> io::Result<Vec<u8>> {
        self.0.read(block).map_err(io::Error::other)
    }
}

/// It makes no segment unless something is appended.
struct Storing<'a> {
    coordinator: &'a Coordinator,
    checkpoint: Checkpoint,
    writer: Option<Writer>,
    /// Is told how long a block has been waiting for the stores.
    gives_up: &'a dyn Fn(Duration) -> bool,
}

impl Storing<'_> {
    /// Another thread does the work, and can be left behind.
    fn unless_stuck<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        const LOOK: Duration = Duration::from_millis(250);
        let (done, outcome) = mpsc::channel();
        try_start("store-append", move || drop(done.send(work())))?;
        let mut waited = Duration::ZERO;
        while !(self.gives_up)(waited) && self.coordinator.unfit.lock().is_empty() {
            if let Ok(outcome) = outcome.recv_timeout(LOOK) {
                return Ok(outcome);
            }
            waited += LOOK;
        }
        Err(io::Error::other("a node's disk is stuck"))
    }
}

impl Sink for Storing<'_> {
    fn append(&mut self, bytes: &[u8]) -> io::Result<Block> {
        let begin =
            || self.coordinator.writer(self.checkpoint, Author::Files).map_err(io::Error::other);
        let (mut writer, bytes) = (self.writer.take().map_or_else(begin, Ok)?, bytes.to_vec());
        let (block, writer) = self.unless_stuck(move || (writer.append(&bytes), writer))?;
        self.writer = Some(writer);
        block.map_err(io::Error::other)
    }
}

impl Coordinator {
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
        let mut sink = Storing { coordinator: self, checkpoint, writer: None, gives_up };
        let saved = save(&mut sink)?;
        if let Some(writer) = sink.writer.take() {
            // A sync that is only slow is worth waiting for.
            sink.gives_up = &|_| false;
            sink.unless_stuck(|| writer.finish())??;
        }
        Ok(saved)
    }
}
