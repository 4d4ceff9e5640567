//! Following a sweep from one section to the next.

use tessellate_interpreter::Exact;

use super::Pass;
use crate::Host;
use crate::replay::Draft;

/// A stretch ends at the first lock beyond a multiple of this.
const STRETCH_BYTES: u64 = 2048;
/// A sweep that goes round for ever must still end its visit.
const MOST_REPLAYS: u32 = 512;

impl<H: Host> Pass<'_, H> {
    pub(super) fn on_exit(&mut self) {
        let lock = *self.bytes.locks.freed.last().expect("it has freed one");
        let ends_stretch = lock.0 / STRETCH_BYTES != self.sweep.last_lock().0 / STRETCH_BYTES;
        self.sweep.on_section(lock, self.bytes.are_as_after(self.stores_to_exit));
        if self.sweep.is_under_way() {
            self.note_swept();
            ends_stretch.then(|| self.go_to_next_stretch());
        } else {
            self.drop_draft();
        }
        (self.steps_to_exit, self.stores_to_exit) = (self.steps, self.bytes.stored.len());
    }

    fn note_swept(&mut self) {
        let page = self.sweep.last_lock().page();
        self.swept.extend((self.swept.last() != Some(&page)).then_some(page));
    }

    /// Keeps the one that has ended, replays all that it can, and records the one after those.
    fn go_to_next_stretch(&mut self) {
        let (mut registers, replays) = (self.save(), self.replays);
        if let Some((draft, footprint)) = self.draft.take().zip(self.bytes.footprint.take()) {
            self.stretches.add(draft, footprint, registers, self.sweep);
        }
        while self.replays < MOST_REPLAYS
            && let after = self.sweep.last_lock()
            && let Some(sweep) =
                self.stretches.replay(after, &mut registers, self.text, &mut self.bytes)
        {
            (self.sweep, self.replays) = (sweep, self.replays + 1);
            self.note_swept();
        }
        if self.replays > replays {
            self.cpu = Exact::new(&registers, &self.vectors);
        }
        self.draft = Some(Draft::new(self.sweep.last_lock(), registers));
        self.bytes.begin_footprint();
    }

    pub(super) fn drop_draft(&mut self) {
        (self.draft, self.bytes.footprint) = (None, None);
    }
}
