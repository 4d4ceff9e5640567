//! The most that the program has been told it may use. No later epoch tells it less, whether it goes on
//! from a checkpoint or starts again: a program that is refused a thread may go on to another answer.

use serde::{Deserialize, Serialize};
use tessellate_linux::Cluster;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Allowance {
    cpus: u32,
    memory_bytes: u64,
    most_threads: u32,
    most_children: u32,
    most_descriptors: u64,
    limits: Vec<[u64; 2]>,
}

impl Allowance {
    pub fn of(cluster: &Cluster) -> Allowance {
        let &Cluster { cpus, memory_bytes, most_threads, most_children, most_descriptors, .. } =
            cluster;
        Allowance {
            cpus,
            memory_bytes,
            most_threads,
            most_children,
            most_descriptors,
            limits: cluster.limits.clone(),
        }
    }

    pub fn raise(&self, cluster: &mut Cluster) {
        cluster.cpus = cluster.cpus.max(self.cpus);
        cluster.memory_bytes = cluster.memory_bytes.max(self.memory_bytes);
        cluster.most_threads = cluster.most_threads.max(self.most_threads);
        cluster.most_children = cluster.most_children.max(self.most_children);
        cluster.most_descriptors = cluster.most_descriptors.max(self.most_descriptors);
        for (limit, given) in cluster.limits.iter_mut().zip(&self.limits) {
            *limit = [limit[0].max(given[0]), limit[1].max(given[1])];
        }
    }
}
