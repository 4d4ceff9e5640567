//! What the launcher was given, and keeps from one epoch to the next.

use std::collections::{BTreeMap, HashMap};
use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tessellate_sys::child::Mark;
use tessellate_sys::ours;
use tessellate_types::{Epoch, Tid};

use crate::AdoptedProcess;
use crate::files::KeptSockets;
use crate::given::{Given, Originals};
use crate::process::{self, Table};
use crate::streams::{Streams, Undelivered};
use crate::undo::{Fence, Tracker};

#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// For undo records. It must be this job's alone, and the same for each of its launchers.
    /// Without one a temporary directory is used, and nothing is synced.
    pub directory: Option<PathBuf>,
    /// Elsewhere, for a second copy of those records that no checkpoint can make up for.
    pub spare_directory: Option<PathBuf>,
    /// It is safe to run again a child process that has run before.
    pub rerun_children: bool,
    /// It is safe for the job to find its connections reset, and to send again what it has sent.
    pub reset_connections: bool,
    /// How many bytes of piped standard output its readers have had, if the user knows.
    pub output_received: Option<u64>,
    /// How many of those the program wrote before it was adopted.
    pub output_before_adoption: Option<u64>,
    pub was_adopted: bool,
    /// If the undo log is lost: what has appeared since the checkpoint is not the job's.
    pub keep_new_files: bool,
    /// Standard output is a stream even if it is a file, and nobody needs it in one piece.
    pub output_is_log: bool,
    /// The job is resumed because its command was run again. So whatever is at the far end of its
    /// pipes has started again too, and knows nothing of what passed through them.
    pub is_rerun: bool,
    /// The scheduler's job that this launcher is part of, and whether it has been started before.
    pub submission: Option<OsString>,
    pub is_requeued: bool,
    /// The files in which the scheduler keeps that job's output.
    pub scheduler_logs: Vec<PathBuf>,
    pub trust: Trust,
    /// This launcher was started to wait for another's death.
    pub is_standby: bool,
    /// What the job's first launcher was given, if that was another.
    pub originals: Option<Originals>,
    /// Those of the job's command. They may name inputs that only its children open.
    pub arguments: Vec<OsString>,
    /// When the scheduler started the batch script that has started us.
    pub script_began: Option<Instant>,
    /// Given the job's directory, whether a path is among what launchers keep for themselves.
    pub is_launchers: Option<fn(&Path, &Path) -> bool>,
}

/// Why the job's directory is taken to be up to date.
#[derive(Clone, Copy, Debug, Default)]
pub enum Trust {
    /// The user says that it is, and that the job's files are as it knows them.
    Vouched,
    /// Something that no snapshot would take back with it says so.
    #[default]
    Witnessed,
    Unwitnessed,
}

/// A launcher has one for all its epochs. A handle; clones share it.
#[derive(Clone)]
pub struct Host(Arc<Shared>);

pub struct Shared {
    pub(crate) settings: Settings,
    pub(crate) given: Given,
    pub(crate) streams: Streams,
    pub(crate) sockets: KeptSockets,
    pub(crate) named_places: OnceLock<Vec<PathBuf>>,
    /// Of the last epoch's forked children.
    pub(crate) placeholders: Mutex<HashMap<Tid, Arc<process::Placeholder>>>,
    directory: PathBuf,
    first_process: Table,
    /// Its name, and a lock that lasts as long as this launcher does.
    sign_of_life: (PathBuf, File),
    earlier_signs: Vec<PathBuf>,
    /// What restores have had to say about our standard error, by the cut that it went back to.
    pub(crate) late_warnings: Mutex<BTreeMap<(u32, u32), Vec<String>>>,
    last_tracker: Mutex<Option<Arc<Tracker>>>,
    _temporary: Option<TempDir>,
}

impl std::ops::Deref for Host {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl Host {
    /// The guest gets the descriptors, working directory and limits of this process.
    pub fn new(settings: Settings) -> Result<Host> {
        Host::with_descriptors(settings, tessellate_sys::descriptor::take_inherited()?)
    }

    pub fn with_descriptors(settings: Settings, descriptors: Vec<(i32, OwnedFd)>) -> Result<Host> {
        let first_process = process::first_table(Tid(std::process::id() as i32), "".as_ref());
        Host::with(settings, descriptors, first_process)
    }

    /// The guest is a process that has been running, and these of its descriptors lead outside the job.
    pub fn adopting(
        settings: Settings,
        descriptors: Vec<(i32, OwnedFd)>,
        process: AdoptedProcess,
    ) -> Result<Host> {
        Host::with(settings, descriptors, process::adopted_table(process))
    }

    fn with(
        settings: Settings,
        descriptors: Vec<(i32, OwnedFd)>,
        first_process: Table,
    ) -> Result<Host> {
        let (directory, temporary) = match &settings.directory {
            Some(directory) => (directory.clone(), None),
            None => {
                let private = Permissions::from_mode(0o700);
                let temporary = tempfile::Builder::new()
                    .prefix("tessellate-")
                    .permissions(private)
                    .tempdir()?;
                (temporary.path().join("undo"), Some(temporary))
            }
        };
        let made = ours::make_directory(&directory);
        made.with_context(|| format!("making {}", directory.display()))?;
        let directory = directory.canonicalize()?;
        if temporary.is_none() {
            // It may be new, and so may the job's directory and the one above that.
            let mut parents = directory.ancestors().skip(1).take(3).flat_map(File::open);
            parents
                .try_for_each(tessellate_hostfs::disk::sync)
                .context("syncing the job's directory")?;
        }
        let prefix = format!("launcher-{}-", boot_id());
        let signs = fs::read_dir(&directory)?.flatten();
        let signs = signs.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix));
        let earlier_signs = signs.map(|it| it.path()).collect();
        let (lock, name) =
            tempfile::Builder::new().prefix(&prefix).tempfile_in(&directory)?.keep()?;
        // Where there are no locks, a successor cannot take it either, and assumes that we live.
        let _ = lock.try_lock();
        let host = Host(Arc::new(Shared {
            given: Given::new(descriptors, &settings)?,
            settings,
            streams: Streams::default(),
            sockets: KeptSockets::default(),
            named_places: OnceLock::new(),
            placeholders: Mutex::default(),
            directory,
            first_process,
            late_warnings: Mutex::default(),
            last_tracker: Mutex::default(),
            sign_of_life: (name, lock),
            earlier_signs,
            _temporary: temporary,
        }));
        // Each file that the job has written takes two descriptors of ours.
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
        Ok(host)
    }

    /// For the job's record, before its first epoch starts.
    pub fn originals(&self) -> Result<Originals> {
        self.given.originals()
    }

    /// While this is true, a reader that takes none of its output is not waited for long.
    pub fn hurry_when(&self, is_told_to_end: impl Fn() -> bool + Send + 'static) {
        *self.streams.hurry.lock() = Some(Box::new(is_told_to_end));
    }

    /// For a launcher whose last origin has retired, and that will write nothing more.
    pub fn leave(&self) -> Result<()> {
        match self.streams.await_release(self.streams.outputs().iter()) {
            // The checkpoint has the rest.
            Err(error) if error.is::<Undelivered>() => {}
            released => released?,
        }
        self.streams.outputs().iter().for_each(|output| output.check_reader());
        Ok(fs::remove_file(&self.sign_of_life.0)?)
    }

    pub(crate) fn raise_fence(&self, epoch: Epoch) -> Result<Fence> {
        let Settings { directory, spare_directory, .. } = &self.settings;
        Fence::raise(&self.directory, epoch, directory.is_some(), spare_directory.clone())
    }

    /// A later launcher on this machine knows by it what an earlier one has left running.
    pub(crate) fn mark(&self, epoch: Epoch) -> Mark {
        let hash = blake3::hash(self.directory.as_os_str().as_encoded_bytes());
        Mark::new(u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]), epoch.0.into())
    }

    pub(crate) fn is_on_way_to_undo(&self, path: &Path) -> bool {
        self.directory.starts_with(path)
    }

    /// A job that walks its working directory comes across these, but they are no input.
    pub(crate) fn is_launchers(&self, path: &Path) -> bool {
        let both = self.settings.is_launchers.zip(self.directory.parent());
        both.is_some_and(|(is_launchers, job_dir)| is_launchers(job_dir, path))
            || self.is_schedulers_log(path)
    }

    pub(crate) fn is_schedulers_log(&self, path: &Path) -> bool {
        self.settings.scheduler_logs.iter().any(|log| log == path)
    }

    pub(crate) fn first_process(&self, program: &Path) -> Table {
        let mut table = self.first_process.clone();
        let process = table.process(table.job);
        if process.swap_name(process.main, None).is_empty() {
            process.name_after(program);
        }
        table
    }

    pub(crate) fn remember(&self, tracker: Arc<Tracker>) {
        *self.last_tracker.lock() = Some(tracker);
    }

    /// Only once, since a restore that fails leaves files other than as the tracker knew them.
    pub(crate) fn take_last_tracker(&self) -> Option<Arc<Tracker>> {
        self.last_tracker.lock().take()
    }

    /// Whether it is certain that no other launcher of this job can wake up inside a `write`.
    pub(crate) fn is_only_launcher(&self) -> Result<bool> {
        Ok(self.other_launchers()?.is_empty())
    }

    /// Those that launchers made before ours was.
    pub(crate) fn earlier_signs_of_life(&self) -> &[PathBuf] {
        &self.earlier_signs
    }

    /// For each that may be alive, whether it is on this machine.
    pub(crate) fn other_launchers(&self) -> Result<Vec<bool>> {
        let mut others = Vec::new();
        let of_this_kernel = format!("launcher-{}-", boot_id());
        // NFS locks only a file that is open for writing.
        let open = |path: &Path| File::options().write(true).open(path);
        let is_unlocked = |path: &Path| open(path).is_ok_and(|file| file.try_lock().is_ok());
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let is_other = name.starts_with("launcher-") && path != self.sign_of_life.0;
            if is_other && !(name.starts_with(&of_this_kernel) && is_unlocked(&path)) {
                others.push(name.starts_with(&of_this_kernel));
            }
        }
        Ok(others)
    }
}

/// Processes with the same one see each other's writes, synced or not.
pub(crate) fn boot_id() -> String {
    let id = fs::read_to_string("/proc/sys/kernel/random/boot_id");
    id.expect("/proc is mounted").trim().to_owned()
}
