//! Counts of what the node has done.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use antidote::Mutex;
use hdrhistogram::Histogram;
use tessellate_protocol::coherence::{Body, Message};
use tessellate_sys::per_core::PerCore;
use tessellate_types::Usage;
use tessellate_wire::{Decision, NodeStats};

/// See [`NodeStats`] for what each of these counts.
#[derive(Default)]
pub struct Stats {
    pub directory_requests: Counter,
    pub prefetch_requests: Counter,
    pub page_transfers: Counter,
    pub evicted_pages: Counter,
    pub split_pages: Counter,
    pub part_misses: Counter,
    pub remote_additions: Counter,
    pub visits: Counter,
    pub stays: Counter,
    pub lines_lent: Counter,
    pub line_misses: Counter,
    pub line_visits: Counter,
    pub turns: Counter,
    pub excerpts: Counter,
    pub excerpt_blocks: Counter,
    pub excerpt_bytes: Counter,
    pub pages_kept: Counter,
    pub pages_closed: Counter,
    pub origin_calls: Counter,
    pub huge_first_touches: Counter,
    pub calls_on_loan: Counter,
    pub input_bytes_saved: Counter,
    pub input_bytes_read_directly: Counter,
    pub calls_on_lines: Counter,
    pub migrations: Counter,
    pub postponed: Counter,
    /// These four are as in [`tessellate_figures::Totals`].
    pub useful_micros: Counter,
    pub wasted_micros: Counter,
    pub transfers: Counter,
    pub refetches: Counter,
    fault_us: PerCore<Mutex<Waits>>,
}

struct Waits(Histogram<u64>);

impl Default for Waits {
    fn default() -> Waits {
        let mut histogram =
            Histogram::new_with_max(1_000_000, 2).expect("two significant figures are allowed");
        histogram.auto(true);
        Waits(histogram)
    }
}

#[derive(Default)]
pub struct Counter(PerCore<AtomicU64>);

impl Counter {
    pub fn add(&self, count: u32) {
        self.0.here().fetch_add(count.into(), Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.all().map(|it| it.load(Ordering::Relaxed)).sum()
    }
}

impl Stats {
    pub fn note_arrival<C>(&self, message: &Message<C>) {
        if matches!(message.body, Body::Request(_)) {
            self.directory_requests.add(1);
        }
    }

    pub fn remote_fault(&self, waited: Duration) {
        let recorded = self.fault_us.here().lock().0.record(waited.as_micros() as u64);
        recorded.expect("the histogram grows to fit");
    }

    pub fn remote_faults(&self) -> u64 {
        self.fault_us.all().map(|it| it.lock().0.len()).sum()
    }

    pub fn report(
        &self,
        usage: Usage,
        decisions: Vec<Decision>,
        directory_entries: u64,
    ) -> NodeStats {
        let Waits(mut histogram) = Waits::default();
        self.fault_us.all().for_each(|it| histogram += &it.lock().0);
        let buckets = histogram.iter_recorded();
        NodeStats {
            usage,
            decisions,
            directory_entries,
            remote_faults: histogram.len(),
            fault_us: buckets.map(|b| (b.value_iterated_to(), b.count_at_value())).collect(),
            directory_requests: self.directory_requests.get(),
            prefetch_requests: self.prefetch_requests.get(),
            page_transfers: self.page_transfers.get(),
            evicted_pages: self.evicted_pages.get(),
            split_pages: self.split_pages.get(),
            part_misses: self.part_misses.get(),
            remote_additions: self.remote_additions.get(),
            visits: self.visits.get(),
            stays: self.stays.get(),
            lines_lent: self.lines_lent.get(),
            line_misses: self.line_misses.get(),
            line_visits: self.line_visits.get(),
            turns: self.turns.get(),
            excerpts: self.excerpts.get(),
            excerpt_blocks: self.excerpt_blocks.get(),
            excerpt_bytes: self.excerpt_bytes.get(),
            pages_kept: self.pages_kept.get(),
            pages_closed: self.pages_closed.get(),
            origin_calls: self.origin_calls.get(),
            input_bytes_saved: self.input_bytes_saved.get(),
            huge_first_touches: self.huge_first_touches.get(),
            input_bytes_read_directly: self.input_bytes_read_directly.get(),
            calls_on_loan: self.calls_on_loan.get(),
            calls_on_lines: self.calls_on_lines.get(),
            migrations: self.migrations.get(),
            postponed: self.postponed.get(),
        }
    }
}
