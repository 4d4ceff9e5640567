//! Commands that were let finish for a checkpoint. On Linux they would still wait for room in their
//! pipes, so their parents hear of their ends only later.

use serde::{Deserialize, Serialize};
use tessellate_linux::calls::{ChildEvent, Ending, SigSet};
use tessellate_types::Tid;

use crate::table::Table;

/// Of a command whose output has been taken early.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RanAhead {
    /// How it would end on Linux if its pipe were closed unread, if that is known.
    pub if_abandoned: Option<Ending>,
    /// As of the last checkpoint.
    pub is_abandoned: bool,
    pub dies_of: SigSet,
    pub outlives: SigSet,
    pub news: News,
}

/// Of a command's end, for its parent.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum News {
    NotYet,
    Withheld,
    /// It is told as soon as it comes.
    Due,
    /// It is told, though it may be early.
    Doubtful,
}

impl Table {
    pub fn has_news(&self, child: Tid, news: News) -> bool {
        self.ran_ahead.get(&child).is_some_and(|all| all.values().any(|it| it.news == news))
    }

    pub fn set_news(&mut self, child: Tid, news: News) {
        self.ran_ahead.get_mut(&child).into_iter().flatten().for_each(|(_, it)| it.news = news);
    }

    /// Any other may have left its writer in the background.
    pub fn surely_waits_for_room(&self, child: Tid) -> bool {
        self.ran_ahead
            .get(&child)
            .is_some_and(|all| all.values().all(|it| it.if_abandoned.is_some()))
    }

    /// Reports its end, or another `instead`, if that has been withheld.
    pub fn tell_end(&mut self, child: Tid, news: News, instead: Option<Ending>) {
        if self.has_news(child, News::Withheld) {
            self.set_news(child, news);
            if let Some(own) = self.children.get(&child).and_then(|it| it.event) {
                self.report(child, instead.map_or(own, ChildEvent::Ended));
            }
        }
    }

    /// What the signal would do to a command that still waited for room.
    pub fn signal_as_if_running(&mut self, child: Tid, signal: i32) {
        let is_withheld = self.has_news(child, News::Withheld);
        let feeds = self.ran_ahead.get_mut(&child).filter(|_| (1..=64).contains(&signal));
        let Some(it) = feeds.and_then(|all| all.values_mut().next()) else { return };
        if it.outlives.contains(signal) {
            return;
        }
        if !is_withheld {
            return self.set_news(child, News::Due);
        }
        let ending = it.dies_of.contains(signal).then_some(Ending::Killed(signal));
        (it.if_abandoned, it.is_abandoned) = (ending, true);
        self.tell_end(child, News::Due, ending);
    }
}
