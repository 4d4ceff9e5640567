//! Asks the nodes where the program's threads are, and how it has crashed.

mod crash;

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
pub use crash::examine_end;
use parking_lot::{Mutex, MutexGuard};
use tessellate_report::debug::{Map, threads_line};
use tessellate_types::{NodeId, Tid};
use tessellate_wire::ToWorker;
use tessellate_wire::inspection::{Finding, Inquiry};

use crate::board::Board;
use crate::live::LiveEpoch;

/// For a node's answer. A checkpoint's pause can hold it up.
const PATIENCE: Duration = Duration::from_secs(15);
/// For a thread's, which also waits for a call that cannot be interrupted.
const THREADS_PATIENCE: Duration = Duration::from_secs(10);
/// A thread that is on its way to another node must be asked again.
const REPEAT: Duration = Duration::from_millis(250);

/// There is one at a time, so that each gets its own findings.
struct Inspection<'a> {
    job: &'a LiveEpoch,
    findings: Receiver<Finding>,
    _turn: MutexGuard<'static, ()>,
}

impl Inspection<'_> {
    fn of(job: &LiveEpoch) -> Inspection<'_> {
        static TURN: Mutex<()> = Mutex::new(());
        let (_turn, (sender, findings)) = (TURN.lock(), mpsc::channel());
        *job.inspector.lock() = Some(sender);
        Inspection { job, findings, _turn }
    }

    fn ask_all(&self, inquiry: &Inquiry) {
        self.job.nodes().for_each(|node| self.job.tell(node, ToWorker::Inspect(inquiry.clone())));
    }

    /// Any node can see all memory.
    fn ask<T>(&self, inquiry: Inquiry, pick: impl Fn(Finding) -> Option<T>) -> Result<T> {
        self.job.tell(NodeId(0), ToWorker::Inspect(inquiry));
        self.until(Instant::now() + PATIENCE).find_map(pick).context("a node did not answer")
    }

    fn until(&self, end: Instant) -> impl Iterator<Item = Finding> {
        std::iter::from_fn(move || {
            self.findings.recv_timeout(end.saturating_duration_since(Instant::now())).ok()
        })
    }

    fn map(&self) -> Result<Map> {
        let pick = |it| if let Finding::Regions(all) = it { Some(all) } else { None };
        Ok(Map {
            regions: self.ask(Inquiry::Regions, pick)?,
            files: self.job.origin().mapped_code(),
        })
    }
}

/// Each thread stops only to copy its own stack, so they are not all of one moment.
pub fn stacks(board: &Board) -> Result<String> {
    let job = board.job().filter(|it| it.exit_status.get().is_none());
    let job = job.context("the program is not running just now")?;
    let (inspection, mut portraits) = (Inspection::of(&job), BTreeMap::new());
    let (map, began) = (inspection.map()?, Instant::now());
    let mut missing: Vec<Tid> = job.roster.lock().threads().map(|it| it.0).collect();
    missing.retain(|&it| !job.origin().is_childs(it));
    while !missing.is_empty() && began.elapsed() < THREADS_PATIENCE {
        inspection.ask_all(&Inquiry::Portraits(missing.clone()));
        let mut findings = inspection.until(Instant::now() + REPEAT);
        while let Some(finding) = (!missing.is_empty()).then(|| findings.next()).flatten() {
            if let Finding::Portrait(portrait) = finding {
                missing.retain(|&it| it != portrait.thread);
                portraits.insert(portrait.thread, *portrait);
            }
        }
        missing.retain(|&it| job.roster.lock().node_of(it).is_some());
    }
    drop(inspection);
    let mut text = map.stacks(&Vec::from_iter(portraits.into_values()));
    if !missing.is_empty() {
        let why = "no answer: waiting for a slow call, a page or a node";
        text += &format!("\n{}\n  {why}", threads_line(&missing));
    }
    Ok(text.trim_start().into())
}
