//! The split pages of one shard that this node has a shadow frame for.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use tessellate_policy::splitting::PartUse;
use tessellate_sys::SplitPages;
use tessellate_types::{Extent, PART_EXTENTS, Page};

/// A page has a shadow while its marker or any of its parts is here.
#[derive(Default)]
pub struct Shadows(FxHashMap<Page, Shadow>);

#[derive(Default)]
struct Shadow {
    users: u32,
    parts: [PartUse; PART_EXTENTS],
}

impl Shadows {
    pub(super) fn add_users(&mut self, split: &SplitPages, page: Page, count: u32) {
        let shadow = self.0.entry(page).or_insert_with(|| {
            split.add(page).expect("all nodes can split pages, and none splits too many");
            Shadow::default()
        });
        shadow.users += count;
    }

    pub(super) fn remove_users(&mut self, split: &SplitPages, page: Page, count: u32) {
        let Entry::Occupied(mut shadow) = self.0.entry(page) else { panic!("it had no shadow") };
        shadow.get_mut().users -= count;
        if shadow.get().users == 0 {
            shadow.remove();
            split.remove(page);
        }
    }

    /// `None` unless these are parts of a page that has a shadow.
    pub fn part_use(&mut self, extent: Extent) -> Option<&mut PartUse> {
        Some(&mut self.0.get_mut(&extent.split_page()?)?.parts[extent.0 as usize % PART_EXTENTS])
    }
}
