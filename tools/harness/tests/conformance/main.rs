//! Linux is the specification: each program in `tests/guests` runs natively and under Tessellate,
//! and the two must agree. Tests are named `MODE::GUEST[::CASE][::LINKAGE]`.

mod cluster;
mod guest;
mod recovery;

use std::time::Duration;

use anyhow::{Result, ensure};
use libtest_mimic::{Arguments, Trial};
use tessellate_harness::{Mode, Outcome, Status, handover};

use guest::Guest;

/// One test is up to four nodes with several busy threads.
const CORES_PER_TEST: usize = 4;
/// They look at their own registers, stacks or code. `TESSELLATE_TRANSLATE=checked` does this to all.
const MIGHT_NOTICE_TRANSLATION: [&str; 9] = [
    "cancel",
    "discard_code",
    "dlopen",
    "exceptions",
    "frequent_calls",
    "jit",
    "registers",
    "signal_",
    "straddle",
];

/// Spread, with a shortcut forced that these small programs would seldom earn.
const FORCED: [&str; 2] = ["--visits", "--lines"];
/// Their threads fight for words, which is what those shortcuts are for.
const CONTENDERS: [&str; 13] = [
    "barrier",
    "condvar",
    "futex",
    "mprotect",
    "mutex",
    "once",
    "openmp",
    "robust_mutex",
    "rwlock",
    "semaphore",
    "spinlock",
    "standard_library",
    "straddle",
];

type Check = fn(&Guest) -> Result<()>;
const HANDOVERS: [(&str, Check); 3] = [
    ("resumed", |it| compare(it, &handover::resumed(it.run()?, None)?, &on_linux(it)?)),
    ("cut", survives_a_stop),
    ("adopted", |it| compare(it, &handover::adopted(it.run()?)?, &on_linux(it)?)),
];
/// Most guests end sooner.
const LATEST_CUT_MS: u64 = 100;

fn main() -> Result<()> {
    let mut trials = cluster::trials();
    for guest in Guest::all()? {
        let (alone, is_skipped) = (guest.clone(), !guest.can_be_built());
        let mut add = |trial: Trial| trials.push(trial.with_ignored_flag(is_skipped));
        add(trial(format!("native::{}", guest.name), move || on_linux(&alone).map(drop)));
        for mode in Mode::ALL {
            let guest = guest.clone();
            let name = format!("{}::{}", mode.name(), guest.name);
            add(trial(name, move || agrees_with_linux(&guest, mode)));
        }
        let contends = CONTENDERS.iter().any(|name| guest.name.starts_with(name));
        for option in FORCED.into_iter().filter(|_| contends) {
            let guest = guest.clone();
            add(trial(format!("{}::{}", option.trim_start_matches('-'), guest.name), move || {
                compare(
                    &guest,
                    &guest.run()?.under_tessellate(forcing(option)).finish()?,
                    &on_linux(&guest)?,
                )
            }));
        }
        if MIGHT_NOTICE_TRANSLATION.iter().any(|name| guest.name.starts_with(name)) {
            let guest = guest.clone();
            add(trial(format!("translated::{}", guest.name), move || {
                agrees_when_translated(&guest)
            }));
        }
        for (name, check) in HANDOVERS {
            let guest = guest.clone();
            add(trial(format!("{name}::{}", guest.name), move || check(&guest)));
        }
        add(trial(format!("recovery::{}", guest.name), move || survives(&guest)));
    }

    let mut arguments = Arguments::from_args();
    let cores = std::thread::available_parallelism()?.get();
    arguments.test_threads.get_or_insert(cores.div_ceil(CORES_PER_TEST));
    libtest_mimic::run(&arguments, trials).exit()
}

fn trial(name: String, check: impl FnOnce() -> Result<()> + Send + 'static) -> Trial {
    Trial::test(name, || check().map_err(|error| format!("{error:#}").into()))
}

/// A guest that fails on Linux specifies nothing, even if it fails alike under Tessellate.
fn on_linux(guest: &Guest) -> Result<Outcome> {
    let native = guest.run()?.finish()?;
    ensure!(native.status == Status::Exited(guest.status), "the guest is wrong on Linux: {native}");
    Ok(native)
}

fn agrees_with_linux(guest: &Guest, mode: Mode) -> Result<()> {
    let native = on_linux(guest)?;
    let actual = guest.run()?.under_tessellate(mode.options(&guest.memory)).finish()?;
    compare(guest, &actual, &native)
}

fn forcing(option: &str) -> Vec<&str> {
    [Mode::Spread.options(""), vec![option, "random"]].concat()
}

fn agrees_when_translated(guest: &Guest) -> Result<()> {
    let options = [Mode::Churn.options(&guest.memory), vec!["--split-at-random"]].concat();
    let run = guest.run()?.env("TESSELLATE_TRANSLATE", "checked").under_tessellate(options);
    compare(guest, &run.finish()?, &on_linux(guest)?)
}

fn survives(guest: &Guest) -> Result<()> {
    agrees_or_halts(guest, recovery::under_fire(guest.run()?, None)?)
}

fn survives_a_stop(guest: &Guest) -> Result<()> {
    let head_start = Duration::from_millis(rand::random_range(0..LATEST_CUT_MS));
    agrees_or_halts(guest, handover::resumed(guest.run()?, Some(head_start))?)
}

/// Going back past the start of a child process, or past traffic on a socket, halts the job. Nothing else may.
fn agrees_or_halts(guest: &Guest, actual: Outcome) -> Result<()> {
    const HALTED: Status = Status::Exited(125);
    let native = on_linux(guest)?;
    if (guest.starts_children || guest.uses_network) && actual.status == HALTED {
        let reason = actual.stderr.lines().last().unwrap_or_default();
        let option = if guest.uses_network { "--reset-connections" } else { "--rerun-children" };
        ensure!(reason.contains(option), "halted for another reason: {actual}");
        ensure!(native.stdout.starts_with(&actual.stdout), "{actual}contradicts {native}");
        return Ok(());
    }
    compare(guest, &actual, &native)
}

fn compare(guest: &Guest, actual: &Outcome, native: &Outcome) -> Result<()> {
    ensure!(
        actual.status == native.status && actual.stdout == native.stdout,
        "{actual}differs from {native}"
    );
    for name in &guest.outputs {
        let file = |outcome: &Outcome| std::fs::read(outcome.directory().join(name));
        ensure!(file(actual)? == file(native)?, "the file {name} differs after {actual}");
    }
    Ok(())
}
