//! What the user's native timings add to an estimate: the program's own ceiling, and the real job's time.

use serde::{Deserialize, Serialize};

use crate::estimate::{Machines, estimate};
use crate::run::Run;
use crate::words::{counted, time};

/// A run of the trial's input without Tessellate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NativeRun {
    pub cores: u32,
    pub seconds: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Outlook {
    /// The speed-up over one of the machines if all their cores were in one.
    pub ceiling: Option<f64>,
    /// Of the real job, by the lower of that and the estimate.
    pub expected_s: Option<f64>,
}

impl Outlook {
    pub fn of(run: &Run, machines: Machines) -> Outlook {
        let cores = Machines::of(run).cores;
        let first = run.native_s.map(|seconds| NativeRun { cores, seconds });
        let ceiling = first.zip(run.second_native).map(|(a, b)| ceiling(a, b, machines));
        let expected_s = run
            .whole_job_s
            .zip(estimate(run, machines))
            .map(|(native_s, it)| native_s / it.speed_up().min(ceiling.unwrap_or(f64::INFINITY)));
        Outlook { ceiling, expected_s }
    }

    pub(crate) fn sentences(self, machines: Machines) -> impl Iterator<Item = String> {
        let all = counted(machines.count as usize, "machine");
        let expected = |it| format!("Expect the real job to take about {} on {all}.", time(it));
        let ceiling = |it| {
            format!(
                "By its native times, the program's own serial work allows at most {it:.1} times \
                 one machine's speed on {all}, with any network."
            )
        };
        self.expected_s.map(expected).into_iter().chain(self.ceiling.map(ceiling))
    }
}

/// Fits Amdahl's law to two runs on different numbers of cores.
fn ceiling(a: NativeRun, b: NativeRun, machines: Machines) -> f64 {
    let (a_cores, b_cores) = (f64::from(a.cores), f64::from(b.cores));
    // More cores may have been slower, or more than proportionally faster.
    let parallel_s =
        ((a.seconds - b.seconds) / (1.0 / a_cores - 1.0 / b_cores)).clamp(0.0, a.seconds * a_cores);
    let on = |cores: f64| a.seconds - parallel_s / a_cores + parallel_s / cores;
    on(machines.cores.into()) / on(f64::from(machines.count) * f64::from(machines.cores))
}

#[test]
fn the_ceiling_follows_amdahls_law() {
    let machines = Machines { count: 32, cores: 32, round_trip_s: 0.0, bytes_per_s: 1.0 };
    let from = |a: (u32, f64), b: (u32, f64)| {
        let [a, b] = [a, b].map(|(cores, seconds)| NativeRun { cores, seconds });
        [(a, b), (b, a)].map(|(a, b)| (ceiling(a, b, machines) * 10.0).round() / 10.0)
    };
    // That is 13 s, and 648 s shared among the cores.
    assert_eq!(from((3, 229.0), (12, 67.0)), [2.4; 2]);
    assert_eq!(from((8, 10.0), (32, 12.0)), [1.0; 2]);
    assert_eq!(from((8, 10.0), (32, 2.0)), [32.0; 2]);
}
