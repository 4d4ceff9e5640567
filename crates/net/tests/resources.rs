//! What a mesh holds on to. This measures the whole process, so it is the only test in it.

#[path = "net/cluster.rs"]
mod cluster;

use std::time::{Duration, Instant};
use std::{fs, thread};

use serde_bytes::Bytes;
use tessellate_net::{Handler, Lane, Loss, Mesh};
use tessellate_types::NodeId;

use crate::cluster::Setup;

struct Sink {
    _mesh: Mesh,
}

impl Handler for Sink {
    fn on_message(&self, _: NodeId, _: &[u8]) {}

    fn on_lost(&self, _: NodeId, _: Loss) {}
}

fn threads_and_descriptors() -> [usize; 2] {
    ["/proc/self/task", "/proc/self/fd"].map(|path| fs::read_dir(path).unwrap().count())
}

fn resident_bytes() -> usize {
    let pages = fs::read_to_string("/proc/self/statm").unwrap();
    pages.split(' ').nth(1).unwrap().parse::<usize>().unwrap() * 4096
}

#[test]
fn what_has_arrived_is_not_kept_and_a_closed_mesh_keeps_nothing() {
    let [threads, descriptors] = threads_and_descriptors();
    let (_, meshes) = Setup::of(2).start(|mesh| Sink { _mesh: mesh.clone() });
    let extent = vec![7; 256 << 10];
    for _ in 0..64 {
        (0..32).for_each(|_| meshes[0].send(NodeId(1), Lane::Bulk, &Bytes::new(&extent)));
        assert!(meshes[0].flush(Duration::from_secs(30)));
    }
    assert!(resident_bytes() < 100 << 20, "512 MiB were sent, and much is still here");

    meshes.into_iter().for_each(|mesh| mesh.close());
    // Each of the test's two daemons has a thread, a port and one end of a hatch.
    let (expected, began) = ([threads + 2, descriptors + 4], Instant::now());
    while threads_and_descriptors() != expected && began.elapsed() < Duration::from_secs(30) {
        thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(threads_and_descriptors(), expected);
}
