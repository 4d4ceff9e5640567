use super::Standing::*;
use super::*;

const S: Duration = Duration::from_secs(1);
const TERMS: Terms = Terms {
    warm_up: S.saturating_mul(2),
    term: S.saturating_mul(2),
    averaged: Duration::MAX,
    worthwhile: 1.2,
    backoff: Backoff::THRIFTY,
};

fn cores(useful: f64) -> Progress {
    Progress { useful, ..Progress::default() }
}

/// After each second, against a baseline of 4.
fn standings<const N: usize>(terms: Terms, speeds: [f64; N]) -> [Standing; N] {
    let (mut trial, setting) = (Trial::default(), Setting::default());
    trial.begin(terms, cores(4.0), setting);
    speeds.map(|it| trial.judge(cores(it), S, setting, JobTime(0)))
}

#[test]
fn a_warm_up_is_not_judged_and_a_small_gain_loses() {
    assert_eq!(standings(TERMS, [0.0, 0.0, 5.0, 5.0]), [Open, Open, Ahead, Ahead]);
    assert_eq!(standings(TERMS, [9.0, 9.0, 4.5, 4.5, 9.0]), [Open, Open, Open, Lost, Void]);
}

#[test]
fn a_lead_lasts_as_long_as_the_average_keeps_it() {
    let speeds = [0.0, 0.0, 8.0, 4.0, 1.0];
    assert_eq!(standings(TERMS, speeds)[2..], [Ahead, Ahead, Lost]);
    assert_eq!(standings(Terms { averaged: S, ..TERMS }, speeds)[2..], [Ahead, Lost, Void]);
}

#[test]
fn anothers_change_is_neither_credited_nor_blamed() {
    for speed in [0.0, 9.0] {
        let (mut trial, mut setting) = (Trial::default(), Setting::default());
        trial.begin(TERMS, cores(4.0), setting);
        assert!(!trial.may_begin(JobTime(0)));
        setting.change();
        assert_eq!(trial.judge(cores(speed), 9 * S, setting, JobTime(0)), Void);
        assert!(trial.may_begin(JobTime(0)));
    }
}

#[test]
fn lost_trials_take_under_three_percent_however_dear_each_is() {
    for (speed, way) in [(0.0, 0), (3.0, 1), (4.0, 110), (0.0, 3000)] {
        let (mut trial, setting) = (Trial::default(), Setting::default());
        let (mut now, mut lost) = (JobTime(0), 0.0);
        for _ in 0..10 {
            assert!(trial.may_begin(now));
            trial.begin(TERMS, cores(4.0), setting);
            trial.charge(2 * way * S);
            now = now + (2 * way + 4) * S;
            assert_eq!(trial.judge(cores(speed), 4 * S, setting, now), Lost);
            lost += f64::from(2 * way) + 4.0 - speed;
            now = trial.rest().until();
        }
        let share = lost / now.since(JobTime(0)).as_secs_f64();
        assert!((0.02..0.03).contains(&share), "{share}");
    }
}
