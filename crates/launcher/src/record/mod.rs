//! The job's record: what is in it, and how one launcher comes to hold it and keeps it.

mod holder;
mod keeper;
pub mod seal;
mod stamp;
mod takeover;

use std::collections::BTreeSet;
use std::io::Write;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessellate_origin::Outputs;
use tessellate_protocol::commit;
use tessellate_record::{Directory, Etcd};
use tessellate_sys::ours;
use tessellate_types::{Block, CHECKPOINT_FORMAT, JobId};

pub use holder::Holder;
pub use keeper::{BEAT, Deposed, Keeper};
pub use takeover::{Predecessor, await_vacancy, falls_silent, read};

use crate::control::check_job_dir;
use crate::pool::Name;
use crate::{Recipe, Site, VERSION};

const SUBDIRECTORY: &str = "record";
/// Says where the record is, if it is not in the job's directory.
const POINTER: &str = "record-location";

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
    /// `None` until it is first claimed, and once its launcher has stepped down.
    pub holder: Option<Holder>,
    /// What the program had written when it ended.
    pub outputs: Outputs,
}

/// `None` if the job has nowhere to keep a record.
pub fn locate(site: &Site) -> Result<Option<Register>> {
    if let Some(job_dir) = &site.job_dir {
        check_job_dir(job_dir)?;
        ours::check_owner(&job_dir.join(POINTER))?;
    }
    Ok(match (location(site), &site.job_dir) {
        (Some(url), _) => Some(Box::new(url.trim().parse::<Etcd>()?)),
        (None, Some(job_dir)) => {
            ours::check(&job_dir.join(SUBDIRECTORY))?;
            Some(Box::new(Directory::new(&job_dir.join(SUBDIRECTORY))?))
        }
        (None, None) => None,
    })
}

/// Where the record is, if not in the job's directory.
fn location(site: &Site) -> Option<String> {
    site.record.clone().or_else(|| fs::read_to_string(site.job_dir.as_ref()?.join(POINTER)).ok())
}

/// Like [`locate`], for a new job, which follows no earlier one's pointer.
pub fn locate_anew(site: &Site) -> Result<Option<Register>> {
    let _ = site.job_dir.as_ref().map(|job_dir| fs::remove_file(job_dir.join(POINTER)));
    locate(site)
}

/// Lets `resume` find a record that is kept elsewhere.
pub fn leave_pointer(site: &Site) -> Result<()> {
    if let (Some(url), Some(job_dir)) = (&site.record, &site.job_dir) {
        write_whole(&job_dir.join(POINTER), url).context("cannot write in the job's directory")?;
    }
    Ok(())
}

/// Whoever reads the file finds the old text or the new, even after a loss of power.
fn write_whole(path: &Path, text: &str) -> io::Result<()> {
    let directory = path.parent().expect("it is in the job's directory");
    let mut draft = tempfile::NamedTempFile::new_in(directory)?;
    draft.write_all(text.as_bytes())?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    fs::File::open(directory)?.sync_all()
}

pub fn is_in(job_dir: &Path) -> bool {
    [SUBDIRECTORY, POINTER].iter().any(|name| job_dir.join(name).exists())
}

pub fn clear(job_dir: &Path) -> io::Result<()> {
    let _ = fs::remove_file(job_dir.join(POINTER));
    for entry in fs::read_dir(job_dir)?.flatten() {
        if entry.file_name().to_str().is_some_and(seal::is_ours) {
            fs::remove_file(entry.path())?;
        }
    }
    if is_in(job_dir) { fs::remove_dir_all(job_dir.join(SUBDIRECTORY)) } else { Ok(()) }
}

/// Whatever the format, it begins with that and with the build that wrote it.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(CHECKPOINT_FORMAT, VERSION, value))
        .expect("every saved type can be serialized")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let ((format, build), rest): ((u32, &str), _) = postcard::take_from_bytes(bytes)?;
    ensure!(
        format == CHECKPOINT_FORMAT,
        "it is in format {format}, and this release reads format {CHECKPOINT_FORMAT}: use Tessellate {build}"
    );
    Ok(postcard::from_bytes(rest)?)
}

/// Such a record cannot be read, but it need not stand in a new job's way.
pub fn was_finished_in_another_format(bytes: &[u8]) -> bool {
    let start = postcard::from_bytes::<(u32, &str, Option<u8>)>(bytes);
    start.is_ok_and(|(format, _, exit_status)| format != CHECKPOINT_FORMAT && exit_status.is_some())
}

#[cfg(test)]
mod tests {
    use tessellate_harness::Format;
    use tessellate_sys::vdso;
    use tessellate_types::{EXTENT_PAGES, WINDOW};

    use super::*;

    #[test]
    fn the_format_of_checkpoints_changes_only_with_its_number() {
        let saved = Format::default().of::<JobRecord>().of::<crate::commit::Stage>();
        let saved = saved.of::<tessellate_wire::Index>().of::<tessellate_store::Ledger>();
        // Our allocator and our vDSO are in the guest's memory, so a job keeps those that it began
        // with. What they ask of the runtime must therefore last too.
        saved
            .constant("WINDOW", WINDOW)
            .constant("EXTENT_PAGES", EXTENT_PAGES)
            .constant("PR_WATCH_THREAD", tessellate_allocator::PR_WATCH_THREAD)
            .constant("ONE_OF_FEW", tessellate_allocator::ONE_OF_FEW)
            .constant("vDSO", blake3::hash(vdso::image()))
            .check(CHECKPOINT_FORMAT, "checkpoint");
    }
}
