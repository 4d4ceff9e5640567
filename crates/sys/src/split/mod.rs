//! A node's split pages: those that it holds in *parts* of 8 bytes, each with its own permission.
//!
//! A split page is absent from the window, so any ordinary access to it faults. Its bytes are in a
//! *shadow* frame. Translated code and the window's `try_` methods use the shadow where the
//! permissions and the page's protection allow, and otherwise report [`Cause::Parts`].

pub(crate) mod code;
pub(crate) mod runners;
mod shadows;
mod translation;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::{RwLock, RwLockReadGuard};
use rangemap::RangeMap;
pub use tessellate_types::PART_SIZE;
use tessellate_types::{Access, Addr, PAGE_SIZE, Page, Prot, Span};

use crate::{Cause, PageFault, rest_of_page};
use code::Code;
use shadows::{Shadows, granule_of};
use translation::Translate;

/// So many can be split at once, wherever they lie.
pub const MOST_SPLIT_PAGES: usize = 1 << 16;
const PARTS: usize = (PAGE_SIZE / PART_SIZE) as usize;

/// This node can split no more pages, or none at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CannotSplit;

/// Spans are widened to whole parts. A method panics if it is given a page that is not split.
#[derive(Default)]
pub struct SplitPages {
    table: RwLock<Table>,
    /// Spares the lock in jobs that split nothing.
    is_in_use: AtomicBool,
    code: Code,
    reviews: AtomicU64,
    always: OnceLock<Translate>,
}

#[derive(Default)]
struct Table {
    /// Mapped for the first page.
    shadows: Option<Shadows>,
    pages: BTreeMap<Page, Box<[Option<Access>; PARTS]>>,
    /// The whole window's. The CPU does not apply it to a shadow.
    protections: RangeMap<Addr, Prot>,
}

impl SplitPages {
    pub fn are_possible() -> bool {
        runners::are_possible()
    }

    /// The page starts as zeroes, with no permissions. It must be absent from the window from
    /// before any part is allowed until it is removed.
    pub fn add(&self, page: Page) -> Result<(), CannotSplit> {
        let table = &mut *self.table.write();
        if !table.open_shadows()?.open(page) {
            return Err(CannotSplit);
        }
        self.is_in_use.store(true, Ordering::Release);
        let old = table.pages.insert(page, Box::new([None; PARTS]));
        assert!(old.is_none(), "{page:?} is split already");
        Ok(())
    }

    /// Revokes all of the page, and forgets its bytes.
    pub fn remove(&self, page: Page) {
        self.code.on_join();
        let table = &mut *self.table.write();
        table.change(page.span(), |_| None);
        table.pages.remove(&page);
        self.is_in_use.store(!table.pages.is_empty(), Ordering::Release);
        let granule = granule_of(page.addr());
        let is_last = table.pages_in(granule).next().is_none();
        let shadows = table.shadows.as_mut().expect("a page was split");
        let frame = shadows.frame_of(page);
        if is_last {
            shadows.close(granule);
        }
        // A thread that has found the granule's shadow must not see it given to another.
        runners::stop_accesses(&[if is_last { granule } else { page.span() }]);
        shadows.clear(frame);
    }

    pub fn is_empty(&self) -> bool {
        self.in_use().is_none()
    }

    pub fn contains(&self, page: Page) -> bool {
        self.in_use().is_some_and(|table| table.pages.contains_key(&page))
    }

    /// Reads the shadow of one page, whatever its permissions.
    pub fn read(&self, from: Addr, into: &mut [u8]) {
        self.table.read().shadows_for(from, into.len()).read(from, into);
    }

    /// Writes the shadow of one page, whatever its permissions.
    pub fn write(&self, to: Addr, bytes: &[u8]) {
        self.table.read().shadows_for(to, bytes.len()).write(to, bytes);
    }

    /// Raises permissions to at least `access`.
    pub fn allow(&self, span: Span, access: Access) {
        self.table.write().change(span, |old| old.max(Some(access)));
    }

    /// Lowers permissions to at most `keep`. When this returns, every access that they no longer
    /// allow is complete or will fault. That interrupts other cores, so revoke in batches. Two threads
    /// must not revoke one part at once.
    pub fn revoke(&self, spans: &[Span], keep: Option<Access>) {
        let mut table = self.table.write();
        let has_changed = Cell::new(false);
        let lower = |old: Option<Access>| {
            has_changed.set(has_changed.get() || old > keep);
            old.min(keep)
        };
        spans.iter().for_each(|&span| table.change(span, lower));
        drop(table);
        if has_changed.get() {
            runners::stop_accesses(spans);
        }
    }

    /// Notes what the window's protection is about to be.
    pub(crate) fn set_prot(&self, span: Span, prot: Prot) {
        let mut table = self.table.write();
        if !span.is_empty() {
            table.protections.insert(span.start..span.end, prot);
        }
        let pages: Vec<Span> = table.pages_in(span).map(Page::span).collect();
        pages.iter().for_each(|&page| table.change(page, |old| old));
        drop(table);
        if !pages.is_empty() {
            runners::stop_accesses(&pages);
        }
        if !translation::is_fixed_code(prot) {
            self.forget_code(&[span]);
        }
    }

    /// `None` unless the page is split. The bytes must lie in one page.
    pub(crate) fn try_read(&self, from: Addr, into: &mut [u8]) -> Option<Result<(), PageFault>> {
        self.access(Span::at(from, into.len() as u64), Access::Read, |it| it.read(from, into))
    }

    pub(crate) fn try_write(&self, to: Addr, bytes: &[u8]) -> Option<Result<(), PageFault>> {
        self.access(Span::at(to, bytes.len() as u64), Access::Write, |it| it.write(to, bytes))
    }

    pub(crate) fn try_compare_exchange(
        &self,
        word: Addr,
        expected: u32,
        new: u32,
    ) -> Option<Result<u32, PageFault>> {
        self.access(Span::at(word, 4), Access::Write, |shadows| {
            let order = Ordering::SeqCst;
            let (Ok(found) | Err(found)) =
                shadows.word(word).compare_exchange(expected, new, order, order);
            found
        })
    }

    /// Why these bytes of one page cannot be used now, if it is split.
    pub(crate) fn refusal(&self, span: Span, access: Access) -> Option<PageFault> {
        self.in_use()?.verdict(span, access)?.err()
    }

    /// Writes all of the bytes, which lie in at most two pages, or none. `None` unless each page is
    /// split: a page that is whole can be taken away when the write is partly done.
    pub(crate) fn write_whole(&self, to: Addr, bytes: &[u8]) -> Option<Result<(), PageFault>> {
        let (first, second) = bytes.split_at(rest_of_page(to).min(bytes.len()));
        let halves = [(to, first), (to + first.len() as u64, second)];
        let halves = halves.into_iter().filter(|(_, half)| !half.is_empty());
        let table = self.table.read();
        for (at, half) in halves.clone() {
            if let Err(fault) = table.verdict(Span::at(at, half.len() as u64), Access::Write)? {
                return Some(Err(fault));
            }
        }
        halves.for_each(|(at, half)| table.shadows_for(at, half.len()).write(at, half));
        Some(Ok(()))
    }

    fn in_use(&self) -> Option<RwLockReadGuard<'_, Table>> {
        self.is_in_use.load(Ordering::Acquire).then(|| self.table.read())
    }

    /// The lock keeps the permissions as they are meanwhile.
    fn access<T>(
        &self,
        span: Span,
        access: Access,
        act: impl FnOnce(&Shadows) -> T,
    ) -> Option<Result<T, PageFault>> {
        let table = self.in_use()?;
        let verdict = table.verdict(span, access)?;
        Some(verdict.map(|()| act(table.shadows_for(span.start, span.len() as usize))))
    }
}

impl Table {
    fn open_shadows(&mut self) -> Result<&mut Shadows, CannotSplit> {
        if self.shadows.is_none() && runners::are_possible() {
            self.shadows = Shadows::new().ok();
        }
        self.shadows.as_mut().ok_or(CannotSplit)
    }

    /// `None` unless the page is split. The bytes must lie in one page.
    fn verdict(&self, span: Span, access: Access) -> Option<Result<(), PageFault>> {
        let permissions = self.pages.get(&span.start.page())?;
        Some(if !self.prot(span.start).allows(access) {
            Err(PageFault::denied(span.start, access))
        } else if parts(span).any(|part| permissions[number(part)] < Some(access)) {
            let cause = Cause::Parts { len: span.len() as u16 };
            Err(PageFault { addr: span.start, access, fetch: false, cause })
        } else {
            Ok(())
        })
    }

    fn prot(&self, addr: Addr) -> Prot {
        self.protections.get(&addr).copied().unwrap_or(Prot::NONE)
    }

    fn pages_in(&self, span: Span) -> impl Iterator<Item = Page> {
        self.pages.range(span.start.page()..span.end.page_ceil().page()).map(|(&page, _)| page)
    }

    fn shadows_for(&self, start: Addr, len: usize) -> &Shadows {
        let (page, span) = (start.page(), Span::at(start, len as u64));
        assert!(
            self.pages.contains_key(&page) && page.span().covers(span),
            "{span:?} is not split"
        );
        self.shadows.as_ref().expect("a page was split")
    }

    fn change(&mut self, span: Span, new: impl Fn(Option<Access>) -> Option<Access>) {
        for page in (span.start.page().0..span.end.page_ceil().page().0).map(Page) {
            let prot = self.prot(page.addr());
            let (Some(permissions), Some(shadows)) = (self.pages.get_mut(&page), &self.shadows)
            else {
                panic!("{page:?} is not split")
            };
            for part in parts(span.intersect(page.span())) {
                let permission = &mut permissions[number(part)];
                *permission = new(*permission);
                for access in [Access::Read, Access::Write] {
                    shadows.permit(
                        part,
                        access,
                        *permission >= Some(access) && prot.allows(access),
                    );
                }
            }
        }
    }
}

/// Where each part that the span touches starts.
fn parts(span: Span) -> impl Iterator<Item = Addr> {
    (span.start.0 & !(PART_SIZE - 1)..span.end.0).step_by(PART_SIZE as usize).map(Addr)
}

fn number(part: Addr) -> usize {
    (part.offset_in_page() / PART_SIZE) as usize
}
