//! Recognising large teams whose threads are too brief to be worth sending anywhere.
//!
//! A program that makes a thousand threads for each small loop always has a crowd, but on another
//! node each of them would spend longer on starting and ending than on its work.

use std::time::Duration;

use super::Reading;

/// A thread that has used less CPU time than this when it exits.
pub const BRIEF: Duration = Duration::from_millis(3);
/// Exits are forgotten over this long, which outlasts the pause between two teams.
const MEMORY: f64 = 0.5;
/// A spread job is gathered once it has lost time on so many such teams in a row.
const TEAMS: u32 = 3;

#[derive(Default)]
pub struct Turnover {
    recent: f64,
    /// Since the job last did better than one node would have.
    exits: f64,
    teams: u32,
}

impl Turnover {
    pub fn on_tick(&mut self, now: &Reading, is_behind: bool) {
        let exits = f64::from(now.all.brief_exits);
        self.recent += exits - self.recent * now.seconds / MEMORY;
        (self.exits, self.teams) =
            if is_behind { (self.exits + exits, self.teams) } else { (0.0, 0) };
    }

    pub fn on_team(&mut self) {
        self.teams += 1;
    }

    pub fn recent_exits(&self) -> u32 {
        self.recent as u32
    }

    /// The mean number of brief threads in the teams on which the job has lost time, if there were enough.
    pub fn losing_team(&self) -> Option<u32> {
        (self.teams >= TEAMS).then(|| self.exits as u32 / self.teams)
    }
}
