//! Does what an operator would: drains nodes that are slow or about to go, and takes lost ones back.
//!
//! It gives the same orders as the commands do, so it can cost time but break no promise. It runs on
//! the thread that watches the epoch, and so never waits.

mod laggards;
mod leavers;

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use tessellate_store::{Client, at_each};

use crate::board::{Applicant, Board};
use crate::options::Name;
use crate::order::{Answer, Exchange, Operation};
use crate::pool::{Chart, Joiner, Pool};
use crate::{commit, tell_user};

/// The least that nodes which are back wait for a checkpoint that is due anyway.
const LEAST_WAIT: Duration = Duration::from_secs(30);
/// At worst threads stand still for a save and a load, which each take about as long as a checkpoint.
const CHANGE_PER_CHECKPOINT: u32 = 2;
/// A node that is to return tests its links to so many members.
const WITNESSES: usize = 32;
const BETWEEN_EXAMINATIONS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Steward {
    leavers: leavers::Leavers,
    returning: Return,
    laggards: laggards::Laggards,
}

#[derive(Default)]
enum Return {
    #[default]
    Nobody,
    Examined(Instant, Receiver<Vec<Joiner>>),
    /// They join at the next checkpoint, or at this time.
    Due(Instant, Vec<Name>, Receiver<Answer>),
}

impl Steward {
    /// Call it several times a second while the `members` run threads.
    pub fn tend(&mut self, pool: &mut Pool, board: &Board, members: &[Name]) {
        enlist_applicants(pool, board, members.len());
        if !board.is_stopping() {
            self.leavers.tend(pool, board, members);
            self.take_back(pool, board, members);
            self.laggards.tend(pool, board, members);
        }
    }

    /// For when an epoch has ended. The next has whoever is back by then, without an order.
    pub fn end_epoch(&mut self, pool: &mut Pool, board: &Board) {
        if let Return::Due(_, names, _) = &self.returning {
            names.iter().for_each(|name| pool.welcome(name));
        }
        self.laggards.end_epoch();
        if board.withdraw_deferred() {
            self.returning = Return::Nobody;
        }
    }

    fn take_back(&mut self, pool: &mut Pool, board: &Board, members: &[Name]) {
        let mut wanted = pool.outsiders(members);
        wanted.retain(|name| pool.may_return(name));
        pool.send_for(&wanted);
        match &self.returning {
            Return::Nobody if wanted.iter().all(|name| pool.joiner(name).is_none()) => {}
            Return::Nobody => {
                let (examine, (report, fit)) = (examination(pool, board, &wanted), mpsc::channel());
                // Without a thread, none is found fit this time.
                let _ = thread::Builder::new().spawn(move || report.send(examine()));
                self.returning = Return::Examined(Instant::now(), fit);
            }
            Return::Examined(since, fit) => match fit.try_recv() {
                Ok(mut fit) => {
                    fit.retain(|it| wanted.contains(&it.name));
                    fit.truncate(pool.vacancies(members.len()));
                    let Some(first) = fit.first().cloned() else { return };
                    let due = Instant::now() + patience(board, members.len(), fit.len());
                    let exchange = Exchange { returning: fit[1..].into(), ..Exchange::default() };
                    let answer = board.defer(Operation::Join(first), exchange);
                    let names = fit.into_iter().map(|it| it.name).collect();
                    self.returning = Return::Due(due, names, answer);
                }
                Err(TryRecvError::Disconnected) if since.elapsed() > BETWEEN_EXAMINATIONS => {
                    self.returning = Return::Nobody;
                }
                Err(_) => {}
            },
            Return::Due(due, names, answer) => {
                let is_ready = |it: &Name| wanted.contains(it) && pool.joiner(it).is_some();
                if answer.try_recv().is_ok() {
                    let (back, out): (Vec<_>, Vec<_>) =
                        names.iter().cloned().partition(|name| members.contains(name));
                    if !back.is_empty() {
                        tell_user(format_args!("going on with {} again", pool.list(back.iter())));
                    }
                    // Or nodes whose disks are all needed would each rest in turn. A lone node would ask at once again.
                    let are_to_blame = !board.lacks_disks.load(Relaxed) || members.len() == 1;
                    for name in out.iter().filter(|name| are_to_blame && wanted.contains(*name)) {
                        pool.welcome(name);
                        pool.note_failure(name);
                    }
                    self.returning = Return::Nobody;
                } else if !names.iter().all(is_ready) && board.withdraw_deferred() {
                    self.returning = Return::Nobody;
                } else if Instant::now() >= *due {
                    board.take_up_deferred();
                }
            }
        }
    }
}

/// Waiting longer for a checkpoint would cost more, in idle nodes, than the change of members does.
fn patience(board: &Board, members: usize, returning: usize) -> Duration {
    let change = CHANGE_PER_CHECKPOINT * board.experience.lock().last_checkpoint.took;
    match members {
        // No checkpoint is coming.
        1 => Duration::ZERO,
        _ => LEAST_WAIT.max(change * members as u32 / returning as u32),
    }
}

/// What it returns takes seconds, and finds which of `names` take new connections, can reach the
/// nodes that they could not before, and have sound links to the members.
pub fn examination(
    pool: &Pool,
    board: &Board,
    names: &BTreeSet<Name>,
) -> impl FnOnce() -> Vec<Joiner> + use<> {
    let client = commit::client(pool, &board.keeper.record());
    let describe = |name: &Name| Some((pool.joiner(name)?, pool.estranged_from(name)));
    let nodes = Vec::from_iter(names.iter().filter_map(describe));
    let members = Vec::from_iter(board.scene.lock().names.iter().cloned());
    let witnesses = members.iter().step_by(members.len().div_ceil(WITNESSES).max(1));
    let witnesses = witnesses.filter(|it| !names.contains(*it)).filter_map(|it| pool.joiner(it));
    let (witnesses, sounder) = (Vec::from_iter(witnesses), pool.sounder(client.limits));
    move || {
        let is_fit = |address: &str| {
            let own = nodes.iter().filter(|it| it.0.daemon.address == address);
            is_within_reach(
                &client,
                address,
                &Vec::from_iter(own.flat_map(|it| &it.1).map(String::as_str)),
            )
        };
        let verdicts =
            at_each(&Vec::from_iter(nodes.iter().map(|it| &it.0.daemon.address)), is_fit);
        let fit = nodes.into_iter().zip(verdicts).filter(|it| it.1).map(|((node, _), _)| node);
        let fit = Vec::from_iter(fit);
        let Some(sounder) = sounder.filter(|_| !fit.is_empty()) else { return fit };
        let all = Vec::from_iter(fit.iter().chain(&witnesses).map(|it| it.daemon.address.clone()));
        let (count, chart) = (fit.len(), Chart::sound(&sounder, &all, fit.len()));
        (0..).zip(fit).filter(|it| chart.is_sound(it.0, count)).map(|it| it.1).collect()
    }
}

fn is_within_reach(client: &Client, address: &str, others: &[&str]) -> bool {
    let fails = |from: &str, to: &[&str]| client.are_same_from(from, to).contains(&Some(false));
    client.can_reach(address)
        && others.iter().all(|other| !fails(address, &[other]) && !fails(other, &[address]))
}

pub fn enlist_applicants(pool: &mut Pool, board: &Board, members: usize) {
    for Applicant(host, reply) in board.applicants.lock().drain(..) {
        let enlisted = pool.enlist(host.as_deref(), members);
        // The operator may have stopped waiting.
        let _ = reply.send(enlisted.map(|(name, post)| (name.clone(), pool.label(&name), post)));
    }
}
