//! The parts that a thread is striding towards.

use tessellate_policy::splitting::{Stride, neighbours};
use tessellate_protocol::coherence::Need;
use tessellate_types::{Access, Extent, Page, PageSet, Region};

use crate::memory::Memory;

#[derive(Clone, Copy)]
pub struct Ahead {
    pub stride: Stride,
    /// Of each element, as far as is known.
    pub len: u64,
    pub access: Access,
    pub region: Region,
    /// Whether other nodes are using the page that the thread is in.
    pub is_shared: bool,
}

/// One request's worth.
pub struct Wanted {
    extent: Extent,
    parts: PageSet,
    stride: Stride,
    access: Access,
}

impl Ahead {
    /// Readers can share whole pages.
    pub fn may_split(&self) -> bool {
        self.access == Access::Write && self.stride.is_interleaved && self.is_shared
    }

    pub(super) fn wanted(&self) -> Vec<Wanted> {
        let elements = self.stride.elements(self.len).take_while(|&it| self.region.span.covers(it));
        let mut all: Vec<Wanted> = Vec::new();
        for (extent, parts) in elements.flat_map(|element| element.parts()) {
            match all.last_mut().filter(|last| last.extent == extent) {
                Some(last) => last.parts |= parts,
                None => {
                    all.push(Wanted { extent, parts, stride: self.stride, access: self.access })
                }
            }
        }
        all
    }
}

impl Wanted {
    pub fn page(&self) -> Page {
        self.extent.split_page().expect("they are parts")
    }
}

/// All requests leave together.
pub fn fetch(memory: &'static Memory, all: impl IntoIterator<Item = Wanted>) {
    memory.with_actions(|actions| {
        for Wanted { extent, parts, stride, access } in all {
            let mut shard = memory.shard(extent);
            // Unless its page is split, there are no parts to fetch.
            let Some(used) = shard.policy.part_use(extent) else { continue };
            match stride.is_interleaved {
                true => used.expected |= parts,
                false => shard.allow_parts(extent, parts),
            }
            let need = Need {
                extent,
                goal: access.into(),
                pages: parts,
                want: neighbours(parts, stride.reach()),
            };
            shard.step(actions, |shard, host| shard.prefetch_need(host, need));
        }
    });
}
