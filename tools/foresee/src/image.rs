//! A private copy of a stopped process's memory, in which a table's line is absent until it is lent.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::Result;
use procfs::process::{MMPermissions, MMapPath, Process};
use rustc_hash::{FxHashMap, FxHashSet};
use tessellate_interpreter::{Memory, Refused};
use tessellate_runahead::LINE_SIZE;
use tessellate_types::{Access, Addr, LONGEST_INSTRUCTION, PAGE_SIZE, Page, Span};

pub struct Image {
    file: File,
    pages: FxHashMap<Page, Option<Vec<u8>>>,
    tables: Vec<Span>,
    /// By their numbers, as all lines are.
    pub lent: FxHashSet<u64>,
    pub used: FxHashSet<u64>,
    /// How many lines were first used while their neighbours were unused.
    pub scattered: u64,
}

pub fn lines(addr: Addr, len: u64) -> std::ops::RangeInclusive<u64> {
    addr.0 / LINE_SIZE as u64..=addr.0.saturating_add(len - 1) / LINE_SIZE as u64
}

impl Image {
    pub fn new(process: &Process, smallest_table: u64) -> Result<Image> {
        let maps = process.maps()?.into_iter().filter(|it| {
            matches!(it.pathname, MMapPath::Anonymous | MMapPath::Heap)
                && it.perms.contains(MMPermissions::WRITE)
        });
        let spans = maps.map(|it| Span { start: Addr(it.address.0), end: Addr(it.address.1) });
        let tables = spans.filter(|it| it.len() >= smallest_table).collect();
        let (pages, lent, used, scattered) = Default::default();
        Ok(Image { file: process.mem()?, pages, tables, lent, used, scattered })
    }

    pub fn is_in_table(&self, line: u64) -> bool {
        self.tables.iter().any(|it| it.contains(Addr(line * LINE_SIZE as u64)))
    }

    pub fn is_absent(&self, line: u64) -> bool {
        self.is_in_table(line) && !self.lent.contains(&line)
    }

    /// From `addr` to the end of its page.
    pub fn rest_of_page(&mut self, addr: Addr) -> Option<&mut [u8]> {
        let page = self.pages.entry(addr.page()).or_insert_with(|| {
            let mut page = vec![0; PAGE_SIZE as usize];
            self.file.read_exact_at(&mut page, addr.page_floor().0).ok().map(|()| page)
        });
        Some(&mut page.as_mut()?[addr.offset_in_page() as usize..])
    }

    /// Visits the bytes in order, and returns how many there were before the first that is not mapped.
    fn each_byte(
        &mut self,
        addr: Addr,
        len: usize,
        mut visit: impl FnMut(usize, &mut u8),
    ) -> usize {
        let mut done = 0;
        while done < len
            && let Some(rest) = self.rest_of_page(Addr(addr.0.wrapping_add(done as u64)))
        {
            for byte in rest.iter_mut().take(len - done) {
                visit(done, byte);
                done += 1;
            }
        }
        done
    }

    fn access(
        &mut self,
        addr: Addr,
        len: usize,
        visit: impl FnMut(usize, &mut u8),
    ) -> Result<(), Refused> {
        if lines(addr, len as u64).any(|line| self.is_absent(line)) {
            return Err(Refused);
        }
        for line in lines(addr, len as u64) {
            if self.is_in_table(line) && self.used.insert(line) {
                self.scattered +=
                    u64::from(![line - 1, line + 1].iter().any(|it| self.used.contains(it)));
            }
        }
        if self.each_byte(addr, len, visit) == len { Ok(()) } else { Err(Refused) }
    }
}

impl Memory for Image {
    fn fetch(&mut self, addr: Addr, into: &mut [u8; LONGEST_INSTRUCTION]) -> usize {
        self.each_byte(addr, into.len(), |n, byte| into[n] = *byte)
    }

    fn load(&mut self, addr: Addr, into: &mut [u8], _: Access) -> Result<(), Refused> {
        self.access(addr, into.len(), |n, byte| into[n] = *byte)
    }

    fn store(&mut self, addr: Addr, bytes: &[u8], mask: u64) -> Result<(), Refused> {
        self.access(addr, bytes.len(), |n, byte| {
            *byte = if mask >> n & 1 == 1 { bytes[n] } else { *byte }
        })
    }

    fn compare_exchange(&mut self, addr: Addr, _: &[u8], new: &[u8]) -> Result<bool, Refused> {
        self.store(addr, new, !0).map(|()| true)
    }

    fn fence(&mut self) {}
}
