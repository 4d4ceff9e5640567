//! A private etcd cluster on loopback.

use std::net::{TcpListener, TcpStream};
use std::path::Path;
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
    pub files: TempDir,
}

impl EtcdCluster {
    pub fn is_missing() -> bool {
        crate::lacks(&["etcd"])
    }

    /// Returns once all members listen. They may still be choosing a leader.
    pub fn start(size: usize) -> EtcdCluster {
        EtcdCluster::launch(size, false, "")
    }

    /// One member, which speaks only TLS and wants a certificate of its clients. Its [`files`](Self::files)
    /// have the authority `ca.pem`, `client.pem` with `client.key`, and another authority, `other.pem`.
    pub fn start_secure() -> EtcdCluster {
        EtcdCluster::launch(1, true, "")
    }

    /// One member, with further `options` of etcd's.
    pub fn start_with(options: &str) -> EtcdCluster {
        EtcdCluster::launch(1, false, options)
    }

    fn launch(size: usize, is_secure: bool, options: &str) -> EtcdCluster {
        let mut endpoints = free_addresses(2 * size);
        let peers = endpoints.split_off(size);
        let roll = peers.iter().enumerate().map(|(name, peer)| format!("{name}=http://{peer}"));
        let (roll, data) = (roll.collect::<Vec<_>>().join(","), TempDir::new().unwrap());
        let (scheme, tls) = match is_secure {
            true => ("https", make_certificates(data.path(), &endpoints[0])),
            false => ("http", ""),
        };
        let start = |name: usize| {
            let (client, peer) = (&endpoints[name], &peers[name]);
            let settings = format!(
                "--name={name} --data-dir={name} --initial-cluster={roll} \
                 --listen-client-urls={scheme}://{client} \
                 --advertise-client-urls={scheme}://{client} {tls} {options} \
                 --listen-peer-urls=http://{peer} --initial-advertise-peer-urls=http://{peer}"
            );
            let mut etcd = Command::new("etcd");
            etcd.args(settings.split_whitespace()).current_dir(&data);
            let member = etcd.stdout(Stdio::null()).stderr(Stdio::null()).spawn();
            member.expect("etcd is missing: run `scripts/install-packages etcd-server`")
        };
        let cluster =
            EtcdCluster { members: (0..size).map(start).collect(), endpoints, files: data };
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

/// Returns the server's options for them.
fn make_certificates(directory: &Path, endpoint: &str) -> &'static str {
    let host = endpoint.split(':').next().unwrap();
    let signed = format!(
        "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{host}"
    );
    for (name, extra) in [("ca", ""), ("other", ""), ("server", &signed), ("client", &signed)] {
        let words = format!(
            "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /O={name} \
             -keyout {name}.key -out {name}.pem {extra}"
        );
        let mut openssl = Command::new("openssl");
        let made = openssl.args(words.split_whitespace()).current_dir(directory).output().unwrap();
        assert!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));
    }
    "--cert-file=server.pem --key-file=server.key --client-cert-auth --trusted-ca-file=ca.pem"
}

/// On a loopback address of our own, so that no other test takes a port before its server does.
pub(crate) fn free_addresses(count: usize) -> Vec<String> {
    static CLUSTERS: AtomicU32 = AtomicU32::new(1);
    let [.., high, low] = process::id().to_be_bytes();
    let host = format!("127.{high}.{low}.{}:0", CLUSTERS.fetch_add(1, Ordering::Relaxed) % 250 + 2);
    let listeners: Vec<_> = (0..count).map(|_| TcpListener::bind(&host).unwrap()).collect();
    listeners.iter().map(|listener| listener.local_addr().unwrap().to_string()).collect()
}
