//! The last lines of the output: each contender against native runs, and against the first.

use crate::spread::Spread;
use crate::trial::Trial;

fn score(wall_s: f64, measured: &[f64]) -> f64 {
    measured.first().copied().unwrap_or(wall_s)
}

/// How many times as long `this` takes as `that`.
fn slowness(this: Spread, that: Spread, unit: &str) -> f64 {
    if unit.ends_with("/s") { that.median / this.median } else { this.median / that.median }
}

/// A difference counts only if every run of one side beat every run of the other.
fn judge(this: Spread, first: Spread, unit: &str) -> &'static str {
    match this.min <= first.max && first.min <= this.max {
        true => "within the noise",
        false if slowness(this, first, unit) < 1.0 => "better",
        false => "WORSE",
    }
}

pub fn print(trials: &[Trial], contenders: &[Vec<String>]) {
    let trials: Vec<_> = trials.iter().filter(|trial| trial.failure.is_none()).collect();
    for (index, contender) in contenders.iter().enumerate().filter(|_| !trials.is_empty()) {
        println!("\nIn short, under {}:\n", contender.join(" "));
        let mut over_native = Vec::new();
        for Trial { workload, unit, native, tessellate, .. } in &trials {
            let native = Spread::of(native.iter().map(|run| score(run.wall_s, &run.measured)));
            let [first, this] = [0, index].map(|index| {
                Spread::of(tessellate[index].iter().map(|run| score(run.wall_s, &run.measured)))
            });
            print!("{workload:20} {:>26} {unit:5} natively {:<8.2}", this.cell(), native.median);
            if tessellate[index].len() > 1 && index > 0 {
                let (cost, verdict) = (slowness(this, first, unit), judge(this, first, unit));
                print!(" {cost:.2}x the first's time: {verdict}");
            }
            println!();
            over_native.extend((unit == "s").then(|| slowness(this, native, unit).ln()));
        }
        if let count @ 1.. = over_native.len() {
            let mean = (over_native.iter().sum::<f64>() / count as f64).exp();
            println!("Geometric mean of {count} programs: {mean:.3} times the native time.");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_ranges_that_lie_apart_are_told_apart() {
        let range = |min, max| Spread::of([min, max].into_iter());
        assert_eq!(judge(range(1.0, 2.1), range(2.0, 3.0), "s"), "within the noise");
        assert_eq!(judge(range(1.0, 1.9), range(2.0, 3.0), "s"), "better");
        assert_eq!(judge(range(1.0, 1.9), range(2.0, 3.0), "MB/s"), "WORSE");
    }
}
