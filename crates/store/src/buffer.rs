//! Room for bytes on their way to a disk.

use std::alloc::{Layout, handle_alloc_error};
use std::ops::{Deref, DerefMut};

use memmap2::{Advice, MmapMut};

/// One huge frame, if the host gives them. That takes one fault to fill and is one piece to a disk.
/// Unlike `malloc`'s memory, it goes back to the host when it is dropped.
pub struct Buffer {
    /// Twice the size, since a mapping need not begin at a huge frame.
    mapping: MmapMut,
    start: usize,
    len: usize,
}

impl Buffer {
    pub const BYTES: usize = 2 << 20;

    /// What follows its bytes. It holds whatever was last there.
    pub fn room(&mut self) -> &mut [u8] {
        &mut self.mapping[self.start + self.len..self.start + Buffer::BYTES]
    }

    /// This much of the [room](Buffer::room) has been filled.
    pub fn advance(&mut self, bytes: usize) {
        self.len += bytes;
        assert!(self.len <= Buffer::BYTES);
    }

    pub fn clear(&mut self) {
        self.len = 0;
    }
}

impl Default for Buffer {
    fn default() -> Buffer {
        let layout = Layout::new::<[u8; 2 * Buffer::BYTES]>();
        let mapping =
            MmapMut::map_anon(layout.size()).unwrap_or_else(|_| handle_alloc_error(layout));
        // It is only advice.
        let _ = mapping.advise(Advice::HugePage);
        Buffer { start: mapping.as_ptr().align_offset(Buffer::BYTES), mapping, len: 0 }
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
