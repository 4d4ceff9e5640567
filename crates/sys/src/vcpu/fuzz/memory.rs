//! A case's data, with some of its pages split, or lent by the line.

use std::sync::Arc;

use rand::Rng;
use rand::rngs::StdRng;
use tessellate_types::{Access, Addr, PAGE_SIZE, Page, Span};

use crate::{ExcerptTable, LineTable, PART_SIZE, Window, expect_whole};

const PART: usize = PART_SIZE as usize;
const LINE: usize = 64;

/// The shadow of a part that the node lacks holds rubbish, so that reading it gives a wrong answer.
pub struct Data<'a> {
    window: &'a Window,
    span: Span,
    original: &'a [u8],
    permissions: Vec<Option<Access>>,
    kept: Vec<Page>,
    lines: Option<Arc<LineTable>>,
}

impl<'a> Data<'a> {
    pub fn whole(window: &'a Window, span: Span, original: &'a [u8]) -> Data<'a> {
        window.install(span.start, original, true);
        let permissions = vec![Some(Access::Write); original.len() / PART];
        Data { window, span, original, permissions, kept: Vec::new(), lines: None }
    }

    pub fn lend_at_random(&mut self, rng: &mut StdRng) -> Arc<LineTable> {
        let table = Arc::new(LineTable::new((self.original.len() / LINE) as u16).unwrap());
        self.lines = Some(table.clone());
        for page in self.pages() {
            expect_whole(page, rng.random_ratio(1, 4));
            if rng.random_ratio(3, 4) {
                self.window.drop_pages(page.span());
                self.kept.push(page);
                for line in lines_of(page) {
                    let access = [Access::Read, Access::Write].get(rng.random_range(0..4));
                    access.into_iter().for_each(|&access| _ = self.lend(line, access));
                }
            }
        }
        table
    }

    /// Blocks of any length in the pages that are kept, in any order, and some in the same lines.
    pub fn excerpt_at_random(&self, rng: &mut StdRng) -> Arc<ExcerptTable> {
        let lines = self.span.len() / LINE as u64;
        let block = |_| {
            let len = LINE as u64 * rng.random_range(1..=lines.min(96));
            let start = self.span.start + LINE as u64 * rng.random_range(0..lines);
            Span::at(start, len).intersect(self.span)
        };
        let is_kept = |it: &Span| {
            (it.start.page().0..=(it.end - 1).page().0).all(|it| self.is_kept(Page(it)))
        };
        let blocks = Vec::from_iter((0..16).map(block).filter(is_kept));
        let bytes = Vec::from_iter(blocks.iter().flat_map(|&it| self.original_of(it)).copied());
        let table = Arc::new(ExcerptTable::new().unwrap());
        table.open();
        assert!(table.fill(&blocks, &bytes));
        table
    }

    pub fn is_kept(&self, page: Page) -> bool {
        self.kept.contains(&page)
    }

    /// Returns whether the permission was lacking.
    pub fn lend(&self, addr: Addr, access: Access) -> bool {
        let mut table = self.lines.as_ref().unwrap().lock();
        let line = Span::at(addr - addr.0 % LINE as u64, LINE as u64);
        let was_lacking = table.read(addr, access).is_none();
        if table.read(addr, Access::Read).is_some() {
            assert_eq!(table.take(addr), self.original_of(line));
        }
        table.put(addr, access, self.original_of(line).try_into().unwrap());
        was_lacking
    }

    pub fn make_whole(&mut self, page: Page) {
        let mut bytes = [0; PAGE_SIZE as usize];
        self.read_kept(page, &mut bytes);
        let mut table = self.lines.as_ref().unwrap().lock();
        for line in lines_of(page) {
            table.read(line, Access::Read).inspect(|_| _ = table.take(line));
        }
        self.kept.retain(|&it| it != page);
        self.window.install(page.addr(), &bytes, true);
    }

    fn read_kept(&self, page: Page, into: &mut [u8]) {
        let table = self.lines.as_ref().unwrap().lock();
        into.copy_from_slice(self.original_of(page.span()));
        for (line, into) in lines_of(page).zip(into.chunks_mut(LINE)) {
            let Some(copy) = table.read(line, Access::Read) else { continue };
            assert!(
                copy == *into || table.read(line, Access::Write).is_some(),
                "a forbidden store"
            );
            into.copy_from_slice(&copy);
        }
    }

    pub fn split_at_random(&mut self, rng: &mut StdRng) {
        for page in self.pages().filter(|_| rng.random_ratio(3, 4)).collect::<Vec<_>>() {
            self.window.drop_pages(page.span());
            self.window.split().add(page).unwrap();
            let rubbish: Vec<u8> = self.original_of(page.span()).iter().map(|byte| !byte).collect();
            self.window.split().write(page.addr(), &rubbish);
            let parts = self.parts(page.span());
            self.permissions[parts].fill(None);
            let share_held = rng.random_range(0..=4);
            for part in (0..PAGE_SIZE).step_by(PART).map(|at| Span::at(page.addr() + at, PART_SIZE))
            {
                if rng.random_ratio(share_held, 4) {
                    self.allow(
                        part,
                        if rng.random_ratio(1, 4) { Access::Read } else { Access::Write },
                    );
                }
            }
        }
    }

    /// Returns whether any part lacked the permission.
    pub fn allow(&mut self, span: Span, access: Access) -> bool {
        let mut was_lacking = false;
        for number in self.parts(span) {
            let part = Span::at(self.span.start + (number * PART) as u64, PART_SIZE);
            let old = self.permissions[number];
            if old.is_none() {
                self.window.split().write(part.start, self.original_of(part));
            }
            was_lacking |= old < Some(access);
            self.permissions[number] = old.max(Some(access));
        }
        self.window.split().allow(span, access);
        was_lacking
    }

    pub fn join(&mut self, page: Page) {
        self.allow(page.span(), Access::Write);
        let mut bytes = [0; PAGE_SIZE as usize];
        self.window.split().read(page.addr(), &mut bytes);
        self.window.split().remove(page);
        self.window.install(page.addr(), &bytes, true);
    }

    /// What the cluster as a whole holds. Panics if a part was written without permission.
    pub fn contents(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.original.len()];
        for (page, into) in self.pages().zip(bytes.chunks_mut(PAGE_SIZE as usize)) {
            match self.window.split().contains(page) {
                true => self.window.split().read(page.addr(), into),
                false if self.is_kept(page) => self.read_kept(page, into),
                false => self.window.copy_out(page.addr(), into),
            }
        }
        let parts = bytes.chunks_mut(PART).zip(self.original.chunks(PART));
        for ((now, original), permission) in parts.zip(&self.permissions) {
            if permission.is_none() {
                now.iter_mut().for_each(|byte| *byte = !*byte);
            }
            assert!(*permission == Some(Access::Write) || now == original, "a forbidden store");
        }
        bytes
    }

    fn pages(&self) -> impl Iterator<Item = Page> + use<> {
        (self.span.start.page().0..self.span.end.page().0).map(Page)
    }

    fn offset(&self, addr: Addr) -> usize {
        (addr - self.span.start) as usize
    }

    fn parts(&self, span: Span) -> std::ops::Range<usize> {
        self.offset(span.start) / PART..self.offset(span.end).div_ceil(PART)
    }

    fn original_of(&self, span: Span) -> &'a [u8] {
        &self.original[self.offset(span.start)..self.offset(span.end)]
    }
}

fn lines_of(page: Page) -> impl Iterator<Item = Addr> {
    (0..PAGE_SIZE).step_by(LINE).map(move |offset| page.addr() + offset)
}

impl Drop for Data<'_> {
    fn drop(&mut self) {
        let split = self.window.split();
        self.pages().filter(|&page| split.contains(page)).for_each(|page| split.remove(page));
        self.window.drop_pages(self.span);
    }
}
