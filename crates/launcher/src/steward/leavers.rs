//! Drains the nodes that have been warned, and only then lets their daemons end.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use crate::board::{Board, SIGNAL_SPREAD};
use crate::options::Name;
use crate::order::{Answer, Exchange, Operation, Order};
use crate::pool::Pool;
use crate::{Nodes, tell_user, warn_user};

/// After a checkpoint that failed.
const RETRY_PAUSE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Leavers {
    attempt: Option<Attempt>,
    failed_at: Option<Instant>,
    /// Those that the user has been told of, and that have not been released.
    told_of: Vec<Name>,
}

struct Attempt {
    names: Vec<Name>,
    order: Arc<Order>,
    answer: Receiver<Answer>,
}

/// How an order has turned out.
#[derive(Clone, Copy, Debug)]
struct Outcome {
    was_drain: bool,
    has_succeeded: bool,
    was_put_off: bool,
    /// None of the nodes runs threads any more.
    have_left: bool,
}

#[derive(Debug, PartialEq)]
enum Next {
    Release,
    /// To make the copies that a drain could not. Or the job cannot do without the nodes, and is to
    /// lose little when they go.
    Checkpoint,
    StartOver,
}

impl Outcome {
    fn next(self) -> Next {
        match self {
            Outcome { has_succeeded: true, was_drain: false, .. }
            | Outcome { has_succeeded: true, have_left: true, .. } => Next::Release,
            Outcome { was_drain: true, was_put_off: false, .. } => Next::Checkpoint,
            _ => Next::StartOver,
        }
    }
}

impl Leavers {
    pub fn tend(&mut self, pool: &Pool, board: &Board, members: &[Name]) {
        match self.attempt.take() {
            Some(attempt) => self.follow(attempt, pool, board, members),
            None => self.begin(pool, board, members),
        }
    }

    fn begin(&mut self, pool: &Pool, board: &Board, members: &[Name]) {
        let warned = pool.posts().filter(|(_, it)| it.warned().is_some() && !it.is_released());
        // One that has left may still hold copies.
        let (needed, others): (Vec<_>, Vec<_>) = warned.partition(|(name, post)| {
            members.contains(name) || self.told_of.contains(name) && post.is_up()
        });
        others.iter().for_each(|(_, post)| post.release());
        if needed.is_empty() {
            *self = Leavers::default();
        }
        // Until then it may be a signal to the whole job.
        if needed.iter().all(|(_, post)| post.warned() < Some(SIGNAL_SPREAD))
            || self.failed_at.is_some_and(|it| it.elapsed() < RETRY_PAUSE)
        {
            return;
        }
        let names = Vec::from_iter(needed.iter().map(|it| it.0.clone()));
        let (leaving, staying): (Vec<_>, Vec<_>) =
            members.iter().cloned().partition(|it| names.contains(it));
        let left = staying.len() + pool.ready_spares(members);
        if leaving.len() > left && !matches!(pool.nodes(), Nodes::Hosts { .. }) {
            // It was one, and the user has chosen to leave it to the program.
            return needed.iter().for_each(|(_, post)| post.disregard_warning());
        }
        if self.told_of != names {
            warn_user(&format!("{} got SIGTERM: taking a checkpoint", pool.list(names.iter())));
            self.told_of = names.clone();
        }
        let (order, answer) = match leaving.is_empty() || left == 0 {
            true => checkpoint(board, &names),
            false => drain(pool, board, members, leaving),
        };
        self.attempt = Some(Attempt { names, order, answer });
    }

    fn follow(&mut self, attempt: Attempt, pool: &Pool, board: &Board, members: &[Name]) {
        let Ok(answer) = attempt.answer.try_recv() else { return self.attempt = Some(attempt) };
        let Attempt { names, order, .. } = attempt;
        let outcome = Outcome {
            was_drain: matches!(order.operation, Operation::Drain(_)),
            has_succeeded: answer.is_ok(),
            was_put_off: order.was_put_off.load(Relaxed),
            have_left: names.iter().all(|name| !members.contains(name)),
        };
        let list = pool.list(names.iter());
        match outcome.next() {
            Next::Release => {
                if outcome.have_left {
                    tell_user(format_args!("going on without {list}"));
                }
                pool.posts().filter(|it| names.contains(it.0)).for_each(|(_, post)| post.release());
                *self = Leavers::default();
            }
            Next::Checkpoint => {
                if let (Err(why), false, None) = (answer, outcome.have_left, self.failed_at) {
                    warn_user(&format!("the job cannot do without {list}: {why}"));
                }
                let (order, answer) = checkpoint(board, &names);
                self.attempt = Some(Attempt { names, order, answer });
            }
            Next::StartOver => self.failed_at = (!outcome.was_put_off).then(Instant::now),
        }
    }
}

fn checkpoint(board: &Board, leaving: &[Name]) -> (Arc<Order>, Receiver<Answer>) {
    let exchange = Exchange { leaving: leaving.into(), ..Exchange::default() };
    let (order, answer) = Order::with(Operation::Checkpoint, false, exchange);
    board.queue(order.clone());
    (order, answer)
}

/// The pool must have a reason of its own to leave them out. Spares take their places.
pub fn drain(
    pool: &Pool,
    board: &Board,
    members: &[Name],
    leaving: Vec<Name>,
) -> (Arc<Order>, Receiver<Answer>) {
    let (first, spares) = (leaving[0].clone(), pool.ready_spares(members).min(leaving.len()));
    let exchange = Exchange { leaving, spares, ..Exchange::default() };
    let (order, answer) = Order::with(Operation::Drain(first), false, exchange);
    board.queue(order.clone());
    (order, answer)
}

#[test]
fn a_node_is_released_only_after_its_drain_or_a_checkpoint_has_succeeded() {
    for bits in 0..16 {
        let [was_drain, has_succeeded, was_put_off, have_left] =
            [1, 2, 4, 8].map(|it| bits & it != 0);
        let outcome = Outcome { was_drain, has_succeeded, was_put_off, have_left };
        let is_safe = has_succeeded && (have_left || !was_drain);
        assert_eq!(outcome.next() == Next::Release, is_safe, "{outcome:?}");
    }
}
