//! Descriptors and paths, as the guest uses them.
//!
//! Nothing is kept here. A call's arguments are copied out of the guest, the origin carries it
//! out on the launching machine, and the results are copied back.

mod ask;
mod mapped;
mod own_use;

use crate::table::Syscall;

pub(crate) const SYSCALLS: &[Syscall] = &[];

pub use mapped::{MappedFile, map, mapped_bytes, read_mapped, sync_mapped, write_back};
pub use own_use::{access, close, open, pread, status};
