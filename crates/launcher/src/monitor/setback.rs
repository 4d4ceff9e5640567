//! How long a job takes to be back at its pace, after a failure or a change of members.

use std::collections::VecDeque;

/// The pace is the median of so many looks. Those of a lost node's silence are fewer than half.
const LOOKS: usize = 31;
const NEARLY: f64 = 0.9;

#[derive(Default)]
pub struct Setback {
    /// The time of each of the last looks, and how many threads were computing.
    looks: VecDeque<(f64, f64)>,
    epoch: Option<u64>,
    /// The pace that is to be regained, and when it was last held.
    lost: Option<(f64, f64)>,
}

impl Setback {
    /// For a job whose threads run. Returns how many seconds it has been below its pace, once it no longer is.
    pub fn look(&mut self, epoch: u64, now_s: f64, computing: f64) -> Option<f64> {
        if self.epoch.replace(epoch).is_some_and(|it| it != epoch) {
            self.lost = self.lost.or(self.last_pace());
            self.looks.clear();
        }
        if self.looks.len() == LOOKS {
            self.looks.pop_front();
        }
        self.looks.push_back((now_s, computing));
        self.lost.take_if(|(pace, _)| computing >= *pace).map(|(_, since_s)| now_s - since_s)
    }

    fn last_pace(&self) -> Option<(f64, f64)> {
        let mut paces = Vec::from_iter(self.looks.iter().map(|it| it.1));
        paces.sort_by(f64::total_cmp);
        let pace = NEARLY * paces.get(paces.len() / 2)?;
        self.looks.iter().rfind(|it| it.1 >= pace).map(|it| (pace, it.0))
    }
}

#[test]
fn a_setback_lasts_from_the_silence_until_the_old_pace() {
    let mut setback = Setback::default();
    let epochs = [
        [(0, 100.0); 20].as_slice(),
        &[(0, 5.0); 8],
        &[(1, 40.0); 3],
        &[(2, 80.0), (2, 95.0), (2, 95.0)],
    ];
    let looks = epochs.concat().into_iter().zip(0..);
    let told = looks.filter_map(|((epoch, pace), at)| setback.look(epoch, at.into(), pace));
    assert_eq!(Vec::from_iter(told), [13.0]);
}
