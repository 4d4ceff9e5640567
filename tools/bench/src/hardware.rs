//! What the nodes' links and disks can do, as `tessellate doctor` measures it.

use std::fmt;
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::options::Cluster;

const MB: f64 = 1e6;

/// The median node's. Rates are in bytes a second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Hardware {
    pub round_trip_s: f64,
    pub link_rate: f64,
    pub disk_rate: f64,
    /// Whether all nodes write to one disk.
    pub is_one_host: bool,
}

impl Hardware {
    /// Local nodes are stood in for by two daemons on loopback, whose stores are in `scratch`.
    pub fn measure(cluster: &Cluster, scratch: &Path) -> Result<Hardware> {
        let binary = &cluster.tessellate[0];
        if let (Some(hosts), Some(key)) = (&cluster.hosts, &cluster.key) {
            return examine(binary, hosts, key);
        }
        let directory = tempfile::tempdir_in(scratch)?;
        let key = directory.path().join("key");
        ensure!(Command::new(binary).arg("keygen").arg(&key).output()?.status.success(), "no key");
        let start = |name| Daemon::start(binary, &key, &directory.path().join(name));
        let daemons = [start("first")?, start("second")?];
        let hosts = daemons.each_ref().map(|it| it.address.as_str()).join(",");
        let loopback = examine(binary, &hosts, &key)?;
        let (delay, cap) = cluster.link();
        Ok(Hardware {
            round_trip_s: loopback.round_trip_s + delay.unwrap_or_default().as_secs_f64(),
            link_rate: cap.map_or(loopback.link_rate, |cap| loopback.link_rate.min(cap as f64)),
            is_one_host: true,
            ..loopback
        })
    }
}

impl fmt::Display for Hardware {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (trip, link, disk) =
            (self.round_trip_s * 1e6, self.link_rate / MB, self.disk_rate / MB);
        let disks = if self.is_one_host { "one disk" } else { "disks" };
        write!(
            f,
            "a round trip of {trip:.0} us, links of {link:.0} MB/s, {disks} of {disk:.0} MB/s"
        )
    }
}

fn examine(binary: &Path, hosts: &str, key: &Path) -> Result<Hardware> {
    let output =
        Command::new(binary).args(["doctor", "--hosts", hosts, "--key"]).arg(key).output()?;
    let chart = String::from_utf8_lossy(&output.stdout);
    read_chart(&chart).with_context(|| format!("doctor measured no link or no disk:\n{chart}"))
}

/// A node's row has `WRITES MB/s  ROUND-TRIP us  LINK MB/s`.
fn read_chart(chart: &str) -> Option<Hardware> {
    let row = |line: &str| {
        Vec::from_iter(line.split_whitespace()).windows(6).find_map(|words| match *words {
            [disk, "MB/s", trip, "us", link, "MB/s"] => {
                Some([disk.parse().ok()?, trip.parse().ok()?, link.parse::<f64>().ok()?])
            }
            _ => None,
        })
    };
    let rows = Vec::from_iter(chart.lines().filter_map(row));
    let median = |column: usize| crate::spread::Spread::of(rows.iter().map(|it| it[column])).median;
    (!rows.is_empty()).then(|| Hardware {
        disk_rate: median(0) * MB,
        round_trip_s: median(1) / 1e6,
        link_rate: median(2) * MB,
        is_one_host: false,
    })
}

/// Killed when it is dropped.
struct Daemon {
    process: Child,
    address: String,
}

impl Daemon {
    fn start(binary: &Path, key: &Path, store: &Path) -> Result<Daemon> {
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
        let mut command = Command::new(binary);
        command.args(["node", "--listen", &address, "--key"]).arg(key).arg("--store").arg(store);
        let daemon = Daemon { process: command.stderr(Stdio::null()).spawn()?, address };
        let started = Instant::now();
        while TcpStream::connect(&daemon.address).is_err() {
            ensure!(started.elapsed() < Duration::from_secs(30), "a node did not start");
            thread::sleep(Duration::from_millis(10));
        }
        Ok(daemon)
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
fn the_median_node_counts() {
    let chart = "\
NODE  HOST  KERNEL  CORES  MEMORY  DISK    WRITES    ROUND TRIP  LINK      CPU
0     a     6.1.0   8      31 GiB  24 GiB  500 MB/s  1500 us     220 MB/s  AMD EPYC
1     b     6.1.0   8      31 GiB  24 GiB  90 MB/s   2000 us     200 MB/s  AMD EPYC
2     c     6.1.0   8      31 GiB  24 GiB  400 MB/s  900 us      900 MB/s  AMD EPYC
3     d     6.1.0   8      31 GiB  -       -         -           -         AMD EPYC";
    let median =
        Hardware { round_trip_s: 0.0015, link_rate: 220e6, disk_rate: 400e6, is_one_host: false };
    assert_eq!(read_chart(chart), Some(median));
    assert_eq!(read_chart("A job can run here."), None);
}
