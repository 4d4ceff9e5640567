//! How many machines to ask for, and for how long, from the trials of a pipeline's steps.

use tessellate_types::columns;

use crate::estimate::{Machines, estimate};
use crate::run::Run;
use crate::summary::{describe, wrap};
use crate::words::{bytes, counted, ratio, time};

/// Of a machine's memory, as a node takes by default.
const USABLE: f64 = 0.85;
/// More machines are not worth it if they take no more than this off the time.
const NOTABLE: f64 = 0.1;
/// As for a verdict.
const GAIN: f64 = 1.5;
/// An estimate can be twice what one gets.
const SLACK: f64 = 2.0;

pub struct Pipeline {
    pub steps: Vec<Run>,
    /// The real input over the trials'. Time and memory are taken to grow by as much.
    pub scale: f64,
    /// Of the real job's steps that are not spread.
    pub other_steps_s: f64,
    pub bytes_per_machine: Option<u64>,
}

struct Row {
    machines: u32,
    seconds: f64,
    fits: bool,
    /// A step was best kept on one machine, which the real one would not fit.
    is_hopeful: bool,
}

impl Pipeline {
    /// It counts copies, so it is rather too much than too little.
    fn bytes_of(&self, step: &Run) -> f64 {
        self.scale * step.peak_guest_bytes() as f64
    }

    fn row(&self, machines: Machines) -> Row {
        let each = self.bytes_per_machine.map_or(f64::INFINITY, |it| USABLE * it as f64);
        let mut row = Row {
            machines: machines.count,
            seconds: self.other_steps_s,
            fits: true,
            is_hopeful: false,
        };
        for step in &self.steps {
            let estimate = estimate(step, machines);
            let spread_s =
                estimate.map(|it| if machines.count == 1 { it.native_s } else { it.spread_s });
            row.seconds += self.scale * spread_s.unwrap_or(step.wall_s);
            row.fits &= self.bytes_of(step) <= each * f64::from(machines.count);
            row.is_hopeful |= self.bytes_of(step) > each
                && estimate.is_none_or(|it| it.gathered_s + it.serial_s > NOTABLE * it.spread_s);
        }
        row
    }

    pub fn plan(&self, machines: Machines) -> String {
        let large = self.row(Machines { count: 1, ..machines });
        let rows = Vec::from_iter(machines.and_fewer().map(|it| self.row(it)));
        let peak = bytes(self.steps.iter().map(|it| self.bytes_of(it)).fold(0.0, f64::max));
        let fitting = || rows.iter().filter(|it| it.fits);
        let best_s = fitting().map(|it| it.seconds).fold(f64::INFINITY, f64::min);
        let answer = match fitting().find(|it| (1.0 - NOTABLE) * it.seconds <= best_s) {
            None => {
                format!("It needs up to {peak} of memory: ask for more machines, or larger ones.")
            }
            Some(row) if large.fits && ratio(large.seconds, row.seconds) < GAIN => {
                format!("Use one machine without Tessellate, with {peak} of memory.")
            }
            Some(row) => format!(
                "Ask for {} for {}, with up to {peak} of memory in all.",
                counted(row.machines as usize, "machine"),
                time(SLACK * row.seconds)
            ),
        };
        let cells = |name: String, row: &Row, remark: &str| {
            let hours = f64::from(row.machines) * row.seconds / 3600.0;
            [name, time(row.seconds), format!("{hours:.1}"), remark.into()]
        };
        let spread = rows.iter().map(|row| match row {
            Row { fits: false, .. } => {
                [row.machines.to_string(), "-".into(), "-".into(), "too little memory".into()]
            }
            Row { is_hopeful: true, .. } => cells(
                row.machines.to_string(),
                row,
                "or far more: a step that does not spread outgrows a machine",
            ),
            _ => cells(row.machines.to_string(), row, ""),
        });
        let head = ["Machines", "Time", "Machine-hours", ""].map(String::from);
        let large =
            cells("1 large".into(), &large, &format!("without Tessellate, if it has {peak}"));
        let table = columns(&Vec::from_iter([head, large].into_iter().chain(spread)));
        let doubts = self.steps.iter().filter_map(|step| {
            let doubt = step.is_from_busy_host().then_some("its host was busy");
            let doubt =
                estimate(step, machines).map_or(Some("it says nothing of spreading"), |_| doubt)?;
            Some(
                wrap(&format!("Do not trust the trial of {}: {doubt}.", step.program), "* ")
                    .join("\n"),
            )
        });
        let parts = [answer, format!("On {}:\n{}", describe(machines), table.trim_end())];
        Vec::from_iter(parts.into_iter().chain(doubts)).join("\n\n")
    }
}

#[cfg(test)]
mod tests {
    use tessellate_figures::{Doing, Totals};

    use super::*;
    use crate::Node;

    /// A second on four nodes of two cores, with this many threads at work, and a heap of 1 GiB.
    fn step(threads: u64) -> Run {
        let mut totals = Totals::default();
        totals[Doing::Computing] = threads.min(8) * 1_000_000;
        totals[Doing::Core] = threads.saturating_sub(8) * 1_000_000;
        (totals.watched_micros, totals.useful_micros) = (4_000_000, totals[Doing::Computing]);
        totals.occupied_micros = threads.min(4) * 1_000_000;
        let nodes = vec![Node { cores: 2, peak_guest_bytes: 1 << 28, ..Node::default() }; 4];
        Run { nodes, timeline: vec![totals], cpu_s: 8.0, round_trip_s: Some(0.0), ..Run::default() }
    }

    fn plan(threads: &[u64], gibibytes: Option<u64>) -> String {
        let (steps, bytes_per_machine) =
            (threads.iter().copied().map(step).collect(), gibibytes.map(|it| it << 30));
        let machines = Machines { count: 32, cores: 2, round_trip_s: 1e-3, bytes_per_s: 1e8 };
        let text =
            Pipeline { steps, scale: 3600.0, other_steps_s: 0.0, bytes_per_machine }.plan(machines);
        Vec::from_iter(text.split_whitespace()).join(" ")
    }

    #[track_caller]
    fn assert_has(plan: &str, parts: &[&str]) {
        assert!(parts.iter().all(|it| plan.contains(it)), "{parts:?} not in {plan}");
    }

    #[test]
    fn steps_add_up_and_machines_that_gain_nothing_are_not_asked_for() {
        // Four hours on one machine, for sixteen threads; and one hour for a single thread.
        let row = |machines, hours: f64| {
            format!("{machines} {} {:.1}", time(hours * 3600.0), f64::from(machines) * hours)
        };
        let large = format!("1 large {} 5.0", time(5.0 * 3600.0));
        assert_has(
            &plan(&[16, 1], None),
            &["Ask for 8 machines", &large, &row(4, 2.0), &row(8, 1.5), &row(32, 1.5)],
        );
        assert_has(&plan(&[1], None), &["Use one machine"]);
    }

    #[test]
    fn memory_rules_out_too_few_machines() {
        assert_has(&plan(&[16], Some(300)), &["Ask for 16 machines", "8 - - too little memory"]);
        assert!(!plan(&[16], Some(300)).contains("far more"));
        assert_has(&plan(&[1], Some(300)), &["Ask for 16 machines", "or far more"]);
        assert_has(&plan(&[16], Some(100)), &["ask for more machines"]);
    }
}
