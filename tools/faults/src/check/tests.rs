//! The checker passes a sound history, and catches each way of spoiling it.

use super::Promise::{self, *};
use crate::fault::Fault;
use crate::history::{ASKS_FOR_RESET, Entry, Event, FNV_START, Remains, fnv};

/// The ledger's lines for these texts.
fn lines(texts: &[&str]) -> Vec<String> {
    let mut hash = FNV_START;
    let line = |(number, text)| {
        let body = format!("{number} {text}");
        hash = fnv(hash, body.as_bytes());
        format!("{body} {hash:016x}\n")
    };
    texts.iter().enumerate().map(line).collect()
}

fn said(line: &str) -> Event {
    let words: Vec<_> = line.split_whitespace().collect();
    Event::Stderr { launcher: 0, line: format!("ledger at {} {}", words[0], words.last().unwrap()) }
}

fn running(epoch: u64) -> Event {
    Event::Status { state: "running".into(), epoch, members: Vec::new() }
}

fn struck(fault: Fault) -> Event {
    Event::Struck { fault, target: "a".into(), is_second: false }
}

/// Round 0 is confirmed, a node is killed, and round 1 is run again. Times are whole seconds.
fn sound_history() -> Vec<Entry> {
    let lost = lines(&["round a", "round b"]);
    let kept = lines(&["round a", "round c", "directory d", "file d/f 12", "end"]);
    let journal = kept.concat();
    let hash = Some(format!("{:016x}", fnv(FNV_START, journal.as_bytes())));
    let tree = [("d", None), ("d/f", Some("12".into())), ("journal", hash)];
    let tree = tree.map(|(path, hash)| (path.into(), hash)).into();
    let events = [
        Event::Began { native: None },
        running(0),
        said(&lost[0]),
        Event::Confirmed { asked_at: 2.5, epoch: Some(0) },
        Event::Piped { launcher: 0, text: kept[0].clone() },
        said(&lost[1]),
        struck(Fault::KillNode),
        running(1),
        said(&kept[1]),
        Event::Piped { launcher: 0, text: kept[1..].concat() },
        Event::Exited { launcher: 0, status: Some(0) },
        Event::Ran { epoch: 0, node: "a".into(), by: 1.0, after: 6.0 },
        Event::Ran { epoch: 1, node: "b".into(), by: 7.0, after: 9.0 },
        Event::Stored { store_bytes: 1 << 30, guest_bytes: 1 << 30, exposed: Vec::new() },
        Event::Strays { pids: Vec::new() },
        Event::Ended { remains: Remains { tree, journal, stdout: None } },
    ];
    events.into_iter().zip(0..).map(|(event, at)| Entry { at: at.into(), event }).collect()
}

fn broken_by(spoil: impl FnOnce(&mut [Entry])) -> Vec<Promise> {
    let mut history = sound_history();
    spoil(&mut history);
    let mut broken: Vec<_> = super::check(&history).broken.iter().map(|it| it.0).collect();
    broken.dedup();
    broken
}

fn remains(history: &mut [Entry]) -> &mut Remains {
    let Event::Ended { remains } = &mut history[15].event else { unreachable!() };
    remains
}

#[test]
fn a_sound_history_passes_on_evidence() {
    let report = super::check(&sound_history());
    assert!(report.passed(), "{report}");
    assert_eq!((report.checkpoints_traced, report.handovers_watched), (1, 1));
    assert_eq!(report.blows[0].stall_s, Some(2.0));
}

#[test]
fn each_false_event_breaks_its_promise() {
    let piped = |texts| Event::Piped { launcher: 0, text: lines(texts).concat() };
    let stored = |store_bytes, exposed| Event::Stored { store_bytes, guest_bytes: 1, exposed };
    let cases = [
        (4, piped(&[]), OutputOnce),
        (4, piped(&["round a", "round b"]), OutputOnce),
        (4, piped(&["round a", "round c"]), OutputOnce),
        (7, Event::Stderr { launcher: 0, line: "ledger broken: x".into() }, RightAnswer),
        (7, Event::Confirmed { asked_at: 5.5, epoch: Some(0) }, ConfirmedIsKept),
        (7, Event::GaveUp { waiting_for: "x".into() }, NoHang),
        (6, struck(Fault::ShortPause), SlightFaultsOnlyStall),
        (10, Event::Exited { launcher: 0, status: Some(125) }, Finishes),
        (7, Event::Exited { launcher: 1, status: None }, Finishes),
        (7, Event::Stderr { launcher: 0, line: "tessellate: internal error".into() }, NoPanic),
        (11, Event::Ran { epoch: 0, node: "a".into(), by: 1.0, after: 7.1 }, OldThreadsStopFirst),
        (13, stored(1 << 30, Vec::new()), DiskUseIsBounded),
        (13, stored(0, vec!["x".into()]), StoresArePrivate),
        (14, Event::Strays { pids: vec![1] }, NoStrays),
        (0, Event::Began { native: Some(Remains::default()) }, RightAnswer),
    ];
    for (index, event, promise) in cases {
        assert_eq!(broken_by(|it| it[index].event = event.clone()), [promise], "{event:?}");
    }
}

#[test]
fn a_file_too_many_too_few_or_changed_is_a_wrong_answer() {
    assert_eq!(broken_by(|it| _ = remains(it).tree.insert("e".into(), None)), [RightAnswer]);
    assert_eq!(broken_by(|it| _ = remains(it).tree.remove("d/f")), [RightAnswer]);
    let changed = Some("13".into());
    assert_eq!(broken_by(|it| _ = remains(it).tree.insert("d/f".into(), changed)), [RightAnswer]);
}

#[test]
fn a_silent_cut_off_may_take_longer_than_a_kill() {
    let after = |fault, delay| {
        broken_by(|history| {
            history[6].event = struck(fault);
            history[8..].iter_mut().for_each(|entry| entry.at += delay);
        })
    };
    assert_eq!(after(Fault::KillNode, 9.0), [RunsAgainSoon]);
    assert_eq!(after(Fault::Isolate, 9.0), []);
    assert_eq!(after(Fault::Isolate, 19.0), [RunsAgainSoon]);
}

#[test]
fn a_later_epoch_may_not_confirm_what_it_has_undone() {
    let confirmed =
        |asked_at| broken_by(|it| it[13].event = Event::Confirmed { asked_at, epoch: Some(1) });
    assert_eq!(confirmed(5.5), [ConfirmedIsKept]);
    assert_eq!(confirmed(7.5), []);
}

/// Whether a stall is too long, if lines are written just before these events and at `end`.
fn is_late(events: &[(f64, Event)], end: f64) -> bool {
    let all = [&[(0.0, line(0))], events, &[(end, line(1))]].concat();
    let history: Vec<_> = all.into_iter().map(|(at, event)| Entry { at, event }).collect();
    super::check(&history).broken.iter().any(|it| it.0 == RunsAgainSoon)
}

#[test]
fn every_stall_has_a_limit_which_stops_only_for_the_operator() {
    use Fault::*;
    let second = |fault| Event::Struck { fault, target: "b".into(), is_second: true };
    let launched = |option: &str| Event::Launched { launcher: 1, arguments: vec![option.into()] };
    let halt = [
        (1.0, struck(KillWorker)),
        (2.0, Event::Stderr { launcher: 0, line: ASKS_FOR_RESET.into() }),
        (2.0, Event::Exited { launcher: 0, status: Some(125) }),
        (50.0, launched(ASKS_FOR_RESET)),
    ];
    let healed = (50.0, Event::Healed { fault: KillNode });
    let cases: [(&[_], f64); 7] = [
        (&[(1.0, struck(KillLauncher))], 11.0),
        (&[(0.5, launched("--standby")), (1.0, struck(KillLauncher))], 31.0),
        (&[(1.0, struck(KillNode)), (2.0, second(KillWorker))], 12.0),
        (&[(1.0, struck(Isolate)), (2.0, second(KillWorker))], 22.0),
        (&[(1.0, struck(KillNode)), (2.0, second(KillNode)), healed.clone()], 60.0),
        (&[(1.0, struck(Blackout)), healed], 70.0),
        (&halt, 60.0),
    ];
    for (events, due) in cases {
        assert!(!is_late(events, due - 0.5) && is_late(events, due + 0.5), "{events:?}");
    }
}

/// Whether a slight fault is blamed for a rollback, in a history of these events, a second apart.
fn blames(events: &[Event]) -> bool {
    let entry = |(event, at): (&Event, i32)| Entry { at: at.into(), event: event.clone() };
    let history: Vec<_> = events.iter().zip(0..).map(entry).collect();
    super::check(&history).broken.iter().any(|it| it.0 == SlightFaultsOnlyStall)
}

fn line(number: usize) -> Event {
    said(&format!("{number} chain"))
}

/// Lines 0 to 2 are written, `fault` is struck, epoch 2 runs, and then comes the rest.
fn blames_after(fault: Fault, rest: &[Event]) -> bool {
    blames(&[&[running(0), line(0), line(1), line(2), struck(fault), running(2)], rest].concat())
}

#[test]
fn a_pause_is_not_blamed_for_the_late_first_line_after_a_kill() {
    let pause = || struck(Fault::ShortPauseLauncher);
    assert!(!blames_after(Fault::KillLauncher, &[pause(), line(0), line(1)]));
    assert!(!blames_after(Fault::KillLauncher, &[pause(), pause(), line(0)]));
}

#[test]
fn an_earlier_fault_excuses_nothing_more() {
    let pause = || struck(Fault::ShortPauseLauncher);
    for rest in [
        [pause(), running(3), line(0)],
        [pause(), line(0), running(3)],
        [pause(), line(0), line(0)],
        [line(0), pause(), line(0)],
        [line(3), pause(), line(3)],
        [struck(Fault::Drain), running(3), line(0)],
    ] {
        assert!(blames_after(Fault::KillLauncher, &rest), "{rest:?}");
    }
    assert!(blames_after(Fault::Drain, &[pause(), line(0)]));
    assert!(blames(&[running(0), line(0), struck(Fault::SlowDisk), pause(), line(0)]));
}

#[test]
fn a_new_epoch_is_a_rollback_though_no_line_repeats_unless_it_was_asked_for() {
    let joined = Event::Status { state: "running".into(), epoch: 1, members: vec!["a".into()] };
    assert!(blames(&[running(0), struck(Fault::ShortPause), running(1)]));
    assert!(!blames(&[running(0), struck(Fault::Drain), running(1)]));
    assert!(!blames(&[running(0), struck(Fault::ShortPause), joined]));
}

#[test]
fn only_the_option_excuses_an_old_receipt_and_only_on_a_new_connection() {
    let breaks = |option: &str, event: Event| {
        let launched = Event::Launched { launcher: 0, arguments: vec![option.into()] };
        let history = [launched, event].map(|event| Entry { at: 0.0, event });
        super::check(&history).broken.iter().any(|it| it.0 == TrafficStands)
    };
    let old = |is_new_connection| Event::Notarized { is_last_receipt: false, is_new_connection };
    let reset = || Event::Stderr { launcher: 0, line: "ledger reset".into() };
    assert!(breaks("run", old(true)) && breaks("run", reset()));
    assert!(breaks(ASKS_FOR_RESET, old(false)));
    assert!(!breaks(ASKS_FOR_RESET, old(true)) && !breaks(ASKS_FOR_RESET, reset()));
}
