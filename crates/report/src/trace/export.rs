//! Every event of a trace: as lines of text, or in the JSON format that Perfetto opens.

use std::collections::BTreeSet;
use std::io::{self, Write};

use serde_json::json;
use tessellate_trace::Event;
use tessellate_trace::file::{Entry, Trace};
use tessellate_types::Access;

use super::names::Names;
use super::{Selection, beginning};

/// Perfetto has one space of thread ids. The program's stay below this.
const FIRST_HOST_THREAD: u32 = 1 << 30;

/// Separated by tabs: the start and the length in microseconds, the node, the thread, and what.
pub fn write_events(out: &mut dyn Write, trace: &Trace, selection: Selection) -> io::Result<()> {
    let (names, first) = (Names::of(trace), beginning(trace));
    for entry @ Entry { node, record, .. } in selection.of(trace) {
        let (at, length) = (micros(record.at.0 - first.0), micros(record.nanos));
        let (title, details) = (record.event.title(), details(&record.event, &names));
        let thread = track(trace, entry).1;
        writeln!(out, "{at:.1}\t{length:.1}\t{node}\t{thread}\t{title}\t{details}")?;
    }
    Ok(())
}

/// Each node is a process, with a track for each thread of the program's and of its own.
pub fn write_perfetto(out: &mut dyn Write, trace: &Trace, selection: Selection) -> io::Result<()> {
    let (names, first, mut named) = (Names::of(trace), beginning(trace), BTreeSet::new());
    let mut separator = "[";
    let mut write = |event| writeln!(out, "{}{event}", std::mem::replace(&mut separator, ","));
    for entry @ Entry { node, record, .. } in selection.of(trace) {
        let (pid, (tid, thread)) = (node.index() + 1, track(trace, entry));
        if named.insert((pid, tid)) {
            for (kind, name) in [("process_name", node.to_string()), ("thread_name", thread)] {
                write(
                    json!({ "ph": "M", "name": kind, "pid": pid, "tid": tid, "args": { "name": name } }),
                )?;
            }
        }
        write(json!({
            "ph": "X", "name": record.event.title(), "pid": pid, "tid": tid,
            "ts": micros(record.at.0 - first.0), "dur": micros(record.nanos),
            "args": { "details": details(&record.event, &names) },
        }))?;
    }
    writeln!(out, "{}]", if named.is_empty() { "[" } else { "" })
}

fn micros(nanos: u64) -> f64 {
    nanos as f64 / 1e3
}

fn track(trace: &Trace, entry: &Entry) -> (u32, String) {
    let Entry { node, host_thread, record } = entry;
    match record.event.thread() {
        Some(thread) => (thread.0 as u32, thread.to_string()),
        None => {
            let name = &trace.host_threads[&(*node, *host_thread)];
            (FIRST_HOST_THREAD + host_thread, format!("{name} {host_thread}"))
        }
    }
}

fn details(event: &Event, names: &Names) -> String {
    let verb = |access| if access == Access::Write { "writes" } else { "reads" };
    match *event {
        Event::Fault(ref it) => {
            format!("{} {} {}", names.code(it.code), verb(it.access), names.data(it.data.addr))
        }
        Event::Miss { addr, access, ticket, .. } => {
            let part = if addr.page().is_part() { "the part at " } else { "" };
            format!("{} {part}{:?}, ticket {ticket}", verb(access), addr.in_guest())
        }
        Event::Wake { ticket } => format!("ticket {ticket}"),
        Event::Sent { to: peer, message } | Event::Received { from: peer, message } => format!(
            "{peer}: {} {:#x} of {:?} for {}, carrying {}",
            if message.extent.is_parts() { "parts" } else { "pages" },
            message.pages.0,
            message.extent.span().start.in_guest(),
            message.requester,
            message.carried
        ),
        Event::Handled { message } => format!("{:?}", message.extent.span().start.in_guest()),
        Event::Work { extent, .. } => format!("{:?}", extent.span().start.in_guest()),
        Event::FutexWait { word, ticket, .. } => format!("{}, ticket {ticket}", names.data(word)),
        Event::FutexWake { word, .. } => names.data(word),
        Event::Call { code, .. } => names.code(code),
        Event::Departure { to, .. } => format!("to {to}"),
        Event::Arrival { .. } => String::new(),
        Event::Placement { nodes, ref reading } => format!("{nodes} {reading}"),
        Event::Note { value, .. } => value.to_string(),
    }
}
