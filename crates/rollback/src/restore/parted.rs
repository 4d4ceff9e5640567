//! An output that the script has open too, while an earlier launcher on another machine may still write to it.
//!
//! So it is after `RUN >FILE` in dash, or `{ RUN; more; } >FILE` in any shell. The job cannot use that inode,
//! nor leave the script alone with it. But the script's `>` has just emptied it. So the name is *parted* from
//! it, and the script must start again. The file that it then makes is one that no such launcher has.

use std::fmt;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use rustix::fs::{OFlags, fcntl_getfl, fstat};
use tessellate_hostfs::{Location, disk};

use super::Plan;
use crate::given::Slot;

/// The job can go on as soon as its script is run again.
#[derive(Debug)]
pub struct Parted;

impl fmt::Display for Parted {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(
            "the script has it open too, and an earlier launcher may still write to it, so it has been \
             removed: run the script again, and the job fills the new one",
        )
    }
}

impl std::error::Error for Parted {}

impl Plan<'_> {
    /// Whether no launcher that may be alive has the file that now has this name.
    pub(super) fn is_parted(&self, name: &Location) -> Result<bool> {
        let Ok(known) = fs::read_to_string(self.note_of_parting(name)) else { return Ok(false) };
        let rivals = self.launch.other_signs_of_life()?;
        Ok(rivals
            .iter()
            .all(|rival| known.lines().any(|it| Some(it) == rival.strip_prefix("launcher-"))))
    }

    /// It always fails.
    pub(super) fn part(&self, name: &Location, slot: &Slot) -> Result<()> {
        let way = fcntl_getfl(&slot.file)? & (OFlags::ACCMODE | OFlags::APPEND);
        // What others have done to it must not be lost, so the script must empty it each time.
        let will_be_made_again = self.launch.settings.submission.is_some()
            && way == OFlags::WRONLY
            && fstat(&slot.file)?.st_nlink == 1;
        let note = self.note_of_parting(name);
        ensure!(
            will_be_made_again && fs::remove_file(&**name).is_ok(),
            "the script has it open too, and an earlier launcher may still write to it; once that has \
             gone for certain, remove launcher-* from the job's undo directory"
        );
        name.parent().into_iter().try_for_each(|it| disk::sync(File::open(it)?))?;
        let mut file = File::create(note)?;
        file.write_all(self.fence.list("launcher-")?.join("\n").as_bytes())?;
        self.fence.sync(&file).and_then(|()| self.fence.sync_directory())?;
        bail!(Parted)
    }

    /// It lists the launchers that there were then.
    fn note_of_parting(&self, name: &Location) -> PathBuf {
        let hash = blake3::hash(name.as_os_str().as_encoded_bytes());
        self.fence.own(format!("parted-{}", &hash.to_hex()[..32]))
    }
}
