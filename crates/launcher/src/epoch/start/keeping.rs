//! When the nodes keep their pages from one epoch to the next.

use tessellate_types::NodeId;
use tessellate_wire::{Down, Order, ToWorker};

use crate::Nodes;
use crate::live::LiveEpoch;

/// Less is loaded and copied in a moment.
const LEAST_BYTES: u64 = 64 << 20;

/// For an epoch that another is to follow. The tree does not reach the children of a node that is `lost`.
pub fn order_keeping(job: &LiveEpoch, lost: Option<NodeId>) {
    let order = || Order::KeepPages { least_bytes: least_bytes() };
    job.tell_all(order());
    for child in lost.into_iter().flat_map(|it| job.mesh.tree().children(it)) {
        job.tell(child, ToWorker::Tree(Down::All(order())));
    }
}

/// For the program's end. A standing daemon starts no worker until the memory is free, so we need not wait
/// for that. One that ends with the job would leave the next to find its machine full.
pub fn order_abandoning(job: &LiveEpoch, nodes: &Nodes) {
    if matches!(nodes, Nodes::Hosts { .. }) {
        job.tell_all(Order::AbandonPages { least_bytes: least_bytes() });
    }
}

/// Tests may give another.
fn least_bytes() -> u64 {
    std::env::var("TESSELLATE_KEEP_FROM").ok().and_then(|it| it.parse().ok()).unwrap_or(LEAST_BYTES)
}
