//! Room for bytes on their way to a disk.

use std::alloc::{Layout, handle_alloc_error};
use std::ops::{Deref, DerefMut};

use memmap2::{Advice, MmapMut};

/// Huge frames, if the host gives them. Each takes one fault to fill and is one piece to a disk.
/// Unlike `malloc`'s memory, it goes back to the host when it is dropped.
pub struct Buffer {
    /// A frame longer, since a mapping need not begin at a huge frame.
    mapping: MmapMut,
    start: usize,
    len: usize,
    capacity: usize,
}

impl Buffer {
    /// The usual room: one frame.
    pub const BYTES: usize = 2 << 20;

    pub fn with_room(bytes: usize) -> Buffer {
        let capacity = bytes.next_multiple_of(Buffer::BYTES);
        let layout = Layout::array::<u8>(capacity + Buffer::BYTES).expect("it is of a file's size");
        let mapping =
            MmapMut::map_anon(layout.size()).unwrap_or_else(|_| handle_alloc_error(layout));
        // It is only advice.
        let _ = mapping.advise(Advice::HugePage);
        Buffer { start: mapping.as_ptr().align_offset(Buffer::BYTES), mapping, len: 0, capacity }
    }

    /// What follows its bytes. It holds whatever was last there.
    pub fn room(&mut self) -> &mut [u8] {
        &mut self.mapping[self.start + self.len..self.start + self.capacity]
    }

    /// This much of the [room](Buffer::room) has been filled.
    pub fn advance(&mut self, bytes: usize) {
        self.len += bytes;
        assert!(self.len <= self.capacity);
    }

    pub fn clear(&mut self) {
        self.len = 0;
    }
}

impl Default for Buffer {
    fn default() -> Buffer {
        Buffer::with_room(Buffer::BYTES)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.mapping[self.start..][..self.len]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.mapping[self.start..][..self.len]
    }
}
