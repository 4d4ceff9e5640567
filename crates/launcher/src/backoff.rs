//! The wait of a job that cannot go on without nodes that are away, or without its record.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Error;
use tessellate_hosts::{Access, slurm};

use crate::board::Board;
use crate::commit::Patience;
use crate::options::{LONGEST_WAIT, Name};
use crate::order::Operation;
use crate::pool::Pool;
use crate::steward::enlist_applicants;
use crate::{Nodes, tell_user};

/// Someone who has just given a command would rather be told what is wrong.
const PATIENCE_OF_A_COMMAND: Duration = Duration::from_secs(60);
/// A shorter wait is not worth a line. Any other is told of again each time that it has doubled.
const WORTH_TELLING: Duration = Duration::from_secs(2);
const LEAST_BETWEEN_LINES: Duration = Duration::from_secs(60);
const SHORTEST_PAUSE: Duration = Duration::from_millis(200);
const USUAL_PAUSE: Duration = Duration::from_secs(1);
/// Daemons that are started together are waited for together, or the job would go on with the first few.
const START_PATIENCE: Duration = Duration::from_secs(10);
const BETWEEN_QUESTIONS_TO_SLURM: Duration = Duration::from_secs(10);
/// How long Slurm may take to signal a job that it has agreed to requeue.
const REQUEUE_PATIENCE: Duration = Duration::from_secs(30);

pub struct Backoff {
    board: Arc<Board>,
    limit: Duration,
    /// It waits only for nodes that are silent, and not for those that refuse calls.
    is_for_a_command: bool,
    began: Instant,
    next_line: Duration,
    next_question: Duration,
}

impl Backoff {
    /// `limit` is the user's. Without one, a job has the [`LONGEST_WAIT`] if this launcher `has_run` it.
    pub fn begin(board: &Arc<Board>, limit: Option<Duration>, has_run: bool) -> Backoff {
        let usual = if has_run { LONGEST_WAIT } else { PATIENCE_OF_A_COMMAND };
        Backoff {
            board: board.clone(),
            limit: limit.unwrap_or(usual),
            is_for_a_command: !has_run && limit.is_none(),
            began: Instant::now(),
            next_line: WORTH_TELLING,
            next_question: WORTH_TELLING,
        }
    }

    /// The same, for a job that may be able to go on once any of these is back.
    pub fn awaits(&mut self, pool: &mut Pool, mut nodes: BTreeSet<Name>, why: &Error) -> bool {
        nodes.retain(|name| !self.is_for_a_command || pool.silent.contains(name));
        if nodes.is_empty()
            || self.began.elapsed() >= self.limit
            || self.has_slurm_taken(pool, &nodes, why)
        {
            return false;
        }
        pool.send_for(&nodes);
        self.admit_newcomers(pool);
        // Or a daemon that is being restarted would wait for us, while we wait for others.
        pool.posts()
            .filter(|(_, post)| post.warned().is_some())
            .for_each(|(_, post)| post.release());
        let goes_on = self.pause(&pool.list(nodes.iter()), why);
        let deadline = Instant::now() + START_PATIENCE;
        pool.posts().for_each(|(_, post)| post.await_start(deadline));
        goes_on
    }

    fn pause(&mut self, what: &str, why: &Error) -> bool {
        let waited = self.began.elapsed();
        if waited >= self.limit || self.board.is_stopping() {
            return false;
        }
        let text = format!("waiting for {what}, since {why:#}");
        if waited >= self.next_line && !self.is_for_a_command {
            tell_user(&text);
            self.next_line = waited + waited.max(LEAST_BETWEEN_LINES);
        }
        self.board.scene.lock().awaited = Some(text);
        // Each attempt uses up an epoch, and a job has only a million.
        thread::sleep((waited / 8).clamp(SHORTEST_PAUSE, USUAL_PAUSE).max(waited / 2000));
        true
    }

    /// The user may end the wait with `join`.
    fn admit_newcomers(&self, pool: &mut Pool) {
        let members = self.board.scene.lock().names.len();
        enlist_applicants(pool, &self.board, members);
        for order in self.board.waiting_orders().iter().filter(|order| order.is_asked) {
            if let Operation::Join(joiner) = &order.operation {
                pool.join(order.carried_out_on.get_or_init(|| joiner.name.clone()), members);
            }
        }
    }

    /// Then only a new allocation can help, so the job asks for one if it may.
    fn has_slurm_taken(&mut self, pool: &Pool, nodes: &BTreeSet<Name>, why: &Error) -> bool {
        let waited = self.began.elapsed();
        if waited < self.next_question
            || !matches!(pool.nodes(), Nodes::Hired(venue) if matches!(venue.access, Access::Srun))
        {
            return false;
        }
        self.next_question = waited + BETWEEN_QUESTIONS_TO_SLURM;
        if slurm::nodes_left()
            .is_none_or(|left| nodes.iter().any(|it| left.contains(&pool.host(it))))
        {
            return false;
        }
        (self.limit, self.next_question) = (Duration::ZERO, Duration::MAX);
        if let Some(requeue) = slurm::Ending::requeue() {
            tell_user(format_args!("asking Slurm to requeue the job, since {why:#}"));
            let deadline = requeue.carry_out().then(|| Instant::now() + REQUEUE_PATIENCE);
            while deadline.is_some_and(|it| Instant::now() < it) && !self.board.is_stopping() {
                thread::sleep(SHORTEST_PAUSE);
            }
        }
        true
    }
}

impl Patience for Backoff {
    fn awaits_stores(&mut self, pool: &mut Pool, why: &Error) -> bool {
        let nodes =
            if self.is_for_a_command { pool.silent.clone() } else { pool.missing_veterans() };
        match why.is::<tessellate_record::Error>() {
            true => self.pause("the job's record", why),
            false => self.awaits(pool, nodes, why),
        }
    }

    fn has_been_long(&self) -> bool {
        self.next_line > WORTH_TELLING
    }

    fn has_yet_to_tell(&self) -> bool {
        !self.is_for_a_command && !self.has_been_long()
    }

    fn is_cut_short(&self) -> bool {
        // Whatever another attempt could mend has had its chance during the wait.
        self.board.is_stopping() || self.has_been_long() && self.began.elapsed() >= self.limit
    }
}

impl Drop for Backoff {
    fn drop(&mut self) {
        self.board.scene.lock().awaited = None;
    }
}
