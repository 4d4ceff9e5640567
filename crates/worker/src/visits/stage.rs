//! This node's memory, as a [rehearsal](tessellate_visit::Rehearser) sees it. What that lacks is fetched.

use antidote::Mutex;
use tessellate_sys::vdso;
use tessellate_trace::{self as trace, Event};
use tessellate_types::{Access, Addr, JobTime, PAGE_SIZE, Region, Registers, Sharing, Span, Tid};
use tessellate_visit::{Rehearser, Script, Stage};

use super::{is_fixed_code, is_plain};
use crate::faults::{Evidence, Faults, Parts, fetch_all, fetch_bare};
use crate::mailbox::Mailbox;

const MOST_SPARES: usize = 8;
/// A rehearsal that has gone astray should not fetch a whole table.
const MOST_FETCHES: u32 = 64;
/// The least and the most that is fetched of a buffer at once.
const AHEAD: (u64, u64) = (4 * PAGE_SIZE, 64 * PAGE_SIZE);

/// They keep the code that they have decoded.
#[derive(Default)]
pub struct Rehearsers(Mutex<Vec<Rehearser>>);

pub struct Fetcher<'a> {
    parts: &'static Parts,
    faults: &'a mut Faults,
    mailbox: &'a Mailbox,
    fetches: u32,
    /// What the last miss and those that led up to it have fetched.
    run: Span,
}

impl Rehearsers {
    /// Fetches what the thread's section needs.
    pub fn run(
        &self,
        mut fetcher: Fetcher,
        thread: Tid,
        registers: &Registers,
        lock: Addr,
    ) -> Script {
        let spare = self.0.lock().pop();
        let Ok(mut rehearser) = spare.map_or_else(Rehearser::new, Ok) else {
            return Script::default();
        };
        let _span = trace::span(|| Event::Note { text: "rehearsal".into(), value: lock.0 });
        let script = rehearser.run(&mut fetcher, thread, registers, lock);
        let mut spares = self.0.lock();
        if spares.len() < MOST_SPARES && !rehearser.is_worn_out() {
            spares.push(rehearser);
        }
        drop(spares);
        fetch_early(fetcher.faults, &script.needs, Evidence::Exact);
        let stores = script.needs.iter().filter(|it| it.1 == Access::Write);
        stores.for_each(|it| fetcher.withhold(it.0));
        script
    }
}

/// A private mapping's page is left alone while its file may have unsaved stores.
pub fn fetch_early(faults: &mut Faults, spans: &[(Span, Access)], evidence: Evidence) {
    faults.unless_barred(|faults| fetch_all(faults, spans, evidence, may_fetch));
}

/// A page that is fetched for a store no longer follows its file.
fn may_fetch(region: Region, access: Access) -> bool {
    match access {
        Access::Read => region.mapping.sharing == Sharing::Private,
        Access::Write => is_plain(region) && region.mapping.file().is_none(),
    }
}

impl<'a> Fetcher<'a> {
    pub fn new(parts: &'static Parts, faults: &'a mut Faults, mailbox: &'a Mailbox) -> Self {
        Fetcher { parts, faults, mailbox, fetches: 0, run: Span::at(Addr::NULL, 0) }
    }

    /// Its neighbours' guesses would take these parts back before the thread had its turn.
    fn withhold(&self, span: Span) {
        let (memory, page) = (self.parts.memory, span.start.page());
        if memory.window.split().contains(page) {
            for (extent, parts) in span.intersect(page.span()).parts() {
                memory
                    .shard(extent)
                    .policy
                    .part_use(extent)
                    .into_iter()
                    .for_each(|it| it.expected |= parts);
            }
        }
    }

    fn fetch(&mut self, span: Span, access: Access) -> bool {
        self.fetches += 1;
        if self.fetches > MOST_FETCHES || self.mailbox.status.is_wanted() {
            return false;
        }
        let page = span.start.page().span();
        let is_next = page.start == self.run.end;
        self.run = if is_next { Span { end: page.end, ..self.run } } else { page };
        // Only a copy uses so many bytes at once.
        if is_next || access == Access::Read && span.len() > 8 {
            let ahead = Span::at(page.start, (2 * self.run.len()).clamp(AHEAD.0, AHEAD.1));
            fetch_early(self.faults, &[(ahead, Access::Read)], Evidence::Guess);
            self.run.end = ahead.end;
        }
        let mut fetch = |access| {
            let fetch = |it: &mut Faults| fetch_bare(it, span, access, |it| may_fetch(it, access));
            self.faults.unless_barred(fetch) == Some(true)
        };
        fetch(access) || access == Access::Write && fetch(Access::Read)
    }
}

impl Stage for Fetcher<'_> {
    fn load(&mut self, addr: Addr, into: &mut [u8], access: Access) -> bool {
        let (Parts { link, memory, .. }, end) = (self.parts, addr + into.len() as u64);
        if (addr.0, into.len()) == (vdso::GATE + vdso::REALTIME_AT_ZERO, 8) {
            let time = link.plan.cluster.realtime_at_zero.as_nanos() as u64;
            into.copy_from_slice(&time.to_le_bytes());
            return true;
        }
        while let Err(partial) = memory.window.try_read(addr, into) {
            let start = partial.fault.addr.clamp(addr, end - 1);
            if !self.fetch(Span { start, end }.intersect(start.page().span()), access) {
                return false;
            }
        }
        true
    }

    fn load_code(&mut self, addr: Addr, into: &mut [u8]) -> bool {
        let region = self.parts.memory.cached_mappings.region(addr);
        region.is_some_and(is_fixed_code) && self.load(addr, into, Access::Read)
    }

    fn now(&mut self) -> JobTime {
        self.parts.link.now()
    }
}
