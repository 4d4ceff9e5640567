//! One node's share of a job: it runs guest threads, and drives the protocols against the kernel.
//!
//! - [`node`] is what all of a worker's threads share, and [`network`] is how messages come and go.
//! - [`memory`] holds the pages, and [`threads`] the list of guest threads.
//! - [`guest`] is one guest thread: its trap loop, and everything that may wait on its behalf.
//! - [`origin`] has the node's shortcuts to the guest's files.
//! - [`placement`] watches the threads, and moves them when the job is spread or gathered.
//! - [`checkpoint`] saves and restores all that, and the [`lease`] says whether threads may run.
//! - The [`sampler`] finds out what the threads are doing, and [`stats`] counts what they did.
//!
//! Only guest threads, the evictor and loaders ever wait for another node, each at its own [`mailbox`].
//! Whatever handles a message finishes without waiting.
//!
//! Lock order: the mapping authority, shards in ascending order, cached mappings, the thread table, mailboxes.

mod checkpoint;
#[cfg(any(test, fuzzing))]
pub mod fuzz;
mod guest;
mod lease;
mod mailbox;
mod memory;
mod network;
mod node;
mod origin;
mod placement;
mod sampler;
mod stats;
mod threads;
mod tracing;

use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{panic, process, thread};

use tessellate_net::{Handler, IoThreads, Lane, Loss, Mesh};
use tessellate_store::Home;
use tessellate_sys::{self as sys, Window};
use tessellate_types::NodeId;
use tessellate_wire::{Answer, NodeReport, ToLauncher};

use crate::network::errands;
use crate::network::inbox::Inbox;
use crate::network::relay::Relay;
use crate::node::Surroundings;

const OWN_FAILURE: i32 = 125;
/// How long the reason for a failure may take to reach the launcher.
const LAST_WORDS: Duration = Duration::from_secs(3);

/// Takes part in a job until the launcher hangs up.
pub fn run(mesh: Mesh, store: Home) -> ! {
    report_panics(mesh.clone());
    let inbox = start(&mesh, store).unwrap_or_else(|reason| {
        // The way to the launcher may have to be opened first.
        let _ = mesh.start(Arc::new(Deaf), IoThreads::default());
        fail(&mesh, reason)
    });
    let usage = || {
        let node = inbox.node.get().inspect(|node| node.note_overhead());
        node.inspect(|node| node.relay.add_figures(node.sampler.take()));
        node.map(|node| node.usage()).unwrap_or_default()
    };
    inbox.surroundings.relay.keep_beating(usage)
}

struct Deaf;

impl Handler for Deaf {
    fn on_message(&self, _: NodeId, _: &[u8]) {}

    fn on_lost(&self, _: NodeId, _: Loss) {}
}

fn start(mesh: &Mesh, store: Home) -> Result<Arc<Inbox>, String> {
    sys::self_test()?;
    let window = Box::leak(Box::new(Window::reserve()?));
    let cores = sys::thread::allowed_cores().map_err(|error| format!("no cores: {error}"))?;
    let report = NodeReport {
        worker_pid: process::id(),
        cores: cores.len() as u32,
        available_memory_bytes: tessellate_sys::memory::usable_bytes()
            .ok_or("cannot read /proc/meminfo")?,
        most_threads: sys::limits::guest_threads(),
        cpu_model: sys::cpu::detect(),
    };

    let io_threads = IoThreads {
        urgent: cores.len().div_ceil(4).min(mesh.nodes().into()),
        on_start: Arc::new(|_| {
            sys::thread::mark_latency_critical();
            errands::take_role(errands::Role::Receiver);
        }),
        linger: sys::idle::poll,
    };
    let inbox = Arc::new(Inbox {
        surroundings: Surroundings {
            mesh: mesh.clone(),
            store,
            window,
            cores,
            lease: Arc::default(),
            relay: Arc::new(Relay::new(mesh.clone())),
        },
        node: OnceLock::new(),
    });
    if let Err(error) = mesh.start(inbox.clone(), io_threads) {
        fail(mesh, format!("cannot listen: {error}"));
    }
    inbox.surroundings.relay.answer(Answer::Hello(report));
    Ok(inbox)
}

/// A broken invariant ends the epoch, and the user hears why even if this node is far away.
fn report_panics(mesh: Mesh) {
    let print = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        print(info);
        let (mesh, reason) = (mesh.clone(), format!("internal error: {info}").replace('\n', " "));
        // On another thread, since this one may hold the very lock that sending needs.
        let _ = thread::Builder::new().spawn(move || exit(&mesh, &ToLauncher::Panicked(reason)));
        thread::sleep(LAST_WORDS * 2);
    }));
}

fn fail(mesh: &Mesh, reason: String) -> ! {
    exit(mesh, &ToLauncher::Failed(reason))
}

fn exit(mesh: &Mesh, last_words: &ToLauncher) -> ! {
    mesh.send(NodeId::LAUNCHER, Lane::Urgent, last_words);
    mesh.flush(LAST_WORDS);
    process::exit(OWN_FAILURE)
}
