//! Connects the origin's saved files and held output to the stores.

use std::collections::BTreeMap;
use std::io;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Result;
use tessellate_rollback::{Sink, Source};
use tessellate_store::{Reader, Writer};
use tessellate_sys::thread::try_start;
use tessellate_types::{Block, Checkpoint};

use super::Coordinator;

pub struct Stored(pub Reader);

impl Source for Stored {
    fn read(&mut self, block: &Block) -> io::Result<Vec<u8>> {
        self.0.read(block).map_err(io::Error::other)
    }
}

/// It makes no segment unless something is appended, and goes on to other disks as each pair fills.
struct Storing<'a> {
    coordinator: &'a Coordinator,
    checkpoint: Checkpoint,
    writer: Option<Writer>,
    /// How many more bytes that may take.
    room: u64,
    parts: u32,
    /// What this checkpoint puts at each address.
    spoken_for: BTreeMap<String, u64>,
    /// Is told how long a block has been waiting for the stores.
    gives_up: &'a dyn Fn(Duration) -> bool,
}

impl Storing<'_> {
    fn begin_part(&mut self) -> io::Result<Writer> {
        let begun =
            self.coordinator.writer_of_files(self.checkpoint, self.parts, &mut self.spoken_for);
        let (writer, room) = begun.map_err(io::Error::other)?;
        (self.room, self.parts) = (room, self.parts + 1);
        Ok(writer)
    }

    fn finish_part(&mut self) -> io::Result<()> {
        let Some(writer) = self.writer.take() else { return Ok(()) };
        self.unless_stuck(|| writer.finish())?.map_err(io::Error::other)
    }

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
        if self.room < bytes.len() as u64 {
            self.finish_part()?;
        }
        let (mut writer, bytes) =
            (self.writer.take().map_or_else(|| self.begin_part(), Ok)?, bytes.to_vec());
        self.room = self.room.saturating_sub(bytes.len() as u64);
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
        self.store_bulk_unless(checkpoint, BTreeMap::new(), &|_| false, save)
    }

    /// The same, unless `gives_up` finds that a block has waited too long.
    pub fn store_bulk_unless<T>(
        &self,
        checkpoint: Checkpoint,
        spoken_for: BTreeMap<String, u64>,
        gives_up: &dyn Fn(Duration) -> bool,
        save: impl FnOnce(&mut dyn Sink) -> Result<T>,
    ) -> Result<T> {
        let mut sink = Storing {
            coordinator: self,
            checkpoint,
            writer: None,
            room: 0,
            parts: 0,
            spoken_for,
            gives_up,
        };
        let saved = save(&mut sink)?;
        // A last sync that is only slow is worth waiting for.
        sink.gives_up = &|_| false;
        sink.finish_part()?;
        Ok(saved)
    }
}
