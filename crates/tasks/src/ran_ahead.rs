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
    /// Or stops at.
    pub dies_of: SigSet,
    pub outlives: SigSet,
    pub news: News,
    /// Only seemingly, while its end is withheld.
    pub is_stopped: bool,
    /// That stop or its end, if its parent has yet to wait for it.
    pub pause: Option<ChildEvent>,
    /// `None` unless a writer that it depends on has ended early.
    pub due: Option<Due>,
    /// How many commands of a pipeline stand between it and the feed.
    pub stage: u32,
    /// Its pipe to the next of those, by the inode that the guest knows, if the guest can read it too.
    pub shared_pipe: Option<u64>,
}

/// When a command would end on Linux.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Due {
    /// How many bytes the feed's pipe must have had room for.
    pub reach: u64,
    /// Otherwise it might have ended with fewer.
    pub is_sure: bool,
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

    pub fn surely_waits_for_room(&self, child: Tid) -> bool {
        let feeds = self.ran_ahead.get(&child).into_iter().flatten();
        feeds.filter_map(|(_, it)| it.due).all(|it| it.is_sure)
    }

    /// Whether nothing could read a pipe, or end a `wait`, while the caller is in that. Then a
    /// command whose end is in doubt has ended on Linux too, or the program hangs there.
    pub(crate) fn is_lone_thread(&self) -> bool {
        let own = &self.processes[&self.job];
        let has_timer = own.timers.values().any(|it| it.expiry.is_some());
        self.processes.len() == 1
            && own.threads.len() == 1
            && !has_timer
            && !self.has_running_child()
    }

    /// For a command that a signal has ended. Those before it in a pipeline lose their reader.
    pub fn abandon_earlier_stages(&mut self, child: Tid) {
        for (feed, own) in self.ran_ahead.get(&child).cloned().unwrap_or_default() {
            let others = self.ran_ahead.values_mut().filter_map(|all| all.get_mut(&feed));
            let earlier = others
                .filter(|it| it.stage > own.stage && it.due.is_some() && it.news != News::Due);
            earlier.for_each(|it| it.is_abandoned = true);
        }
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

    /// Of a command whose end is withheld.
    pub(crate) fn pause_of(&self, child: Tid) -> Option<ChildEvent> {
        self.ran_ahead.get(&child)?.values().next()?.pause
    }

    /// What the signal would do to a command that still waited for room.
    pub fn signal_as_if_running(&mut self, child: Tid, signal: i32) {
        let is_withheld = self.has_news(child, News::Withheld);
        let feeds = self.ran_ahead.get_mut(&child).filter(|_| (1..=64).contains(&signal));
        let Some(it) = feeds.and_then(|all| all.values_mut().next()) else { return };
        let pause = match signal {
            libc::SIGCONT if it.is_stopped => Some(ChildEvent::Continued),
            _ if it.is_stopped || !SigSet::STOPPING.contains(signal) => None,
            _ => it.dies_of.contains(signal).then_some(ChildEvent::Stopped(signal)),
        };
        if let Some(event) = pause.filter(|_| is_withheld) {
            (it.is_stopped, it.pause) = (signal != libc::SIGCONT, pause);
            return self.tell_parent(child, event);
        }
        if it.outlives.contains(signal) || SigSet::STOPPING.contains(signal) {
            return;
        }
        if !is_withheld {
            return self.set_news(child, News::Due);
        }
        let ending = it.dies_of.contains(signal).then_some(Ending::Killed(signal));
        (it.if_abandoned, it.is_abandoned) = (ending, true);
        self.abandon_earlier_stages(child);
        self.tell_end(child, News::Due, ending);
    }
}
