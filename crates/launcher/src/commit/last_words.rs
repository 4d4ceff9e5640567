//! An exit that the stores could not take, as with one machine left, is kept in the undo directory.
//!
//! That is only one copy. But the program has ended, so nothing else could give a later launcher the
//! output that this one has yet to release.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, bail};
use tessellate_origin::SavedTail;
use tessellate_rollback::{Fence, Sink, Source};
use tessellate_types::{Author, Block, Checkpoint, JobId, Segment};

use super::{Ending, Manifest, Stage};
use crate::record;

const ENDING: &str = "ending";
const BLOCKS: &str = "ending-blocks";

/// The bytes of its output.
pub struct LastWords(File);

struct Writer {
    file: File,
    segment: Segment,
    len: u64,
}

/// Once this has succeeded, no launcher with that directory runs the program again.
pub fn keep(
    fence: &Fence,
    job: JobId,
    save: impl FnOnce(&mut dyn Sink) -> Result<SavedTail>,
    ending: impl FnOnce(SavedTail) -> Result<Ending>,
) -> Result<()> {
    let keep = || {
        let mut options = File::options();
        let file = options.write(true).create(true).mode(0o600).open(fence.own(BLOCKS))?;
        let (epoch, checkpoint, author) = (fence.epoch, Checkpoint(0), Author::Files);
        let mut writer =
            Writer { file, segment: Segment { job, epoch, checkpoint, author }, len: 0 };
        let stage = Stage::<Manifest>::Ended(ending(save(&mut writer)?)?);
        writer.file.sync_all()?;
        Ok(record::write_whole(&fence.own(ENDING), record::encode(&stage))?)
    };
    keep()
        .inspect_err(|_| [ENDING, BLOCKS].iter().for_each(|it| _ = fs::remove_file(fence.own(it))))
}

pub fn find(undo_directory: &Path) -> Result<Option<(Ending, LastWords)>> {
    let find = || {
        let stage = match fs::read(undo_directory.join(ENDING)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => record::decode::<Stage>(&bytes?)?,
        };
        let Stage::Ended(ending) = stage else { bail!("it is damaged") };
        Ok(Some((ending, LastWords(File::open(undo_directory.join(BLOCKS))?))))
    };
    find().context("the program has ended, and its last output cannot be read")
}

impl Sink for Writer {
    fn append(&mut self, bytes: &[u8]) -> io::Result<Block> {
        self.file.write_all(bytes)?;
        let (offset, len) = (self.len, bytes.len() as u64);
        self.len += len;
        Ok(Block { segment: self.segment, offset, len, blake3: blake3::hash(bytes).into() })
    }
}

impl Source for LastWords {
    fn read(&mut self, block: &Block) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; block.len as usize];
        self.0.read_exact_at(&mut bytes, block.offset)?;
        match blake3::hash(&bytes) == block.blake3 {
            true => Ok(bytes),
            false => Err(io::Error::other("the copy of the program's last output is damaged")),
        }
    }
}
