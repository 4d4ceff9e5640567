//! When threads run translated code, and what it is made from.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use tessellate_translate::{Entrance, Layout, Untranslated};
use tessellate_types::{Access, Addr, Prot, Span};

use super::code::{Translations, fetch_by_pages};
use super::shadows::permission_offset;
use super::{CannotSplit, SplitPages, runners};
use crate::PageFault;
use crate::guest_span_at;
use crate::window::access;

/// How the test mode runs instructions that have touched no split page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Translate {
    Unchecked,
    Checked,
}

pub fn is_fixed_code(prot: Prot) -> bool {
    prot.covers(Prot::EXEC) && !prot.covers(Prot::WRITE)
}

impl SplitPages {
    /// Sends threads back to native code, until they next touch split pages often, and returns a sample of
    /// the addresses in split pages that they have used since the last review.
    pub fn review(&self) -> Vec<Addr> {
        self.reviews.fetch_add(1, Ordering::SeqCst);
        self.code.drop_old_checks(Instant::now());
        let mut used = runners::sample();
        used.retain(|addr| self.contains(addr.page()));
        used
    }

    /// With `TESSELLATE_TRANSLATE=checked` or `unchecked`, guests run in translated code wherever they
    /// can, for tests and measurements. Call it before any guest runs.
    pub fn obey_test_mode(&self) -> Result<(), String> {
        let how = match std::env::var("TESSELLATE_TRANSLATE").as_deref() {
            Ok("checked") => Translate::Checked,
            Ok("unchecked") => Translate::Unchecked,
            Ok(_) => return Err("TESSELLATE_TRANSLATE must be checked or unchecked".into()),
            Err(_) => return Ok(()),
        };
        self.table
            .write()
            .open_shadows()
            .map_err(|CannotSplit| "this node cannot translate code")?;
        self.always.get_or_init(|| how);
        Ok(())
    }

    pub(crate) fn can_translate(&self) -> bool {
        let is_open = self.table.read().shadows.is_some();
        is_open || self.table.write().open_shadows().is_ok()
    }

    pub(crate) fn reviews(&self) -> u64 {
        self.reviews.load(Ordering::SeqCst)
    }

    pub(crate) fn translates_always(&self) -> bool {
        self.always.get().is_some()
    }

    /// Finds or makes a translation. If the cache is full, it will be empty for the next attempt.
    pub(crate) fn enter(
        &self,
        entrance: Entrance,
    ) -> Result<(Arc<Translations>, u64), Untranslated> {
        let code =
            self.code.current(|| (self.layout(), self.always.get() == Some(&Translate::Checked)));
        let address = code.enter(entrance, |at, into| self.fetch(at, into).is_ok());
        if address == Err(Untranslated::CacheIsFull) {
            self.code.flush_if(|current| std::ptr::eq(current, &*code));
        }
        Ok((code, address?))
    }

    /// Copies what could be translated. Returns its length, and the fault that ended it, if one did.
    pub(crate) fn fetch_instruction(
        &self,
        rip: Addr,
        into: &mut [u8],
    ) -> (usize, Option<PageFault>) {
        let obstacle = Cell::new(None);
        let fetch =
            |at, into: &mut [u8]| self.fetch(at, into).map_err(|it| obstacle.set(it)).is_ok();
        (fetch_by_pages(rip, into, fetch), obstacle.get())
    }

    /// The pages have left the node, or can change from now on.
    pub(crate) fn forget_code(&self, spans: &[Span]) {
        self.code.forget(spans);
    }

    /// From one page. There is no fault if the page can be run but not translated.
    fn fetch(&self, from: Addr, into: &mut [u8]) -> Result<(), Option<PageFault>> {
        let prot = self.table.read().prot(from);
        if !is_fixed_code(prot) {
            // The host may not have been told yet.
            let denied = PageFault { fetch: true, ..PageFault::denied(from, Access::Read) };
            return Err((!prot.covers(Prot::EXEC)).then_some(denied));
        }
        access::read(guest_span_at(from), from, into)
            .map_err(|copy| Some(PageFault { fetch: true, ..copy.fault }))
    }

    fn layout(&self) -> Layout {
        Layout {
            code: 0,
            table: 0,
            index: self.table.read().shadows.as_ref().expect("a page was split").index_address(),
            whole_pages: crate::lines::whole_pages_address(),
            readable: permission_offset(Access::Read) as u32,
            writable: permission_offset(Access::Write) as u32,
        }
    }
}
