//! Keeps generated code from running until it has been searched for instructions that name the real core.
//!
//! A *guarded* page may be stored to, or run, but never both at once. It is searched each time that it
//! turns to running, so no instruction can be written, run and erased unseen. Memory that never runs,
//! such as most executable stacks and heaps, costs nothing. See `journal/bugs/overwritten-rdpid-is-not-noticed.md`.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use iced_x86::{Decoder, DecoderOptions};
use parking_lot::RwLock;
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};
use tessellate_types::{Access, Addr, LONGEST_INSTRUCTION, PAGE_SIZE, Page, Prot, Span};

use super::{OutOfMappings, Window, access, must};
use crate::{Cause, PageFault};

/// Each may take two of the host's mappings.
const MOST_OPEN: usize = 4096;
/// So much of an instruction may lie in a neighbouring page.
const EDGE: usize = LONGEST_INSTRUCTION - 1;

/// Why a page may not run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Finding {
    Rdpid,
    Rdtscp,
    /// The instruction stores to a page that it lies in.
    OwnStore,
}

/// What has come of a fault at a guarded page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Passage {
    /// The instruction may try again.
    Turned,
    Barred(Page, Finding),
}

#[derive(Default)]
pub struct Gate {
    /// Spares the lock while nothing is guarded.
    is_in_use: AtomicBool,
    state: RwLock<State>,
}

#[derive(Default)]
struct State {
    /// With all the rights that they are to seem to have.
    guarded: RangeMap<Addr, Prot>,
    /// Those that may run, and are as they were when they were searched.
    open: BTreeSet<Page>,
    excused: BTreeSet<(Page, Finding)>,
}

impl State {
    fn open_in(&self, span: Span) -> impl Iterator<Item = Page> {
        self.open.range(span.start.page()..).copied().take_while(move |it| it.addr() < span.end)
    }
}

fn without(prot: Prot, lost: Prot) -> Prot {
    Prot(prot.0 & !lost.0 | Prot::READ.0)
}

impl Window {
    /// As [`Window::set_prot`], but each page runs only by way of [`Window::pass_gate`].
    pub fn guard(&self, span: Span, prot: Prot) -> Result<(), OutOfMappings> {
        self.gate.is_in_use.store(true, SeqCst);
        self.set_prot(span, without(prot, Prot::EXEC))?;
        self.gate.state.write().guarded.insert(span.start..span.end, prot);
        Ok(())
    }

    /// Has `protect` give `span` a protection of the usual kind.
    pub(super) fn unguarding<T>(&self, span: Span, protect: impl FnOnce() -> T) -> T {
        if !self.gate.is_in_use.load(SeqCst) || span.is_empty() {
            return protect();
        }
        let is_guarded = self.gate.state.read().guarded.overlaps(&(span.start..span.end));
        if !is_guarded {
            return protect();
        }
        let mut state = self.gate.state.write();
        state.guarded.remove(span.start..span.end);
        Vec::from_iter(state.open_in(span)).iter().for_each(|it| _ = state.open.remove(it));
        state.excused.retain(|it| !span.contains(it.0.addr()));
        protect()
    }

    /// How many guarded pages may run now.
    pub fn open_pages(&self) -> usize {
        if self.gate.is_in_use.load(SeqCst) { self.gate.state.read().open.len() } else { 0 }
    }

    /// Lets the page run in spite of that, until its protection is next set.
    pub fn excuse(&self, page: Page, finding: Finding) {
        self.gate.state.write().excused.insert((page, finding));
    }

    /// Whether [`Window::pass_gate`] may have anything to do.
    pub fn is_at_gate(&self, fault: PageFault) -> bool {
        fault.cause == Cause::Denied
            && self.gate.is_in_use.load(SeqCst)
            && self.gate.state.read().guarded.contains_key(&fault.addr)
    }

    /// For a fault of the instruction at `rip`. `None` if it must be served as any other.
    /// No protection may be set meanwhile.
    pub fn pass_gate(&self, fault: PageFault, rip: Addr) -> Option<Passage> {
        let (page, mut state) = (fault.addr.page(), self.gate.state.write());
        let prot = *state.guarded.get(&fault.addr).filter(|_| fault.cause == Cause::Denied)?;
        if !fault.fetch {
            let is_ours = fault.access == Access::Write && prot.covers(Prot::WRITE);
            (is_ours && state.open.contains(&page)).then_some(())?;
            if self.instruction_at(rip).overlaps(page.span()) {
                return Some(Passage::Barred(page, Finding::OwnStore));
            }
            self.close(&mut state, page.span());
            return Some(Passage::Turned);
        }
        if state.open.contains(&page) {
            return Some(Passage::Turned);
        }
        access::load(self.span_at(page.addr()), page.addr()).ok()?;
        if state.open.len() >= MOST_OPEN {
            self.close(&mut state, tessellate_types::USER_SPACE);
        }
        // When this returns, every store to the page is complete or will fault.
        self.turn(page, Prot::READ);
        let is_new = |&it: &Finding| !state.excused.contains(&(page, it));
        let verdict = self.code_around(page).map(|code| findings(&code).filter(is_new).min());
        if verdict != Some(None) {
            self.turn(page, without(prot, Prot::EXEC));
            return verdict.flatten().map(|it| Passage::Barred(page, it));
        }
        self.turn(page, without(prot, Prot::WRITE));
        state.open.insert(page);
        drop(state);
        self.split.set_prot(page.span(), prot);
        Some(Passage::Turned)
    }

    /// Does `change` to the content of `span`, which is searched again before it runs.
    pub(super) fn changing<T>(&self, span: Span, change: impl FnOnce() -> T) -> T {
        if !self.gate.is_in_use.load(SeqCst) {
            return change();
        }
        let state = self.gate.state.read();
        if state.open_in(span).next().is_none() {
            return change();
        }
        drop(state);
        let mut state = self.gate.state.write();
        self.close(&mut state, span);
        change()
    }

    fn close(&self, state: &mut State, span: Span) {
        for page in Vec::from_iter(state.open_in(span)) {
            let prot = *state.guarded.get(&page.addr()).expect("an open page is guarded");
            self.turn(page, without(prot, Prot::EXEC));
            state.open.remove(&page);
        }
    }

    fn turn(&self, page: Page, prot: Prot) {
        must("protect", page.span(), self.protect_pieces(page.span(), prot));
    }

    /// `None` if it is absent. A neighbour that is, will have its own search.
    fn code_around(&self, page: Page) -> Option<Vec<u8>> {
        let Span { start, end } = page.span();
        let read = |at: Addr, len: usize| {
            let mut bytes = vec![0; len];
            access::read(self.span_at(at), at, &mut bytes).ok().map(|()| bytes)
        };
        let [before, after] = [start - EDGE as u64, end].map(|it| read(it, EDGE));
        let own = read(start, PAGE_SIZE as usize)?;
        Some([before.unwrap_or_default(), own, after.unwrap_or_default()].concat())
    }

    fn instruction_at(&self, rip: Addr) -> Span {
        let mut code = [0; LONGEST_INSTRUCTION];
        let _ = self.try_read(rip, &mut code);
        Span::at(rip, Decoder::new(64, &code, DecoderOptions::NONE).decode().len() as u64)
    }
}

/// At any offset, since a jump may lead to any.
fn findings(code: &[u8]) -> impl Iterator<Item = Finding> {
    let is_prefix = |it: &&u8| matches!(it, 0x26 | 0x2e | 0x36 | 0x3e | 0x40..=0x4f | 0x64..=0x67 | 0xf2 | 0xf3);
    let is_repeated = move |at: usize| {
        code[..at].iter().rev().take(EDGE).take_while(is_prefix).any(|&it| it == 0xf3)
    };
    code.windows(3).enumerate().filter_map(move |(at, bytes)| match bytes {
        [0x0f, 0x01, 0xf9] => Some(Finding::Rdtscp),
        // Without that prefix it is `rdseed`.
        [0x0f, 0xc7, 0xf8..=0xff] if is_repeated(at) => Some(Finding::Rdpid),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_instructions_are_found_with_any_prefixes() {
        let found = |code: &[u8]| findings(code).min();
        assert_eq!(found(b"\x90\x0f\x01\xf9"), Some(Finding::Rdtscp));
        assert_eq!(found(b"\xf3\x0f\xc7\xf8"), Some(Finding::Rdpid));
        assert_eq!(found(b"\x0f\x01\xf9\xf3\x2e\x41\x0f\xc7\xff"), Some(Finding::Rdpid));
        assert_eq!(found(b"\xf3\x90\x48\x0f\xc7\xf8\x0f\x31"), None);
    }
}
