//! The files that an unfinished job has half written, and those that it will need again.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

/// Names are without links, and hashed, since there may be a million.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Footprint {
    /// With the directories above them.
    outputs: BTreeSet<u64>,
    inputs: BTreeSet<u64>,
    /// Each two words of its command that follow each other.
    phrases: BTreeSet<u64>,
}

impl Footprint {
    pub fn add_output(&mut self, name: &Path) {
        for name in name.ancestors() {
            if !self.outputs.insert(hash(&[name])) {
                break;
            }
        }
    }

    pub fn add_input(&mut self, name: &Path) {
        self.inputs.insert(hash(&[name]));
    }

    pub(crate) fn add_command(&mut self, words: &[impl AsRef<OsStr>]) {
        self.phrases.extend(words.windows(2).map(hash));
    }

    pub fn add(&mut self, other: &Footprint) {
        self.outputs.extend(&other.outputs);
        self.inputs.extend(&other.inputs);
    }

    pub fn has_output_at(&self, name: &Path) -> bool {
        self.outputs.contains(&hash(&[name]))
    }

    pub fn has_input(&self, name: &Path) -> bool {
        self.inputs.contains(&hash(&[name])) && !self.has_output_at(name)
    }

    pub fn has_phrase(&self, words: &[impl AsRef<OsStr>]) -> bool {
        self.phrases.contains(&hash(words))
    }
}

fn hash(parts: &[impl AsRef<OsStr>]) -> u64 {
    let mut hasher = blake3::Hasher::new();
    parts.iter().for_each(|it| _ = hasher.update(it.as_ref().as_bytes()).update(&[0]));
    u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
}
