//! What the user's state directory knows of their jobs.
//!
//! Each unfinished job has a file in `jobs`, with its record's revision, its last checkpoint and its
//! directory. The first is a witness for a job whose directory comes back old, the second for
//! one that has lost it, and the third lets other commands find it. A directory can come back after
//! its job has ended, so the numbers then go on as one line of `ended`, which is kept to a bounded size.
//! A link in `mounts` leads to where its directory's file system was mounted.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, str};

use rustix::fs::{Access, access};
use tessellate_hostfs::disk::mounts;
use tessellate_sys::ours;
use tessellate_types::{Checkpoint, Epoch, JobId};

/// The newer first.
const ENDED: [&str; 2] = ["ended", "ended.old"];
/// Of each. That is over 10,000 jobs.
const MOST_ENDED_BYTES: u64 = 256 << 10;

pub struct StateFiles(PathBuf);

/// A checkpoint, after the epoch that made it. A failed one's number may be used again in the next.
pub type Rank = (Epoch, Checkpoint);
pub const START: Rank = (Epoch(0), Checkpoint(0));

#[derive(PartialEq)]
pub struct Entry {
    pub job: JobId,
    pub revision: u64,
    pub checkpoint: Rank,
    pub job_dir: PathBuf,
}

impl StateFiles {
    /// It fails for a user without a home, or with another's.
    pub fn of_user() -> io::Result<StateFiles> {
        let given = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
        let state = given.or_else(|| Some(env::home_dir()?.join(".local/state")));
        let directory = state.ok_or(io::ErrorKind::NotFound)?.join("tessellate");
        ours::check_owner(&directory).map(|()| StateFiles(directory))
    }

    /// On this machine's own disk, for when the user's would go back with the job's directory.
    pub fn of_machine() -> io::Result<StateFiles> {
        let user = rustix::process::geteuid().as_raw();
        let directory = ours::untaken(format!("/var/tmp/tessellate-state-{user}").into());
        ours::check_owner(&directory).map(|()| StateFiles(directory))
    }

    pub fn can_be_written(&self) -> bool {
        let nearest = self.0.ancestors().find(|it| it.exists());
        nearest.is_some_and(|it| it.is_dir() && access(it, Access::WRITE_OK).is_ok())
    }

    pub fn directory(&self) -> &Path {
        &self.0
    }

    /// For a second copy of the job's undo log.
    pub fn spare_log(job: JobId) -> Option<PathBuf> {
        Some(StateFiles::of_user().ok()?.0.join(format!("undo/{:016x}", job.0)))
    }

    /// For a note of how far that log has come.
    pub fn tally(&self, job: JobId) -> PathBuf {
        self.0.join(format!("undo/{:016x}.tally", job.0))
    }

    /// For a job that will not be resumed.
    pub fn remove_spare_log(job: JobId) {
        let places = [StateFiles::of_user(), StateFiles::of_machine()].into_iter().flatten();
        places.for_each(|it| _ = fs::remove_file(it.tally(job)));
        let _ = StateFiles::spare_log(job).map(fs::remove_dir_all);
    }

    pub fn unfinished(&self) -> Vec<Entry> {
        let files = fs::read_dir(self.0.join("jobs")).into_iter().flatten().flatten();
        let job = |it: fs::DirEntry| u64::from_str_radix(it.file_name().to_str()?, 16).ok();
        files.filter_map(|file| self.read(JobId(job(file)?))).collect()
    }

    /// Since an unfinished job's file was last written.
    pub fn age(&self, job: JobId) -> Duration {
        let written = self.path(job).metadata().and_then(|it| it.modified());
        written.ok().and_then(|it| it.elapsed().ok()).unwrap_or_default()
    }

    /// The highest that has been noted, or zero.
    pub fn revision(&self, job: JobId) -> u64 {
        let past = self.ended(job).into_iter().map(|(revision, _)| revision);
        past.chain(self.read(job).map(|it| it.revision)).max().unwrap_or(0)
    }

    /// The last that was noted. `None` if there is none, or the job is known to be over.
    pub fn checkpoint(&self, job: JobId) -> Option<Rank> {
        let last =
            self.read(job).map(|it| it.checkpoint).or_else(|| Some(self.ended(job).pop()?.1));
        last.filter(|&it| it > START)
    }

    /// A late writer may lower the revision. That blunts the check until the next write, but fails no
    /// sound job.
    pub fn write(&self, entry: &Entry) -> io::Result<()> {
        let Entry { job, revision, checkpoint, job_dir } = entry;
        // Without a revision it changes only at a commit.
        if *revision == 0 && self.read(*job).as_ref() == Some(entry) {
            return Ok(());
        }
        let directory = self.0.join("jobs");
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        let mut draft = tempfile::NamedTempFile::new_in(&directory)?;
        let numbers = text_of(*revision, *checkpoint) + " ";
        draft.write_all(&[numbers.as_bytes(), job_dir.as_os_str().as_bytes()].concat())?;
        draft.as_file().sync_all()?;
        draft.persist(self.path(*job))?;
        File::open(directory)?.sync_all()?;
        self.note_mount(entry)
    }

    fn note_mount(&self, Entry { job, job_dir, .. }: &Entry) -> io::Result<()> {
        let (link, directory) = (self.link_to_mount(*job), self.0.join("mounts"));
        if link.is_symlink() {
            return Ok(());
        }
        let (real, places) = (
            job_dir.canonicalize().unwrap_or(job_dir.clone()),
            mounts()?.into_iter().map(|it| it.place),
        );
        let place = places.filter(|it| real.starts_with(it)).max().unwrap_or("/".into());
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        std::os::unix::fs::symlink(place, link)?;
        File::open(directory)?.sync_all()
    }

    /// For a directory that holds no job. A new one there would start on the last one's half-made files.
    pub fn refuse_bare_mount_point(&self, job_dir: &Path) -> anyhow::Result<()> {
        for entry in self.unfinished().iter().filter(|it| it.job_dir == job_dir) {
            let link = self.link_to_mount(entry.job);
            let Ok(place) = fs::read_link(&link) else { continue };
            anyhow::ensure!(
                place.parent().is_none() || mounts()?.iter().any(|it| it.place == place),
                "{} had an unfinished job, and {} is not mounted now: mount it, or remove {} to \
                 start afresh",
                job_dir.display(),
                place.display(),
                link.display()
            );
        }
        Ok(())
    }

    fn link_to_mount(&self, job: JobId) -> PathBuf {
        self.0.join(format!("mounts/{:016x}", job.0))
    }

    /// Loses nothing that [`revision`](Self::revision) needs, so it is safe even for a job that runs.
    pub fn retire(&self, job: JobId, is_over: bool) -> io::Result<()> {
        let Some(Entry { revision, checkpoint, .. }) = self.read(job) else { return Ok(()) };
        let checkpoint = if is_over { START } else { checkpoint };
        if revision > 0 || checkpoint > START {
            let [newer, older] = ENDED.map(|name| self.0.join(name));
            if newer.metadata().is_ok_and(|it| it.len() > MOST_ENDED_BYTES) {
                fs::rename(&newer, older)?;
            }
            let mut ended = File::options().create(true).append(true).open(newer)?;
            ended.write_all(
                format!("{:016x} {}\n", job.0, text_of(revision, checkpoint)).as_bytes(),
            )?;
            ended.sync_all()?;
        }
        let _ = fs::remove_file(self.link_to_mount(job));
        fs::remove_file(self.path(job))
    }

    /// The oldest first.
    fn ended(&self, job: JobId) -> Vec<(u64, Rank)> {
        let ended = ENDED.map(|name| fs::read_to_string(self.0.join(name)).unwrap_or_default());
        let (id, lines) =
            (format!("{:016x} ", job.0), ended.iter().rev().flat_map(|it| it.lines()));
        lines.filter_map(|line| numbers(line.strip_prefix(&id)?)).collect()
    }

    fn path(&self, job: JobId) -> PathBuf {
        self.0.join(format!("jobs/{:016x}", job.0))
    }

    fn read(&self, job: JobId) -> Option<Entry> {
        let bytes = fs::read(self.path(job)).ok()?;
        let (head, rest) = bytes.split_at(bytes.iter().position(|&it| it == b' ')?);
        let job_dir = Path::new(OsStr::from_bytes(&rest[1..])).into();
        let (revision, checkpoint) = numbers(str::from_utf8(head).ok()?)?;
        Some(Entry { job, revision, checkpoint, job_dir })
    }
}

fn text_of(revision: u64, (epoch, checkpoint): Rank) -> String {
    format!("{revision},{},{}", epoch.0, checkpoint.0)
}

/// Every release that the user runs shares these files, so their formats can only be added to.
fn numbers(text: &str) -> Option<(u64, Rank)> {
    let numbers: Vec<u64> = text.split(',').map(|it| it.parse().ok()).collect::<Option<_>>()?;
    match numbers[..] {
        // Format 1 noted no checkpoint.
        [revision] => Some((revision, START)),
        [revision, epoch, number, ..] => {
            Some((revision, (Epoch(epoch.try_into().ok()?), Checkpoint(number))))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_numbers_of_every_released_format_are_read() {
        assert_eq!(numbers("7"), Some((7, START)));
        assert_eq!(numbers("7,1,3"), Some((7, (Epoch(1), Checkpoint(3)))));
    }

    #[test]
    fn an_ended_job_leaves_its_revision_and_no_file_of_its_own() {
        let scratch = tempfile::tempdir().unwrap();
        let files = StateFiles(scratch.path().into());
        let end = |number| {
            let (job, checkpoint) = (JobId(number), (Epoch(1), Checkpoint(3)));
            files.write(&Entry { job, revision: 7, checkpoint, job_dir: "/a b".into() }).unwrap();
            assert_eq!(files.unfinished()[0].job_dir, Path::new("/a b"));
            files.retire(job, number == 1).unwrap();
            assert_eq!(files.checkpoint(job), (number != 1).then_some(checkpoint));
            assert!(files.unfinished().is_empty());
        };
        let fill = || {
            let mut ended =
                File::options().append(true).open(scratch.path().join("ended")).unwrap();
            ended.write_all(&[b'\n'; MOST_ENDED_BYTES as usize]).unwrap();
        };
        end(1);
        fill();
        end(2);
        assert_eq!([1, 2, 3].map(|it| files.revision(JobId(it))), [7, 7, 0]);
        fill();
        end(3);
        assert_eq!([1, 2, 3].map(|it| files.revision(JobId(it))), [0, 7, 7]);
    }
}
