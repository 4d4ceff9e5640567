//! A node's request for a loan for writing. Its writes to that file wait for the answer.

use std::mem;

use super::Descriptor;

/// Some files are never lent, and each refusal delays a write. So after n in a row, the node lets
/// 2^n - 1 chances to ask go by.
const MOST_REFUSALS: u32 = 8;

#[derive(Default)]
pub struct Asking {
    file: Option<Descriptor>,
    is_unsent: bool,
    refusals: u32,
    chances_missed: u32,
}

impl Asking {
    pub fn begin(&mut self, file: Descriptor) {
        if self.file.is_none() {
            self.chances_missed += 1;
            if self.chances_missed >= 1 << self.refusals {
                (self.file, self.is_unsent, self.chances_missed) = (Some(file), true, 0);
            }
        }
    }

    pub fn awaits(&self, file: Descriptor) -> bool {
        self.file == Some(file)
    }

    /// An older order may be taken for the answer. That costs only time.
    pub fn on_answer(&mut self, file: Descriptor, is_lent: bool) {
        if self.file.take_if(|it| *it == file).is_some() {
            self.refusals = if is_lent { 0 } else { MOST_REFUSALS.min(self.refusals + 1) };
        }
    }

    pub fn poll(&mut self) -> Option<Descriptor> {
        self.file.filter(|_| mem::take(&mut self.is_unsent))
    }
}
