//! A private etcd cluster on loopback.

use std::net::{TcpListener, TcpStream};
use std::process::{self, Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use tempfile::TempDir;

/// Its members are killed when it is dropped.
pub struct EtcdCluster {
    pub members: Vec<Child>,
    /// Where each listens for clients, as `HOST:PORT`.
    pub endpoints: Vec<String>,
    _data: TempDir,
}

impl EtcdCluster {
    pub fn is_missing() -> bool {
        crate::lacks(&["etcd"])
    }

    /// Returns once all members listen. They may still be choosing a leader.
    pub fn start(size: usize) -> EtcdCluster {
        let mut endpoints = free_addresses(2 * size);
        let peers = endpoints.split_off(size);
        let roll = peers.iter().enumerate().map(|(name, peer)| format!("{name}=http://{peer}"));
        let (roll, data) = (roll.collect::<Vec<_>>().join(","), TempDir::new().unwrap());
        let start = |name: usize| {
            let (client, peer) = (&endpoints[name], &peers[name]);
            let settings = format!(
                "--name={name} --data-dir={name} --initial-cluster={roll} \
                 --listen-client-urls=http://{client} --advertise-client-urls=http://{client} \
                 --listen-peer-urls=http://{peer} --initial-advertise-peer-urls=http://{peer}"
            );
            let mut etcd = Command::new("etcd");
            etcd.args(settings.split(' ')).current_dir(&data);
            let member = etcd.stdout(Stdio::null()).stderr(Stdio::null()).spawn();
            member.expect("etcd is missing: run `scripts/install-packages etcd-server`")
        };
        let cluster =
            EtcdCluster { members: (0..size).map(start).collect(), endpoints, _data: data };
        let started = Instant::now();
        while cluster.endpoints.iter().any(|endpoint| TcpStream::connect(endpoint).is_err()) {
            assert!(started.elapsed() < Duration::from_secs(60), "etcd did not start");
            thread::sleep(Duration::from_millis(20));
        }
        cluster
    }

    pub fn url(&self, key: &str) -> String {
        format!("etcd://{}/{key}", self.endpoints.join(","))
    }
}

impl Drop for EtcdCluster {
    fn drop(&mut self) {
        for member in &mut self.members {
            let _ = member.kill().and_then(|()| member.wait());
        }
    }
}

/// On a loopback address of our own, so that no other test takes a port before its server does.
pub(crate) fn free_addresses(count: usize) -> Vec<String> {
    static CLUSTERS: AtomicU32 = AtomicU32::new(1);
    let [.., high, low] = process::id().to_be_bytes();
    let host = format!("127.{high}.{low}.{}:0", CLUSTERS.fetch_add(1, Ordering::Relaxed) % 250 + 2);
    let listeners: Vec<_> = (0..count).map(|_| TcpListener::bind(&host).unwrap()).collect();
    listeners.iter().map(|listener| listener.local_addr().unwrap().to_string()).collect()
}
