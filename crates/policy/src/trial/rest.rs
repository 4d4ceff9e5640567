//! How long to leave alone what has just lost.

use std::time::Duration;

use tessellate_types::JobTime;

/// One mechanism's rule for its [`Rest`]s.
#[derive(Clone, Copy)]
pub struct Backoff {
    /// No other field shortens this, so losses take at most one part in so many of the time.
    pub per_loss: u32,
    pub least: Duration,
    /// After a *relapse* a rest is so many times as long as the last, up to `most`.
    pub growth: u32,
    pub most: Duration,
    /// A loss is a relapse if it comes within this, and the last rest's length, of that rest's end.
    pub memory: Duration,
}

impl Backoff {
    /// Losses take under 3% of the time.
    pub const THRIFTY: Backoff = Backoff {
        per_loss: 33,
        least: Duration::ZERO,
        growth: 0,
        most: Duration::MAX,
        memory: Duration::MAX,
    };
}

#[derive(Clone, Copy, Default)]
pub struct Rest {
    until: JobTime,
    length: Duration,
}

impl Rest {
    /// A loss that comes during a rest is added to what is left of it.
    pub fn begin(&mut self, rule: Backoff, loss: Duration, now: JobTime) {
        let is_relapse = now.since(self.until) < self.length.saturating_add(rule.memory);
        let grown = self.length.saturating_mul(if is_relapse { rule.growth } else { 0 });
        let owed = loss.saturating_mul(rule.per_loss);
        self.length = grown.min(rule.most).max(rule.least).max(owed);
        self.until = (self.until + owed).max(now + self.length);
    }

    pub fn is_over(self, now: JobTime) -> bool {
        now >= self.until
    }

    pub fn until(self) -> JobTime {
        self.until
    }

    /// Of the last, or zero. For a mechanism that counts only some time as rest, such as time spent waiting.
    pub fn length(self) -> Duration {
        self.length
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const S: Duration = Duration::from_secs(1);

    #[test]
    fn relapses_lengthen_a_rest_up_to_a_limit_and_are_forgotten() {
        let rule = Backoff { least: S, growth: 4, most: 20 * S, memory: S, ..Backoff::THRIFTY };
        let mut rest = Rest::default();
        let lengths = [0, 1, 4, 0, 21].map(|gap| {
            rest.begin(rule, Duration::ZERO, rest.until() + gap * S);
            rest.length().as_secs()
        });
        assert_eq!(lengths, [1, 4, 16, 20, 1]);
    }

    #[test]
    fn losses_add_up_and_have_no_limit() {
        let (rule, now) = (Backoff { most: S, ..Backoff::THRIFTY }, JobTime(0) + S);
        let mut rest = Rest::default();
        (0..2).for_each(|_| rest.begin(rule, S, now));
        assert!(!rest.is_over(now + 65 * S) && rest.is_over(now + 66 * S));
    }
}
