//! The host threads that run guest threads. Setting one up takes some thirty system calls and a
//! trap, so one whose guest has left waits for another.

use std::sync::mpsc::{self, Sender};

use parking_lot::Mutex;
use tessellate_sys::{self as sys, Deadline, Vcpu};
use tessellate_wire::{Consistency, ThreadImage};

use super::Guest;
use crate::network::errands::{self, Role};
use crate::node::Node;

const MOST_SPARES: usize = 256;

/// A channel to each host thread that has no guest. The last is the most likely to be in a cache.
#[derive(Default)]
pub struct SpareHosts(Mutex<Vec<Sender<ThreadImage>>>);

/// What a host thread keeps from one guest to the next.
pub(super) struct HostThread {
    pub vcpu: Vcpu,
    pub lease_end: Deadline,
}

impl HostThread {
    /// Sets up the calling thread.
    pub fn new(node: &'static Node) -> HostThread {
        sys::thread::mark_ordinary();
        errands::take_role(Role::Guest);
        if node.plan.consistency == Consistency::Sequential
            && let Err(error) = sys::thread::pin(&node.cores[..1])
        {
            node.fail(format!("cannot confine threads to one core: {error}"));
        }
        let vcpu = Vcpu::new(&node.plan.cluster.cpu_model);
        let lease_end = Deadline::for_this_thread().unwrap_or_else(|error| {
            node.fail(format!("cannot make a timer: {error}: raise `ulimit -i`"))
        });
        HostThread { vcpu, lease_end }
    }
}

/// The thread table must be expecting the thread.
pub fn lodge(node: &'static Node, image: ThreadImage) {
    let spare = node.spare_hosts.0.lock().pop();
    match spare {
        Some(spare) => spare.send(image).expect("a spare host waits for ever"),
        None => node.spawn("guest", move || keep_house(node, image)),
    }
}

fn keep_house(node: &'static Node, first: ThreadImage) {
    let (door, arrivals) = mpsc::channel();
    let mut host = Guest::carry_on(node, HostThread::new(node), first);
    loop {
        let mut spares = node.spare_hosts.0.lock();
        if spares.len() == MOST_SPARES || !node.plan.shortcuts.spare_threads {
            return;
        }
        spares.push(door.clone());
        drop(spares);
        let image = arrivals.recv().expect("we have a sender");
        host.vcpu.start_afresh();
        host = Guest::carry_on(node, host, image);
    }
}
