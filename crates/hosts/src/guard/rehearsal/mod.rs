//! Finds out what a script will do about a run's status, by asking copies of its processes.
//!
//! `RUN; touch done` makes the same calls as `RUN || touch failed`, and a text can say either in
//! endless ways. But only the first does the same if the run has succeeded. So one copy is told the
//! truth, another that the run gave 0, and their steps are compared. No step is carried out.
//!
//! So a copy cannot know what its commands would say or make, and each [`World`] is a guess. The
//! guesses can only show that a script heeds its run. One for which none does may look, but not touch.

mod calls;
mod leave;
mod origin;
mod stage;
mod step;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use libc::SIGTERM;
use tessellate_sys::frozen::{Freezing, Frozen};

pub use self::leave::Leave;
use self::leave::{Contrast, set};
pub use self::origin::Origin;
use self::stage::{Course, Premise, World};
pub use self::step::Step;
use super::heed;
use super::trap::Trap;

/// For all the copies together. The launcher waits longer.
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Forecast {
    /// It is sure to succeed, and its next step is that of a success.
    pub passes: bool,
    /// For each of the run's ancestors, and the commands that it starts. `None` if it may do as it likes.
    pub leaves: BTreeMap<i32, Option<Leave>>,
    /// The steps that it takes only because the run has failed.
    pub reactions: BTreeSet<Step>,
    pub origin: Origin,
}

/// `line` is the launcher and its ancestors, up to the script. None of those may be traced.
/// `has_debts` says that another run has not finished either.
pub fn forecast(line: &[i32], status: u8, has_debts: bool) -> Forecast {
    let freeze = |&pid: &i32| Freezing::begin(pid).and_then(Freezing::finish).ok();
    let mut cast = Vec::from_iter(line[1..].iter().map_while(freeze));
    let origin = Origin::of(line);
    let mut rehearsal = Rehearsal {
        origin: &origin,
        deadline: Instant::now() + PATIENCE,
        status,
        has_debts,
        told: [status; 3],
        records: BTreeSet::new(),
        reactions: BTreeSet::new(),
        is_plain: !has_debts && cast.len() == line.len() - 1,
    };
    let each = cast.iter_mut().zip(line);
    let leaves = each.map(|(it, &child)| (it.id, rehearsal.judge(it, child))).collect();
    let passes = rehearsal.is_plain && rehearsal.told[0] == 0;
    Forecast { passes, leaves, reactions: rehearsal.reactions, origin }
}

/// Goes up from the run's parent to the script.
struct Rehearsal<'a> {
    origin: &'a Origin,
    deadline: Instant,
    status: u8,
    has_debts: bool,
    /// How the process below has ended, in each [`World`].
    told: [u8; 3],
    /// The files in which a status has been put.
    records: BTreeSet<PathBuf>,
    reactions: BTreeSet<Step>,
    /// So far nothing depends on a guess, and all steps are a success's.
    is_plain: bool,
}

impl Rehearsal<'_> {
    fn judge(&mut self, original: &mut Frozen, child: i32) -> Option<Leave> {
        let (pid, status, told) = (original.id, self.status, self.told);
        let (origin, deadline) = (self.origin, self.deadline);
        let mut play = |world: World, status, signal| {
            // One that never ends must leave time for the rest.
            let deadline = deadline - deadline.saturating_duration_since(Instant::now()) / 2;
            stage::play(original, child, origin, Premise { status, world, signal }, deadline)
        };
        let mut contrast = |world, told| Contrast::of(told, |status| play(world, status, None));

        let quiet = contrast(World::Quiet, told[0]);
        let first = &quiet.failed;
        self.reactions.extend(quiet.reactions.iter().cloned());
        self.told = [first.status.unwrap_or(status); 3];
        self.is_plain &= first.status.is_some() && !first.has_asked;
        // An engine is promised its retry, if its copy cannot be followed or has died for lack of a file.
        let is_engine = !heed::is_shell(pid)
            && match first.status {
                None => first.steps.is_empty() || quiet.differs(),
                Some(status) => status != 0 && first.has_guessed && !first.has_listened,
            };
        if is_engine || quiet.fails(self.has_debts) {
            self.is_plain &= first.steps.is_empty();
            return None;
        }

        let counting = first.has_listened.then(|| contrast(World::Counting, told[1]));
        let failing = contrast(World::Failing(status), told[2]);
        self.told[1] = counting.as_ref().and_then(|it| it.failed.status).unwrap_or(self.told[0]);
        self.told[2] = failing.failed.status.unwrap_or(status);
        let mut leave = Leave::default();
        leave.add(&quiet, &mut self.records);
        counting.as_ref().inspect(|it| leave.add(it, &mut self.records));
        leave.add_own(&failing, &mut self.records);
        // The copies have not come to that place, for lack of what a command would have made.
        if first.status != Some(0) && first.has_guessed && heed::decides_by_status(pid) {
            return None;
        }
        let traps = heed::traps_for_warnings(pid);
        self.is_plain &= traps.is_empty()
            && leave.grants_nothing()
            && set(&failing.failed.steps) == set(&first.steps);

        // What it does when a time limit ends it, it may still do. It may be doing so already.
        let mut signals = BTreeSet::from_iter(traps.iter().map(|it| it.signal));
        signals.insert(SIGTERM);
        for signal in signals {
            let course = play(World::Counting, told[0], Some(signal));
            let trap = traps.iter().rfind(|it| it.signal == signal);
            let unwarned = counting.as_ref().map_or(first, |it| &it.failed);
            let unwarned = Some(unwarned).filter(|_| !heed::starts_in_background(pid));
            leave.grant(parting(&course, first, unwarned, trap));
        }
        Some(leave)
    }
}

/// The steps that a signal has led to, in a course that began with it. `unwarned` is that of the same
/// [`World`] without it, unless that may have begun half way through the trap.
fn parting<'a>(
    course: &'a Course,
    usual: &Course,
    unwarned: Option<&Course>,
    trap: Option<&Trap>,
) -> &'a [Step] {
    let has_ended = course.status.is_some_and(|it| it > 128 || it != 0 && Some(it) != usual.status);
    if has_ended && trap.is_none() {
        return &course.steps;
    }
    let is_named = |&(at, step): &(usize, &Step)| {
        // A trap that was due already may run twice.
        let others = course.steps[..at].iter().take_while(|it| *it != step);
        let earlier = BTreeSet::from_iter(others.filter(|it| it.is_like(step))).len();
        match step {
            Step::Command(words) => trap.is_some_and(|it| {
                it.may_run(step.program(), words.get(1..).unwrap_or_default(), earlier)
            }),
            Step::Change(name) | Step::Move(name) => {
                trap.is_some_and(|it| it.may_write(name, earlier))
            }
            Step::Write(..) => true,
        }
    };
    let named = course.steps.iter().enumerate().take_while(is_named).count();
    // A trap that could have ended the script has not, if all of its usual way to 0 follows.
    let unwarned = unwarned.filter(|it| [course.status, it.status] == [Some(0); 2]);
    let front = unwarned.and_then(|it| course.steps.strip_suffix(&it.steps[..]));
    let own = front.filter(|it| !it.is_empty()).unwrap_or(&course.steps).len();
    &course.steps[..if trap.is_some_and(Trap::may_exit) { own.max(named) } else { named }]
}
