use tessellate_types::Addr;

use super::Answer;

/// The waiting thread's side of one futex wait.
///
/// A thread that has to stop waiting, for a time-out, a signal or a migration, cannot just leave:
/// a wake may already have counted it. It asks the queue's keeper, who decides the race. So a wait
/// is either woken or cancelled, and a wake is never spent on a thread that has gone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Sleeper {
    /// The newest that it has heard of where it is queued: hops, and word.
    place: Option<(u32, Addr)>,
    leaving: bool,
}

/// What the thread must do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[must_use]
pub enum Step {
    Sleep,
    /// Send `Op::Cancel` for this word, and sleep on.
    Cancel(Addr),
    /// The wait is over. Later answers to its ticket mean nothing.
    End(End),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum End {
    Woken,
    Cancelled,
    Mismatch,
    /// See [`Answer::Unpopulated`].
    Unpopulated,
}

impl Sleeper {
    pub fn on_answer(&mut self, answer: Answer) -> Step {
        match answer {
            Answer::Queued { word, hops } if Some((hops, word)) > self.place => {
                self.place = Some((hops, word));
                self.next()
            }
            Answer::Queued { .. } => Step::Sleep,
            Answer::Woken => Step::End(End::Woken),
            Answer::Cancelled { .. } => Step::End(End::Cancelled),
            Answer::Mismatch => Step::End(End::Mismatch),
            Answer::Unpopulated => Step::End(End::Unpopulated),
            Answer::Woke(_) | Answer::Owner(..) | Answer::Declined => {
                panic!("a wait was answered with {answer:?}")
            }
        }
    }

    /// Asks to stop waiting. Call it at most once.
    pub fn leave(&mut self) -> Step {
        assert!(!self.leaving);
        self.leaving = true;
        self.next()
    }

    pub fn is_queued(&self) -> bool {
        self.place.is_some()
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving
    }

    /// A cancel waits until the place is known, or it could overtake the wait and miss it.
    fn next(&self) -> Step {
        match self.place {
            Some((_, word)) if self.leaving => Step::Cancel(word),
            _ => Step::Sleep,
        }
    }
}
