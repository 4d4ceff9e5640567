//! Where a job runs and is kept, when the command line does not spell that out.

use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{self, Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use libc::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};
use rustix::fs::{Access, access};
use tessellate_hostfs::is_set_aside;
use tessellate_hosts::{Search, slurm};
use tessellate_launcher::{
    DEFAULT_JOB_DIRS, DEPUTY_LOG, Nodes, Recipe, check_job_dir, standing_address, tell_user,
};
use tessellate_origin::ignored_signals;
use tessellate_sys::ours;

use crate::cli::{Launching, Stopping};

const REMOVAL_PATIENCE: Duration = Duration::from_secs(2);

impl Launching {
    /// Those of the host file, or else of the allocation. `named` is from the other options.
    pub fn nodes(&self, named: Option<Nodes>) -> Result<Option<Nodes>> {
        let venue = match &self.hostfile {
            Some(hostfile) => {
                Search::Hostfile { path: hostfile.into(), ssh: self.ssh.clone() }.run()?
            }
            None if named.is_none() => Search::Allocation.run()?,
            None => None,
        };
        let Some(mut venue) = venue else {
            ensure!(
                self.store.is_none(),
                "--store is only for --hostfile and batch jobs: leave it out"
            );
            ensure!(
                !self.job_dir_is_replicated,
                "--job-dir-is-replicated is only for --hostfile and batch jobs: leave it out"
            );
            if self.interface.is_some() && matches!(named, Some(Nodes::Hosts { .. })) {
                tell_user(
                    "warning: --interface is not used: the addresses in --hosts choose the network",
                );
            }
            if matches!(named, Some(Nodes::Local { .. }))
                && tessellate_hosts::allocation_has_several_nodes()
            {
                tell_user(
                    "warning: --nodes uses only this machine: leave it out to use the allocation",
                );
            }
            return self.with_standing_spares(named);
        };
        venue.set_aside(self.spares.unwrap_or(0), &self.spare)?;
        self.interface.iter().for_each(|interface| venue.choose_network(interface));
        venue.store = self.store.as_ref().map(path::absolute).transpose()?.map(Into::into);
        venue.is_job_dir_replicated = self.job_dir_is_replicated;
        Ok(Some(Nodes::Hired(venue)))
    }

    fn with_standing_spares(&self, mut nodes: Option<Nodes>) -> Result<Option<Nodes>> {
        let Some(Nodes::Hosts { addresses, spares, .. }) = &mut nodes else {
            let has_none = self.spare.is_empty() && self.spares.is_none();
            ensure!(has_none, "spares are only for --hosts, --hostfile and batch jobs");
            return Ok(nodes);
        };
        let members = addresses.len().saturating_sub(self.spares.unwrap_or(0));
        ensure!(members > 0, "all of the machines would be spares");
        *spares = addresses.split_off(members);
        self.spare.iter().try_for_each(|it| standing_address(it).map(|it| spares.push(it)))?;
        Ok(nodes)
    }
}

impl Stopping {
    /// Call it before any signal is caught.
    pub fn signals(&self) -> Vec<i32> {
        if let Some(signals) = &self.stop_on {
            return signals.0.clone();
        }
        // Under `nohup`, or in a script's background, the job is meant to outlast these.
        let terminals = [SIGHUP, SIGINT].into_iter().filter(|&it| !ignored_signals().contains(it));
        // A scheduler warns of the time limit, usually with one of the user's signals.
        let warnings =
            [SIGUSR1, SIGUSR2].into_iter().filter(|_| tessellate_hosts::is_in_allocation());
        terminals.chain(warnings).chain([SIGTERM]).collect()
    }

    /// A daemon is outside any container, and so lacks the program's files.
    pub fn wants_deputy(&self, launching: &Launching) -> bool {
        !self.no_standby && launching.agent.is_none()
    }

    /// A scheduler's log has the script's own lines too, and each submission has a new one.
    pub fn output_is_log(&self, logs: &[PathBuf]) -> bool {
        let output = Path::new("/proc/self/fd/1");
        let is_output = |log: &PathBuf| slurm::is_log(log, output);
        self.stdout_is_log || output.is_file() && logs.iter().any(is_output)
    }
}

/// A job directory of this command's own, so that the same command finds it again.
pub fn job_dir_for(recipe: &Recipe, parent: Option<&Path>) -> PathBuf {
    let default = Path::new(&recipe.working_directory).join(DEFAULT_JOB_DIRS);
    let program = Path::new(&recipe.program).file_name().unwrap_or_default().display();
    let hash = blake3::hash(&recipe.identity()).to_hex();
    parent.unwrap_or(&default).join(format!("{program}-{}", &hash[..16]))
}

/// Puts a job in the default directory of an `older` one, with a link in its `usual` place. So the
/// program can remove the directory that it is in.
pub fn keep_further_up(usual: &Path, older: &Path) -> Option<PathBuf> {
    let job_dir = older.join(DEFAULT_JOB_DIRS).join(usual.file_name()?);
    access(older, Access::WRITE_OK).ok()?;
    check_job_dir(&job_dir)
        .and_then(|()| ours::make_directory(usual.parent().unwrap_or(usual)))
        .ok()?;
    std::os::unix::fs::symlink(&job_dir, usual).ok().map(|()| job_dir)
}

/// Such a link may go while its job runs.
pub fn past_link(job_dir: &Path) -> PathBuf {
    let is_default = job_dir.parent().is_some_and(|it| it.ends_with(DEFAULT_JOB_DIRS));
    let name = job_dir.components().as_path();
    let real = (is_default && name.is_symlink()).then(|| name.canonicalize().ok()).flatten();
    real.unwrap_or_else(|| job_dir.into())
}

/// For one from [`job_dir_for`], once it is of no more use. Given the `status` to exit with, it may
/// not return.
pub fn discard(job_dir: &Path, status: Option<&u8>) {
    let mut names = fs::read_dir(job_dir).into_iter().flatten().flatten().map(|it| it.file_name());
    // What a restore has set aside there is for the user to remove.
    if check_job_dir(job_dir).is_err() || names.any(|name| is_set_aside(&name)) {
        return;
    }
    if tessellate_launcher::is_kept_for_retry(job_dir) {
        return;
    }
    tessellate_launcher::await_standby(job_dir);
    // It may be the only copy of some of the program's output.
    let (log, kept) = (
        job_dir.join(DEPUTY_LOG),
        job_dir.with_added_extension(format!("{}.{DEPUTY_LOG}", std::process::id())),
    );
    if log.metadata().is_ok_and(|it| it.len() > 0) {
        if kept.exists() || fs::rename(log, &kept).is_err() {
            return;
        }
        tell_user(format_args!("what the standby printed is now in {}", kept.display()));
    }
    // Half of a record must never be found under its name.
    let doomed = job_dir.with_added_extension(format!("over-{}", std::process::id()));
    if fs::rename(job_dir, &doomed).is_ok()
        && fs::remove_dir_all(&doomed).is_err()
        && let Some(status) = status
    {
        tessellate_sys::process::keys::release_all();
        // NFS deletes no file that is open. This closes all of ours, whichever thread has them.
        let _ =
            Command::new("/proc/self/exe").arg("sweep").arg(doomed).arg(status.to_string()).exec();
    }
    tidy_above(job_dir);
}

/// For `tessellate sweep`. NFS takes a moment to notice a close. What cannot be removed is left.
pub fn sweep(doomed: &Path) {
    let began = Instant::now();
    while fs::remove_dir_all(doomed).is_err() && began.elapsed() < REMOVAL_PATIENCE {
        sleep(REMOVAL_PATIENCE / 100);
    }
    tidy_above(doomed);
}

/// Removes the directory of default job directories, if this was its last.
pub fn tidy_above(job_dir: &Path) {
    let _ = job_dir.parent().filter(|it| it.ends_with(DEFAULT_JOB_DIRS)).map(fs::remove_dir);
}

/// As after `sudo -u USER tessellate ... > FILE`. A rollback has to open the file again.
pub fn warn_if_output_is_foreign() {
    let output = Path::new("/proc/self/fd/1");
    if output.is_file() && tessellate_hostfs::is_out_of_reach(std::io::stdout()) {
        tell_user(
            "warning: standard output is a file that you may not read, so the program sees a pipe, and its output is held until each checkpoint",
        );
    } else if output.is_file() && access(output, Access::READ_OK | Access::WRITE_OK).is_err() {
        tell_user(
            "warning: standard output is a file that you may not open, so a recovery would halt the job: use a file of your own",
        );
    }
}

/// Which task of a scheduler's array this is. They all have one command, and read their number.
pub fn array_task() -> Vec<u8> {
    const NAMES: [&str; 5] =
        ["SLURM_ARRAY_TASK_ID", "PBS_ARRAY_INDEX", "PBS_ARRAYID", "LSB_JOBINDEX", "SGE_TASK_ID"];
    let setting = |name| Some(format!("{name}={} ", std::env::var(name).ok()?));
    String::from_iter(NAMES.into_iter().filter_map(setting)).into()
}

/// The file that the shell has opened for our output, as by `>`.
pub fn redirected_output() -> Option<OsString> {
    let output = Path::new("/proc/self/fd/1");
    Some(fs::read_link(output).ok().filter(|_| output.is_file())?.into())
}

/// The files that the shell has opened for us to read, as by `<`. One that has no name, such as a
/// here-document, is known by its content.
pub fn redirected_inputs() -> Vec<(OsString, OsString)> {
    let descriptors = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let input = |entry: fs::DirEntry| {
        // The link's own mode says how the file was opened.
        let is_read_only = entry.metadata().ok()?.permissions().mode() & 0o200 == 0;
        let status = fs::metadata(entry.path()).ok().filter(|it| is_read_only && it.is_file())?;
        let content = (status.nlink() == 0).then(|| hash_of(&entry.path())).flatten();
        Some((entry.file_name(), content.or(fs::read_link(entry.path()).ok().map(Into::into))?))
    };
    descriptors.filter_map(input).collect()
}

fn hash_of(path: &Path) -> Option<OsString> {
    let hash = blake3::Hasher::new().update_reader(fs::File::open(path).ok()?).ok()?.finalize();
    Some(hash.to_string().into())
}
