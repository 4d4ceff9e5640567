//! Which steps one process of a script has been shown to take because its run has failed.

use std::collections::BTreeSet;
use std::path::PathBuf;

use super::stage::Course;
use super::step::Step;

/// A copy that was told the truth, beside one that was told 0.
pub struct Contrast {
    pub failed: Course,
    succeeded: Course,
    /// Only the first has taken them.
    pub reactions: BTreeSet<Step>,
    /// Only the second has.
    omissions: BTreeSet<Step>,
}

impl Contrast {
    /// A step may have a time or a random word in it. So one that differs must come again.
    pub fn of(told: u8, mut play: impl FnMut(u8) -> Course) -> Contrast {
        let failed = play(told);
        let succeeded = if told == 0 { failed.clone() } else { play(0) };
        let mut only_in = |one: &Course, other: &Course, status| {
            let compared = if other.is_late { other.steps.len() } else { usize::MAX };
            let found = &set(&one.steps[..compared.min(one.steps.len())]) - &set(&other.steps);
            match (!found.is_empty()).then(|| play(status)) {
                Some(again) if !again.is_late => &found & &set(&again.steps),
                _ => found,
            }
        };
        let reactions = only_in(&failed, &succeeded, told);
        let omissions = only_in(&succeeded, &failed, 0);
        Contrast { failed, succeeded, reactions, omissions }
    }

    pub fn differs(&self) -> bool {
        !self.reactions.is_empty() || !self.omissions.is_empty() || self.fails_for_the_run()
    }

    fn fails_for_the_run(&self) -> bool {
        self.failed.status.is_some_and(|it| it != 0 && Some(it) != self.succeeded.status)
    }

    /// Whether it fails by itself, and not only since its commands have made nothing.
    pub fn fails(&self, has_debts: bool) -> bool {
        let Some(status @ 1..) = self.failed.status else { return false };
        let has_looked_for_result = self.failed.has_asked && !self.failed.has_guessed;
        self.fails_for_the_run() || status > 128 || has_debts || has_looked_for_result
    }

    /// How many steps it takes before it has nothing more to do with the run.
    fn own_steps(&self, records: &mut BTreeSet<PathBuf>) -> usize {
        let (taken, usual) = (&self.failed.steps, &self.succeeded.steps);
        if self.fails_for_the_run() {
            return taken.len();
        }
        records.extend(self.reactions.iter().filter_map(Step::file_written).cloned());
        let before_omission = set(&usual[..count_to_last(usual, |it| self.omissions.contains(it))]);
        let after_omission = set(&usual[count_to_last(usual, |it| self.omissions.contains(it))..]);
        let is_own = |step: &Step| {
            self.reactions.contains(step)
                || records.iter().any(|it| step.hands_on(it))
                || before_omission.contains(step) && !after_omission.contains(step)
        };
        count_to_last(taken, is_own).max(self.failed.back_at_job)
    }
}

#[derive(Default)]
pub struct Leave {
    own: BTreeSet<Step>,
    /// Those by which it would go on, as if the run had succeeded.
    later: BTreeSet<Step>,
    /// Those that every copy has taken, so that no real step is one of them in other words.
    fixed: Option<BTreeSet<Step>>,
    /// Some copy has acted on the run.
    pub heeds: bool,
    /// Some copy has done otherwise than after a success. One that only submits itself need not have.
    pub sees_status: bool,
}

impl Leave {
    pub(super) fn add(&mut self, contrast: &Contrast, records: &mut BTreeSet<PathBuf>) {
        self.later.extend(contrast.failed.steps.iter().cloned());
        self.add_own(contrast, records);
    }

    pub(super) fn add_own(&mut self, contrast: &Contrast, records: &mut BTreeSet<PathBuf>) {
        let own = &contrast.failed.steps[..contrast.own_steps(records)];
        self.sees_status |= contrast.differs();
        self.heeds |= self.sees_status || !own.is_empty();
        self.grant(own);
        let taken = set(&contrast.failed.steps);
        self.fixed = Some(self.fixed.as_ref().map_or(taken.clone(), |it| it & &taken));
    }

    pub(super) fn grant(&mut self, steps: &[Step]) {
        self.own.extend(steps.iter().cloned());
        self.later.retain(|it| !self.own.contains(it));
    }

    pub fn grants_nothing(&self) -> bool {
        self.own.is_empty()
    }

    /// A real step may have a command's answer in it, or lie in a branch that no copy took.
    pub fn allows(&self, step: &Step) -> bool {
        let has_like = |steps: &BTreeSet<Step>| steps.iter().any(|it| it.is_like(step));
        let vague = self.fixed.as_ref().map_or(self.own.clone(), |it| &self.own - it);
        let signs = [self.heeds, has_like(&vague), !has_like(&self.later)];
        self.own.contains(step)
            || !self.later.contains(step) && signs.into_iter().filter(|&it| it).count() >= 2
    }
}

pub fn set(steps: &[Step]) -> BTreeSet<Step> {
    steps.iter().cloned().collect()
}

fn count_to_last(steps: &[Step], is_so: impl Fn(&Step) -> bool) -> usize {
    steps.iter().rposition(is_so).map_or(0, |at| at + 1)
}
