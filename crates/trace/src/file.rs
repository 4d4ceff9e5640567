//! The file that `--trace` writes. It is only ever appended to, so the trace of a job that was
//! killed is whole up to its last moments.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tessellate_types::NodeId;

use crate::Record;

/// Records do not describe themselves, so only the build that wrote them is sure to read them.
const MAGIC: &[u8] = b"tessellate trace 1\n";

#[derive(Serialize, Deserialize)]
enum Chunk<'a> {
    Batch(NodeId, &'a [u8]),
    Files(Vec<PathBuf>),
}

/// Some records of one of a worker's own threads.
#[derive(Serialize, Deserialize)]
pub(crate) struct Batch {
    pub host_thread: u32,
    pub name: String,
    pub records: Vec<Record>,
}

pub struct Writer(File);

impl Writer {
    pub fn create(path: &Path) -> io::Result<Writer> {
        let mut file = File::create(path)?;
        file.write_all(MAGIC)?;
        Ok(Writer(file))
    }

    /// `batch` is as [`drain`](crate::drain) gave it.
    pub fn add_batch(&mut self, node: NodeId, batch: &[u8]) -> io::Result<()> {
        self.append(&Chunk::Batch(node, batch))
    }

    /// The program and its libraries, by their ids. The last list counts.
    pub fn set_files(&mut self, files: &[PathBuf]) -> io::Result<()> {
        let lossy = |path: &PathBuf| path.to_string_lossy().into_owned().into();
        self.append(&Chunk::Files(files.iter().map(lossy).collect()))
    }

    fn append(&mut self, chunk: &Chunk) -> io::Result<()> {
        self.0.write_all(&postcard::to_stdvec(chunk).map_err(io::Error::other)?)
    }
}

#[derive(Clone, Debug)]
pub struct Entry {
    pub node: NodeId,
    pub host_thread: u32,
    pub record: Record,
}

#[derive(Default)]
pub struct Trace {
    /// In the order in which they began.
    pub entries: Vec<Entry>,
    pub host_threads: BTreeMap<(NodeId, u32), String>,
    pub files: Vec<PathBuf>,
}

impl Trace {
    pub fn read(path: &Path) -> io::Result<Trace> {
        let foreign = || io::Error::other("it is not a trace that this build wrote");
        let (bytes, mut trace) = (std::fs::read(path)?, Trace::default());
        let mut rest = bytes.strip_prefix(MAGIC).ok_or_else(foreign)?;
        // The last chunk may have been cut short.
        while let Ok((chunk, after)) = postcard::take_from_bytes(rest) {
            rest = after;
            match chunk {
                Chunk::Files(files) => trace.files = files,
                Chunk::Batch(node, batch) => {
                    let Batch { host_thread, name, records } =
                        postcard::from_bytes(batch).map_err(|_| foreign())?;
                    trace.host_threads.insert((node, host_thread), name);
                    let entry = |record| Entry { node, host_thread, record };
                    trace.entries.extend(records.into_iter().map(entry));
                }
            }
        }
        trace.entries.sort_by_key(|entry| entry.record.at);
        Ok(trace)
    }
}
