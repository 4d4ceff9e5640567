//! When a deputy takes its launcher for lost. It is told what there is to see, and the time.

use std::time::Duration;

use tessellate_record::Version;

/// How long the record must stand still, besides the job's patience and what any successor allows.
const STILLNESS: Duration = Duration::from_secs(4);
/// Each node's deputy gives each one that is waiting before it this long.
pub const TURN: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sight<V = Version> {
    /// This machine does not show it the job's directory.
    Nothing,
    Unreadable,
    /// Another node still hears the launcher's machine.
    SignOfLife,
    Launcher {
        version: V,
        patience: Duration,
        has_checkpoint: bool,
    },
    /// Another launcher has the job, and may be using these nodes.
    Successor,
    /// The job has ended, been killed, or gone elsewhere.
    Over,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Attended,
    Over,
    /// Others may see more.
    Blind,
    /// It is deserted. But only a checkpoint holds a job to the inputs that it began with.
    Unsaved,
    Deserted,
}

pub struct Watch<V = Version> {
    turn: Duration,
    /// The record has been seen like this ever since then.
    still: Option<(V, Duration)>,
    last_sight: Duration,
}

impl<V: Copy + PartialEq> Watch<V> {
    pub fn new(rank: u32) -> Self {
        Watch { turn: TURN * rank, still: None, last_sight: Duration::ZERO }
    }

    /// Whether the record has stood still for longer than a living launcher leaves it.
    pub fn is_worried(&self) -> bool {
        self.still.is_some_and(|(_, since)| self.last_sight - since >= STILLNESS)
    }

    /// For when so many deputies are known to come first.
    pub fn wait_for(&mut self, ahead: u32) {
        self.turn = TURN * ahead;
    }

    pub fn see(&mut self, sight: Sight<V>, now: Duration) -> Option<Verdict> {
        let before = self.still.take();
        if sight != Sight::Nothing {
            self.last_sight = now;
        }
        match sight {
            Sight::Nothing => (now - self.last_sight >= TURN).then_some(Verdict::Blind),
            Sight::Unreadable | Sight::SignOfLife => None,
            Sight::Successor => Some(Verdict::Attended),
            Sight::Over => Some(Verdict::Over),
            Sight::Launcher { version, patience, has_checkpoint } => {
                let since = before.filter(|it| it.0 == version).map_or(now, |it| it.1);
                self.still = Some((version, since));
                let verdict = if has_checkpoint { Verdict::Deserted } else { Verdict::Unsaved };
                (now - since >= patience + STILLNESS + self.turn).then_some(verdict)
            }
        }
    }
}

#[test]
fn of_all_histories_only_unbroken_stillness_leads_to_a_takeover() {
    use Sight::*;
    let held =
        |version| Launcher { version, patience: Duration::from_secs(6), has_checkpoint: true };
    let sights = [held(1), held(2), Nothing, Unreadable, SignOfLife, Successor, Over];
    for (rank, needed) in [(0, 3), (1, 5)] {
        for number in 0..7_usize.pow(6) {
            let (mut watch, mut seen) = (Watch::new(rank), Vec::new());
            for step in 0..6 {
                let sight = sights[number / 7_usize.pow(step) % 7];
                seen.push(sight);
                let is_due =
                    matches!(sight, Launcher { .. }) && seen.ends_with(&vec![sight; needed]);
                let verdict = watch.see(sight, Duration::from_secs(5) * step);
                assert_eq!(verdict == Some(Verdict::Deserted), is_due, "{seen:?}");
                assert_eq!(verdict == Some(Verdict::Over), sight == Over, "{seen:?}");
                if verdict.is_some() {
                    break;
                }
            }
        }
    }
}
