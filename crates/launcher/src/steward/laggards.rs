//! Drains a slow node, and takes it back unless the job turns out to be quicker without it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use tessellate_policy::slowness::{Finding, Gauge, Reading, Slow, TERMS, cost_of_a_try};
use tessellate_policy::trial::{Setting, Standing, Trial};
use tessellate_types::JobTime;

use crate::board::Board;
use crate::live::LiveEpoch;
use crate::options::Name;
use crate::order::Answer;
use crate::pool::Pool;
use crate::{tell_user, warn_user};

/// A node that the job turned out to need is left alone for at least this long.
const REPRIEVE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Laggards {
    gauge: Option<Gauge>,
    suspect: Option<Suspect>,
    /// Until when.
    reprieved: BTreeMap<Name, Instant>,
    /// Those that the user knows to be slow, and not yet worth a try.
    borne: BTreeSet<Name>,
}

struct Suspect {
    name: Name,
    /// Its clock starts when it `began`.
    trial: Trial,
    began: Instant,
    /// `None` once it is drained.
    drain: Option<Receiver<Answer>>,
}

impl Laggards {
    pub fn end_epoch(&mut self) {
        self.gauge = None;
    }

    pub fn tend(&mut self, pool: &mut Pool, board: &Board, members: &[Name]) {
        let Some(job) = board.job() else { return };
        let gauge = self.gauge.get_or_insert_with(|| Gauge::new(members.len()));
        let finding = gauge.read(|| readings(&job, board));
        match (self.suspect.take(), finding) {
            (Some(suspect), finding) => self.follow(suspect, finding, pool),
            (None, Some(finding)) => self.begin(finding, pool, board, members),
            (None, None) => {}
        }
    }

    fn begin(
        &mut self,
        Finding { progress, slow, .. }: Finding,
        pool: &mut Pool,
        board: &Board,
        members: &[Name],
    ) {
        self.reprieved.retain(|_, until| Instant::now() < *until);
        let named = slow.into_iter().map(|it| (&members[it.node.index()], it));
        let worst =
            named.filter(|it| !self.reprieved.contains_key(it.0)).max_by_key(|it| it.1.lateness);
        let Some((name, Slow { lateness: own, usual, loss, .. })) = worst else { return };
        let text = format!(
            "{} is slow: it answers in {own:.0?} though it is not busy, and the others in {usual:.0?}",
            pool.label(name)
        );
        if members.len() <= 2 {
            warn_user(&format!("{text}; it stays, since checkpoints need two machines"));
            self.reprieved.insert(name.clone(), Instant::now() + REPRIEVE);
            return;
        }
        let nodes = board.watch.history.lock().nodes();
        let cost = cost_of_a_try(nodes.iter().map(|it| it.guest_bytes).max().unwrap_or(0));
        if loss < cost {
            if self.borne.insert(name.clone()) {
                warn_user(&format!(
                    "{text}; it stays until it has cost the {cost:.0?} that trying without it would"
                ));
            }
            return;
        }
        self.borne.remove(name);
        warn_user(&format!("{text}; trying without it"));
        pool.note_slowness(name);
        let drain = Some(super::leavers::drain(pool, board, members, vec![name.clone()]).1);
        let mut trial = Trial::default();
        trial.begin(TERMS, progress, Setting::default());
        self.suspect = Some(Suspect { name: name.clone(), trial, drain, began: Instant::now() });
    }

    fn follow(&mut self, mut suspect: Suspect, finding: Option<Finding>, pool: &mut Pool) {
        let (mut objection, now) = (None, JobTime(0) + suspect.began.elapsed());
        match (suspect.drain.as_ref().map(Receiver::try_recv), finding) {
            (Some(Ok(answer)), _) => {
                (suspect.drain, objection) = (None, answer.err());
                // To take it back would cost as much again.
                suspect.trial.charge(2 * suspect.began.elapsed());
            }
            (None, Some(it)) => {
                match suspect.trial.judge(it.progress, it.window, Setting::default(), now) {
                    Standing::Ahead => {
                        let name = pool.label(&suspect.name);
                        return tell_user(format_args!(
                            "going on without {name}, since that is quicker"
                        ));
                    }
                    // Another slow node is still holding the job back, so this one had no fair trial.
                    _ if !it.slow.is_empty() => return,
                    Standing::Open => {}
                    Standing::Lost | Standing::Void => {
                        objection = Some("the job is no quicker without it".into())
                    }
                }
            }
            _ => {}
        }
        match objection {
            None => self.suspect = Some(suspect),
            Some(why) => {
                let rest = suspect.trial.rest().until().since(now);
                tell_user(format_args!("keeping {} after all: {why}", pool.label(&suspect.name)));
                pool.pardon(&suspect.name);
                self.reprieved.insert(suspect.name, Instant::now() + rest.max(REPRIEVE));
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
