//! A job from start to end.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::Result;
use libc::{SIGALRM, SIGCONT, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGWINCH};
use signal_hook::iterator::Signals;
use tessellate_linux::{Cluster, Program};
use tessellate_net::{IoThreads, Mesh, monotonic_now};
use tessellate_origin::Origin;
use tessellate_types::{NodeId, Tid};
use tessellate_wire::{NodeStats, ToWorker};

use crate::control::JobDir;
use crate::fleet::Fleet;
use crate::job::{Event, Job, OriginEvents};
use crate::stats::StatsFile;
use crate::supervisor::Supervisor;
use crate::{OWN_FAILURE, Options, plan, tell_user};

/// What others send to a process in order to tell it something.
const FORWARDED_SIGNALS: [i32; 9] =
    [SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGALRM, SIGTERM, SIGCONT, SIGWINCH];
/// Each serves the calls of this many nodes.
const NODES_PER_IO_THREAD: usize = 8;
const MAX_IO_THREADS: usize = 4;

/// Runs the program and returns its exit status. Call it on the main thread, and exit afterwards.
pub fn run(options: &Options) -> Result<u8> {
    let started = Instant::now();
    let stats_file = options.stats.as_deref().map(StatsFile::create).transpose()?;
    let job_dir = options.job_dir.as_deref().map(JobDir::claim).transpose()?;

    let mut fleet = Fleet::start(&options.nodes, &options.credentials, options.job_dir.as_deref())?;
    let (events, event_queue) = mpsc::channel();
    let mesh =
        Mesh::for_launcher(fleet.membership.clone(), options.credentials.clone(), monotonic_now());
    let job = Arc::new(Job::new(mesh, events));
    let urgent = fleet.workers.len().div_ceil(NODES_PER_IO_THREAD).min(MAX_IO_THREADS);
    job.mesh.start(job.clone(), IoThreads { urgent, ..IoThreads::default() })?;
    let control = job_dir.map(|job_dir| job_dir.serve(&job, &fleet)).transpose()?;

    let addresses = fleet.membership.addresses.clone();
    let mut supervisor = Supervisor::new(&job, &mut fleet, event_queue);
    let outcome = prepare(&job, &mut supervisor, options, &addresses)
        .and_then(|cluster| launch(&job, cluster, options))
        .and_then(|()| supervisor.await_end());
    if outcome.is_ok() {
        let written = finish(&job, &mut supervisor).and_then(|nodes| match stats_file {
            Some(file) => file.write(started.elapsed(), &nodes),
            None => Ok(()),
        });
        // The program's work is done, so its status stands.
        if let Err(error) = written {
            tell_user(format_args!("warning: after the program ended: {error:#}"));
        }
    }
    if let Some(control) = control {
        control.close(*outcome.as_ref().unwrap_or(&OWN_FAILURE), outcome.as_ref().err());
    }
    outcome
}

/// Returns once every worker can serve its peers.
fn prepare(
    job: &Job,
    supervisor: &mut Supervisor,
    options: &Options,
    addresses: &[String],
) -> Result<Cluster> {
    let reports = supervisor.gather(|event| match event {
        Event::Hello(node, report) => Some((node, report)),
        _ => None,
    })?;
    let plans = plan::make(options, addresses, &reports, job.mesh.now())?;
    let cluster = plans[0].cluster.clone();
    job.nodes().zip(plans).for_each(|(node, plan)| job.tell(node, ToWorker::Plan(plan)));
    supervisor.gather(|event| match event {
        Event::Ready(node) => Some((node, ())),
        _ => None,
    })?;
    Ok(cluster)
}

fn launch(job: &Arc<Job>, cluster: Cluster, options: &Options) -> Result<()> {
    let events = Box::new(OriginEvents(job.clone()));
    let origin = job.origin.get_or_init(|| Origin::new(cluster, &options.program, events));
    forward_signals(origin.clone())?;
    job.tell(NodeId(0), ToWorker::Launch(program(origin.pid(), options)));
    if let Some(interval) = options.migrate_every {
        keep_migrating(job.clone(), interval)?;
    }
    Ok(())
}

fn finish(job: &Job, supervisor: &mut Supervisor) -> Result<Vec<NodeStats>> {
    job.nodes().for_each(|node| job.tell(node, ToWorker::Finish));
    supervisor.gather(|event| match event {
        Event::Finished(node, stats) => Some((node, stats)),
        _ => None,
    })
}

fn program(pid: Tid, options: &Options) -> Program {
    let variable =
        |(name, value): (OsString, OsString)| [name.into_vec(), value.into_vec()].join(&b'=');
    Program {
        pid,
        path: options.program.clone().into_os_string().into_vec(),
        args: options.args.iter().cloned().map(OsString::into_vec).collect(),
        env: env::vars_os().map(variable).collect(),
    }
}

/// Until this is called a signal acts on the launcher itself, whose nodes die with it.
fn forward_signals(origin: Origin) -> Result<()> {
    let mut signals = Signals::new(FORWARDED_SIGNALS)?;
    let forward = move || signals.forever().for_each(|signal| origin.signal(signal));
    thread::Builder::new().name("signals".into()).spawn(forward)?;
    Ok(())
}

fn keep_migrating(job: Arc<Job>, interval: Duration) -> Result<()> {
    thread::Builder::new().name("migrate-every".into()).spawn(move || {
        loop {
            thread::sleep(interval);
            job.migrate_at_random();
        }
    })?;
    Ok(())
}
