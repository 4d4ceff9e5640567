//! The machines of one trial, each a `tessellate node` with a disk.

use std::fs::{self, File};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{self, Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tessellate_harness::{Build, repository};

use super::disk::Disk;
use super::network::{Network, PORT};
use crate::shell::{self, within};

pub struct Machine {
    pub address: String,
    pub disk: Disk,
    home: PathBuf,
    daemon: Option<Child>,
}

pub struct Cluster {
    pub machines: Vec<Machine>,
    pub key: PathBuf,
    network: Option<Network>,
    tessellate: PathBuf,
    has_false_clocks: bool,
}

impl Cluster {
    pub fn build(
        tessellate: &Path,
        directory: &Path,
        plan: &super::Plan,
        is_sandboxed: bool,
    ) -> Result<Cluster> {
        let key = directory.join("key");
        shell::run(Command::new(tessellate).arg("keygen").arg(&key))?;
        let network = is_sandboxed.then(|| Network::build(plan.number, plan.nodes)).transpose()?;
        let make = |index: usize| {
            let address = match &network {
                Some(network) => format!("{}:{PORT}", network.address_of(index)),
                None => loopback_address(plan.number, index),
            };
            let home = directory.join(format!("machine{index}"));
            Ok(Machine { address, disk: Disk::make(&home, is_sandboxed)?, home, daemon: None })
        };
        let machines = (0..plan.nodes).map(make).collect::<Result<_>>()?;
        let (tessellate, has_false_clocks) = (tessellate.into(), plan.has_clock_jumps());
        let mut cluster = Cluster { machines, key, network, tessellate, has_false_clocks };
        (0..plan.nodes).try_for_each(|index| cluster.boot(index))?;
        Ok(cluster)
    }

    pub fn network(&self) -> Result<&Network> {
        self.network.as_ref().context("that fault needs the sandbox")
    }

    pub fn addresses(&self) -> Vec<String> {
        self.machines.iter().map(|machine| machine.address.clone()).collect()
    }

    /// Does nothing if it is up.
    pub fn boot(&mut self, index: usize) -> Result<()> {
        if self.machines[index].daemon.is_some() {
            return Ok(());
        }
        let mut command = self.enter(index)?;
        let Machine { address, disk, home, daemon } = &mut self.machines[index];
        let log = File::options().create(true).append(true).open(home.join("log"))?;
        command.arg(&self.tessellate).args(["node", "--listen", address, "--key"]).arg(&self.key);
        command.arg("--store").arg(disk.store()).args(["--machine", &format!("machine{index}")]);
        *daemon = Some(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?);
        ensure!(within(60.0, || TcpStream::connect(&*address).is_ok()), "{address} did not start");
        Ok(())
    }

    /// In the sandbox no two machines' clocks agree, and each boot starts them somewhere new.
    fn enter(&self, index: usize) -> Result<Command> {
        let Some(network) = &self.network else { return Ok(Command::new("env")) };
        let offset = || rand::random_range(0..10_000_000).to_string();
        let mut command = network.enter(index);
        command.args([
            "unshare",
            "--time",
            "--monotonic",
            &offset(),
            "--boottime",
            &offset(),
            "env",
        ]);
        if self.has_false_clocks {
            let source = repository().join("tools/faults/false_clock.c");
            let library = Build::new(source).shared_library().compile()?;
            self.machines[index].set_clock(0)?;
            command.arg(format!("FALSE_CLOCK={}/clock", self.machines[index].home.display()));
            command.arg(format!("LD_PRELOAD={}", library.display()));
        }
        Ok(command)
    }
}

/// Ours alone, so that other tests can run beside us.
fn loopback_address(trial: u64, machine: usize) -> String {
    let [.., high, low] = process::id().to_be_bytes();
    format!("127.{high}.{low}.{}:{}", machine + 2, u64::from(PORT) + trial)
}

impl Machine {
    pub fn workers(&self) -> Vec<u32> {
        let Some(daemon) = &self.daemon else { return Vec::new() };
        let threads = fs::read_dir(format!("/proc/{}/task", daemon.id())).into_iter().flatten();
        let children = threads.flatten().map(|it| fs::read_to_string(it.path().join("children")));
        let children: String = children.flatten().collect();
        children.split_whitespace().flat_map(str::parse).collect()
    }

    pub fn signal_workers(&self, signal: Signal) {
        self.workers().into_iter().for_each(|pid| shell::signal(pid, signal));
    }

    fn signal_daemon(&self, signal: Signal) {
        self.daemon.iter().for_each(|daemon| shell::signal(daemon.id(), signal));
    }

    pub fn pause(&self) {
        self.signal_daemon(Signal::STOP);
        self.signal_workers(Signal::STOP);
    }

    /// The workers get a head start, or their daemon would end them before they could do harm.
    pub fn wake(&self) {
        self.signal_workers(Signal::CONT);
        shell::sleep(0.2);
        self.signal_daemon(Signal::CONT);
    }

    pub fn kill(&mut self) {
        self.signal_daemon(Signal::STOP);
        self.signal_workers(Signal::KILL);
        if let Some(mut daemon) = self.daemon.take() {
            daemon.kill().and_then(|()| daemon.wait()).expect("it is our child");
        }
    }

    /// Moves the time of day that its processes see.
    pub fn set_clock(&self, offset_s: i64) -> Result<()> {
        let path = self.home.join("clock");
        let file = File::options().create(true).write(true).truncate(false).open(path)?;
        Ok(file.write_all_at(&offset_s.to_ne_bytes(), 0)?)
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.kill();
    }
}
