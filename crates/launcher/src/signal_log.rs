//! The signals from outside that no committed checkpoint holds. A rollback must neither lose one,
//! nor repeat one whose effect it keeps.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use libc::SIGCONT;
use tessellate_linux::calls::{FIRST_REALTIME_SIGNAL, SigSet};
use tessellate_origin::Origin;
use tessellate_sys::child::Sent;
use tessellate_tasks::{Repeat, Stance, Welcome};
use tessellate_types::{Checkpoint, Tid};

/// Repeats are as far apart as they first were, up to this.
const LONGEST_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct SignalLog {
    entries: VecDeque<Entry>,
    last_came: Option<Instant>,
    /// It has taken over those of earlier launchers.
    has_begun: bool,
    /// At the end of the last epoch.
    stances: BTreeMap<Option<Tid>, Stance>,
}

struct Entry {
    child: Option<Tid>,
    repeat: Repeat,
    /// An origin has had the chance to put it in the undo log.
    is_logged: bool,
    /// The first of this epoch's checkpoints that holds it. All later ones do too.
    held_by: Option<Checkpoint>,
}

impl SignalLog {
    /// Between epochs there is no origin.
    pub fn add(&mut self, origin: Option<&Origin>, child: Option<Tid>, sent: Sent) {
        if sent.signal == SIGCONT {
            // It undoes each suspension that no handler has seen.
            let is_undone = |it: &Repeat| {
                SigSet::STOPPING.contains(it.sent.signal) && it.welcome != Welcome::Ready
            };
            self.entries.retain(|it| it.child != child || !is_undone(&it.repeat));
        }
        // Those of one number that are queued cannot merge, nor change places.
        let is_apart = |last: &Entry| {
            sent.signal < FIRST_REALTIME_SIGNAL || sent.signal != last.repeat.sent.signal
        };
        let before = self.last_came.filter(|_| self.entries.back().is_some_and(is_apart));
        let gap = before.map_or(Duration::ZERO, |it| it.elapsed().min(LONGEST_GAP));
        let is_behind = origin.is_none_or(|it| it.is_repeating(child));
        let stance = self.stances.get(&child).filter(|_| is_behind);
        let is_withstood = stance.is_some_and(|it| it.withstands(sent.signal, false));
        let is_ignored = stance.is_some_and(|it| it.ignored.contains(sent.signal));
        let welcome = if is_ignored { Welcome::Ignored } else { Welcome::Unknown };
        let new = Repeat { sent, gap, is_withstood, welcome };
        if let Some(repeat) = origin.map_or(Some(new), |origin| origin.signal(child, new)) {
            self.last_came = Some(Instant::now());
            self.entries.push_back(Entry {
                child,
                repeat,
                is_logged: origin.is_some(),
                held_by: None,
            });
        }
    }

    /// Those that the program itself has been sent.
    pub fn recent(&self) -> Vec<i32> {
        let own = self.entries.iter().filter(|entry| entry.child.is_none());
        own.map(|entry| entry.repeat.sent.signal).collect()
    }

    /// Those that any of the job's processes has been sent, and has not ignored.
    pub fn heeded(&self) -> BTreeSet<i32> {
        let heeded = self.entries.iter().filter(|it| it.repeat.welcome != Welcome::Ignored);
        heeded.map(|it| it.repeat.sent.signal).collect()
    }

    /// No signal may have been added since the origin was cut.
    pub fn note_cut(&mut self, checkpoint: Checkpoint) {
        self.entries.iter_mut().for_each(|entry| _ = entry.held_by.get_or_insert(checkpoint));
    }

    pub fn note_commit(&mut self, checkpoint: Checkpoint) {
        self.entries.retain(|entry| entry.held_by.is_none_or(|first| first > checkpoint));
    }

    pub fn end_epoch(&mut self, origin: &Origin) {
        self.stances = origin.stances();
        for Entry { child, repeat, .. } in &mut self.entries {
            let withstands = |stance: &Stance| stance.withstands(repeat.sent.signal, true);
            repeat.is_withstood |= self.stances.get(child).is_some_and(withstands);
        }
    }

    /// The last epoch may have ended before it heard that its checkpoint was committed.
    pub fn begin_epoch(&mut self, origin: &Origin, from: Option<Checkpoint>) {
        from.into_iter().for_each(|checkpoint| self.note_commit(checkpoint));
        if !std::mem::replace(&mut self.has_begun, true) {
            for (child, repeat) in origin.logged_signals().into_iter().rev() {
                self.entries.push_front(Entry { child, repeat, is_logged: true, held_by: None });
            }
        }
        for entry in &mut self.entries {
            entry.held_by = None;
            if !std::mem::replace(&mut entry.is_logged, true) {
                origin.log_signal(entry.child, entry.repeat);
            }
            origin.repeat_signal(entry.child, entry.repeat);
        }
    }
}
