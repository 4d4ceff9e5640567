//! The job's record: what is in it, and how one launcher comes to hold it and keeps it.

mod allowance;
mod holder;
mod keeper;
mod stamp;
mod takeover;

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;

pub use allowance::Allowance;
use anyhow::{Context, Result, ensure};
pub use holder::Holder;
pub use keeper::{BEAT, Deposed, Keeper};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use stamp::Stamp;
pub use takeover::{Predecessor, await_vacancy, falls_silent, look, read};
use tessellate_formats::{self as formats, Kind};
use tessellate_protocol::commit;
use tessellate_record::{Directory, Etcd};
use tessellate_rollback::{Originals, Outputs};
use tessellate_sys::ours;
use tessellate_types::{Block, CHECKPOINT_FORMAT, JobId};

use crate::job_dir::{POINTER, RECORD, check_job_dir};
use crate::options::Name;
use crate::{Recipe, Site, VERSION};

pub type Register = Box<dyn tessellate_record::Record>;
/// Its rolls are of stores' identities.
pub type Standing = commit::Record<String, Block>;

#[derive(Clone, Serialize, Deserialize)]
pub struct JobRecord {
    /// Set when nothing is left to do. It stays first, where any release can read it.
    pub exit_status: Option<u8>,
    pub job: JobId,
    pub standing: Standing,
    pub recipe: Recipe,
    /// Every store that may hold something of the job.
    pub stores: BTreeSet<Name>,
    pub checkpoints_committed: u64,
    pub recoveries: u64,
    /// Counts its rewritings, by launchers that had found it to be no copy from the past.
    pub revision: u64,
    /// The job's present directory has a [`Stamp`] of this revision, or a later one.
    pub stamped: u64,
    /// `None` until it is first claimed, and once its launcher has stepped down.
    pub holder: Option<Holder>,
    /// Set until the holder has waited out a launcher whose threads may have been running when it took over.
    pub may_have_rival: bool,
    /// A member's store may be left out of the roll, which then cannot tell a successor of its worker.
    pub may_lack_store: bool,
    /// The program has ended, and a reader has left part way through its output, as `head` does.
    pub has_lost_reader: bool,
    /// The program has ended with this status, and its checkpoint is kept for `resume` alone.
    pub failed_with: Option<u8>,
    /// What the program had written when it ended.
    pub outputs: Outputs,
    /// The descriptors that the program started with.
    pub originals: Originals,
    pub allowance: Allowance,
    /// An earlier release began it, and did not note all that a repeated command is held to.
    pub lacks_facts: bool,
    /// What `$TMPDIR` has been called since the first submission. A child may have told the program.
    pub later_scratch: Vec<std::ffi::OsString>,
}

/// `None` if the job has nowhere to keep a record.
pub fn locate(site: &Site) -> Result<Option<Register>> {
    let job_dir = site.job_dir.as_deref();
    job_dir.map(|job_dir| open(job_dir, location(site)?.as_deref())).transpose()
}

/// The record at `location`, or else the one in the job's directory.
pub fn open(job_dir: &Path, location: Option<&str>) -> Result<Register> {
    check_job_dir(job_dir)?;
    ours::check_owner(&job_dir.join(POINTER))?;
    if let Some(url) = location {
        return Ok(Box::new(url.trim().parse::<Etcd>()?));
    }
    ours::check(&job_dir.join(RECORD))?;
    Ok(Box::new(Directory::new(&job_dir.join(RECORD))?))
}

/// Where the record is, if not in the job's directory.
fn location(site: &Site) -> Result<Option<String>> {
    match (&site.record, &site.job_dir) {
        (None, Some(job_dir)) => pointer(job_dir),
        (given, _) => Ok(given.clone()),
    }
}

/// Where the directory's last job kept its record, if not in it.
pub fn pointer(job_dir: &Path) -> Result<Option<String>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    let path = job_dir.join(POINTER);
    match ours::read(&path).and_then(|it| io::read_to_string(&*it)) {
        Ok(text) => Ok(Some(text.trim().into())),
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
        Err(error) => {
            check_job_dir(job_dir)?;
            Err(error).with_context(|| format!("cannot read {}", path.display()))
        }
    }
}

pub fn remove_pointer(job_dir: &Path) -> io::Result<()> {
    match fs::remove_file(job_dir.join(POINTER)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// Lets `resume` find a record that is kept elsewhere.
pub fn leave_pointer(site: &Site) -> Result<()> {
    if let (Some(url), Some(job_dir)) = (&site.record, &site.job_dir) {
        write_whole(&job_dir.join(POINTER), url).context("cannot write in the job's directory")?;
    }
    Ok(())
}

/// Whoever reads the file finds the old text or the new, even after a loss of power.
pub fn write_whole(path: &Path, text: impl AsRef<[u8]>) -> io::Result<()> {
    let directory = path.parent().expect("it is in the job's directory");
    let mut draft = tempfile::NamedTempFile::new_in(directory)?;
    draft.write_all(text.as_ref())?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    fs::File::open(directory)?.sync_all()
}

/// A folder of that name is not enough, since it may be the user's.
pub fn is_in(job_dir: &Path) -> bool {
    job_dir.join(POINTER).is_file()
        || open(job_dir, None).is_ok_and(|it| matches!(it.read(), Ok(Some(_))))
}

pub fn clear(job_dir: &Path) -> io::Result<()> {
    tessellate_store::seal::remove(job_dir)?;
    if job_dir.join(RECORD).is_dir() {
        Directory::new(&job_dir.join(RECORD))?.clear()?;
    }
    remove_pointer(job_dir)
}

/// Whatever the format, it begins with that and with the build that wrote it.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(CHECKPOINT_FORMAT, VERSION, value))
        .expect("every saved type can be serialized")
}

/// Where the recipe is in an encoded record. It is most of that, and seldom changes.
fn recipe_within(bytes: &[u8], recipe: &Recipe) -> Range<usize> {
    let part = postcard::to_stdvec(recipe).expect("every saved type can be serialized");
    let start = bytes.windows(part.len()).position(|it| it == part).expect("it is in the record");
    start..start + part.len()
}

/// What [`encode`] is used for.
pub trait Stored: DeserializeOwned {
    const KIND: Kind;
}

impl Stored for JobRecord {
    const KIND: Kind = Kind::RECORD;
}

impl Stored for Outputs {
    const KIND: Kind = Kind::OUTPUTS;
}

pub fn decode<T: Stored>(bytes: &[u8]) -> Result<T> {
    let ((format, build), rest): ((u32, &str), _) = postcard::take_from_bytes(bytes)?;
    ensure!(formats::is_known(format), OtherFormat { format, build: build.into() });
    formats::decode_from(format, T::KIND, rest)
}

/// A later release wrote it. This one cannot go on with such a job, or find all that it has left.
#[derive(Debug, thiserror::Error)]
#[error(
    "it is in format {format}, and this release reads formats up to {CHECKPOINT_FORMAT}: use Tessellate {build}"
)]
pub struct OtherFormat {
    format: u32,
    build: String,
}

/// Takes a finished job's place while the next one starts, so that no standby mistakes the two.
pub fn blank() -> Vec<u8> {
    encode(&())
}

/// Whether it is [`blank`], or a finished job's in a later format. Neither is in a new job's way.
pub fn holds_no_job(bytes: &[u8]) -> bool {
    let Ok(((format, _), rest)) = postcard::take_from_bytes::<(u32, &str)>(bytes) else {
        return false;
    };
    let has_finished = || postcard::from_bytes::<Option<u8>>(rest).is_ok_and(|it| it.is_some());
    rest.is_empty() || !formats::is_known(format) && has_finished()
}
