//! Whether more machines would help, and what to do about a run, the most important first.

use tessellate_figures::{Doing, Totals};

use crate::estimate::{Machines, estimate};
use crate::outlook::Outlook;
use crate::run::{BUSY, Children, EventKind, Run};
use crate::words::{bytes, percent, ratio, time};

/// A wait that takes less of the busy threads' time is not worth a word.
const NOTABLE: f64 = 0.1;
/// A smaller speed-up is not worth the machines.
const GAIN: f64 = 1.5;

pub struct Verdict {
    pub answer: &'static str,
    pub reason: String,
    /// `None` if the run cannot tell.
    pub is_gain: Option<bool>,
}

/// A job that is still running is judged by what it has done lately, if its start holds the estimate down.
pub fn verdict(run: &Run, machines: Machines) -> Verdict {
    let speed_up = |run: &Run| estimate(run, machines).map(|it| it.speed_up());
    let Some(latest) = run.latest_part().filter(|it| speed_up(it) > speed_up(run)) else {
        return judge(run, machines);
    };
    let lately = judge(&latest, machines);
    let reason = format!("This is by the last quarter of its time so far. {}", lately.reason);
    Verdict { reason, ..lately }
}

fn judge(run: &Run, machines: Machines) -> Verdict {
    let Some(most) = estimate(run, machines) else {
        let reason = match run.children.outweigh(run.cpu_s) {
            Some(why) => format!("That is because {why}"),
            None if run.timeline.is_empty() => "It was too short to be sampled.".into(),
            None => "One node shows nothing about sharing. Try again with --nodes 4.".into(),
        };
        return Verdict {
            answer: "This run says nothing about more machines.",
            reason,
            is_gain: None,
        };
    };
    if most.speed_up() < GAIN && run.is_from_busy_host() {
        let answer = "Expect little or no gain on so busy a host, which says nothing of others.";
        let reason = "Try again where the nodes have their cores to themselves.".into();
        return Verdict { answer, reason, is_gain: None };
    }
    if most.speed_up() < GAIN {
        let reason = format!(
            "The main limit is {}. Unless the job needs their memory, use one large machine.",
            most.limit()
        );
        let answer = "Expect little or no gain from more machines.";
        return Verdict { answer, reason, is_gain: Some(false) };
    }
    let mut options = machines.and_fewer().filter_map(|it| Some((it.count, estimate(run, it)?)));
    let (count, enough) =
        options.find(|it| it.1.speed_up() >= 0.9 * most.speed_up()).expect("the last is the most");
    let reason = format!(
        "On {count} of them it should run about {:.1} times as fast as on one. Beyond that, the main \
         limit is {}. {}",
        enough.speed_up(),
        most.limit(),
        match run.native_s {
            Some(_) => "Confirm it with a short run on real machines.",
            None => {
                "That may be too hopeful: time the program without Tessellate on as many cores as one \
                 node had, and give that time to `tessellate report --native`."
            }
        }
    );
    Verdict { answer: "More machines should help.", reason, is_gain: Some(true) }
}

pub fn advice(run: &Run, machines: Machines) -> Vec<String> {
    if run.timeline.is_empty() || run.children.outweigh(run.cpu_s).is_some() {
        return Vec::new();
    }
    let rules = [
        unsaved,
        trust,
        turnover,
        serial_walk,
        parallelism,
        fights,
        fetches,
        locks,
        calls,
        checkpoints,
    ];
    let first = Outlook::of(run, machines).sentences(machines).chain(lately(run, machines));
    first.chain(rules.iter().filter_map(|rule| rule(run))).chain(threads(run, machines)).collect()
}

/// A serial start weighs far more in the part of a job that has run than it will in the whole.
fn lately(run: &Run, machines: Machines) -> Option<String> {
    let latest = estimate(&run.latest_part()?, machines)?;
    Some(format!(
        "The job has not finished, so the table may yet change. By the last quarter \
         of its time alone the speed-up is {:.1}, and the main limit is {}.",
        latest.speed_up(),
        latest.limit()
    ))
}

fn threads(run: &Run, machines: Machines) -> Option<String> {
    let mean = |slice: &Totals| {
        ratio(slice.seconds(&BUSY) * run.nodes.len() as f64, slice.watched_micros as f64 / 1e6)
    };
    let most = run.timeline.iter().map(mean).fold(0.0, f64::max);
    let filled = (most / f64::from(machines.cores)).round();
    (filled < machines.count.into() && estimate(run, machines)?.speed_up() >= GAIN).then(|| {
        format!(
            "At most {most:.0} threads had work, which is enough for {filled} machines. To learn \
             about more, make the trial with as many threads as they would have cores."
        )
    })
}

/// A trial is over before its first checkpoint is due, so it goes by how long children ran.
fn unsaved(run: &Run) -> Option<String> {
    let Children { latest, running_s, .. } = &run.children;
    (*running_s > f64::max(2.0, 0.5 * run.wall_s)).then(|| {
        format!(
            "For {} of the run a child was running ({}). No checkpoint is taken meanwhile, unless it \
             only writes to the program, so a lost node would halt the job. If you can, have the \
             program write a plain file, or put that command in your own pipeline.",
            percent(running_s.min(run.wall_s), run.wall_s),
            latest.join(", ")
        )
    })
}

fn trust(run: &Run) -> Option<String> {
    if run.wall_s < 5.0 {
        return Some("This run was too short to judge by. Aim for a minute or more.".into());
    }
    run.is_from_busy_host().then(|| {
        format!(
            "Threads got only {} of the cores that they seemed to have, so the host was busy or \
             nodes shared cores. Waits look longer here than they would be.",
            percent(run.share_of_host(), 1.0)
        )
    })
}

/// Threads mostly wait, and many of their misses are for pages that their nodes had no room to keep.
fn turnover(run: &Run) -> Option<String> {
    let is_turning = |slice: &&Totals| {
        slice.seconds(&[Doing::Page]) > 0.5 * slice.seconds(&BUSY)
            && 3 * slice.refetches > slice.remote_faults
    };
    let slices = Vec::from_iter(run.timeline.iter().filter(is_turning).copied());
    let (seconds, sum) = (slices.len() as f64 * run.slice_s, slices.into_iter().sum::<Totals>());
    let working = sum.seconds(&[Doing::Computing, Doing::Page]);
    let memory = run.nodes.iter().map(|node| node.memory_bytes).min()?;
    (seconds >= f64::max(1.0, NOTABLE * run.wall_s)).then(|| {
        format!(
            "For {} what the threads shared did not fit a node of {}, so pages were evicted and fetched \
             again. Larger nodes would cure that, and none need be over {}. Otherwise about {:.0} \
             threads for each core would hide the waits, as far as the network allows.",
            time(seconds),
            bytes(memory as f64),
            bytes(run.peak_guest_bytes() as f64),
            ratio(working, sum.seconds(&[Doing::Computing])).max(2.0).ceil()
        )
    })
}

/// A thread that is alone at work mostly waits, and each miss brings it no more than it needs at once.
fn serial_walk(run: &Run) -> Option<String> {
    let is_walk = |slice: &&Totals| {
        let (busy, waiting) = (slice.seconds(&BUSY), slice.seconds(&[Doing::Page]));
        // A full node sends a page away for each that it gets.
        busy < 2.0 * run.slice_s
            && waiting > 0.5 * busy.max(run.slice_s)
            && slice.pages_sent <= 3 * slice.remote_faults
    };
    let seconds = run.timeline.iter().filter(is_walk).count() as f64 * run.slice_s;
    (seconds >= f64::max(1.0, NOTABLE * run.wall_s)).then(|| {
        format!(
            "For {} the program was in a serial walk: one thread went from place to place in other \
             nodes' memory, and waited a round trip for each. More machines cannot shorten that. It \
             needs one machine that holds the data, or a program that walks in many threads.",
            time(seconds)
        )
    })
}

fn parallelism(run: &Run) -> Option<String> {
    let busy = run.timeline.iter().map(|slice| slice.seconds(&BUSY) / run.slice_s);
    let narrow = busy.filter(|&threads| threads < f64::from(run.cores()) / 2.0).count() as f64;
    let slices = run.timeline.len() as f64;
    if narrow > 0.3 * slices {
        return Some(format!(
            "For {} of the run, the program had work for fewer than half of the {} cores. If it \
             has an option for threads, raise it; a serial phase gains nothing from more machines.",
            percent(narrow, slices),
            run.cores()
        ));
    }
    let was_spread = run.is_always_spread || run.count(EventKind::Spread) > 0;
    (!was_spread && run.nodes.len() > 1).then(|| {
        "The threads were never spread. To see what would happen, add --placement spread.".into()
    })
}

/// The share of `doing` in the time of threads that had work. While they queue for cores, it is small.
fn notable(run: &Run, doing: Doing) -> Option<String> {
    let totals = run.totals();
    let (part, whole) = (totals.seconds(&[doing]), totals.seconds(&BUSY));
    (ratio(part, whole) >= NOTABLE).then(|| percent(part, whole))
}

fn fights(run: &Run) -> Option<String> {
    let share = notable(run, Doing::FoughtPage)?;
    Some(format!(
        "For {share} of the working time, threads waited for memory that several nodes keep \
         writing. A faster network will not cure that. The program's authors could, and the report's \
         details tell them where."
    ))
}

fn fetches(run: &Run) -> Option<String> {
    let share = notable(run, Doing::Page)?;
    Some(format!(
        "For {share} of the working time, threads waited for memory to come from another node; {} \
         crossed the network. Two to four threads for each core hide such waits, and a shorter \
         round trip shortens them.",
        bytes(run.traffic.total() as f64)
    ))
}

fn locks(run: &Run) -> Option<String> {
    let share = notable(run, Doing::Lock)?;
    Some(format!(
        "For {share} of the working time, threads waited for locks. If the program has a batch or \
         chunk size, a larger one usually takes its locks less often."
    ))
}

fn calls(run: &Run) -> Option<String> {
    let is_calling = |slice: &&Totals| slice.seconds(&[Doing::Call]) > slice.seconds(&BUSY);
    let seconds = run.timeline.iter().filter(is_calling).count() as f64 * run.slice_s;
    (seconds > 0.25 * run.wall_s).then(|| {
        format!(
            "For {} the program mostly waited for files, pipes or other programs. Most of that \
             happens on the launching machine, so give that one fast storage.",
            time(seconds)
        )
    })
}

fn checkpoints(run: &Run) -> Option<String> {
    let totals = run.totals();
    let (stopped, all) = (totals.seconds(&[Doing::Checkpoint]), totals.seconds(&Doing::ALL));
    (ratio(stopped, all) > 0.05 && run.count(EventKind::Checkpoint) > 0).then(|| {
        let share = percent(stopped, all);
        format!(
            "Checkpoints stopped the threads for {share} of the time. Raise --checkpoint-every."
        )
    })
}
