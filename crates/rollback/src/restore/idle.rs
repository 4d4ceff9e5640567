//! When the job has only paused, nothing goes back. What it has closed is left out of the plan, so
//! that other processes can go on taking it away or changing it, as they could natively.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use tessellate_hostfs::{Attributes, Location};

use super::Plan;
use crate::file::Tracked;
use crate::saved::Entry;
use crate::tracker::Tracker;
use crate::tracker::ledger::Ledger;

/// What passes to the next epoch without being looked at.
#[derive(Default)]
pub struct Idle {
    files: Vec<Arc<Tracked>>,
    /// Those that an earlier restore has made or changed, which the guest must still not notice.
    pub translated: Vec<(Location, Attributes)>,
}

impl Idle {
    pub fn hand_to(&self, ledger: &mut Ledger) {
        for file in &self.files {
            let mut state = file.state.lock();
            state.begin_generation(ledger.log.mark);
            ledger.restored.extend((!state.is_written).then(|| file.clone()));
            // Its number may have gone to one that has been built.
            ledger.files.entry(file.inode).or_insert_with(|| Arc::downgrade(file));
            ledger.named.insert(file.key, file.clone());
        }
    }

    fn note(&mut self, name: &Location, attributes: &Attributes) {
        if attributes.identity != attributes.real {
            self.translated.push((name.clone(), attributes.clone()));
        }
    }
}

impl Plan<'_> {
    /// `None` if the job may have done something since the cut.
    pub(super) fn take_out_idle(&mut self, last: &Tracker) -> Option<Idle> {
        if !*self.launch.has_only_paused.lock()
            || !self.knows_every_change()
            || !self.touched.is_empty()
        {
            return None;
        }
        let (mut idle, ledger) = (Idle::default(), last.ledger.lock());
        let closed = self.files.extract_if(.., |key, it| {
            let is_needed = self.open.contains(key) || it.saved.given.is_some();
            !is_needed && !it.may_have_link() && ledger.named.contains_key(key)
        });
        for (key, wanted) in closed {
            idle.note(&wanted.names[0], &wanted.saved.attributes);
            idle.files.push(ledger.named[&key].clone());
        }
        let is_needed = |entry: &Entry| match entry {
            Entry::File(key) => self.files.contains_key(key),
            // It must be unlocked while the guest's descriptors are opened again.
            Entry::Directory(it) => it.mode & libc::S_IXUSR == 0,
            Entry::Absent | Entry::Symlink(..) | Entry::Special(..) => false,
        };
        let needed = self.names.iter().filter(|it| is_needed(it.1));
        let needed =
            BTreeSet::from_iter(needed.flat_map(|it| it.0.ancestors()).map(Path::to_owned));
        for (name, entry) in self.names.extract_if(.., |name, _| !needed.contains(&**name)) {
            if let Entry::Directory(it) | Entry::Symlink(_, it) | Entry::Special(_, it) = &entry {
                idle.note(&name, it);
            }
        }
        Some(idle)
    }
}
