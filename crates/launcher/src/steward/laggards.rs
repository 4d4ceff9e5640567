//! Drains a slow node, and takes it back unless the job turns out to be quicker without it.

use std::collections::BTreeMap;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use tessellate_policy::slowness::{Finding, Gauge, Reading};

use crate::board::Board;
use crate::live::LiveEpoch;
use crate::options::Name;
use crate::order::Answer;
use crate::pool::Pool;
use crate::{tell_user, warn_user};

/// The job has so many of the gauge's windows to become quicker.
const WINDOWS_OF_TRIAL: u32 = 9;
/// By this much, since no two windows are alike.
const QUICKER: f64 = 1.2;
/// A node that the job turned out to need is left alone for this long.
const REPRIEVE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Laggards {
    gauge: Option<Gauge>,
    trial: Option<Trial>,
    reprieved: BTreeMap<Name, Instant>,
}

struct Trial {
    name: Name,
    former_pace: f64,
    /// `None` once it is drained.
    drain: Option<Receiver<Answer>>,
    windows_left: u32,
}

impl Laggards {
    pub fn end_epoch(&mut self) {
        self.gauge = None;
    }

    pub fn tend(&mut self, pool: &mut Pool, board: &Board, members: &[Name]) {
        let Some(job) = board.job() else { return };
        let gauge = self.gauge.get_or_insert_with(|| Gauge::new(members.len()));
        let finding = gauge.read(|| readings(&job, board));
        match (self.trial.take(), finding) {
            (Some(trial), finding) => self.follow(trial, finding, pool),
            (None, Some(finding)) => self.begin(finding, pool, board, members),
            (None, None) => {}
        }
    }

    fn begin(
        &mut self,
        Finding { pace, slow }: Finding,
        pool: &mut Pool,
        board: &Board,
        members: &[Name],
    ) {
        self.reprieved.retain(|_, since| since.elapsed() < REPRIEVE);
        let named = slow.into_iter().map(|(node, own, usual)| (&members[node.index()], own, usual));
        let worst = named.filter(|it| !self.reprieved.contains_key(it.0)).max_by_key(|it| it.1);
        let Some((name, own, usual)) = worst else { return };
        let text = format!(
            "{} is slow: it answers in {own:.0?} though it is not busy, and the others in {usual:.0?}",
            pool.label(name)
        );
        if members.len() <= 2 {
            warn_user(&format!("{text}; it stays, since checkpoints need two machines"));
            self.reprieved.insert(name.clone(), Instant::now());
            return;
        }
        warn_user(&format!("{text}; trying without it"));
        pool.note_slowness(name);
        let drain = Some(super::leavers::drain(pool, board, members, vec![name.clone()]).1);
        self.trial = Some(Trial {
            name: name.clone(),
            former_pace: pace,
            drain,
            windows_left: WINDOWS_OF_TRIAL,
        });
    }

    fn follow(&mut self, mut trial: Trial, finding: Option<Finding>, pool: &mut Pool) {
        let mut objection = None;
        match (trial.drain.as_ref().map(Receiver::try_recv), finding) {
            (Some(Ok(answer)), _) => (trial.drain, objection) = (None, answer.err()),
            (None, Some(it)) if it.pace > trial.former_pace * QUICKER => {
                let name = pool.label(&trial.name);
                return tell_user(format_args!("going on without {name}, since that is quicker"));
            }
            // Another slow node is still holding the job back.
            (None, Some(it)) if !it.slow.is_empty() => return,
            (None, Some(_)) if trial.windows_left > 1 => trial.windows_left -= 1,
            (None, Some(_)) => objection = Some("the job is no quicker without it".into()),
            _ => {}
        }
        match objection {
            None => self.trial = Some(trial),
            Some(why) => {
                tell_user(format_args!("keeping {} after all: {why}", pool.label(&trial.name)));
                pool.pardon(&trial.name);
                self.reprieved.insert(trial.name, Instant::now());
            }
        }
    }
}

fn readings(job: &LiveEpoch, board: &Board) -> Vec<Reading> {
    let echoes = job.echoes.lock().clone();
    let read = |((cores, totals), echoes)| Reading { echoes, totals, cores, has_threads: false };
    let mut readings = Vec::from_iter(board.watch.history.lock().totals().zip(echoes).map(read));
    job.roster.lock().threads().for_each(|(_, node)| readings[node.index()].has_threads = true);
    readings
}
