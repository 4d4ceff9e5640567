//! Empties a finished job's stores on nodes that it has left. Slurm lets nobody onto those but
//! another job, so a small one is submitted for each.

use std::collections::BTreeMap;
use std::env;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::Result;
use tessellate_store::Store;
use tessellate_sys::ours;
use tessellate_types::{Epoch, JobId};

use crate::orders::own_directory;
use crate::{Host, mirror};

const OPTIONS: [&str; 9] = [
    "--job-name=tessellate-forget",
    "--nodes=1",
    "--ntasks=1",
    "--time=5",
    // The node may go down meanwhile, and never come back.
    "--deadline=now+2weeks",
    "--no-requeue",
    // With less, Slurm would run the user's login files, which can take any time.
    "--export=ALL",
    "--chdir=/",
    "--output=/dev/null",
];

/// Returns those of the `hosts` for which Slurm has taken a job. `disk` is the job's `--store`.
pub fn send_janitors<'a>(
    hosts: &[&'a str],
    (job, epoch): (JobId, Epoch),
    disk: Option<&OsStr>,
) -> Vec<&'a str> {
    let Ok(executable) = env::current_exe() else { return Vec::new() };
    let (partitions, numbers) = (partitions_of(hosts), [job.0.to_string(), epoch.0.to_string()]);
    let submit = |host: &&str| {
        let words = [&*numbers[0], &numbers[1], host].map(OsStr::new).into_iter().chain(disk);
        let words = [executable.as_os_str(), "forget".as_ref()].into_iter().chain(words);
        let line = shlex::bytes::try_join(words.map(OsStr::as_bytes)).ok()?;
        let mut sbatch = Command::new("sbatch");
        sbatch.args(OPTIONS).args(["--nodelist", host]);
        sbatch.args(["--partition", &partitions.get(*host)?.join(",")]);
        sbatch.args(env::var("SLURM_JOB_ACCOUNT").map(|it| format!("--account={it}")));
        sbatch.arg("--wrap").arg(OsStr::from_bytes(&line));
        // They would ask for what the user's own jobs need.
        for (name, _) in env::vars_os().filter(|it| it.0.as_bytes().starts_with(b"SBATCH_")) {
            sbatch.env_remove(name);
        }
        sbatch.stdin(Stdio::null()).output().ok()?.status.success().then_some(())
    };
    hosts.iter().copied().filter(|it| submit(it).is_some()).collect()
}

/// Of those that are in service. A job for any other would stay in the queue, which scripts wait to see empty.
fn partitions_of(hosts: &[&str]) -> BTreeMap<String, Vec<String>> {
    let mut sinfo = Command::new("sinfo");
    sinfo.args(["--all", "--noheader", "--Node", "--format=%N %T %R", "--nodes", &hosts.join(",")]);
    let listing = sinfo.stdin(Stdio::null()).output().map(|it| it.stdout).unwrap_or_default();
    let mut partitions = BTreeMap::<_, Vec<_>>::new();
    for line in String::from_utf8_lossy(&listing).lines() {
        if let [host, state, name] = line.split_whitespace().collect::<Vec<_>>()[..]
            && !["down", "drain", "fail", "unknown", "*"].iter().any(|it| state.contains(it))
        {
            partitions.entry(host.into()).or_default().push(name.into());
        }
    }
    partitions
}

/// For `tessellate forget`, on that host. A store that a later epoch has used refuses.
pub fn serve_janitor(job: JobId, epoch: Epoch, host: String, disk: Option<&Path>) -> Result<()> {
    let host = Host { name: host, ..Host::default() };
    let places = disk.map_or(mirror::PLACES.map(Path::new).into(), |it| vec![it]);
    for place in places.into_iter().filter_map(|it| it.canonicalize().ok()) {
        let directory = ours::untaken(own_directory(&place, &host));
        if directory.exists() {
            ours::check(&directory)?;
            Store::forget_unserved(&directory, job, epoch)?;
        }
    }
    Ok(())
}
