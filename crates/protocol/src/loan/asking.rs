//! A node's request for a loan for writing. Its writes to that file wait for the answer.

use std::mem;

use super::Descriptor;

/// A refusal holds for one write. Those that keep failing soon go in person, and then nothing asks.
#[derive(Default)]
pub struct Asking {
    file: Option<Descriptor>,
    is_unsent: bool,
    was_refused: bool,
}

impl Asking {
    pub fn begin(&mut self, file: Descriptor) {
        if self.file.is_none() && !mem::take(&mut self.was_refused) {
            (self.file, self.is_unsent) = (Some(file), true);
        }
    }

    pub fn awaits(&self, file: Descriptor) -> bool {
        self.file == Some(file)
    }

    /// An older order may be taken for the answer. That costs only time.
    pub fn on_answer(&mut self, file: Descriptor, is_lent: bool) {
        if self.file.take_if(|it| *it == file).is_some() {
            self.was_refused = !is_lent;
        }
    }

    pub fn poll(&mut self) -> Option<Descriptor> {
        self.file.filter(|_| mem::take(&mut self.is_unsent))
    }
}

#[test]
fn however_often_a_file_was_refused_the_next_write_but_one_asks_again() {
    let (mut asking, file) =
        (Asking::default(), Descriptor { process: tessellate_types::Tid(1), number: 3 });
    for _ in 0..20 {
        asking.begin(file);
        assert_eq!(asking.poll(), Some(file));
        asking.on_answer(file, false);
        asking.begin(file);
        assert_eq!(asking.poll(), None);
    }
}
