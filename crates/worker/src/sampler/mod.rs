//! Looks at this node's threads now and then, for reports: see [`tessellate_figures`].
//!
//! Faults and futexes only set a [`crate::mailbox::WaitState`]. Everything else happens here, at a cost that does
//! not depend on how many of them there are.

pub mod places;

use std::time::Duration;
use std::{mem, thread};

use parking_lot::Mutex;
use places::{caller, place};
use tessellate_figures::{
    Area, Doing, Figures, Hot, LongWait, Spot, Subject, Totals, group, keep_worst, slice_at,
};
use tessellate_types::{Addr, JobTime, NodeId, Tid};

use crate::link::Link;
use crate::mailbox::WaitSample;
use crate::memory::Memory;
use crate::stats::Stats;
use crate::threads::ThreadTable;

/// Not a multiple of any timer's period, which it could keep in step with.
const PERIOD: Duration = Duration::from_micros(19_300);
/// A node without threads has less to tell, and one with thousands takes longer to look at.
const VACANT_PERIOD: Duration = Duration::from_millis(100);
const PERIOD_PER_THREAD: Duration = Duration::from_micros(20);
/// A longer gap means that this node was paused, and says nothing about its threads.
const LONGEST_GAP: Duration = Duration::from_secs(1);
const TRAFFIC_PERIOD: Duration = Duration::from_millis(500);
/// Counting traffic looks at every lane to every peer.
const TRAFFIC_PERIOD_PER_PEER: Duration = Duration::from_millis(15);
/// In one look, this many waits of a kind are examined, and stand for the rest.
const EXAMINED: usize = 8;
/// On an overloaded node, a thread that is only unlucky can wait three seconds for a page.
const LONG_WAIT: Duration = Duration::from_secs(5);
/// Of each subject, between two heartbeats.
const SPOTS: usize = 256;

pub struct Sampler {
    link: &'static Link,
    stats: &'static Stats,
    news: Mutex<Figures>,
    told: Mutex<Told>,
}

/// How much of the node's running counts is in figures already.
#[derive(Default)]
struct Told {
    remote_faults: u64,
    pages_sent: u64,
    useful_micros: u64,
    wasted_micros: u64,
    transfers: u64,
    refetches: u64,
    bytes: Vec<u64>,
    traffic_at: JobTime,
}

impl Sampler {
    pub fn new(link: &'static Link, stats: &'static Stats) -> Sampler {
        Sampler { link, stats, news: Mutex::default(), told: Mutex::default() }
    }

    /// Never waits, since a heartbeat must not.
    pub fn take(&self) -> Figures {
        self.news.try_lock().map(|mut news| mem::take(&mut *news)).unwrap_or_default()
    }

    pub fn take_last(&self) -> Figures {
        self.count(Totals::default(), Duration::ZERO);
        mem::take(&mut self.news.lock())
    }

    pub fn pages_sent(&self) -> u64 {
        self.stats.page_transfers.get()
    }

    pub fn line_misses(&self) -> u64 {
        self.stats.line_misses.get()
    }

    pub fn note_layout(&self, layout: tessellate_figures::Layout) {
        self.news.lock().layouts.push(layout);
    }

    /// Traffic is counted too, if that was last done `traffic_period` ago.
    fn count(&self, mut totals: Totals, traffic_period: Duration) {
        let Sampler { link, stats, .. } = self;
        let (told, now, nodes) = (&mut *self.told.lock(), link.now(), link.plan.nodes);
        // A dead peer's count goes back to zero.
        let gain = |told: &mut u64, now: u64| now.saturating_sub(mem::replace(told, now));
        totals.remote_faults = gain(&mut told.remote_faults, stats.remote_faults());
        totals.pages_sent = gain(&mut told.pages_sent, stats.page_transfers.get());
        totals.useful_micros = gain(&mut told.useful_micros, stats.useful_micros.get());
        totals.wasted_micros = gain(&mut told.wasted_micros, stats.wasted_micros.get());
        totals.transfers = gain(&mut told.transfers, stats.transfers.get());
        totals.refetches = gain(&mut told.refetches, stats.refetches.get());
        let mut traffic = Vec::new();
        if now.since(told.traffic_at) >= traffic_period {
            told.traffic_at = now;
            told.bytes.resize(nodes.into(), 0);
            for (peer, told) in link.all().zip(&mut told.bytes) {
                let way = (group(link.id, nodes), group(peer, nodes));
                traffic.push((way, gain(told, link.mesh.bytes_sent_to(peer))));
            }
        }
        let mut news = self.news.lock();
        *news.slices.entry(slice_at(now)).or_default() += totals;
        *news.nodes.entry(link.id).or_default() += totals;
        for (way, bytes) in traffic.into_iter().filter(|(_, bytes)| *bytes > 0) {
            *news.traffic.entry(way).or_default() += bytes;
        }
    }
}

pub fn watch(sampler: &Sampler, memory: &Memory, table: &ThreadTable) {
    let link = sampler.link;
    tessellate_sys::thread::mark_latency_critical();
    let (mut last, mut period) = (link.now(), PERIOD);
    let traffic_period = TRAFFIC_PERIOD.max(TRAFFIC_PERIOD_PER_PEER * link.plan.nodes.into());
    loop {
        thread::sleep(period);
        let now = link.now();
        let micros = now.since(mem::replace(&mut last, now)).min(LONGEST_GAP).as_micros() as u64;
        let threads = samples(table, now, link.cores.allowed().len());
        sampler.count(totals(&threads, link.cores.allowed().len(), micros), traffic_period);

        let (hot, waits) =
            (examine(memory, &threads, micros, now), long_waits(link.id, memory, &threads));
        let mut news = sampler.news.lock();
        news.hot.merge(hot, SPOTS);
        news.waits = waits;
        period = match threads.len() as u32 {
            0 => VACANT_PERIOD,
            count => PERIOD.max(PERIOD_PER_THREAD * count),
        };
    }
}

fn samples(table: &ThreadTable, now: JobTime, cores: usize) -> Vec<(Tid, WaitSample)> {
    let threads = Vec::from_iter(table.all().into_iter().map(|(tid, thread)| {
        (tid, thread.status.wait_state.sample(now), thread.status.is_dozing())
    }));
    let (is_halted, is_forking) = (table.is_halted(), table.is_forking());
    // Where cores are short nobody polls, so one that is awake has its answer and lacks a core.
    let is_crowded = threads.iter().filter(|(.., dozing)| !dozing).count() > cores;
    let judge = |(tid, sample, dozing): (Tid, WaitSample, bool)| {
        let doing = match sample.doing {
            _ if is_halted => Doing::Checkpoint,
            Doing::Computing if dozing || is_forking => Doing::Runtime,
            _ if is_crowded && !dozing => Doing::Computing,
            doing => doing,
        };
        (tid, WaitSample { doing, ..sample })
    };
    threads.into_iter().map(judge).collect()
}

fn totals(threads: &[(Tid, WaitSample)], cores: usize, micros: u64) -> Totals {
    let mut totals = Totals::default();
    threads.iter().for_each(|(_, it)| totals[it.doing] += micros);
    totals[Doing::Core] = totals[Doing::Computing].saturating_sub(cores as u64 * micros);
    totals[Doing::Computing] -= totals[Doing::Core];
    let is_at_work = |doing: Doing| doing == Doing::Computing || doing.is_for_page();
    totals.watched_micros = micros;
    totals.occupied_micros = micros * u64::from(threads.iter().any(|it| is_at_work(it.1.doing)));
    totals
}

fn examine(memory: &Memory, threads: &[(Tid, WaitSample)], micros: u64, now: JobTime) -> Hot {
    let mut hot = Hot::default();
    for kind in [Doing::Page, Doing::FoughtPage, Doing::Lock, Doing::Threads] {
        let waits = Vec::from_iter(threads.iter().map(|it| it.1).filter(|it| it.doing == kind));
        let stride = waits.len().div_ceil(EXAMINED).max(1);
        // The clock's last digits are as good as a die.
        for wait in waits.iter().skip((now.0 >> 6) as usize % stride).step_by(stride) {
            let [data, code] =
                [wait.addr, wait.instruction].map(|it| place(memory, it, wait.stack));
            let (micros, caller) = (micros * stride as u64, caller(memory, code, wait.stack));
            let fought_micros = if kind == Doing::FoughtPage { micros } else { 0 };
            tally(
                &mut hot,
                kind,
                Spot { micros, fought_micros, data, code, caller, slice: slice_at(now) as f64 },
            );
        }
    }
    hot
}

fn tally(hot: &mut Hot, doing: Doing, spot: Spot) {
    let addr = spot.data.addr;
    match doing {
        Doing::Lock => hot.add(Subject::Lock, addr, spot),
        Doing::Threads => hot.add(Subject::Condition, addr, spot),
        _ => {
            let mapping = match spot.data.area {
                Area::Anonymous(span) => span.start,
                // No mapping starts this low, so these can stand for a file and for all stacks.
                Area::File { file, .. } => Addr(u64::from(file.0) + 2),
                Area::Stack(_) => Addr(1),
                Area::Unknown => Addr::NULL,
            };
            hot.add(Subject::Page, addr.page_floor(), spot);
            hot.add(Subject::Mapping, mapping, spot);
            hot.add(Subject::Instruction, spot.caller.unwrap_or(spot.code).addr, spot);
        }
    }
}

fn long_waits(node: NodeId, memory: &Memory, threads: &[(Tid, WaitSample)]) -> Vec<LongWait> {
    let longest = |is_of_kind: fn(Doing) -> bool| {
        let long = threads.iter().filter(|(_, it)| is_of_kind(it.doing) && it.waited >= LONG_WAIT);
        let &(thread, WaitSample { doing, addr, stack, waited, .. }) =
            long.max_by_key(|(_, it)| it.waited)?;
        Some(LongWait { node, thread, doing, waited, data: place(memory, addr, stack) })
    };
    let kinds = [Doing::is_for_page, |doing| doing == Doing::Lock];
    let mut waits = kinds.into_iter().filter_map(longest).collect();
    keep_worst(&mut waits);
    waits
}
