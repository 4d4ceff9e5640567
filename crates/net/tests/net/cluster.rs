//! A whole job's meshes in one process, over real sockets on loopback.

use std::net::TcpListener;
use std::sync::Arc;
use std::thread;

use tessellate_net::{
    Credentials, Gate, Handler, Hatch, IoThreads, Key, Limits, Membership, Mesh, Purpose, SlowLink,
    monotonic_now,
};
use tessellate_types::{Epoch, JobId, JobTime, NodeId};

pub fn credentials() -> Credentials {
    Credentials { key: Key::from_secret(b"the tests' key"), version: "1.0".into() }
}

pub fn open_gate() -> (Gate, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (Gate::new(listener, credentials()).unwrap(), address)
}

pub struct Setup {
    pub nodes: u16,
    pub slow_link: Option<SlowLink>,
    pub limits: Limits,
    /// What each worker's clock reads at first.
    pub clock: fn(NodeId) -> JobTime,
    /// Given a node's address, the one at which others dial it.
    pub detour: Box<dyn Fn(String) -> String>,
}

impl Setup {
    pub fn of(nodes: u16) -> Setup {
        Setup {
            nodes,
            slow_link: None,
            limits: Limits::default(),
            clock: |_| monotonic_now(),
            detour: Box::new(|address| address),
        }
    }

    /// Returns the workers' meshes and then the launcher's, each with the handler made for it.
    pub fn start<H: Handler>(self, mut handler: impl FnMut(&Mesh) -> H) -> (Membership, Vec<Mesh>) {
        let (gates, addresses): (Vec<_>, _) = (0..self.nodes)
            .map(|_| open_gate())
            .map(|(gate, address)| (gate, (self.detour)(address)))
            .unzip();
        let membership = Membership {
            is_durable: false,
            job: JobId(1),
            epoch: Epoch(1),
            addresses,
            slow_link: self.slow_link,
            limits: self.limits,
        };
        let mut started = |mesh: Mesh| {
            let threads = IoThreads { urgent: 2, ..IoThreads::default() };
            mesh.start(Arc::new(handler(&mesh)), threads).unwrap();
            mesh
        };
        let hatches: Vec<_> = (NodeId::all(self.nodes).zip(gates))
            .map(|(node, gate)| (node, start_daemon(gate, &membership, node)))
            .collect();
        let launcher =
            started(Mesh::for_launcher(membership.clone(), credentials(), monotonic_now()));
        let workers = hatches.into_iter().map(|(node, hatch)| {
            let clock = (self.clock)(node);
            started(
                Mesh::for_worker(node, membership.clone(), credentials(), clock, hatch).unwrap(),
            )
        });
        let meshes = workers.chain([launcher]).collect();
        (membership, meshes)
    }
}

fn start_daemon(mut gate: Gate, membership: &Membership, node: NodeId) -> Hatch {
    let (seat, (near, far)) = (membership.seat(node), Hatch::pair().unwrap());
    thread::spawn(move || {
        loop {
            if let (Purpose::Mesh(call), session) = gate.admit().unwrap() {
                call.pass_on(session, Some(&near).filter(|_| call.to == seat));
            }
        }
    });
    far
}
