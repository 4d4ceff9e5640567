//! One node's share of a job: guest threads and the pages that they use.

use std::time::Duration;

use tessellate_net::{Lane, Mesh};
use tessellate_types::NodeId;
use tessellate_wire::ToLauncher;

/// Serves one job. For now it only tells the launcher that it cannot.
pub fn run(mesh: Mesh) -> ! {
    let refusal = ToLauncher::Failed("this build cannot run programs yet".into());
    mesh.send(NodeId::LAUNCHER, Lane::Urgent, &refusal);
    mesh.flush(Duration::from_secs(1));
    std::process::exit(1)
}
