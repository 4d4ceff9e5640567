//! The seconds that trials may lose.

const FIRST: f64 = 0.05;
/// Earned for each second that passes, and for each second won.
const PER_SECOND: f64 = 0.03;
const PER_GAIN: f64 = 0.1;
/// Code that has never failed may be tried with this much debt.
const OVERDRAFT: f64 = 0.3;
/// Those figures suit a job that might run this many times faster.
const ORDINARY_POTENTIAL: f64 = 4.0;

pub struct Credit {
    balance: f64,
    /// What it would be if nothing had been lost or won. Gains make up for losses, and no more.
    most: f64,
}

/// The more a job might gain, the more it loses by staying gathered in error, and so the sooner it
/// tries again and the deeper into debt it may go.
pub fn stakes(potential: f64) -> f64 {
    (potential / ORDINARY_POTENTIAL).max(1.0)
}

/// How much of a job's potential is beyond the ordinary. A small cluster is asked above all never to
/// be slow. A large one was not hired to stand idle, and can stake much more.
pub fn excess(potential: f64) -> f64 {
    (potential - ORDINARY_POTENTIAL).max(0.0)
}

impl Credit {
    pub fn new() -> Credit {
        Credit { balance: FIRST, most: FIRST }
    }

    pub fn balance(&self) -> f64 {
        self.balance
    }

    /// The job has run for this long, and might have been `potential` times as fast.
    pub fn on_time(&mut self, seconds: f64, potential: f64) {
        let earned = seconds * PER_SECOND * stakes(potential);
        self.most += earned;
        self.balance += earned;
    }

    pub fn on_gain(&mut self, seconds: f64) {
        self.balance = (self.balance + seconds * PER_GAIN).min(self.most);
    }

    pub fn on_loss(&mut self, seconds: f64) {
        self.balance -= seconds;
    }

    pub fn overdraft(potential: f64) -> f64 {
        OVERDRAFT * stakes(potential)
    }
}
