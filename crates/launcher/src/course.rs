//! The job's course so far: what each epoch is given, and what it tells of how it went.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use tessellate_origin::Host;
use tessellate_report::{EventKind, counted};

use crate::backoff::Backoff;
use crate::board::Board;
use crate::budgets::Budgets;
use crate::clock::JobClock;
use crate::control::Control;
use crate::live::LiveEpoch;
use crate::options::Name;
use crate::pool::Pool;
use crate::signals::{self, StopRule};
use crate::steward::Steward;
use crate::{Adoptee, Recipe, tell_user};

pub struct Course {
    pub recipe: Recipe,
    pub pool: Pool,
    pub board: Arc<Board>,
    /// `None` if the job takes no checkpoints.
    pub host: Option<Host>,
    pub clock: JobClock,
    pub budgets: Budgets,
    pub adoptee: Option<Adoptee>,
    /// Lasts until threads run again.
    pub backoff: Option<Backoff>,
    steward: Steward,
    control: Option<Arc<Control>>,
    pub stop_rule: Option<StopRule>,
    /// Why threads are not running, and since when that is known.
    pub outage: Option<(String, Instant)>,
    pub stopped_at: Instant,
    /// The members of the last epoch in which threads ran.
    pub proven: Vec<Name>,
    pub fruitless_epochs: u32,
    pub false_starts: u32,
    /// Since the last commit. A bug that is met twice on the way to the next would be met for ever.
    pub has_panicked: bool,
    forwards_signals: bool,
}

impl Course {
    pub fn new(
        pool: Pool,
        board: Arc<Board>,
        host: Option<Host>,
        control: Option<Arc<Control>>,
        stop_rule: Option<StopRule>,
    ) -> Course {
        Course {
            recipe: board.keeper.record().recipe,
            pool,
            board,
            host,
            clock: JobClock::default(),
            budgets: Budgets::default(),
            adoptee: None,
            backoff: None,
            steward: Steward::default(),
            control,
            stop_rule,
            outage: None,
            stopped_at: Instant::now(),
            proven: Vec::new(),
            fruitless_epochs: 0,
            false_starts: 0,
            has_panicked: false,
            forwards_signals: false,
        }
    }

    pub fn tend(&mut self) {
        self.steward.tend(&mut self.pool, &self.board, &self.proven);
    }

    pub fn has_run(&self) -> bool {
        !self.proven.is_empty()
    }

    pub fn can_recover(&self) -> bool {
        self.host.is_some()
    }

    /// For when an epoch's threads are about to run.
    pub fn begin_running(&mut self, job: &Arc<LiveEpoch>) -> Result<()> {
        if !std::mem::replace(&mut self.forwards_signals, true) {
            signals::listen(self.board.clone(), self.stop_rule.clone());
        }
        job.origin().watch_outputs();
        if self.board.keeper.is_durable() {
            tessellate_sys::thread::be_patient();
        }
        self.false_starts = 0;
        self.proven = self.board.scene.lock().names.clone();
        self.pool.note_members(&self.proven);
        self.backoff = None;
        if let Some((cause, since)) = self.outage.take() {
            let record = self.board.keeper.update(|record| record.recoveries += 1)?;
            self.board.experience.lock().note_failure(since);
            self.board.tally.lock().recoveries.push(since.elapsed());
            let from =
                record.standing.saved.map_or("the start".into(), |it| it.checkpoint.to_string());
            self.board.note_setback(&format!("the job went back to {from}: {cause}"));
            tell_user(format_args!(
                "{cause}; going on from {from} on {}",
                counted(job.mesh.nodes().into(), "node")
            ));
        }
        self.board.begin_running(job);
        self.control.iter().for_each(|control| control.note());
        Ok(())
    }

    pub fn end_running(&mut self, has_exited: bool) {
        self.stopped_at = Instant::now();
        if !has_exited {
            self.board.begin_recovering();
            self.steward.end_epoch(&mut self.pool, &self.board);
        }
    }

    pub fn on_commit(&mut self) {
        (self.fruitless_epochs, self.has_panicked) = (0, false);
        self.pool.forgive();
        if let Some(saved) = self.board.keeper.record().standing.saved {
            self.board.watch.note(EventKind::Checkpoint, format!("{} committed", saved.checkpoint));
        }
        self.board.watch.children.lock().holding_up = None;
        self.control.iter().for_each(|control| control.note());
    }
}
