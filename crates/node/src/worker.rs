//! A worker's first moments.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tessellate_net::{Credentials, Membership, Mesh};
use tessellate_types::{JobTime, NodeId};

use crate::child;

/// What the launcher asks of a daemon, and the daemon of the worker that it starts.
#[derive(Serialize, Deserialize)]
pub struct Assignment {
    pub node: NodeId,
    pub membership: Membership,
    /// A reading of the job clock.
    pub launched: JobTime,
}

/// For `tessellate worker`: returns once the launcher has connected.
pub fn join_mesh() -> Result<Mesh> {
    let (orders, _, hatch) = child::report_to_parent::<(Assignment, Credentials)>()?;
    let (Assignment { node, membership, launched }, credentials) = orders;
    Ok(Mesh::for_worker(node, membership, credentials, launched, hatch)?)
}
