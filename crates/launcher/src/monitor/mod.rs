//! Tells whoever is watching the job what the [`crate::watch`] has kept.
//!
//! Nothing here can hold up the job or change its course.

mod scrape;
mod setback;
mod stall;
mod ticker;

use std::fs::File;
use std::io::{IsTerminal, Write};
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result};
use serde_json::json;
use tessellate_figures::Subject;
use tessellate_hostfs::terminal;
use tessellate_report::{Children, EventKind, Live, Machines, Node, Run, counted, time};
use tessellate_trace::file::Writer;
use tessellate_types::{Capacity, JobTime};
use tessellate_wire::Placement;

use crate::board::Board;
use crate::log::{self, cannot_write, log};
use crate::options::Watching;
use crate::status::{NodeStatus, State, Status};
use crate::watch::measure;
use crate::{Nodes, VERSION, tell_user};

/// Of each table, in a report and on the screen.
const REPORTED_ROWS: usize = 25;
const LIVE_ROWS: usize = 3;
const LIVE_EVENTS: usize = 20;

/// Opened before the job starts, so that a bad path or a port in use does not come to light late.
pub struct Watchers {
    report: Option<File>,
    trace: Option<Writer>,
    scrapes: Option<TcpListener>,
    progress: bool,
}

impl Watchers {
    pub fn open(watching: &Watching) -> Result<Watchers> {
        watching.log.as_deref().map(log::open).transpose()?;
        let create = |path| File::create(path).with_context(|| cannot_write(path));
        let listen = |at| TcpListener::bind(at).with_context(|| format!("cannot listen on {at}"));
        let trace = |path| Writer::create(path).with_context(|| cannot_write(path));
        Ok(Watchers {
            trace: watching.trace.as_deref().map(trace).transpose()?,
            report: watching.report.as_deref().map(create).transpose()?,
            scrapes: watching.metrics.as_deref().map(listen).transpose()?,
            progress: watching.progress,
        })
    }

    pub fn start(&mut self, board: &Arc<Board>) -> Result<()> {
        board.watch.trace.set(self.trace.take());
        board.watch.owes_greeting.store(self.progress && board.has_audience(), Relaxed);
        let (job, program) = (board.status().job, board.program());
        let metrics = self.scrapes.as_ref().map(TcpListener::local_addr).transpose()?;
        log(
            "start",
            json!({ "job": job, "program": program, "version": VERSION, "metrics": metrics }),
        );
        self.scrapes.take().map(|listener| scrape::serve(listener, board.clone())).transpose()?;
        ticker::start(board.clone(), self.progress)
    }

    /// Also when the job has halted or been stopped, which is when a report is wanted most.
    pub fn finish(self, board: &Board, state: State, exit_status: u8) {
        terminal::retire();
        board.watch.log_events();
        let wall_s = board.watch.history.lock().wall_s();
        log("end", json!({ "state": state, "exit_status": exit_status, "wall_s": wall_s }));
        let Some(mut file) = self.report else {
            // The figures come once a second.
            if self.progress && board.has_audience() && state != State::Halted && wall_s > 1.0 {
                let run = Run { nodes: board.nodes(), ..board.watch.history.lock().run().0 };
                let usage = tessellate_report::usage_line(&run);
                tell_user(format_args!("in {}, the job {usage}", time(run.wall_s)));
            }
            return;
        };
        let status =
            if exit_status == 0 { String::new() } else { format!(" with status {exit_status}") };
        let run = Run { state: format!("{state}{status}"), ..board.report() };
        let machines = Machines::like(&run);
        if let Err(error) = file.write_all(tessellate_report::page(&run, machines).as_bytes()) {
            tell_user(format_args!("warning: cannot write the report: {error}"));
        }
        let _ = writeln!(std::io::stderr(), "\n{}", tessellate_report::summary(&run, machines));
    }
}

impl Board {
    /// For when the members that are on the board are about to run.
    pub fn begin_epoch(&self, now: JobTime, capacities: &[Capacity]) {
        let Status { epoch, nodes, .. } = self.status();
        let node = |(NodeStatus { host, address, .. }, capacity): (NodeStatus, &Capacity)| {
            let Capacity { cores, memory_bytes } = *capacity;
            Node { host, address, cores, memory_bytes, ..Node::default() }
        };
        let nodes = Vec::from_iter(nodes.into_iter().zip(capacities).map(node));
        let width = if self.is_always_spread() { nodes.len() as u16 } else { 1 };
        let text = format!("{epoch} began on {}", counted(nodes.len(), "node"));
        self.watch.history.lock().begin_epoch(now, nodes, width);
        self.watch.note(EventKind::Epoch, text);
        if self.watch.owes_greeting.swap(false, Relaxed) {
            let remark = match capacities.len() {
                _ if !self.is_local() => "",
                1 => ", on this machine alone: for more, use a Slurm allocation or --hostfile",
                _ => ", all on this machine",
            };
            tell_user(format_args!(
                "{}{remark}",
                tessellate_report::resources_line(&self.glance())
            ));
        }
    }

    /// The run so far.
    pub fn report(&self) -> Run {
        self.job().inspect(|job| self.watch.note_files(job.origin.get()));
        let (nodes, state) = (self.nodes(), self.scene.lock().state);
        let (run, hot) = self.watch.history.lock().run();
        let rows = |subject| self.watch.rows(&hot, subject, REPORTED_ROWS);
        Run {
            program: self.program(),
            version: VERSION.into(),
            state: state.to_string(),
            is_always_spread: self.is_always_spread(),
            round_trip_s: match self.keeper.record().recipe.nodes {
                Nodes::Local { slow_link, .. } => {
                    Some(slow_link.map_or(0.0, |link| link.round_trip.as_secs_f64()))
                }
                _ => None,
            },
            children: self.children(),
            nodes,
            pages: rows(Subject::Page),
            mappings: rows(Subject::Mapping),
            instructions: rows(Subject::Instruction),
            locks: rows(Subject::Lock),
            conditions: rows(Subject::Condition),
            ..run
        }
    }

    /// Without its hot pages and locks.
    pub fn glance(&self) -> Live {
        let (status, nodes, program) = (self.status(), self.nodes(), self.program());
        let history = self.watch.history.lock();
        Live {
            program,
            state: status.state.to_string(),
            wall_s: history.wall_s(),
            epoch: status.epoch.0.into(),
            checkpoints_committed: status.checkpoints_committed,
            checkpoint_age_s: history.since(EventKind::Checkpoint),
            recoveries: status.recoveries,
            stall: status.stall,
            checkpoint_awaits: status.checkpoint_awaits,
            nodes,
            nodes_in_use: history.width.into(),
            events: history.events_after(history.event_count.saturating_sub(LIVE_EVENTS)),
            ..Live::default()
        }
    }

    pub fn live(&self) -> Live {
        self.job().inspect(|job| self.watch.note_files(job.origin.get()));
        let (live, hot) = (self.glance(), self.watch.history.lock().recently_hot());
        let rows = |subject| self.watch.rows(&hot, subject, LIVE_ROWS);
        Live { pages: rows(Subject::Page), locks: rows(Subject::Lock), ..live }
    }

    fn is_local(&self) -> bool {
        matches!(self.keeper.record().recipe.nodes, Nodes::Local { .. })
    }

    /// Whether someone is at the terminal, or will read a batch job's log. Scripts get only warnings.
    fn has_audience(&self) -> bool {
        std::io::stderr().is_terminal()
            || matches!(self.keeper.record().recipe.nodes, Nodes::Hired(_))
    }

    fn is_always_spread(&self) -> bool {
        self.keeper.record().recipe.placement == Placement::Spread
    }

    fn children(&self) -> Children {
        let (job, mut children) = (self.job(), self.watch.children.lock());
        job.inspect(|job| measure(job.origin(), &mut children));
        children.clone()
    }

    fn nodes(&self) -> Vec<Node> {
        let mut nodes = self.watch.history.lock().nodes();
        if let Some(job) = self.job() {
            for (_, node) in job.roster.lock().threads() {
                nodes.get_mut(node.index()).into_iter().for_each(|it| it.threads += 1);
            }
        }
        nodes
    }

    fn program(&self) -> String {
        let program = PathBuf::from(self.keeper.record().recipe.program);
        program.file_name().unwrap_or_default().to_string_lossy().into()
    }
}
