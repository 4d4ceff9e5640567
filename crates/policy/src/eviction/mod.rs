//! When a node makes room, and which pages go.

mod watermarks;
mod worth;

use tessellate_types::{Access, Backing, Region};
pub use watermarks::Watermarks;
pub use worth::{Lap, Worth};

/// Such a file's pages are kept clean, so that they need be neither handed over nor saved. That costs
/// them their huge frames, so a file that fits easily is left alone.
pub fn is_large_input(region: Region, budget_bytes: u64) -> bool {
    matches!(region.mapping.backing, Backing::File { .. })
        && !region.mapping.prot.allows(Access::Write)
        && region.span.len() > budget_bytes / 4
}
