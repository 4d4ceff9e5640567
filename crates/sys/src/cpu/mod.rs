//! What this CPU says about itself, and what a guest is told instead.

mod common;
pub(crate) mod host;

use tessellate_types::{CpuModel, CpuidAnswer};

pub use common::common;
pub(crate) use host::answer_host;
pub use host::detect;

/// What `CPUID` gives under `model`. Leaves that it does not list are all zeroes.
pub fn answer(model: &CpuModel, leaf: u32, subleaf: u32) -> CpuidAnswer {
    let mut leaves = model.leaves.iter();
    let found = leaves.find(|entry| entry.0 == leaf && entry.1.is_none_or(|sub| sub == subleaf));
    found.map_or([0; 4], |entry| entry.2)
}
