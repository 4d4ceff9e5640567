//! Keeps what the nodes report of their threads.
//!
//! Nothing here can hold up the job or change its course.

mod children;
mod trace;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

pub use children::measure;
use parking_lot::Mutex;
use serde_json::json;
use tessellate_figures::{Hot, Subject};
use tessellate_origin::Origin;
use tessellate_report::history::{History, seconds};
use tessellate_report::{Children, EventKind, HotRow, Symbols};

use self::trace::TraceFile;
use crate::log::log;

#[derive(Clone)]
pub struct Watch {
    pub history: Arc<Mutex<History>>,
    pub trace: Arc<TraceFile>,
    pub symbols: Arc<Mutex<Symbols>>,
    pub children: Arc<Mutex<Children>>,
    /// How many events are in the log.
    logged: Arc<Mutex<usize>>,
    /// The user has yet to be told which nodes the job has.
    pub owes_greeting: Arc<AtomicBool>,
}

impl Watch {
    pub fn new(started: Instant) -> Watch {
        Watch {
            history: Arc::new(Mutex::new(History::new(started))),
            trace: Arc::default(),
            symbols: Arc::default(),
            children: Arc::default(),
            logged: Arc::default(),
            owes_greeting: Arc::default(),
        }
    }

    pub fn note(&self, kind: EventKind, text: String) {
        self.history.lock().note(kind, text);
    }

    /// The origin forgets them when its epoch is given up, and a report may come after that.
    pub fn note_files(&self, origin: Option<&Origin>) {
        let files = origin.map(Origin::mapped_code).unwrap_or_default();
        if !files.is_empty() {
            self.trace.set_files(&files);
            self.history.lock().files = files;
        }
    }

    pub fn log_events(&self) {
        let mut logged = self.logged.lock();
        let history = self.history.lock();
        let events = history.events_after(std::mem::replace(&mut *logged, history.event_count));
        drop(history);
        for event in events {
            log(event.kind, json!({ "at_s": event.at_s, "text": event.text }));
        }
    }

    /// Reads files, so the history must not be locked: the network's threads need it.
    pub fn rows(&self, hot: &Hot, subject: Subject, most: usize) -> Vec<HotRow> {
        let (files, first_slice) = self.history.lock().files_and_first_slice();
        let mut symbols = self.symbols.lock();
        symbols.learn(&files, hot.places());
        let row = |(_, spot): (_, tessellate_figures::Spot)| HotRow {
            waited_s: spot.micros as f64 / 1e6,
            fought_s: spot.fought_micros as f64 / 1e6,
            at_s: seconds((spot.slice as u64).saturating_sub(first_slice)),
            data: symbols.locate(spot.data),
            code: symbols.locate(spot.code),
            caller: spot.caller.map(|it| symbols.locate(it)),
        };
        hot.ranked(subject).into_iter().take(most).map(row).collect()
    }
}
