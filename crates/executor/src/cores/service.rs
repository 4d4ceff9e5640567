//! Service cores, which poll in place of interrupts. [Policy](service) says how many there are.
//!
//! While there is one, guests run without the sockets' signal, the alarm is only looked at, and
//! coherence messages are only queued, so that each poll ends with one write to each peer. Each is a
//! thread that the scheduler has admitted like any other, and that ends when it is needed no more.

use std::sync::LazyLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;
use std::{env, thread};

use tessellate_net::monotonic_now;
use tessellate_policy::scheduler::service::{self, Load, PERIOD, SIGNAL_COST, Verdict};
use tessellate_sys::interrupt;
use tessellate_types::JobTime;

use super::idle::BACK_OFF;
use super::{Admission, Cores, Poller};

/// For tests and measurements: a node that has its cores to itself keeps so many, whatever the load.
static FORCED: LazyLock<Option<usize>> =
    LazyLock::new(|| env::var("TESSELLATE_SERVICE_CORES").ok()?.parse().ok());

#[derive(Default)]
pub struct ServiceCores {
    /// Those that will poll again. Every trap reads it.
    polling: AtomicUsize,
    /// With those that are starting or ending. Each has a rank, and the highest goes first.
    threads: AtomicUsize,
    interrupts: Interrupts,
}

/// What they have cost since a period began.
#[derive(Default)]
#[repr(align(128))]
struct Interrupts {
    since: AtomicU64,
    lost_ns: AtomicU64,
    found_no_core_free: AtomicBool,
}

impl ServiceCores {
    pub fn are_polling(&self) -> bool {
        self.polling.load(SeqCst) > 0
    }

    /// A guest thread has been handling messages since `began`.
    pub fn on_interrupt(&self, cores: &'static Cores, began: JobTime) {
        if self.threads.load(Relaxed) > 0 || most(cores) == 0 {
            return;
        }
        let (Interrupts { since, lost_ns, found_no_core_free }, now) =
            (&self.interrupts, monotonic_now());
        if now.0 < since.load(Relaxed) {
            return;
        }
        lost_ns.fetch_add((now.since(began) + SIGNAL_COST).as_nanos() as u64, Relaxed);
        found_no_core_free.fetch_or(!cores.has_free(), Relaxed);
        let renew = |since| (now >= JobTime(since) + PERIOD).then_some(now.0);
        let Ok(since) = since.fetch_update(Relaxed, Relaxed, renew) else { return };
        let lost = Duration::from_nanos(lost_ns.swap(0, Relaxed));
        let is_spare = !found_no_core_free.swap(false, Relaxed);
        let is_due = service::is_due(lost, now.since(JobTime(since)), is_spare);
        if FORCED.is_some() || is_due {
            self.add(cores, 0, if is_spare { Verdict::StayWhileSpare } else { Verdict::Stay });
        }
    }

    fn add(&self, cores: &'static Cores, rank: usize, verdict: Verdict) {
        if rank < most(cores)
            && self.threads.compare_exchange(rank, rank + 1, SeqCst, SeqCst).is_ok()
        {
            let serve = move || {
                cores.service_cores.serve(cores, rank, verdict);
                cores.service_cores.threads.fetch_sub(1, SeqCst);
            };
            // The node is only slower without it.
            if thread::Builder::new().name("service".into()).spawn(serve).is_err() {
                self.threads.fetch_sub(1, SeqCst);
            }
        }
    }

    fn serve(&self, cores: &'static Cores, rank: usize, mut verdict: Verdict) {
        let _core = Admission::for_service(cores);
        self.polling.fetch_add(1, SeqCst);
        while verdict != Verdict::Leave {
            verdict = self.poll_for_period(cores, rank, verdict == Verdict::StayWhileSpare);
            if FORCED.is_some() {
                verdict = Verdict::AddAnother;
            }
            if verdict == Verdict::AddAnother {
                self.add(cores, rank + 1, Verdict::Stay);
            }
        }
        if self.polling.fetch_sub(1, SeqCst) == 1 {
            self.interrupts.since.fetch_max(monotonic_now().0, Relaxed);
            cores.alarm.arm();
            // Whoever takes it sends what was left to us, and then runs with the sockets' signal.
            interrupt::raise();
        }
    }

    fn poll_for_period(&self, cores: &Cores, rank: usize, is_spare: bool) -> Verdict {
        let (began, mut load) = (monotonic_now(), Load::default());
        loop {
            let before = monotonic_now();
            if FORCED.is_none() && is_spare && cores.is_crowded() {
                return Verdict::Leave;
            }
            if before >= began + PERIOD {
                return match self.threads.load(SeqCst) {
                    threads if threads > rank + 1 => Verdict::Stay,
                    threads => load.verdict(before.since(began), threads == 1),
                };
            }
            if cores.poll(Poller::Busy) {
                load.on_poll(monotonic_now().since(before));
            }
            // Even under load, since another process may be carrying the packets.
            let stolen = cores.idle.yield_to_host(cores);
            if stolen.is_some_and(|time| load.on_theft(time)) && FORCED.is_none() {
                // No period begins until then.
                self.interrupts.since.store((monotonic_now() + BACK_OFF).0, Relaxed);
                return Verdict::Leave;
            }
        }
    }
}

/// None if the cores are shared with other nodes.
fn most(cores: &Cores) -> usize {
    match (cores.steers.load(Relaxed), *FORCED) {
        (false, _) => 0,
        (true, Some(count)) => count.min(cores.allowed.len() - 1),
        (true, None) => service::most_service_cores(cores.allowed.len()),
    }
}
