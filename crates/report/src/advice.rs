//! What to do about a run, the most important first.

use tessellate_figures::Doing;

use crate::estimate::{Machines, estimate};
use crate::run::{BUSY, EventKind, Run};
use crate::words::{bytes, percent, ratio, time};

/// A wait that takes less of the busy threads' time is not worth a word.
const NOTABLE: f64 = 0.1;

pub fn advice(run: &Run, machines: Machines) -> Vec<String> {
    if let Some(why) = run.children.outweigh(run.cpu_s) {
        return vec![format!("This run says nothing about more machines, since {why}")];
    }
    if run.timeline.is_empty() {
        return vec!["Nothing was sampled: the run was too short.".into()];
    }
    let rules = [trust, parallelism, fights, fetches, locks, calls, checkpoints];
    verdict(run, machines).into_iter().chain(rules.iter().filter_map(|rule| rule(run))).collect()
}

fn verdict(run: &Run, machines: Machines) -> Option<String> {
    let Some(most) = estimate(run, machines) else {
        return Some("One node shows nothing about sharing. Try again with --nodes 4.".into());
    };
    if most.speed_up() < 1.5 {
        return Some(format!(
            "Expect little or no gain from more machines (the limit: {}). Unless the job needs \
             their memory, use one large machine.",
            most.limit()
        ));
    }
    let options = machines.and_fewer().filter_map(|it| Some((it.count, estimate(run, it)?)));
    let (count, enough) =
        options.into_iter().find(|it| it.1.speed_up() >= 0.8 * most.speed_up())?;
    Some(format!(
        "More machines should help: about {:.1} times as fast on {count} of them (the limit: {}). \
         Confirm it with a short run on real machines.",
        enough.speed_up(),
        enough.limit()
    ))
}

fn trust(run: &Run) -> Option<String> {
    if run.wall_s < 5.0 {
        return Some("This run was too short to judge by. Aim for a minute or more.".into());
    }
    (run.share_of_host() < 0.6).then(|| {
        format!(
            "Threads got only {} of the cores that they seemed to have, so the host was busy or \
             nodes shared cores. Waits look longer here than they would be.",
            percent(run.share_of_host(), 1.0)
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
    let worst = run.pages.iter().max_by(|a, b| a.fought_s.total_cmp(&b.fought_s))?;
    Some(format!(
        "Nodes fought over pages for {share} of the working time, above all over {}, at {}. A \
         faster network will not cure that. The program's authors could, by keeping what each \
         thread writes in a 4 KiB page of its own.",
        worst.data,
        worst.site()
    ))
}

fn fetches(run: &Run) -> Option<String> {
    let share = notable(run, Doing::Page)?;
    Some(format!(
        "Threads waited for pages for {share} of the working time, mostly in {}; {} crossed the \
         network. Two to four threads for each core hide such waits, and a shorter round trip \
         shortens them.",
        run.mappings.first()?.data.mapping,
        bytes(run.traffic.total() as f64)
    ))
}

fn locks(run: &Run) -> Option<String> {
    let (share, worst) = (notable(run, Doing::Lock)?, run.locks.first()?);
    Some(format!(
        "Threads waited for locks for {share} of the working time, above all for {}, at {}. If \
         the program has a batch or chunk size, a larger one usually takes that lock less often.",
        worst.data,
        worst.site()
    ))
}

fn calls(run: &Run) -> Option<String> {
    let is_calling =
        |slice: &&tessellate_figures::Totals| slice.seconds(&[Doing::Call]) > slice.seconds(&BUSY);
    let seconds = run.timeline.iter().filter(is_calling).count() as f64 * run.slice_s;
    (seconds > 0.25 * run.wall_s).then(|| {
        format!(
            "For {} the program mostly waited for files, pipes or other programs. All of that \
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
