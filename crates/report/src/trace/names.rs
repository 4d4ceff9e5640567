//! What an address in a trace is: a symbol, some thread's stack, or other memory.

use std::collections::{BTreeMap, HashMap};

use tessellate_figures::{Area, Place};
use tessellate_trace::Event;
use tessellate_trace::file::Trace;
use tessellate_types::{Addr, Page, Tid};

use crate::Symbols;

pub struct Names {
    symbols: Symbols,
    /// A stack pointer of each thread's.
    stacks: BTreeMap<Addr, Tid>,
    /// A miss in a system call does not say which mapping it is in, but a fault nearby does.
    pages: HashMap<Page, Place>,
}

impl Names {
    pub fn of(trace: &Trace) -> Names {
        let (mut code, mut pages, mut stacks) = (HashMap::new(), HashMap::new(), HashMap::new());
        for entry in &trace.entries {
            let (thread, place, stack) = match entry.record.event {
                Event::Fault(ref fault) => {
                    let known = pages.entry(fault.data.addr.page()).or_insert(fault.data);
                    // A node learns of a mapping only through its first fault there.
                    if !matches!(fault.data.area, Area::Unknown) {
                        *known = fault.data;
                    }
                    (fault.thread, fault.code, fault.stack)
                }
                Event::Call { thread, code, stack, .. } => (thread, code, stack),
                _ => continue,
            };
            code.insert(place.addr, place);
            stacks.insert(thread, stack);
        }
        let mut symbols = Symbols::default();
        symbols.learn(&trace.files, code.values().chain(pages.values()).copied());
        // Stacks are used again, and the thread with the highest id had one last.
        let stacks = BTreeMap::from_iter(stacks).into_iter().map(|(tid, addr)| (addr, tid));
        Names { symbols, stacks: stacks.collect(), pages }
    }

    pub fn code(&self, place: Place) -> String {
        self.symbols.locate(place).to_string()
    }

    pub fn data(&self, addr: Addr) -> String {
        let area = self.pages.get(&addr.page()).map_or(Area::Unknown, |place| place.area);
        if let Area::Anonymous(span) | Area::Stack(span) = area
            && let Some((_, owner)) = self.stacks.range(span.start..span.end).next()
        {
            return format!("{addr:?} in the stack of {owner}");
        }
        self.code(Place { addr, area })
    }
}
