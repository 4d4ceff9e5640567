//! What the program has met that a signal to the whole job could have caused.
//!
//! Natively that signal would have ended the program too. So no checkpoint may hold what it made of
//! these, unless time has shown that no stop came with them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessellate_hostfs::Inode;

use crate::{HeldOutput, Streams};

/// A signal that is sent to a whole job reaches its processes within this time of each other.
pub const SIGNAL_SPREAD: Duration = Duration::from_secs(1);

pub enum Break {
    /// A write has failed for lack of a reader, or a terminal has failed or given its end.
    Descriptor(Inode),
    /// A piped input has ended.
    Input,
    /// A command that the program started has died of a signal.
    Child,
}

#[derive(Default)]
pub struct Breaks(Mutex<State>);

#[derive(Default)]
struct State {
    last: Option<Instant>,
    /// A descriptor breaks once, however often the program then tries it.
    broken: BTreeSet<Inode>,
}

impl Breaks {
    pub fn note(&self, what: Break) {
        let mut state = self.0.lock();
        let is_news = match what {
            Break::Descriptor(inode) => state.broken.insert(inode),
            Break::Input | Break::Child => true,
        };
        if is_news {
            state.last = Some(Instant::now());
        }
    }

    /// A terminal can be read on after its end.
    pub fn is_whole(&self, descriptor: Inode) {
        self.0.lock().broken.remove(&descriptor);
    }

    pub fn last(&self) -> Option<Instant> {
        self.0.lock().last
    }
}

/// What a cut holds of them.
pub struct Doubts {
    until: Option<Instant>,
    /// The program has had a write to each of these fail.
    with_gaps: Vec<Arc<HeldOutput>>,
}

impl Streams {
    /// No status shows whether a signal has reached some part of a command, so each one's end counts.
    pub fn doubts(&self, last_command: Option<Instant>) -> Doubts {
        let with_gaps = self.outputs().into_iter().filter(|it| it.knows_of_loss()).collect();
        Doubts {
            until: self.breaks.last().max(last_command).map(|it| it + SIGNAL_SPREAD),
            with_gaps,
        }
    }
}

impl Doubts {
    /// Waits until any signal that caused one has reached the launcher, which then commits nothing.
    pub fn settle(&self) -> anyhow::Result<()> {
        self.until.inspect(|it| std::thread::sleep(it.saturating_duration_since(Instant::now())));
        self.with_gaps.iter().try_for_each(|it| it.accept_loss())
    }
}
