//! A deputy that becomes the launcher, and how a launcher of the user's gets the job back from it.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, IsTerminal, Seek, SeekFrom, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, ensure};
use tessellate_hosts::slurm;
use tessellate_origin::Sources;
use tessellate_record::Version;
use tessellate_sys::{ours, revalidate_paths};

use super::brief::{Brief, own_output, path_of};
use super::{DECLINES, end_allocation, leave_to_others, look};
use crate::job_dir::{DEPUTY_LOG, DEPUTY_NOTES};
use crate::record::{self, Deposed, Holder, JobRecord, Register};
use crate::{VERSION, host_name, tell_user};

/// With its token: that launcher is a deputy.
const DEPUTY: &str = "deputy-";
/// A launcher of the user's keeps writing this anew for as long as it wants the job.
const REQUEST: &str = "request";
/// Where in the log the output begins that was meant for a terminal, and has been on none.
const UNSEEN: &str = "unseen";
/// What a job that a deputy finished was made from.
const SOURCES: &str = "sources";
/// A standby of the user's own is yet to learn how the job ends.
const WATCHED: &str = "watched";
/// It may have been killed.
const WATCHER_PATIENCE: Duration = Duration::from_secs(20);
/// An NFS client may show a file as it was a minute ago.
const DISMISSAL_PATIENCE: Duration = Duration::from_secs(90);

static COMMISSION: OnceLock<Commission> = OnceLock::new();

/// What this process has if it is a deputy.
pub struct Commission {
    pub(super) brief: Brief,
    job_dir: PathBuf,
    launcher: u64,
    /// The daemon's, since the job's may be on the machine that was lost. It is never recorded.
    pub key: Option<OsString>,
    /// As it was before anyone could ask this deputy.
    pub first_request: Option<Vec<u8>>,
    steps: Option<Vec<String>>,
    is_in_office: AtomicBool,
}

pub fn commission() -> Option<&'static Commission> {
    COMMISSION.get()
}

impl Commission {
    pub fn accept(job_dir: &Path, launcher: u64, key: Option<OsString>) -> Result<()> {
        let brief = Brief::read(job_dir, launcher)?.ok_or(Deposed)?;
        brief.enter(job_dir)?;
        let (first_request, steps) = (request(job_dir), slurm::steps());
        let (job_dir, is_in_office) = (job_dir.into(), false.into());
        COMMISSION.get_or_init(|| Commission {
            brief,
            job_dir,
            launcher,
            key,
            first_request,
            steps,
            is_in_office,
        });
        Ok(())
    }

    /// The record, if it is still held by the launcher that was lost.
    pub fn find_record(&self, register: &Register) -> Result<(Version, JobRecord)> {
        let found = record::read(register)?.ok_or(Deposed)?;
        let is_its =
            |it: &JobRecord| it.holder.as_ref().is_some_and(|it| it.token == self.launcher);
        Ok(record::await_vacancy(register, found)?.filter(|it| is_its(&it.1)).ok_or(Deposed)?)
    }

    /// Or the user's command could take us for another of the user's, and nobody could follow us yet.
    pub fn will_claim(&self) -> Result<()> {
        record::write_whole(&mark(&self.job_dir, Holder::this().token), "")?;
        self.brief.write(&path_of(&self.job_dir, Holder::this().token))
    }

    /// For when it has claimed the record.
    pub fn take_office(&self) -> Result<()> {
        self.is_in_office.store(true, Ordering::Relaxed);
        let unseen = notes(&self.job_dir).join(UNSEEN);
        if self.brief.output.is_none() && !unseen.try_exists()? {
            record::write_whole(&unseen, log(&self.job_dir)?.metadata()?.len().to_string())?;
        }
        tell_user(format_args!("the launcher's machine is lost: going on from {}", host_name()));
        Ok(())
    }

    /// The files that the lost launcher was given to write, by their descriptors.
    pub fn outputs(&self) -> BTreeMap<i32, PathBuf> {
        self.brief.written.iter().map(|(&number, name)| (number, name.into())).collect()
    }

    /// Whether the lost launcher was a standby of the user's own.
    pub fn is_for_standby(&self) -> bool {
        self.brief.is_standby
    }

    /// It changes again and again while a launcher of the user's wants the job.
    pub fn request(&self) -> Option<Vec<u8>> {
        request(&self.job_dir)
    }

    /// For when the program has ended.
    pub fn note_sources(&self, sources: Option<Sources>) -> Result<()> {
        let bytes = postcard::to_stdvec(&(VERSION, &self.brief.output, sources))?;
        Ok(record::write_whole(&notes(&self.job_dir).join(SOURCES), bytes)?)
    }

    pub fn lay_down(&self, failure: Option<&Error>) {
        match failure {
            Some(error) if error.is::<Deposed>() => {}
            Some(error) if !self.is_in_office.load(Ordering::Relaxed) => {
                tell_user(format_args!("{} {DECLINES}: {error:#}", host_name()));
                let look = || look(&self.job_dir, self.launcher);
                leave_to_others(self.brief.ranks, self.steps.clone(), look);
            }
            _ => end_allocation(),
        }
    }
}

/// Like [`record::await_vacancy`], for a launcher of the user's. Any deputy is asked to make way.
pub fn await_vacancy(
    job_dir: &Path,
    register: &Register,
    mut found: (Version, JobRecord),
) -> Result<Option<(Version, JobRecord)>> {
    let began = Instant::now();
    loop {
        if holds(job_dir, &found.1) {
            record::write_whole(&notes(job_dir).join(REQUEST), rand::random::<u64>().to_string())?;
        }
        if let Some(vacant) = record::await_vacancy(register, found)? {
            return Ok(Some(vacant));
        }
        found = record::read(register)?.context("the job's record is gone")?;
        if found.1.holder.iter().any(|it| !is_deputy(job_dir, it.token)) {
            return Ok(None);
        }
        ensure!(
            began.elapsed() < DISMISSAL_PATIENCE,
            "a node has taken the job over, and goes on with it, since it cannot leave it at a \
             checkpoint just now: see {}, and try again later",
            job_dir.join(DEPUTY_LOG).display()
        );
    }
}

/// For a launcher of the user's that has the record: passes on what any deputies have printed, and
/// clears away what they and earlier launchers have left.
pub fn catch_up_on_log(job_dir: &Path) -> io::Result<()> {
    let (notes, log) = (notes(job_dir), job_dir.join(DEPUTY_LOG));
    revalidate_paths([&*notes, &*log]);
    if !notes.exists() || ours::check(&notes).is_err() {
        return Ok(());
    }
    let all = fs::read_dir(&notes)?.collect::<io::Result<Vec<_>>>()?;
    if all.iter().any(|it| it.file_name().to_string_lossy().starts_with(DEPUTY)) {
        tell_user(format_args!("a node has stood in for the last launcher: see {}", log.display()));
    }
    let unseen = fs::read_to_string(notes.join(UNSEEN)).ok().and_then(|it| it.parse().ok());
    if let Some(start) = unseen.filter(|_| io::stdout().is_terminal()) {
        let mut log = ours::open(&log)?;
        log.seek(SeekFrom::Start(start))?;
        io::copy(&mut log, &mut io::stdout()).and_then(|_| io::stdout().flush())?;
    }
    all.iter().try_for_each(|it| fs::remove_file(it.path()))
}

/// Whether a deputy has the job, which is unfinished.
pub fn holds(job_dir: &Path, record: &JobRecord) -> bool {
    record.exit_status.is_none() && record.holder.iter().any(|it| is_deputy(job_dir, it.token))
}

/// Whether a deputy has finished it, and no command of the user's has learnt of that.
pub fn has_ended(job_dir: &Path, record: &JobRecord) -> bool {
    match (record.exit_status, record.failed_with) {
        (Some(_), _) => record.holder.iter().any(|it| is_deputy(job_dir, it.token)),
        // Nobody holds a job that has failed.
        (None, Some(_)) => notes(job_dir).join(SOURCES).exists(),
        (None, None) => false,
    }
}

/// Fails if our standard output is not the one that has had the job's, unless it is only a log.
pub fn sources(job_dir: &Path, output_is_log: bool) -> Result<Sources> {
    let read = || {
        let bytes = ours::read(&notes(job_dir).join(SOURCES)).ok()?;
        let (build, rest) = postcard::take_from_bytes::<&str>(&bytes).ok()?;
        let (output, sources): (Option<OsString>, Option<Sources>) =
            (build == VERSION).then(|| postcard::from_bytes(rest).ok())??;
        Some((output, sources.filter(|it| !it.has_read_stream())?))
    };
    let (output, sources) = read().context("its inputs cannot be checked")?;
    ensure!(
        output_is_log || output == own_output()?,
        "its output went to {}",
        output.unwrap_or("a terminal".into()).display()
    );
    Ok(sources)
}

/// For a standby of the user's own. It may not share the directory, so this cannot fail.
pub fn ask_for_status(job_dir: &Path) {
    let _ = fs::DirBuilder::new().mode(0o700).create(notes(job_dir));
    let _ = ours::check(&notes(job_dir)).map(|_| File::create_new(notes(job_dir).join(WATCHED)));
}

/// For before a finished job's directory is removed.
pub fn await_standby(job_dir: &Path) {
    let (began, mark) = (Instant::now(), notes(job_dir).join(WATCHED));
    while mark.exists() && began.elapsed() < WATCHER_PATIENCE {
        std::thread::sleep(WATCHER_PATIENCE / 100);
        revalidate_paths([&*mark]);
    }
}

pub fn is_deputy(job_dir: &Path, launcher: u64) -> bool {
    let mark = mark(job_dir, launcher);
    revalidate_paths([&*mark]);
    ours::read(&mark).is_ok()
}

pub fn log(job_dir: &Path) -> io::Result<File> {
    let log = job_dir.join(DEPUTY_LOG);
    ours::check_owner(&log)?;
    File::options().append(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW).open(log)
}

pub fn notes(job_dir: &Path) -> PathBuf {
    job_dir.join(DEPUTY_NOTES)
}

fn mark(job_dir: &Path, launcher: u64) -> PathBuf {
    notes(job_dir).join(format!("{DEPUTY}{launcher}"))
}

fn request(job_dir: &Path) -> Option<Vec<u8>> {
    let path = notes(job_dir).join(REQUEST);
    revalidate_paths([&*path]);
    ours::read(&path).ok()
}
