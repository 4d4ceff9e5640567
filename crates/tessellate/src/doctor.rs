//! `tessellate doctor`: starts daemons as a job would, and has them examined.

use std::collections::BTreeMap;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use tempfile::TempDir;
use tessellate_doctor::{Chart, Needs, Patient, diagnose, examine};
use tessellate_hosts::{Crew, Failure, Shelf, Venue};
use tessellate_launcher::{Nodes, hidden_on_loopback, room_in_mirrors};
use tessellate_net::Key;
use tessellate_node::LocalDaemon;
use tessellate_store::Client;
use tessellate_types::{Epoch, JobId};

use crate::cli::{Launching, values};
use crate::{credentials, key_file, show};

#[derive(Args)]
pub struct DoctorArguments {
    /// Examine running nodes [default: the Slurm allocation's nodes, or this host]
    #[arg(long, value_name = "H[:PORT],...", value_delimiter = ',', requires = "key")]
    #[arg(value_parser = values::address)]
    hosts: Vec<String>,
    /// The key that those nodes hold
    #[arg(long, value_name = "FILE", requires = "hosts")]
    key: Option<PathBuf>,
    #[command(flatten)]
    launching: Launching,
    /// Where the job's directory would be
    #[arg(long, value_name = "DIR", default_value = ".")]
    job_dir: PathBuf,
    /// Check that there is room for a program that uses this much memory
    #[arg(long, value_name = "SIZE", value_parser = values::memory)]
    heap: Option<u64>,
}

/// Returns 1 if a job could not run.
pub fn run(arguments: DoctorArguments) -> Result<u8> {
    let DoctorArguments { hosts, key, launching, job_dir, heap } = arguments;
    let is_set = |name| std::env::var_os(name).is_some_and(|it| it == "1");
    let mut needs = Needs {
        heap_bytes: heap,
        trusts_kernels: is_set("TESSELLATE_TRUST_KERNELS"),
        mixes_cpus: is_set("TESSELLATE_MIX_CPUS"),
        ..Needs::default()
    };
    let named = key.as_ref().map(|_| Nodes::standing(hosts.clone()));
    let chart = match (launching.nodes(named)?, key) {
        (Some(Nodes::Hired(venue)), _) => {
            (needs.granted_bytes, needs.shares_disk) = (venue.memory_bytes, venue.store.is_none());
            examine_hired(&venue, &job_dir, &mut needs)?
        }
        (_, Some(key)) => {
            let credentials = credentials(key_file::read(&key)?);
            let hidden = BTreeMap::from_iter(hidden_on_loopback(&hosts, &credentials));
            let patient = |name: String| Patient {
                address: hidden.get(&name).cloned().map_or_else(|| Ok(name.clone()), Err),
                name,
            };
            examine(hosts.into_iter().map(patient).collect(), &credentials)
        }
        _ => examine_this_host(&job_dir)?,
    };
    let diagnosis = diagnose(&chart, &needs);
    show(format!("{chart}\n{diagnosis}"))?;
    Ok((!diagnosis.is_fit()).into())
}

fn examine_hired(venue: &Venue, job_dir: &Path, needs: &mut Needs) -> Result<Chart> {
    let (scratch, credentials) = (scratch_in(job_dir)?, credentials(Key::generate()));
    let shelf = if venue.has_mirrors() { Shelf::Mirrored } else { Shelf::Shared };
    let posts = venue.hosts.iter().enumerate().map(|(number, host)| match &venue.store {
        Some(disk) => (host, Shelf::own(disk.as_ref(), host)),
        None => (host, shelf(scratch.path().join(number.to_string()).into())),
    });
    let places = std::env::current_dir().into_iter().chain(std::env::home_dir());
    let mut crew = Crew::new(venue.access.clone(), credentials.clone(), Vec::new(), places)?;
    let answers = crew.hire(&Vec::from_iter(posts))?;
    if venue.has_mirrors() {
        let daemons = Vec::from_iter(answers.iter().flatten());
        let client = Client::new(credentials.clone(), JobId(0), Epoch(0));
        let mirrors = daemons.iter().filter_map(|it| it.mirror_among(&daemons));
        let free = mirrors.filter_map(|address| Some(client.list(address).ok()?.free_bytes));
        needs.room_in_mirrors = Some(room_in_mirrors(free.collect(), daemons.len()));
    }
    let answers = answers.into_iter().map(|answer| {
        let daemon = answer.map_err(|failure| match failure {
            Failure::Absent(why) => format!("bring it up, or leave it out ({why})"),
            Failure::Unfit(why) => why,
        })?;
        daemon.store_failure.map_or(Ok(daemon.address), Err)
    });
    let names = venue.hosts.iter().map(|host| host.name.clone());
    let patients = names.zip(answers).map(|(name, address)| Patient { name, address });
    Ok(examine(patients.collect(), &credentials))
}

fn examine_this_host(job_dir: &Path) -> Result<Chart> {
    let (scratch, credentials) = (scratch_in(job_dir)?, credentials(Key::generate()));
    let cores = tessellate_sys::thread::allowed_cores()?;
    let daemon = LocalDaemon::start(&credentials, &cores, scratch.path())?;
    let patient = Patient { name: "localhost".into(), address: Ok(daemon.address.to_string()) };
    Ok(examine(vec![patient], &credentials))
}

/// On the file system where `job_dir` is, or would be made.
fn scratch_in(job_dir: &Path) -> Result<TempDir> {
    let job_dir = path::absolute(job_dir)?;
    let parent = job_dir.ancestors().find(|path| path.is_dir()).unwrap_or(&job_dir);
    TempDir::with_prefix_in(".tessellate-doctor-", parent)
        .with_context(|| format!("cannot write in {}: choose another --job-dir", parent.display()))
}
