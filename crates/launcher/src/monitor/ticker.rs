//! The thread that looks at the job every second: for stalls, the log and the progress line.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::{Map, json};
use tessellate_figures::Doing;
use tessellate_hostfs::terminal;
use tessellate_report::{EventKind, Live, progress_line};

use super::setback::Setback;
use super::stall::{self, Idleness};
use crate::board::Board;
use crate::log::log;
use crate::status::State;
use crate::tell_user;

const TICK: Duration = Duration::from_secs(1);
const TICKS_BETWEEN_LOGS: u64 = 10;
/// By now a lost node would have been replaced, or have halted the job, and that been said.
const TICKS_OF_STALL_TO_TELL: u64 = 35;

pub fn start(board: Arc<Board>, shows_progress: bool) -> Result<()> {
    let mut monitor = Monitor {
        board,
        stalled_ticks: 0,
        idleness: Idleness::default(),
        setback: Setback::default(),
        has_told_of_children: false,
    };
    let watch = move || {
        for tick in 1u64.. {
            thread::sleep(TICK);
            let live = monitor.look();
            monitor.look_at_children(&live);
            monitor.look_at_pace(&live);
            if tick.is_multiple_of(TICKS_BETWEEN_LOGS) {
                log_progress(&live);
            }
            if shows_progress {
                monitor.show(&live);
            }
        }
    };
    Ok(thread::Builder::new().name("monitor".into()).spawn(watch).map(drop)?)
}

struct Monitor {
    board: Arc<Board>,
    stalled_ticks: u64,
    idleness: Idleness,
    setback: Setback,
    has_told_of_children: bool,
}

impl Monitor {
    fn look(&mut self) -> Live {
        let (board, live) = (&self.board, self.board.glance());
        let stall = stall::diagnose(board, &live);
        board.scene.lock().stall.clone_from(&stall);
        match (&stall, self.stalled_ticks) {
            (Some(why), 0) => board.watch.note(EventKind::Stall, format!("stalled: {why}")),
            (Some(why), TICKS_OF_STALL_TO_TELL) => tell_user(format_args!("stalled: {why}")),
            (None, 1..) => log("stall_over", json!({ "lasted_s": self.stalled_ticks })),
            _ => {}
        }
        self.stalled_ticks = if stall.is_some() { self.stalled_ticks + 1 } else { 0 };
        if self.idleness.has_reached(TICKS_OF_STALL_TO_TELL, &live)
            && let Some(job) = board.job()
            && let Some(refusal) = job.refusal()
        {
            job.warn(&format!(
                "the program has been idle for {TICKS_OF_STALL_TO_TELL} s, and may be waiting for \
                 what it was refused earlier ({refusal})"
            ));
        }
        board.watch.log_events();
        // A trace needs them for its symbols, even if this launcher is killed.
        board
            .job()
            .filter(|job| job.is_traced())
            .inspect(|job| board.watch.note_files(job.origin.get()));
        Live { stall, ..live }
    }

    fn look_at_pace(&mut self, live: &Live) {
        // A silent node's figures are old.
        let heard = live.nodes.iter().filter(|it| it.silent_s < 2.0 * TICK.as_secs_f64());
        let computing = heard.map(|it| it.now(&[Doing::Computing])).sum();
        if live.state == State::Running.to_string()
            && let Some(lasted_s) = self.setback.look(live.epoch, live.wall_s, computing)
        {
            log("back_at_pace", json!({ "lasted_s": lasted_s }));
        }
    }

    /// A wrapper such as `time` does almost nothing itself, unlike a program that reads from `gzip`.
    fn look_at_children(&mut self, live: &Live) {
        const TIMES_AS_MUCH: f64 = 10.0;
        let (children, cpu_s) = (self.board.children(), self.board.watch.history.lock().cpu_s());
        if let Some(why) = children.outweigh(TIMES_AS_MUCH * cpu_s)
            && live.nodes.len() > 1
            && !std::mem::replace(&mut self.has_told_of_children, true)
        {
            tell_user(format_args!("warning: {why}"));
        }
    }

    /// A child writes to the terminal behind our back, so it has it to itself.
    fn show(&self, live: &Live) {
        let since = Instant::now() - TICK;
        match self.board.job().is_some_and(|job| job.origin().has_had_child_since(since)) {
            true => terminal::clear(),
            false => terminal::show(|width| progress_line(live, width)),
        }
    }
}

fn log_progress(live: &Live) {
    let name = |doing| json!(doing).as_str().unwrap_or_default().to_owned();
    let threads = Doing::ALL.map(|doing| (name(doing), json!(live.now(&[doing]).round() as u64)));
    let fields = json!({
        "state": live.state,
        "wall_s": live.wall_s,
        "threads": Map::from_iter(threads),
        "guest_bytes": live.guest_bytes(),
        "stall": live.stall,
    });
    log("progress", fields);
}
