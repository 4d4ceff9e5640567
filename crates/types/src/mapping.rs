use serde::{Deserialize, Serialize};

use crate::{Access, Addr, FileId, Span};

/// The part of every worker's address space that belongs to the guest.
///
/// It starts low enough for a non-PIE program and ends below where the kernel puts the worker.
pub const WINDOW: Span = Span { start: Addr(0x1_0000), end: Addr(1 << 46) };

/// Every address that a guest may have. Above the [`WINDOW`] it has only those that it was using when
/// it was adopted.
pub const USER_SPACE: Span = Span { start: WINDOW.start, end: Addr((1 << 47) - crate::PAGE_SIZE) };

/// What the guest may do with a mapping, in the bits of `PROT_*`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Prot(pub u8);

impl Prot {
    pub const NONE: Prot = Prot(0);
    pub const READ: Prot = Prot(1);
    pub const WRITE: Prot = Prot(2);
    pub const EXEC: Prot = Prot(4);
    pub const READ_WRITE: Prot = Prot(3);

    pub fn covers(self, other: Prot) -> bool {
        other.0 & !self.0 == 0
    }

    /// On x86 any right at all implies the right to read.
    pub fn allows(self, access: Access) -> bool {
        match access {
            Access::Read => self != Prot::NONE,
            Access::Write => self.covers(Prot::WRITE),
        }
    }
}

/// What the pages of a mapping hold until they are first written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Backing {
    Zeroes,
    /// `offset` is the position in the file of the mapping's first byte.
    File {
        file: FileId,
        offset: u64,
    },
}

/// Whether stores are meant to outlive this process's view of them (`MAP_SHARED`).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Sharing {
    Private,
    Shared,
    /// Shared, from a descriptor that was not open for writing, so it can never be writable.
    SharedReadOnly,
    /// Not the program's at all: a forked child's private memory is kept here.
    Forked,
}

impl Sharing {
    pub fn is_shared(self) -> bool {
        matches!(self, Sharing::Shared | Sharing::SharedReadOnly)
    }
}

/// What later calls must know of a mapping. A cached one may be as old as its rights.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Marks(pub u8);

impl Marks {
    pub const NONE: Marks = Marks(0);
    pub const LOCKED: Marks = Marks(1);
    /// Locked pages that are not faulted in beforehand.
    pub const LOCKED_ON_FAULT: Marks = Marks(2);
    pub const ANY_LOCK: Marks = Marks(3);
    /// `MAP_NORESERVE`.
    pub const UNRESERVED: Marks = Marks(4);
    /// A file's pages that may have been stored to before they got the right to run.
    pub const PATCHED: Marks = Marks(8);
    /// A child that is being played has unmapped it, and its parent will have it back.
    pub const HIDDEN: Marks = Marks(16);
    /// Linux would not have it mapped: it is a detached segment, or is kept only for another's sake.
    pub const UNCOUNTED: Marks = Marks(32);
    /// System V shared memory that the process may attach.
    pub const SEGMENT: Marks = Marks(64);
    /// Shared memory that is no segment. An old checkpoint may have either with neither mark.
    pub const NO_SEGMENT: Marks = Marks(128);

    pub fn has_any(self, other: Marks) -> bool {
        self.0 & other.0 != 0
    }

    pub fn changed(self, lost: Marks, gained: Marks) -> Marks {
        Marks(self.0 & !lost.0 | gained.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mapping {
    pub prot: Prot,
    pub backing: Backing,
    pub sharing: Sharing,
    pub marks: Marks,
}

impl Mapping {
    /// Whether a page shows its file until it is first stored to, and is then a copy.
    pub fn is_private_file(self) -> bool {
        self.file().is_some() && self.sharing == Sharing::Private
    }

    /// The same, in the program or in a forked child.
    pub fn is_anyones_private_file(self) -> bool {
        self.file().is_some() && !self.sharing.is_shared()
    }

    /// Whether it is the program's private file, and may be stored to now.
    pub fn copies_on_write(self) -> bool {
        self.is_private_file() && self.prot.covers(Prot::WRITE)
    }

    pub fn may_have_generated_code(self) -> bool {
        let may_differ = self.prot.covers(Prot::WRITE) || self.marks.has_any(Marks::PATCHED);
        self.prot.covers(Prot::EXEC) && (!self.is_private_file() || may_differ)
    }

    pub fn anonymous(prot: Prot) -> Mapping {
        Mapping { prot, backing: Backing::Zeroes, sharing: Sharing::Private, marks: Marks::NONE }
    }

    /// Whether it is private, writable and has no file, as a heap is.
    pub fn is_plain(self) -> bool {
        self == Mapping { marks: self.marks, ..Mapping::anonymous(Prot::READ_WRITE) }
    }

    pub fn without(self, lost: Marks) -> Mapping {
        Mapping { marks: self.marks.changed(lost, Marks::NONE), ..self }
    }

    pub fn file(self) -> Option<FileId> {
        match self.backing {
            Backing::File { file, .. } => Some(file),
            Backing::Zeroes => None,
        }
    }

    /// Whether it may hold stores that have yet to reach its file.
    pub fn stores_to_file(self) -> bool {
        self.shared_file().is_some() && self.prot.covers(Prot::WRITE)
    }

    /// Whether the pages that nobody has stored to can always be read from its file again.
    pub fn follows_file(self) -> bool {
        self.file().is_some() && !self.stores_to_file()
    }

    /// The file that it shares, if any, and the position of its first byte.
    pub fn shared_file(self) -> Option<(FileId, u64)> {
        match self.backing {
            Backing::File { file, offset } if self.sharing.is_shared() => Some((file, offset)),
            _ => None,
        }
    }

    /// The same mapping, seen from `bytes` further on.
    pub fn advanced(mut self, bytes: u64) -> Mapping {
        if let Backing::File { offset, .. } = &mut self.backing {
            *offset = offset.wrapping_add(bytes);
        }
        self
    }
}

/// A page-aligned span with one mapping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Region {
    pub span: Span,
    pub mapping: Mapping,
}

impl Region {
    /// The part of this region that lies in `span`.
    pub fn clip(self, span: Span) -> Region {
        let span = self.span.intersect(span);
        Region { span, mapping: self.mapping.advanced(span.start - self.span.start) }
    }
}
