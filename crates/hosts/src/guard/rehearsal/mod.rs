//! Finds out what a script will do about a run's status, by asking copies of its processes.
//!
//! `RUN; touch done` makes the same calls as `RUN || touch failed`, and a text can say either in
//! endless ways. But only the first does the same if the run has succeeded. So one copy is told the
//! truth, another that the run gave 0, and their steps are compared. No step is carried out.
//!
//! So a copy cannot know what its commands would say or make. If it asks, nothing is concluded.

mod calls;
mod stage;
mod step;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tessellate_sys::frozen::{Freezing, Frozen};

use self::stage::{Course, Premise};
pub use self::step::Step;
use super::heed;

/// For all the copies together. The launcher waits longer.
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Forecast {
    /// It would succeed, and its next step is that of a success.
    pub passes: bool,
    /// Those by which it would go on to succeed, as if the run had.
    pub later_steps: BTreeSet<Step>,
    /// Those that it takes only because the run has failed.
    pub reactions: BTreeSet<Step>,
}

/// `line` is the launcher and its ancestors, up to the script. None of those may be traced.
pub fn forecast(line: &[i32], status: u8) -> Forecast {
    // Both copies could be inside the trap, and so seem alike.
    if line[1..].iter().copied().any(heed::may_trap_a_warning) {
        return Forecast::default();
    }
    let freeze = |&pid: &i32| Freezing::begin(pid).and_then(Freezing::finish).ok();
    let cast = line[1..].iter().map_while(freeze).collect();
    let found = Rehearsal { line, cast, deadline: Instant::now() + PATIENCE }.compare(status);
    found.unwrap_or_default()
}

struct Rehearsal<'a> {
    line: &'a [i32],
    cast: Vec<Frozen>,
    deadline: Instant,
}

impl Rehearsal<'_> {
    fn compare(&mut self, status: u8) -> Option<Forecast> {
        let truth = Premise { child: status, others: 0, is_terminated: false };
        let mut failed = self.play(truth);
        failed.pop_if(|it| it.status.is_none());
        self.cast.truncate(failed.len());
        let succeeded = self.play(Premise { child: 0, ..truth });
        succeeded.iter().all(|it| it.status == Some(0)).then_some(())?;
        let (taken, usual) = (steps(&failed), steps(&succeeded));
        let reactions = &set(&taken) - &set(&usual);
        let is_certain = failed.len() == self.line.len() - 1
            && failed.last()?.status == Some(0)
            && !failed.iter().any(|it| it.has_asked)
            // Otherwise it records the status.
            && failed.iter().zip(&succeeded).all(|(a, b)| a.written == b.written)
            && set(&steps(&self.play(Premise { others: status, ..truth }))) == set(&taken);
        if !is_certain {
            return Some(Forecast { reactions, ..Forecast::default() });
        }

        let shared = taken.iter().rev().zip(usual.iter().rev()).take_while(|(a, b)| a == b).count();
        let back = failed.iter().rposition(|it| it.back_at_job > 0);
        let back = back.map_or(0, |at| steps(&failed[..at]).len() + failed[at].back_at_job);
        let (own, later) = taken.split_at(back.max(taken.len() - shared));
        // What it does when a time limit ends it, such as a trap for its exit, it may still do.
        let ended = self.play(Premise { is_terminated: true, ..truth });
        let parting = steps(ended.iter().filter(|it| it.status.is_some_and(|it| it != 0)));
        let later_steps = &(&set(later) - &set(own)) - &set(&parting);
        Some(Forecast { passes: own.is_empty(), later_steps, reactions })
    }

    /// Each is told the status of the one below it, as far as there is one.
    fn play(&mut self, mut premise: Premise) -> Vec<Course> {
        let mut courses = Vec::new();
        for (original, &child) in self.cast.iter_mut().zip(self.line) {
            let course = stage::play(original, child, self.line, premise, self.deadline);
            let status = course.status;
            courses.push(course);
            let Some(status) = status else { break };
            premise.child = status;
        }
        courses
    }
}

fn set(steps: &[Step]) -> BTreeSet<Step> {
    steps.iter().cloned().collect()
}

fn steps<'a>(courses: impl IntoIterator<Item = &'a Course>) -> Vec<Step> {
    courses.into_iter().flat_map(|it| it.steps.clone()).collect()
}
