//! How fast a job is getting on.

/// Each figure is for one second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Progress {
    /// CPU time in the program's own code, getting somewhere.
    pub useful: f64,
    /// CPU time spent spinning, polling, or in the runtime.
    pub wasted: f64,
    /// Units of the program's work, if somebody can count them. The same work takes more CPU time
    /// when it is spread, so a count is believed first.
    pub steps: Option<f64>,
}

impl Progress {
    /// As a multiple of `baseline`.
    pub fn over(self, baseline: Progress) -> f64 {
        match self.steps.zip(baseline.steps) {
            Some((own, other)) => own / other.max(1.0),
            None if self.useful == baseline.useful => 1.0,
            None => self.useful / baseline.useful.max(f64::EPSILON),
        }
    }

    /// The share that is useful, of that and so much `other` time.
    pub fn useful_beside(self, other: f64) -> f64 {
        if other > 0.0 { self.useful / (self.useful + other) } else { 1.0 }
    }

    /// Makes it a moving average, in which `new` has this weight.
    pub fn blend(&mut self, new: Progress, weight: f64) {
        let mix = |old: f64, new: f64| old + weight.min(1.0) * (new - old);
        *self = Progress {
            useful: mix(self.useful, new.useful),
            wasted: mix(self.wasted, new.wasted),
            steps: new.steps.map(|new| mix(self.steps.unwrap_or(new), new)),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(useful: f64, steps: Option<f64>) -> Progress {
        Progress { useful, steps, wasted: 0.0 }
    }

    #[test]
    fn a_count_is_believed_before_cpu_time_if_both_sides_have_one() {
        assert_eq!(of(8.0, Some(50.0)).over(of(2.0, Some(100.0))), 0.5);
        assert_eq!(of(8.0, Some(50.0)).over(of(2.0, None)), 4.0);
        assert_eq!(of(0.0, None).over(of(0.0, None)), 1.0);
        assert!(of(1.0, None).over(of(0.0, None)).is_finite());
    }

    #[test]
    fn an_average_takes_in_each_figure() {
        let mut mean = of(2.0, None);
        mean.blend(Progress { wasted: 2.0, ..of(4.0, Some(10.0)) }, 0.5);
        mean.blend(Progress { wasted: 1.0, ..of(3.0, Some(20.0)) }, 0.5);
        assert_eq!(mean, Progress { wasted: 1.0, ..of(3.0, Some(15.0)) });
        assert_eq!(mean.useful_beside(mean.wasted), 0.75);
    }
}
