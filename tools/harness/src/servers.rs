//! A private Slurm cluster and a private sshd. Neither needs root, or reads the machine's settings.

use std::fs::{self, File};
use std::iter;
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{self, Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::etcd::free_addresses;

/// Nodes `n1`, `n2` and so on, each with one core and 1,000 MiB.
pub struct SlurmCluster {
    /// munged, slurmctld, and then each node's slurmd.
    servers: Vec<Server>,
    directory: TempDir,
}

pub struct Sshd {
    /// The command that logs in to it, whatever host it is given.
    pub ssh: String,
    _server: Server,
    _directory: TempDir,
}

struct Server(Child);

impl SlurmCluster {
    pub fn is_missing() -> bool {
        crate::lacks(&["/usr/sbin/munged", "/usr/sbin/slurmctld", "/usr/sbin/slurmd", "srun"])
            || is_nameless()
    }

    pub fn start(nodes: usize) -> SlurmCluster {
        let directory = TempDir::new().unwrap();
        let here = directory.path().display().to_string();
        fs::write(format!("{here}/slurm.conf"), slurm_settings(&here, nodes)).unwrap();
        output(Command::new("/usr/sbin/mungekey").args(["--keyfile", &format!("{here}/key")]));
        let start = |words: String| Server::start(&words, directory.path());
        let mut servers = vec![start(format!(
            "munged --foreground --force --key-file={here}/key --socket={here}/munge \
             --pid-file={here}/munge.pid --seed-file={here}/seed"
        ))];
        await_that(directory.path(), || directory.path().join("munge").exists());
        servers.push(start("slurmctld -D".into()));
        servers.extend((1..=nodes).map(|node| start(format!("slurmd -D -N n{node}"))));
        let cluster = SlurmCluster { servers, directory };
        let idle = || cluster.command("sinfo").args(["-h", "-N", "-o", "%T"]).output().unwrap();
        await_that(cluster.directory.path(), || idle().stdout == b"idle\n".repeat(nodes));
        cluster
    }

    /// Any program, with this cluster as its Slurm.
    pub fn command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.env("SLURM_CONF", self.directory.path().join("slurm.conf")).stdin(Stdio::null());
        command
    }

    /// Runs a command whose words are separated by spaces, and returns its output.
    pub fn ask(&self, words: &str) -> String {
        let mut words = words.split(' ');
        output(self.command(words.next().unwrap()).args(words))
    }

    /// Kills the slurmd of a node, from 1, and has the controller give the node up.
    pub fn lose(&mut self, node: usize) {
        self.servers[1 + node].0.kill().unwrap();
        self.ask(&format!("scontrol update NodeName=n{node} State=DOWN Reason=lost"));
    }
}

/// Steps outlive their slurmd.
impl Drop for SlurmCluster {
    fn drop(&mut self) {
        let _ = self.command("scancel").args(["--me", "--full", "--signal=KILL"]).output();
        let steps = || self.command("squeue").args(["-h", "-t", "running"]).output();
        let started = Instant::now();
        while steps().is_ok_and(|it| !it.stdout.is_empty()) && started.elapsed().as_secs() < 10 {
            sleep(Duration::from_millis(100));
        }
        self.servers.clear();
        // One that has yet to report to its slurmd would keep trying for ever.
        let ours = format!("SLURM_CONF={}/", self.directory.path().display());
        for process in fs::read_dir("/proc").unwrap().flatten() {
            let read = |name| fs::read(process.path().join(name)).unwrap_or_default();
            if read("comm") == b"slurmstepd\n"
                && String::from_utf8_lossy(&read("environ")).contains(&ours)
            {
                let pid =
                    process.file_name().to_string_lossy().parse().ok().and_then(Pid::from_raw);
                let _ = pid.map(|pid| kill_process(pid, Signal::KILL));
            }
        }
    }
}

/// As a container's user often is. Neither Slurm nor ssh will run for such a one.
fn is_nameless() -> bool {
    let has_name = Command::new("id").arg("-un").output().is_ok_and(|it| it.status.success());
    if !has_name {
        eprintln!("skipped: it needs a user who has a name");
    }
    !has_name
}

fn slurm_settings(here: &str, nodes: usize) -> String {
    let (address, ports) = ("127.0.0.1", free_ports(1 + nodes));
    let port = |number: usize| ports[number];
    let (user, host) =
        (output(Command::new("id").arg("-un")), output(Command::new("uname").arg("-n")));
    let host = host.split('.').next().unwrap();
    let node = |number| {
        let port = port(number);
        format!(
            "NodeName=n{number} NodeHostname={host} NodeAddr={address} Port={port} CPUs=1 RealMemory=1000\n"
        )
    };
    format!(
        "ClusterName=test\nSlurmctldHost={host}({address})\nSlurmctldPort={}\n\
         SlurmUser={user}\nSlurmdUser={user}\nAuthInfo=socket={here}/munge,cred_expire=5\n\
         StateSaveLocation={here}/state\nSlurmctldPidFile={here}/slurmctld.pid\n\
         SlurmdSpoolDir={here}/spool-%n\nSlurmdPidFile={here}/slurmd-%n.pid\n\
         SlurmdParameters=config_overrides\nProctrackType=proctrack/linuxproc\n\
         SelectType=select/cons_tres\nSelectTypeParameters=CR_CPU_Memory\nDefMemPerCPU=1000\n\
         SchedulerParameters=batch_sched_delay=0,sched_interval=1\nMailProg=/bin/true\n{}\
         PartitionName=all Nodes=ALL Default=YES\n",
        port(0),
        (1..=nodes).map(node).collect::<String>()
    )
}

/// Slurm listens on every address, so these are below the ports that outgoing calls are given.
fn free_ports(count: usize) -> Vec<u16> {
    static TRIED: AtomicU32 = AtomicU32::new(0);
    let next =
        || 10_000 + (process::id() % 300 * 64 + TRIED.fetch_add(1, Ordering::Relaxed)) as u16;
    iter::repeat_with(next)
        .filter(|&port| TcpListener::bind(("0.0.0.0", port)).is_ok())
        .take(count)
        .collect()
}

impl Sshd {
    pub fn is_missing() -> bool {
        crate::lacks(&["/usr/sbin/sshd", "ssh"]) || is_nameless()
    }

    pub fn start() -> Sshd {
        let (directory, address) = (TempDir::new().unwrap(), free_addresses(1).remove(0));
        let (here, (host, port)) = (directory.path().display(), address.split_once(':').unwrap());
        for key in ["host", "user"] {
            let mut keygen = Command::new("ssh-keygen");
            output(
                keygen.args(["-q", "-t", "ed25519", "-N", "", "-f", key]).current_dir(&directory),
            );
        }
        // Only root needs it, and only root can make it.
        let _ = fs::create_dir_all("/run/sshd");
        // With `SHLVL` set, bash does not run the tester's own `.bashrc`.
        let words = format!(
            "sshd -D -e -f /dev/null -h {here}/host -oListenAddress={address} -oPidFile=none \
             -oAuthorizedKeysFile={here}/user.pub -oStrictModes=no -oPasswordAuthentication=no \
             -oKbdInteractiveAuthentication=no -oSetEnv=SHLVL=1"
        );
        let server = Server::start(&words, directory.path());
        await_that(directory.path(), || TcpStream::connect(&address).is_ok());
        let ssh = format!(
            "ssh -F /dev/null -i {here}/user -p {port} -oHostName={host} -oIdentitiesOnly=yes \
             -oStrictHostKeyChecking=accept-new -oUserKnownHostsFile={here}/known"
        );
        Sshd { ssh, _server: server, _directory: directory }
    }
}

impl Server {
    fn start(words: &str, directory: &Path) -> Server {
        let mut words = words.split_whitespace();
        let mut command = Command::new(PathBuf::from("/usr/sbin").join(words.next().unwrap()));
        let log = File::options().create(true).append(true).open(directory.join("log")).unwrap();
        command.args(words).env("SLURM_CONF", directory.join("slurm.conf"));
        let child = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn();
        Server(child.expect("run `scripts/install-packages slurm-wlm openssh-server`"))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[track_caller]
fn output(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8_lossy(&output.stdout).trim().into()
}

#[track_caller]
fn await_that(directory: &Path, holds: impl Fn() -> bool) {
    let started = Instant::now();
    while !holds() {
        let log = || fs::read_to_string(directory.join("log")).unwrap();
        assert!(started.elapsed() < Duration::from_secs(60), "it did not start:\n{}", log());
        sleep(Duration::from_millis(20));
    }
}
