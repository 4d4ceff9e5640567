//! The launcher's end of a control connection.
//!
//! ```text
//! daemon:    its process id
//! launcher:  an Assignment
//! daemon:    the worker's process id, or why there is none
//! daemon:    how the worker ended, when it has or when the launcher hangs up
//! ```

use std::time::Duration;

use tessellate_net::{Credentials, Error, Membership, Purpose, Session, monotonic_now};
use tessellate_types::NodeId;

use crate::worker::Assignment;

const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) type Started = Result<u32, String>;

/// A worker on some node. Its daemon kills it when this is dropped, or this process dies.
pub struct Tenancy {
    session: Session,
    pub daemon_pid: u32,
    pub worker_pid: u32,
}

impl Tenancy {
    pub fn begin(
        node: NodeId,
        membership: &Membership,
        credentials: &Credentials,
    ) -> Result<Tenancy, Error> {
        let address = &membership.addresses[node.index()];
        let (mut session, daemon_pid) =
            Session::dial(address, credentials, Purpose::Control, PATIENCE)?;
        let membership = membership.clone();
        session.send(&Assignment { node, membership, launched: monotonic_now() })?;
        let worker_pid = session.receive::<Started>()?.map_err(Error::Refused)?;
        Ok(Tenancy { session, daemon_pid, worker_pid })
    }

    /// Has the worker killed, without waiting.
    pub fn end(&self) {
        self.session.hang_up();
    }

    /// Waits until the daemon has reaped the worker, and returns how it ended.
    pub fn await_end(&mut self, patience: Duration) -> Result<String, Error> {
        self.session.set_patience(patience)?;
        self.session.receive()
    }
}
