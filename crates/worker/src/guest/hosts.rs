//! The host threads that run guest threads. Setting one up takes some thirty system calls and a
//! trap, so one whose guest has left waits for another.

use std::sync::mpsc::{self, Sender};

use parking_lot::Mutex;
use tessellate_linux::Program;
use tessellate_sys::{self as sys, CpuTicker, Deadline, Vcpu};
use tessellate_types::Page;
use tessellate_wire::{Consistency, ThreadImage};

use super::{Guest, Services, spin};
use crate::link::Link;
use crate::messages::Leg;
use crate::prefetch::fetch_on_arrival;

/// Enough for a whole team of the main job, while it is gathered.
const MOST_SPARES: usize = 1280;

/// A thread and its working set.
pub(super) type Arrival = (ThreadImage, Vec<Page>);

pub struct HostThreads {
    services: &'static Services,
    /// A channel to each that has no guest. The last is the most likely to be in a cache.
    spares: Mutex<Vec<Sender<Arrival>>>,
    most_spares: usize,
}

/// What a host thread keeps from one guest to the next.
pub(super) struct HostThread {
    pub vcpu: Vcpu,
    pub lease_end: Deadline,
    _ticker: CpuTicker,
}

impl HostThread {
    /// Sets up the calling thread.
    pub fn new(link: &Link) -> HostThread {
        sys::thread::mark_computing();
        let (all, consistency) = (link.cores.allowed(), link.plan.consistency);
        // Its creator may have been confined to one for a moment.
        let cores = if consistency == Consistency::Sequential { &all[..1] } else { all };
        if let Err(error) = sys::thread::pin(cores) {
            link.fail(format!("cannot choose a thread's cores: {error}"));
        }
        let vcpu = Vcpu::new(&link.plan.cluster.cpu_model);
        let timers = Deadline::for_this_thread()
            .and_then(|deadline| Ok((deadline, CpuTicker::for_this_thread(spin::PERIOD)?)));
        let (lease_end, _ticker) = timers.unwrap_or_else(|error| {
            link.fail(format!("cannot make a timer: {error}: raise `ulimit -i`"))
        });
        HostThread { vcpu, lease_end, _ticker }
    }
}

impl HostThreads {
    pub fn new(services: &'static Services) -> HostThreads {
        // They count against the user's limit, which the launcher and other workers may share.
        let most_spares = MOST_SPARES.min(sys::limits::guest_threads() as usize / 12);
        HostThreads { services, spares: Mutex::default(), most_spares }
    }

    /// Loads the program, and runs its first thread.
    pub fn launch(&self, program: Program) {
        let services = self.services;
        services.threads.expect(false);
        services.link.spawn("guest", move || {
            Guest::launch(services, HostThread::new(services.link), program)
        });
    }

    /// Runs a thread that a node has sent: a new one, or one that is migrating.
    pub fn receive(&'static self, image: ThreadImage, working_set: Vec<Page>) {
        self.services.faults.stats.migrations.add(u32::from(image.moves > 0));
        self.admit(image, working_set);
    }

    /// Runs one that is on its way to a lock, or back.
    pub fn receive_in_person(&'static self, image: ThreadImage, leg: Leg) {
        match leg {
            Leg::Out(pass) => {
                self.services.visits.expect(image.thread.tid, pass);
                self.admit(image, Vec::new());
            }
            Leg::Home { own, guarded } => {
                self.services.visits.on_guarded(&guarded);
                self.admit(image, own);
            }
        }
    }

    fn admit(&'static self, image: ThreadImage, working_set: Vec<Page>) {
        let Services { link, threads, faults, .. } = self.services;
        threads.expect(true);
        // They come while its host thread wakes. A stop waits for the thread, and then for its
        // transfers, so they cannot cross a cut.
        fetch_on_arrival(link, faults.memory, &image.thread.registers, &working_set);
        self.start((image, working_set));
    }

    /// Runs a thread from a checkpoint.
    pub fn restore(&'static self, image: ThreadImage) {
        self.services.threads.expect(false);
        self.start((image, Vec::new()));
    }

    /// The thread table must be expecting the thread.
    fn start(&'static self, arrival: Arrival) {
        let spare = self.spares.lock().pop();
        match spare {
            Some(spare) => spare.send(arrival).expect("a spare host waits for ever"),
            None => {
                let rights = &self.services.faults.memory.cached_mappings;
                rights.count_threads(1);
                self.services.link.spawn("guest", move || {
                    self.host(arrival);
                    rights.count_threads(-1);
                });
            }
        }
    }

    fn host(&self, first: Arrival) {
        let (sender, arrivals) = mpsc::channel();
        let mut host = self.carry_on(HostThread::new(self.services.link), first);
        loop {
            let mut spares = self.spares.lock();
            if spares.len() == self.most_spares {
                return;
            }
            spares.push(sender.clone());
            drop(spares);
            let arrival = arrivals.recv().expect("we have a sender");
            host.vcpu.start_afresh();
            host = self.carry_on(host, arrival);
        }
    }

    fn carry_on(&self, host: HostThread, arrival: Arrival) -> HostThread {
        if arrival.0.moves == 0 {
            self.services.placer.await_rest_of_team();
        }
        Guest::carry_on(self.services, host, arrival)
    }
}
