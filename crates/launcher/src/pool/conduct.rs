//! How long a node that has failed *rests* before it is taken back.

use std::time::{Duration, Instant};

use tessellate_policy::pace::ONE_INCIDENT;

/// Each failure makes it four times as long.
const FIRST_REST: Duration = Duration::from_secs(15);
/// After a node was first found slow. It outlasts the trial of the job without that node.
const TRIAL_REST: Duration = Duration::from_secs(100);
const LONGEST_REST: Duration = Duration::from_secs(4 * 3600);
/// One failure is forgotten for each such time after a rest.
const FORGETTING: Duration = Duration::from_secs(3600);
/// With fewer failures than this, a resting node is still used if the job must go back anyway.
const HABITUAL: u32 = 3;

#[derive(Clone, Copy)]
pub struct Conduct {
    failures: u32,
    last: Instant,
    is_on_trial: bool,
}

impl Conduct {
    pub fn after_failure(before: Option<Conduct>, now: Instant) -> Conduct {
        let Some(before) = before else {
            return Conduct { failures: 1, last: now, is_on_trial: false };
        };
        let since = now - before.last;
        if since < ONE_INCIDENT {
            return before;
        }
        let forgotten = since.saturating_sub(before.rest()).div_duration_f32(FORGETTING) as u32;
        Conduct {
            failures: before.failures.saturating_sub(forgotten) + 1,
            last: now,
            is_on_trial: false,
        }
    }

    /// Nothing shows whether it has recovered but to try it, so a second time it rests for minutes.
    pub fn after_slowness(before: Option<Conduct>, now: Instant) -> Conduct {
        let failures = Conduct::after_failure(before, now).failures;
        Conduct { failures: failures.max(HABITUAL), last: now, is_on_trial: failures < HABITUAL }
    }

    pub fn rest(self) -> Duration {
        match self.is_on_trial {
            true => TRIAL_REST,
            false => LONGEST_REST.min(FIRST_REST * 4_u32.saturating_pow(self.failures - 1)),
        }
    }

    pub fn is_resting(self) -> bool {
        self.last.elapsed() < self.rest()
    }

    /// Whether it is used only as a last resort.
    pub fn is_barred(self) -> bool {
        self.failures >= HABITUAL && self.is_resting()
    }
}

#[test]
fn a_rest_grows_with_each_incident_and_shrinks_with_good_hours() {
    let (start, mut conduct) = (Instant::now(), None);
    let rests = [0, 5, 60, 200, 500, 9000, 99_000].map(|second| {
        let now = start + Duration::from_secs(second);
        conduct.insert(Conduct::after_failure(conduct, now)).rest().as_secs()
    });
    assert_eq!(rests, [15, 15, 60, 240, 960, 240, 15]);
}

#[test]
fn one_slow_spell_costs_a_node_under_two_minutes() {
    let now = Instant::now();
    let first = Conduct::after_slowness(None, now);
    assert!(first.is_barred());
    let second = Conduct::after_slowness(Some(first), now + Duration::from_secs(300));
    assert_eq!([first, second].map(|it| it.rest().as_secs()), [100, 960]);
}
