//! The node's cache of translated code, and its end when the guest's code changes.
//!
//! Only pages that are executable and not writable are translated. Such a page can change only after
//! its protection has, or after it has left the node, and the window tells us of both.
//!
//! An instruction keeps its check for as long as its cache lasts, though the page that it was for may
//! be whole again. So a cache also ends some time after a join.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use tessellate_translate::{
    CODE_LEN, Cache, CodeMemory, Entrance, GuestCode, Layout, Point, TABLE_LEN, Untranslated,
};
use tessellate_types::{Addr, Page, Span};

use super::runners;
use crate::HUGE_PAGE_SIZE;
use crate::mapped::Mapped;

/// After a join, a cache lasts this long for each translation in it: some thirty times what one costs.
const LIFE_PER_TRANSLATION: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Code {
    current: RwLock<Option<Arc<Translations>>>,
    /// Spares the lock in jobs that translate nothing.
    is_in_use: AtomicBool,
}

/// One cache. Threads keep it alive until they have left it.
pub struct Translations {
    cache: RwLock<Cache<Memory>>,
    /// What it was made from. This has its own lock, so that dropping a page waits for no translation.
    pages: Mutex<BTreeSet<Page>>,
    is_stale: AtomicBool,
    made_at: Instant,
    translations: AtomicU32,
    has_seen_join: AtomicBool,
}

impl Code {
    /// `layout` is asked for all but where the code is, and whether to check every instruction.
    pub fn current(&self, layout: impl FnOnce() -> (Layout, bool)) -> Arc<Translations> {
        if let Some(current) = &*self.current.read() {
            return current.clone();
        }
        let (layout, checks_all) = layout();
        self.is_in_use.store(true, Ordering::SeqCst);
        let mut current = self.current.write();
        current.get_or_insert_with(|| Arc::new(Translations::new(layout, checks_all))).clone()
    }

    /// When this returns, no thread runs a translation of what was in the spans.
    pub fn forget(&self, spans: &[Span]) {
        if self.is_in_use.load(Ordering::SeqCst) {
            self.flush_if(|current| spans.iter().any(|&span| current.is_made_from(span)));
        }
    }

    pub fn on_join(&self) {
        self.current.read().iter().for_each(|it| it.has_seen_join.store(true, Ordering::Relaxed));
    }

    /// The instructions that still need their checks get them again, as they first did.
    pub fn drop_old_checks(&self, now: Instant) {
        self.flush_if(|it| {
            let life = LIFE_PER_TRANSLATION * it.translations.load(Ordering::Relaxed);
            it.has_seen_join.load(Ordering::Relaxed) && now >= it.made_at + life
        });
    }

    pub fn flush_if(&self, is_due: impl Fn(&Translations) -> bool) {
        if !self.current.read().as_deref().is_some_and(&is_due) {
            return;
        }
        // Others who would flush it must wait until its threads have stopped.
        let mut current = self.current.write();
        if let Some(old) = current.take_if(|it| is_due(it)) {
            old.is_stale.store(true, Ordering::SeqCst);
            runners::stop_all();
        }
    }
}

impl Translations {
    fn new(layout: Layout, checks_all: bool) -> Translations {
        let memory = Memory::new()
            .unwrap_or_else(|error| panic!("cannot map memory for translated code: {error}"));
        let layout =
            Layout { code: memory.code(0, 0) as u64, table: memory.table(0) as u64, ..layout };
        let cache = RwLock::new(Cache::new(layout, memory, checks_all));
        Translations {
            cache,
            pages: Mutex::default(),
            is_stale: false.into(),
            made_at: Instant::now(),
            translations: 0.into(),
            has_seen_join: false.into(),
        }
    }

    /// The host address. `fetch` copies bytes of one page, if they may be translated.
    pub fn enter(
        &self,
        entrance: Entrance,
        fetch: impl Fn(Addr, &mut [u8]) -> bool,
    ) -> Result<u64, Untranslated> {
        let found = self.cache.read().find(entrance);
        if found.is_none() {
            self.translations.fetch_add(1, Ordering::Relaxed);
        }
        let source = Source { pages: &self.pages, fetch };
        found.map_or_else(|| self.cache.write().translate(entrance, &source), Ok)
    }

    pub fn point(&self, address: u64) -> Option<Point> {
        self.cache.read().point(address)
    }

    /// A thread must ask after it has said that it is inside.
    pub fn is_stale(&self) -> bool {
        self.is_stale.load(Ordering::SeqCst)
    }

    fn is_made_from(&self, span: Span) -> bool {
        self.pages.lock().range(span.start.page()..span.end.page_ceil().page()).next().is_some()
    }
}

struct Source<'a, F> {
    pages: &'a Mutex<BTreeSet<Page>>,
    fetch: F,
}

impl<F: Fn(Addr, &mut [u8]) -> bool> GuestCode for Source<'_, F> {
    fn fetch(&self, from: Addr, into: &mut [u8]) -> usize {
        fetch_by_pages(from, into, |at, piece| {
            // The lock is held, so that a change either comes before the copy or finds the page.
            let mut pages = self.pages.lock();
            let is_fetched = (self.fetch)(at, piece);
            pages.extend(is_fetched.then_some(at.page()));
            is_fetched
        })
    }

    fn contains(&self, addr: Addr) -> bool {
        crate::window::is_guests(addr)
    }
}

/// Returns how many bytes were copied before `fetch` refused a page.
pub fn fetch_by_pages(
    from: Addr,
    into: &mut [u8],
    fetch: impl Fn(Addr, &mut [u8]) -> bool,
) -> usize {
    let mut done = 0;
    while done < into.len() {
        let at = from + done as u64;
        let end = into.len().min(done + crate::rest_of_page(at));
        if !fetch(at, &mut into[done..end]) {
            break;
        }
        done = end;
    }
    done
}

/// The table of indirect branches' targets, and then the code.
struct Memory {
    mapped: Mapped,
    start: u64,
}

impl Memory {
    fn new() -> std::io::Result<Memory> {
        let prot = libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC;
        let mapped = Mapped::new(HUGE_PAGE_SIZE + u64::from(TABLE_LEN + CODE_LEN), prot)?;
        mapped.prefer_huge_pages();
        Ok(Memory { start: mapped.at(0, 0).align_offset(HUGE_PAGE_SIZE as usize) as u64, mapped })
    }

    fn table(&self, bucket: u16) -> *mut u8 {
        self.mapped.at(self.start + u64::from(bucket) * 8, 8)
    }

    fn code(&self, offset: u32, len: usize) -> *mut u8 {
        self.mapped.at(self.start + u64::from(TABLE_LEN + offset), len as u64)
    }
}

impl CodeMemory for Memory {
    fn write(&mut self, offset: u32, bytes: &[u8]) {
        let to = self.code(offset, bytes.len());
        // SAFETY: the range is in our mapping, and nothing else uses it yet.
        unsafe { to.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
    }

    fn patch(&mut self, offset: u32, bytes: [u8; 4]) {
        let word = self.code(offset / 8 * 8, 8);
        // SAFETY: the word is aligned and in our mapping, and others only read it.
        let word = unsafe { AtomicU64::from_ptr(word.cast()) };
        let mut all = word.load(Ordering::Relaxed).to_le_bytes();
        all[offset as usize % 8..][..4].copy_from_slice(&bytes);
        word.store(u64::from_le_bytes(all), Ordering::Release);
    }

    fn set_bucket(&mut self, bucket: u16, address: u64) {
        // SAFETY: as in `patch`.
        unsafe { AtomicU64::from_ptr(self.table(bucket).cast()) }.store(address, Ordering::Release);
    }
}
