//! The deputies that are waiting for their turns. Each leaves a note in the job's directory, so that
//! none waits for a node that was lost with the launcher, or cannot see the job.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use tessellate_sys::revalidate_paths;

use super::office::notes;

/// One deputy's note. It stays if that one goes on to become the launcher.
pub struct Place {
    directory: PathBuf,
    prefix: String,
    rank: u32,
}

impl Place {
    /// Without the note, two may try at once, and the record lets only one in.
    pub fn take(job_dir: &Path, launcher: u64, rank: u32) -> Place {
        let place =
            Place { directory: notes(job_dir), prefix: format!("waiting-{launcher}-"), rank };
        let _ = File::create_new(place.path());
        place
    }

    /// How many come before it.
    pub fn ahead(&self) -> u32 {
        revalidate_paths([&*self.directory]);
        let Ok(entries) = fs::read_dir(&self.directory) else { return self.rank };
        let rank =
            |it: fs::DirEntry| it.file_name().to_str()?.strip_prefix(&self.prefix)?.parse().ok();
        entries.flatten().filter_map(rank).filter(|&it: &u32| it < self.rank).count() as u32
    }

    fn path(&self) -> PathBuf {
        self.directory.join(format!("{}{}", self.prefix, self.rank))
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.path());
    }
}
