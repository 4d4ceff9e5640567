//! The address space of a forked child.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_types::{Addr, Region, Span};

/// What a child has mapped, and where each part of that is in the job's memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    pub areas: Vec<Area>,
    /// From the start of the `brk` heap to the break.
    pub heap: Span,
    /// Of all the child's threads.
    pub cpu_time: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Area {
    /// As the child sees it.
    pub region: Region,
    /// If the region is shared, this is the program's own mapping. Otherwise it is a copy, or null
    /// for zeroes that nobody has touched.
    pub kept_at: Addr,
}

impl Area {
    pub fn has_room(self) -> bool {
        !self.kept_at.is_null()
    }

    pub fn kept(self) -> Span {
        Span::at(self.kept_at, self.region.span.len())
    }

    pub fn kept_address(self, addr: Addr) -> Addr {
        self.kept_at + (addr - self.region.span.start)
    }

    pub fn is_shared(self) -> bool {
        self.region.mapping.sharing.is_shared()
    }
}
