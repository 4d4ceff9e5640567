//! Explains an event trace: `stages` follows each miss from node to node, `tables` sums the misses
//! up, `sharing` says which bytes of a page each node wanted, and `export` lists every event.

mod export;
mod names;
mod sharing;
mod stages;
mod tables;

use std::collections::HashMap;
use std::time::Duration;

pub use export::{write_events, write_perfetto};
pub use tables::summary;
use tessellate_trace::file::{Entry, Trace};
use tessellate_trace::{Event, Fault};
use tessellate_types::{Access, Addr, JobTime, Page, Tid};

/// The part of a trace to look at. Times count from its first event.
#[derive(Clone, Copy, Debug, Default)]
pub struct Selection {
    pub from: Option<Duration>,
    pub until: Option<Duration>,
    pub page: Option<Page>,
    pub thread: Option<Tid>,
}

fn beginning(trace: &Trace) -> JobTime {
    trace.entries.first().map_or(JobTime(0), |entry| entry.record.at)
}

impl Selection {
    fn of(self, trace: &Trace) -> impl Iterator<Item = &Entry> + Clone {
        let first = beginning(trace);
        let index = |time| trace.entries.partition_point(|it| it.record.at < first + time);
        let end = self.until.map_or(trace.entries.len(), index);
        let entries = &trace.entries[self.from.map_or(0, index).min(end)..end];
        entries.iter().filter(move |entry| {
            let event = &entry.record.event;
            self.page.is_none_or(|page| concerns(event, page))
                && self.thread.is_none_or(|thread| event.thread() == Some(thread))
        })
    }
}

fn concerns(event: &Event, page: Page) -> bool {
    match event {
        Event::Fault(fault) => fault.data.addr.page() == page,
        Event::Miss { addr, .. }
        | Event::FutexWait { word: addr, .. }
        | Event::FutexWake { word: addr, .. } => addr.in_guest().page() == page,
        Event::Sent { message, .. }
        | Event::Received { message, .. }
        | Event::Handled { message } => {
            message.extent == page.extent() && message.pages.contains(page.slot())
                || message.extent.split_page() == Some(page)
        }
        Event::Work { extent, .. } => *extent == page.extent() || extent.split_page() == Some(page),
        _ => false,
    }
}

#[derive(Clone, Copy)]
struct Miss<'a> {
    entry: &'a Entry,
    thread: Tid,
    addr: Addr,
    /// The page, or the part of a split page, that messages name.
    unit: Page,
    access: Access,
    ticket: u64,
    /// `None` for a miss in a system call.
    fault: Option<&'a Fault>,
}

fn misses<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<Miss<'a>> {
    let (mut faults, mut misses) = (HashMap::new(), Vec::new());
    for entry in entries {
        match entry.record.event {
            Event::Fault(ref fault) => {
                faults.insert(fault.thread, (entry.record.end(), &**fault));
            }
            Event::Miss { thread, addr, access, ticket } => {
                let around = faults.get(&thread).filter(|(end, _)| *end > entry.record.at);
                let fault = around.map(|(_, fault)| *fault);
                let (addr, unit) = (addr.in_guest(), addr.page());
                misses.push(Miss { entry, thread, addr, unit, access, ticket, fault });
            }
            _ => {}
        }
    }
    misses
}
