use std::collections::{BTreeMap, VecDeque};

use tessellate_types::NodeId;

use crate::model::Event;

pub type Time = u64;

/// The events to come, in order of time.
#[derive(Default)]
pub struct Schedule {
    pub now: Time,
    added: u64,
    due: BTreeMap<(Time, u64), Entry>,
    /// Messages that must keep their order, however their turns are delayed.
    lanes: BTreeMap<(NodeId, NodeId), VecDeque<Event>>,
}

pub enum Entry {
    Event(Event),
    /// The turn of whichever message is first in this lane.
    Lane(NodeId, NodeId),
}

impl Schedule {
    pub fn add(&mut self, delay: Time, event: Event) {
        let entry = match event {
            Event::Mapping { from, to, .. } => {
                self.lanes.entry((from, to)).or_default().push_back(event);
                Entry::Lane(from, to)
            }
            _ => Entry::Event(event),
        };
        self.put(self.now + delay, entry);
    }

    pub fn put(&mut self, time: Time, entry: Entry) {
        self.added += 1;
        self.due.insert((time, self.added), entry);
    }

    pub fn clear(&mut self) {
        self.due.clear();
        self.lanes.clear();
    }

    pub fn pop(&mut self) -> Option<Entry> {
        let ((time, _), entry) = self.due.pop_first()?;
        self.now = time;
        Some(entry)
    }

    pub fn open(&mut self, entry: Entry) -> Event {
        match entry {
            Entry::Event(event) => event,
            Entry::Lane(from, to) => {
                let first = self.lanes.get_mut(&(from, to)).and_then(VecDeque::pop_front);
                first.expect("a lane has a turn for each message")
            }
        }
    }
}
