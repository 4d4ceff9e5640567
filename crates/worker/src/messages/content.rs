use std::fmt;

use serde::{Deserialize, Serialize};
use tessellate_sys::Window;
use tessellate_types::{Access, Extent, PAGE_SIZE, PageSet};

const PAGE: usize = PAGE_SIZE as usize;

/// The bytes of some pages of one extent. Pages of zeroes take no room.
#[derive(Default, Serialize, Deserialize)]
pub struct Content {
    stored: PageSet,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

impl Content {
    /// The last page is padded with zeroes.
    pub fn starting_at(slot: u32, mut bytes: Vec<u8>) -> Content {
        let pages = bytes.len().div_ceil(PAGE);
        bytes.resize(pages * PAGE, 0);
        Content { stored: PageSet::run(slot..slot + pages as u32), bytes }
    }

    pub fn from_parts(stored: PageSet, bytes: Vec<u8>) -> Content {
        assert_eq!(bytes.len(), stored.count() as usize * PAGE);
        Content { stored, bytes }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn stored(&self) -> PageSet {
        self.stored
    }

    /// The pages must be present, and nobody able to write them.
    pub fn copy(window: &Window, extent: Extent, pages: PageSet) -> Content {
        let mut stored = PageSet::EMPTY;
        let mut bytes = vec![0; pages.count() as usize * PAGE];
        for slot in pages.slots() {
            let copy = &mut bytes[stored.count() as usize * PAGE..][..PAGE];
            window.copy_out(extent.page(slot).addr(), copy);
            if *copy != [0; PAGE] {
                stored |= PageSet::single(slot);
            }
        }
        bytes.truncate(stored.count() as usize * PAGE);
        Content { stored, bytes }
    }

    pub fn install(&self, window: &Window, extent: Extent, pages: PageSet, access: Access) {
        let writable = access == Access::Write;
        for run in (pages & self.stored).runs() {
            let earlier = (self.stored & PageSet::run(0..run.start)).count() as usize;
            let bytes = &self.bytes[earlier * PAGE..][..run.len() * PAGE];
            window.install(extent.page(run.start).addr(), bytes, writable);
        }
        for run in (pages - self.stored).runs() {
            window.install_zeroes(extent.span_of(run), writable);
        }
    }
}

/// Never the bytes: they are the user's data.
impl fmt::Debug for Content {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Content({:?})", self.stored)
    }
}
