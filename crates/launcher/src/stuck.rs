//! `--stop-if-stuck`: stops a job that does not get on, with its stacks and a checkpoint.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tessellate_figures::Totals;
use tessellate_report::time;
use tessellate_types::Epoch;

use crate::board::Board;
use crate::{inspect, signals, tell_user};

/// As from `timeout`. It is not a time limit's status, after which a job would be requeued only to hang again.
const STUCK: u8 = 124;
const LOOK: Duration = Duration::from_secs(1);
/// Less than this much of one core, or so few misses a second, may only be loops that look and sleep.
const IDLE_SHARE: f64 = 0.02;
const IDLE_MISSES: f64 = 10.0;

/// Running counts.
#[derive(Clone, Copy)]
struct Work {
    epoch: Epoch,
    totals: Totals,
    /// Of the node that has reported least, so that silence counts for nothing.
    watched: Duration,
    /// It falls when an orphan ends.
    children_cpu: Duration,
}

impl Work {
    fn of(board: &Board) -> Option<Work> {
        let job = board.job().filter(|job| job.exit_status.get().is_none())?;
        // Without one, it is we who hold the threads.
        board.keeper.lease_left().ok().filter(|it| !it.is_zero())?;
        let children_cpu = job.origin().descendants_cpu_time();
        let epoch = board.scene.lock().epoch;
        let nodes = Vec::from_iter(board.watch.history.lock().totals().map(|it| it.1));
        let watched = Duration::from_micros(nodes.iter().map(|it| it.watched_micros).min()?);
        Some(Work { epoch, totals: nodes.into_iter().sum(), watched, children_cpu })
    }

    /// Whether it is more than a stuck program would do in all of `limit`.
    fn is_progress_from(&self, before: &Work, limit: Duration) -> bool {
        let gain = |count: fn(&Totals) -> u64| {
            count(&self.totals).saturating_sub(count(&before.totals)) as f64
        };
        self.epoch != before.epoch
            || self.children_cpu != before.children_cpu
            || gain(|it| it.transfers) > 0.0
            || gain(|it| it.useful_micros) > IDLE_SHARE * limit.as_micros() as f64
            || gain(|it| it.remote_faults) > IDLE_MISSES * limit.as_secs_f64()
    }
}

pub fn watch(board: Arc<Board>, limit: Duration) -> Result<()> {
    thread::Builder::new().name("stuck".into()).spawn(move || {
        await_standstill(&board, limit);
        let why = format!("the program has made no progress for {}", time(limit.as_secs_f64()));
        tell_user(format_args!("{why}. Its threads:"));
        inspect::stacks(&board).unwrap_or_else(|it| it.to_string()).lines().for_each(tell_user);
        while !signals::stop_unasked(&board, STUCK) {
            // An epoch may be failing already, and then the next must hear.
            board
                .job()
                .inspect(|job| job.halt(anyhow!("{why}, and it has no checkpoints to stop at")));
            thread::sleep(LOOK);
        }
    })?;
    Ok(())
}

fn await_standstill(board: &Board, limit: Duration) {
    let mut mark = None;
    loop {
        thread::sleep(LOOK);
        let now = Work::of(board).filter(|_| !board.is_stopping());
        match now.zip(mark).filter(|(now, mark)| !now.is_progress_from(mark, limit)) {
            Some((now, mark)) if now.watched.saturating_sub(mark.watched) >= limit => return,
            Some(_) => {}
            None => mark = now,
        }
    }
}
