//! The pages that a checkpoint must hold, because their mappings would not give them back.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use anyhow::Result;
use procfs::process::Process;
use tessellate_types::{Addr, Backing, Extent, PAGE_SIZE, Page, PageSet, Span};

use crate::layout::{Changed, Layout};

const PAGE: usize = PAGE_SIZE as usize;
// The bits of an entry of `/proc/PID/pagemap`.
const PRESENT: u64 = 1 << 63;
const SWAPPED: u64 = 1 << 62;
const OF_FILE: u64 = 1 << 61;

pub struct Pages {
    memory: File,
    extents: BTreeMap<Extent, Listed>,
    /// What the job gets in place of the original's.
    replaced: BTreeMap<Page, Vec<u8>>,
}

#[derive(Clone, Copy, Default)]
struct Listed {
    all: PageSet,
    /// These are needed even if they are all zeroes.
    over_files: PageSet,
}

/// Some pages of one extent.
pub struct Content {
    pub pages: PageSet,
    /// Those that are in `bytes`. The others are all zeroes.
    pub stored: PageSet,
    pub bytes: Vec<u8>,
}

impl Pages {
    pub(crate) fn find(process: &Process, memory: File, layout: &Layout) -> Result<Pages> {
        let table = process.open_relative("pagemap")?;
        let mut extents = BTreeMap::<_, Listed>::new();
        for area in layout.areas.iter().filter(|area| area.changed != Changed::None) {
            for extent in Extent::covering(area.region.span) {
                let mapped = extent.pages_in(area.region.span);
                let changed = match area.changed {
                    Changed::All => readable(&memory, extent, mapped),
                    _ => mapped & private(&table, extent)?,
                };
                if !changed.is_empty() {
                    let listed = extents.entry(extent).or_default();
                    listed.all |= changed;
                    if area.region.mapping.backing != Backing::Zeroes {
                        listed.over_files |= changed;
                    }
                }
            }
        }
        Ok(Pages { memory, extents, replaced: BTreeMap::new() })
    }

    pub(crate) fn put(&mut self, page: Page, mut bytes: Vec<u8>) {
        assert!(bytes.len() <= PAGE);
        bytes.resize(PAGE, 0);
        self.extents.entry(page.extent()).or_default().all |= page.as_set();
        self.replaced.insert(page, bytes);
    }

    /// Changes the job's copy, and not the original.
    pub(crate) fn patch(&mut self, at: Addr, bytes: &[u8]) -> io::Result<()> {
        for (addr, &byte) in (at.0..).map(Addr).zip(bytes) {
            if !self.replaced.contains_key(&addr.page()) {
                let mut page = vec![0; PAGE];
                self.memory.read_exact_at(&mut page, addr.page_floor().0)?;
                self.put(addr.page(), page);
            }
            self.replaced
                .entry(addr.page())
                .and_modify(|it| it[addr.offset_in_page() as usize] = byte);
        }
        Ok(())
    }

    /// In ascending order.
    pub fn extents(&self) -> Vec<Extent> {
        self.extents.keys().copied().collect()
    }

    /// At most: pages of zeroes are found only as they are read.
    pub fn resident_bytes(&self) -> u64 {
        self.extents.values().map(|listed| u64::from(listed.all.count()) * PAGE_SIZE).sum()
    }

    pub fn read(&self, extent: Extent) -> io::Result<Content> {
        let Listed { all, over_files } = self.extents[&extent];
        let replaced = self.replaced.range(extent.page(0)..=extent.page(63));
        let mut whole = vec![0; Extent::SIZE as usize];
        let place = |span: Span| {
            let start = (span.start - extent.span().start) as usize;
            start..start + span.len() as usize
        };
        let own = all - replaced.clone().map(|(page, _)| page.as_set()).collect();
        for span in own.runs().map(|run| extent.span_of(run)) {
            self.memory.read_exact_at(&mut whole[place(span)], span.start.0)?;
        }
        replaced.for_each(|(page, bytes)| whole[place(page.span())].copy_from_slice(bytes));

        let (mut stored, mut bytes) = (PageSet::EMPTY, Vec::with_capacity(whole.len()));
        for (slot, page) in (0..).zip(whole.chunks(PAGE)).filter(|(_, page)| **page != [0; PAGE]) {
            stored |= PageSet::single(slot);
            bytes.extend_from_slice(page);
        }
        Ok(Content { pages: stored | over_files, stored, bytes })
    }
}

/// The pages that are the process's own, and no file's.
fn private(table: &File, extent: Extent) -> io::Result<PageSet> {
    let mut entries = [0; 64 * 8];
    // The last extent runs past the end of the table.
    let len = table.read_at(&mut entries, extent.page(0).0 * 8)?;
    let entries = entries[..len].as_chunks().0.iter().map(|&entry| u64::from_ne_bytes(entry));
    let own =
        (0..).zip(entries).filter(|(_, it)| it & (PRESENT | SWAPPED) != 0 && it & OF_FILE == 0);
    Ok(own.map(|(slot, _)| PageSet::single(slot)).collect())
}

/// Those beyond the end of their file are not.
fn readable(memory: &File, extent: Extent, pages: PageSet) -> PageSet {
    let is_readable =
        |&slot: &u32| memory.read_exact_at(&mut [0], extent.page(slot).addr().0).is_ok();
    pages.slots().filter(is_readable).map(PageSet::single).collect()
}
