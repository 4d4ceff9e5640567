//! A daemon that was started for one launcher. It ends once it has lost both its standard input and
//! its lifeline, so a reset of either costs nothing.

use std::convert::Infallible;
use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, process, thread};

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use tessellate_net::{Credentials, Handover};
use tessellate_node::lifeline::{self, Attendance};
use tessellate_store::{Store, unless_stuck};
use tessellate_sys::{ours, outsiders, thread as cores};

use crate::orders::{Daemon, Orders, Report, Shelf};
use crate::proof::{Proof, Vouched};
use crate::{Host, Interface, callback, mirror, slurm};

/// Only by writing does sshd find out that the launcher's machine is gone.
pub(crate) const SIGN_OF_LIFE: Duration = Duration::from_secs(2);
/// A launcher that is away for longer starts a new daemon.
const ORPHAN_PATIENCE: Duration = Duration::from_secs(20);
const LOOK: Duration = Duration::from_millis(20);
/// A store syncs what it holds as it opens, so a sound disk may take seconds.
const OPEN_PATIENCE: Duration = Duration::from_secs(20);
const USE_OWN_DISKS: &str = "put --job-dir on a file system that all nodes share, or keep \
                             checkpoints on their own disks with --store DIR";

/// For `tessellate hired-node`.
pub fn serve_hired(
    munge: Option<&Path>,
    secrets: &[PathBuf],
    launcher: Option<&str>,
) -> Result<Infallible> {
    // Slurm signals every process of a job, and the last checkpoint comes after that.
    outsiders::ignore(&outsiders::SIGNALS);
    let prepared = Proof::from_arguments(munge, secrets).and_then(|proof| {
        launcher.map(|address| callback::call(address, &proof)).transpose()?;
        prepare(&proof)
    });
    let (orders, credentials, listener, store) = prepared.inspect_err(|error| {
        tell(Report::Refused(format!("{error:#}")));
    })?;
    lifeline::report_signals(&orders.signals)?;
    thread::spawn(watch_launcher);
    thread::spawn(|| {
        loop {
            thread::sleep(SIGN_OF_LIFE);
            tell(Report::Alive);
        }
    });
    tessellate_node::serve(listener, credentials, store)
}

fn watch_launcher() {
    let mut watch = slurm::ScriptWatch::of_input();
    loop {
        let (has_input, attendance) = (watch.has_input_after(LOOK), lifeline::attendance());
        match attendance {
            Attendance::Somebody => watch.note_sign_of_life(),
            Attendance::CutOff(since) if since.elapsed() < ORPHAN_PATIENCE => {}
            // The kernel kills the workers.
            _ if !has_input => process::exit(0),
            _ => {}
        }
        if let Some(ending) = watch.ask_if_due()
            && !lifeline::call_deputy()
        {
            ending.carry_out();
        }
    }
}

fn prepare(proof: &Proof) -> Result<(Orders, Credentials, TcpListener, Option<Store>)> {
    let (orders, credentials) = take_orders(proof)?;
    orders.host.cores.map(confine).transpose().context("cannot choose cores")?;
    orders.probe.as_ref().map(|probe| check_sharing(probe.as_ref())).transpose()?;
    let (store, store_failure) = match open_store(&orders, &credentials) {
        Err(why) if matches!(orders.shelf, Shelf::Own(_)) => (None, Some(format!("{why:#}"))),
        store => (store?, None),
    };
    let (listener, address) = listen(&orders.host)?;
    let mirror = matches!(orders.shelf, Shelf::Mirrored(_))
        .then(|| serve_mirror(&orders.host, &credentials).map_err(|why| format!("{why:#}")));
    let has_job_dir = orders.probe.as_ref().is_some_and(|probe| mirror::is_here(probe.as_ref()));
    tell(Report::Listening(Daemon { address, mirror, store_failure, has_job_dir }));
    Ok((orders, credentials, listener, store))
}

fn take_orders(proof: &Proof) -> Result<(Orders, Credentials)> {
    let orders: Orders = hear()?;
    let (heard, (handover, request)) = (serde_json::to_vec(&orders)?, Handover::ask());
    tell(Report::WantsKey(proof.vouch(&[&heard], request.clone())?));
    let answer: Vouched = hear()?;
    proof.check(&[&heard, &request], &answer)?;
    Ok((orders, handover.open(&answer.bytes).context("the key did not arrive")?))
}

/// At a port of its own, since a store is named by its address.
fn serve_mirror(host: &Host, credentials: &Credentials) -> Result<String> {
    let (own_host, own_credentials) = (host.clone(), credentials.clone());
    let store = unless_stuck(OPEN_PATIENCE, move || mirror::open(&own_host, &own_credentials))??;
    let credentials = credentials.clone();
    let (listener, address) = listen(host)?;
    thread::Builder::new().spawn(|| tessellate_node::serve(listener, credentials, Some(store)))?;
    Ok(address)
}

fn hear<T: DeserializeOwned>() -> Result<T> {
    let mut line = String::new();
    io::stdin().read_line(&mut line)?;
    serde_json::from_str(&line)
        .context("install the same build of Tessellate on every node, at the same path")
}

fn tell(report: Report) {
    // Our input has ended too, if this fails.
    let _ = io::stdout().write_all(report.to_line().as_bytes());
}

/// Slurm has usually done this already.
fn confine(count: usize) -> io::Result<()> {
    let mut allowed = cores::allowed_cores()?;
    // The kernel put us on a quiet core.
    let here = rustix::thread::sched_getcpu();
    let first = allowed.iter().position(|&core| core == here).unwrap_or(0);
    allowed.rotate_left(first / count * count);
    allowed.truncate(count);
    cores::pin(&allowed)
}

/// A store's fence is raised under a lock, which must hold against a daemon on another machine.
fn check_sharing(probe: &Path) -> Result<()> {
    let directory = probe.parent().unwrap_or(probe).display();
    tessellate_sys::revalidate_paths([probe]);
    let file = File::options().write(true).open(probe);
    let Ok(file) = file else { bail!("it cannot write in {directory}: {USE_OWN_DISKS}") };
    ensure!(
        matches!(file.try_lock(), Err(TryLockError::WouldBlock)),
        "locks in {directory} do not reach from one machine to another: have it mounted with \
         locking, or keep checkpoints on the nodes' own disks with --store DIR"
    );
    Ok(())
}

fn open_store(
    Orders { host, shelf, .. }: &Orders,
    credentials: &Credentials,
) -> Result<Option<Store>> {
    let (path, store) = match shelf {
        Shelf::None => return Ok(None),
        Shelf::Mirror => return mirror::open(host, credentials).map(Some),
        Shelf::Shared(path) | Shelf::Mirrored(path) => {
            (path, Store::stand_in(path.as_ref(), credentials.clone()))
        }
        Shelf::Own(path) => {
            let machine = host.machine.clone();
            let (place, credentials) = (PathBuf::from(path), credentials.clone());
            let domain = host.domain.clone().or_else(slurm::own_switch);
            let is_trusted = env::var_os("TESSELLATE_TRUST_STORE").is_some_and(|it| it == "true");
            let open = move || {
                place.parent().map_or(Ok(()), ours::check_place)?;
                Ok(Store::open_on(&place, machine, is_trusted, credentials)?.in_domain(domain))
            };
            (path, unless_stuck(OPEN_PATIENCE, open).flatten())
        }
    };
    store.map(Some).with_context(|| {
        format!(
            "cannot keep checkpoints in {} (choose a --store that you may write in, and others cannot change)",
            path.display()
        )
    })
}

fn listen(host: &Host) -> Result<(TcpListener, String)> {
    let by_ssh = || Some(env::var("SSH_CONNECTION").ok()?.split(' ').nth(2)?.to_owned());
    let chosen = host.interface.as_ref().map(Interface::address).transpose()?;
    let address = chosen.map(|it| it.to_string()).or(host.address.clone());
    let address = address.or_else(by_ssh).unwrap_or(host.name.clone());
    // A machine may take its own name for loopback, so a name cannot say where to listen.
    let number = address.parse::<IpAddr>().ok();
    let listener = TcpListener::bind((number.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), 0))
        .with_context(|| format!("cannot listen on {address}: name an address that it has"))?;
    let port = listener.local_addr()?.port();
    let full = number.map(|number| SocketAddr::new(number, port).to_string());
    Ok((listener, full.unwrap_or(format!("{address}:{port}"))))
}
