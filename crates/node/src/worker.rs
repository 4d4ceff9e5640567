//! A worker's first moments.

use std::ffi::OsString;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tessellate_net::{Credentials, Membership, Mesh};
use tessellate_store::{Client, Home};
use tessellate_sys::process::trustee;
use tessellate_sys::{outsiders, reserve_inherited};
use tessellate_types::{JobTime, NodeId, Span};

use crate::child;

/// What the launcher asks of a daemon, and the daemon of the worker that it starts.
#[derive(Clone, Serialize, Deserialize)]
pub struct Assignment {
    pub node: NodeId,
    pub membership: Membership,
    /// A reading of the job clock.
    pub launched: JobTime,
    /// The addresses that an adopted process has above the window.
    pub inherited: Vec<Span>,
}

/// For `tessellate worker`: returns once the launcher has connected.
pub fn join_mesh() -> Result<(Mesh, Home)> {
    // A scheduler signals every process of a job, and the last checkpoint comes after that.
    outsiders::ignore(&outsiders::SIGNALS);
    let reserved = reserve_inherited();
    let (orders, for_trustee, hatch) =
        child::report_to_parent::<(Assignment, Credentials, Option<OsString>)>()?;
    let (_, predecessors): (bool, _) = hatch.receive()?;
    trustee::set_sockets(for_trustee, predecessors);
    let (Assignment { node, membership, launched, .. }, credentials, directory) = orders;
    reserved.context("cannot reserve the addresses of the adopted process")?;
    membership.is_durable.then(tessellate_sys::thread::be_patient);
    let home = Home {
        client: Client::new(credentials.clone(), membership.job, membership.epoch)
            .within(membership.limits),
        node,
        stores: membership.addresses.clone(),
        directory: directory.map(Into::into),
    };
    Ok((Mesh::for_worker(node, membership, credentials, launched, hatch)?, home))
}
