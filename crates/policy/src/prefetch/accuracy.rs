//! How often each instruction's guesses save a miss.
//!
//! A node cannot see a prefetched page being used, only an absent one being missed. So a guess is
//! tested by *not* acting on it, and noting whether the miss comes. Guesses that are not trusted
//! are all tested, which costs nothing. Of those that are, a few are held back for the purpose.
//!
//! That alone would trust any guess about a page that nodes are fighting over. So the misses that
//! come although the page was fetched are counted too, and taken off.
//!
//! A [`Guesser`] has evidence of its own that its pages will be used, so none is held back. It is judged
//! by the second count alone, on one page of each batch.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tessellate_types::{Addr, JobTime, Page};

use super::{Cost, RECENT};

/// Each rate is a moving average over about this many guesses: enough to tell a half from a quarter.
const AVERAGED: f32 = 16.0;
/// As a rule, one guess in this many is held back. One that is not worth making is tried as often.
const SAMPLE: u32 = 32;
/// A found page that is held back stalls all the threads that share it. So while such tests are passed, they
/// become up to so many times rarer. That follows about the last few of them.
const MOST_REPRIEVE: f32 = 16.0;
const REPRIEVE_TESTS: f32 = 4.0;
/// Pages that can be watched at once, and instructions that are remembered: about 300 KB in all.
const CAPACITY: usize = 4096;
/// A page that was found may be hundreds of misses ahead, for a thread that shares the link with many.
const LONGEST_LEAD: Duration = Duration::from_secs(4);

/// What is guessed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// This load's page is about to be stored to.
    Store,
    /// So is some part near the one that this load misses for the first time.
    Record,
    /// The access goes on for at least two to this power more pages.
    Slice(u8),
    /// Running ahead will see this instruction stride through an array.
    Stream,
    /// Other pages of the extent will be used.
    Table,
    /// This instruction reads this node's slices of memory that many nodes divide.
    Shuffle,
    /// Running ahead of this instruction will find something.
    Runahead,
    /// This instruction will make the access that running ahead found.
    Found,
    /// This instruction's misses come from a list of pointers.
    Pointers,
    /// This guesser's pages will stay until they are used.
    Batch(Guesser),
}

/// What names pages on its own evidence, and then [asks](super::Predictor::admits) whether to fetch them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Guesser {
    Gleaning,
    Pointers,
}

pub type Source = (Addr, Kind);

#[derive(Clone, Copy, Default)]
struct Score {
    /// How often the miss comes if nothing is done.
    right: f32,
    /// How often it comes anyway.
    futile: f32,
    since_sample: u32,
    /// It is tested so many times less often, for the tests that it has lately passed.
    reprieve: f32,
    /// How many faults the node had taken by its last test.
    tested_at: u64,
}

#[derive(Clone, Copy)]
struct Watch {
    source: Source,
    page: Page,
    began: JobTime,
    action: Action,
    /// It is of a batch of copies, which does not promise to save a store its miss.
    is_copy: bool,
}

/// None displaces the watch of an earlier one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    /// No later guess may spoil this test.
    HeldBack,
    Distrusted,
    Fetched,
}

#[derive(Default)]
pub struct Accuracy {
    scores: FxHashMap<Source, Score>,
    /// A newer one may displace an older, which then counts as never missed.
    watches: Vec<Option<Watch>>,
    faults: u64,
}

impl Accuracy {
    /// The share of these guesses that save a miss.
    pub fn of(&mut self, source: Source) -> f32 {
        let score = self.score(source);
        score.right - score.futile
    }

    /// Whether to act on a guess that has to be this accurate. If not, it counts as wrong until
    /// [`Accuracy::confirm`] says otherwise.
    pub fn trusts(&mut self, source: Source, required: f32) -> bool {
        let (is_accurate, faults) = (self.of(source) >= required, self.faults);
        let score = self.score(source);
        score.since_sample += 1;
        // The more doubtful, the more often it is tested.
        let between_tests = SAMPLE as f32 * score.right.powi(2) * score.reprieve.max(1.0);
        if is_accurate && score.since_sample as f32 <= 1.0 + between_tests {
            self.act(source);
            return true;
        }
        (score.since_sample, score.tested_at) = (0, faults);
        score.reprieve -= score.reprieve / REPRIEVE_TESTS;
        score.right -= score.right / AVERAGED;
        // Only acting on it can show that it has stopped being futile.
        score.futile -= score.futile / SAMPLE.pow(2) as f32;
        false
    }

    /// For what can be judged only by doing it. It counts as wrong until it is confirmed.
    pub fn tries(&mut self, source: Source, required: f32) -> bool {
        let score = self.score(source);
        score.since_sample = (score.since_sample + 1) % SAMPLE;
        let tries = score.right >= required || score.since_sample == 0;
        if tries {
            score.right -= score.right / AVERAGED;
        }
        tries
    }

    pub fn confirm(&mut self, source: Source) {
        raise(&mut self.score(source).right);
    }

    /// For what is seen at once to be right or wrong.
    pub fn record(&mut self, source: Source, is_right: bool, weight: f32) {
        let score = self.score(source);
        score.right += (f32::from(is_right) - score.right) * weight / AVERAGED;
    }

    /// Acting on the guess would have done harm.
    pub fn penalise(&mut self, source: Source) {
        self.score(source).right /= 2.0;
    }

    /// As [`Accuracy::trusts`], for a guess that a miss on `page` would confirm.
    pub fn trusts_page(&mut self, source: Source, page: Page, required: f32, now: JobTime) -> bool {
        let (is_accurate, faults) = (self.of(source) >= required, self.faults);
        let earlier = self.watch(page).filter(|it| it.is_of(page, now)).map(|it| it.action);
        let action = match earlier {
            Some(Action::HeldBack) => return false,
            Some(Action::Distrusted) if !is_accurate => return false,
            // A test counts as failed while it is open, so hundreds at once would end all trust.
            _ if self.score(source).tested_at == faults => match is_accurate {
                true => self.act(source),
                false => return false,
            },
            _ if self.trusts(source, required) => Action::Fetched,
            _ if is_accurate => Action::HeldBack,
            _ => Action::Distrusted,
        };
        // Thousands of pages may be fetched before a test's miss comes.
        let is_test = |it: Watch| it.page != page && it.action < action && it.is_of(it.page, now);
        if self.watch(page).is_some_and(|it| it.source.1 == Kind::Found && is_test(it)) {
            return action == Action::Fetched;
        }
        let displaced =
            self.watch(page).replace(Watch { source, page, began: now, action, is_copy: false });
        // The miss that would have confirmed another guess will not come now.
        if let (Some(other), Some(Action::Distrusted), Action::Fetched) =
            (displaced, earlier, action)
        {
            self.confirm(other.source);
        }
        action == Action::Fetched
    }

    /// Whether to fetch a batch, of which `sample` is one page.
    pub fn admits(&mut self, source: Source, sample: Page, cost: Cost, now: JobTime) -> bool {
        if self.of(source) < cost.least_accuracy() {
            let score = self.score(source);
            // Only acting on it can show that it has stopped being futile.
            score.futile -= score.futile / (AVERAGED * SAMPLE as f32);
            return false;
        }
        let (action, is_copy) = (self.act(source), cost.shootdowns == 0.0);
        let watch = self.watch(sample);
        if watch.is_none_or(|it| it.action == Action::Fetched || !it.is_of(it.page, now)) {
            *watch = Some(Watch { source, page: sample, began: now, action, is_copy });
        }
        true
    }

    /// A store has found a copy here. Comes before [`Accuracy::on_fault`].
    pub fn on_upgrade(&mut self, page: Page) {
        self.watch(page).take_if(|it| it.page == page && it.is_copy);
    }

    /// A fault on a page that is on its way, or only lacks a frame, is no mark against fetching it.
    pub fn on_fault(&mut self, page: Page, is_here: bool, now: JobTime) {
        self.faults += 1;
        let Some(watch) = self.watch(page).take_if(|it| it.is_of(page, now)) else { return };
        let score = self.score(watch.source);
        match watch.action {
            Action::Fetched if is_here => {}
            Action::Fetched => raise(&mut score.futile),
            Action::HeldBack if watch.source.1 == Kind::Found => {
                raise(&mut score.right);
                score.reprieve += MOST_REPRIEVE / REPRIEVE_TESTS;
            }
            Action::Distrusted | Action::HeldBack => raise(&mut score.right),
        }
    }

    /// The page is being fetched for another reason, so a test of it can show nothing.
    pub fn void_test(&mut self, page: Page, now: JobTime) {
        let is_test = |it: &mut Watch| it.is_of(page, now) && it.action != Action::Fetched;
        if let Some(Watch { source, .. }) = self.watch(page).take_if(is_test) {
            let score = self.score(source);
            score.right = (score.right * AVERAGED / (AVERAGED - 1.0)).min(1.0);
        }
    }

    fn act(&mut self, source: Source) -> Action {
        let score = self.score(source);
        score.futile -= score.futile / AVERAGED;
        Action::Fetched
    }

    fn watch(&mut self, page: Page) -> &mut Option<Watch> {
        self.watches.resize(CAPACITY, None);
        &mut self.watches[(page.extent().hash() as usize ^ page.slot() as usize) % CAPACITY]
    }

    fn score(&mut self, source: Source) -> &mut Score {
        if self.scores.len() > CAPACITY {
            self.scores.clear();
        }
        let right = f32::from(matches!(source.1, Kind::Runahead | Kind::Pointers | Kind::Batch(_)));
        self.scores.entry(source).or_insert(Score { right, ..Score::default() })
    }
}

impl Watch {
    fn is_of(&self, page: Page, now: JobTime) -> bool {
        let is_far_ahead = (self.source.1, self.action) == (Kind::Found, Action::HeldBack);
        self.page == page
            && now.since(self.began) < if is_far_ahead { LONGEST_LEAD } else { RECENT }
    }
}

fn raise(rate: &mut f32) {
    *rate = (*rate + 1.0 / AVERAGED).min(1.0);
}
