//! The signals from outside that no committed checkpoint holds. A rollback must neither lose one,
//! nor repeat one whose effect it keeps.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use tessellate_origin::Origin;
use tessellate_sys::child::Sent;
use tessellate_tasks::{Repeat, Stance};
use tessellate_types::{Checkpoint, Tid};

/// Repeats are as far apart as they first were, up to this.
const LONGEST_GAP: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct SignalLog {
    entries: VecDeque<Entry>,
    last_came: Option<Instant>,
    /// At the end of the last epoch.
    stances: BTreeMap<Option<Tid>, Stance>,
}

struct Entry {
    child: Option<Tid>,
    repeat: Repeat,
    /// The first of this epoch's checkpoints that holds it. All later ones do too.
    held_by: Option<Checkpoint>,
}

impl SignalLog {
    /// Between epochs there is no origin.
    pub fn add(&mut self, origin: Option<&Origin>, child: Option<Tid>, sent: Sent) {
        if origin.is_some_and(|origin| !origin.signal(child, sent)) {
            return;
        }
        let before = self.last_came.replace(Instant::now()).filter(|_| !self.entries.is_empty());
        let gap = before.map_or(Duration::ZERO, |it| it.elapsed().min(LONGEST_GAP));
        let stance = self.stances.get(&child).filter(|_| origin.is_none());
        let is_withstood = stance.is_some_and(|it| it.withstands(sent.signal, false));
        let repeat = Repeat { sent, gap, is_withstood };
        self.entries.push_back(Entry { child, repeat, held_by: None });
    }

    /// Those that the program itself has been sent.
    pub fn recent(&self) -> Vec<i32> {
        let own = self.entries.iter().filter(|entry| entry.child.is_none());
        own.map(|entry| entry.repeat.sent.signal).collect()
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
        for entry in &mut self.entries {
            entry.held_by = None;
            origin.repeat_signal(entry.child, entry.repeat);
        }
    }
}
