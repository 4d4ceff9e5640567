//! The file that `--stats` names. Pipelines read it: add fields freely, but rename none.

use std::collections::VecDeque;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tessellate_policy::pace::Timing;
use tessellate_types::Usage;
use tessellate_wire::{Decision, NodeStats};

use crate::commit::Manifest;
use crate::options::Name;
use crate::record::JobRecord;

const MOST_LISTED_CHECKPOINTS: usize = 100;

/// What this launcher has seen, in all its epochs.
pub struct Tally {
    /// Each node's figures, for each epoch that it was in.
    nodes: Vec<(Name, Vec<NodeStats>)>,
    /// From asking threads to stop until letting them go on.
    pub pauses: Vec<Duration>,
    /// From giving an epoch up until the next one's threads are started.
    pub recoveries: Vec<Duration>,
    /// Before the first commit, this is when the launcher started.
    pub last_commit: Instant,
    checkpoint_bytes: u64,
    /// The latest ones.
    checkpoints: VecDeque<Value>,
}

impl Default for Tally {
    fn default() -> Tally {
        let (nodes, pauses, recoveries, checkpoints) = Default::default();
        Tally {
            nodes,
            pauses,
            recoveries,
            checkpoints,
            last_commit: Instant::now(),
            checkpoint_bytes: 0,
        }
    }
}

impl Tally {
    pub fn add<'a>(&mut self, epoch: impl Iterator<Item = (&'a Name, NodeStats)>) {
        for (name, figures) in epoch {
            match self.nodes.iter_mut().find(|(known, _)| known == name) {
                Some((_, epochs)) => epochs.push(figures),
                None => self.nodes.push((name.clone(), vec![figures])),
            }
        }
    }

    pub fn note_commit(&mut self, manifest: &Manifest) {
        self.last_commit = Instant::now();
        self.checkpoint_bytes += manifest.written_bytes();
    }

    pub fn note_timing(&mut self, manifest: &Manifest, pause: Duration, timing: Timing) {
        if self.checkpoints.len() == MOST_LISTED_CHECKPOINTS {
            self.checkpoints.pop_front();
        }
        self.checkpoints.push_back(json!({
            "pause_ms": pause.as_secs_f64() * 1e3,
            "took_s": timing.took.as_secs_f64(),
            "cost_s": timing.cost.as_secs_f64(),
            "heap_bytes": manifest.resident_bytes(),
            "written_bytes": manifest.written_bytes(),
        }));
    }
}

pub struct StatsFile(File);

impl StatsFile {
    /// Done first, so that a bad path does not come to light after days of work. The file stays
    /// empty if the job halts.
    pub fn create(path: &Path) -> Result<StatsFile> {
        let file = File::create(path).with_context(|| format!("cannot write {}", path.display()));
        file.map(StatsFile)
    }

    pub fn write(mut self, wall: Duration, record: JobRecord, tally: &Tally) -> Result<()> {
        let nodes: Vec<_> = tally.nodes.iter().map(|(_, epochs)| &epochs[..]).collect();
        let mut summary = summary(wall, &nodes);
        summary["checkpoints_committed"] = record.checkpoints_committed.into();
        summary["checkpoint_bytes"] = tally.checkpoint_bytes.into();
        summary["checkpoint_pause_ms"] = spread(&tally.pauses, 1e3);
        summary["checkpoints"] = tally.checkpoints.iter().cloned().collect();
        summary["recoveries"] = record.recoveries.into();
        summary["recovery_s"] = spread(&tally.recoveries, 1.0);
        let text = format!("{summary:#}\n");
        self.0.write_all(text.as_bytes()).context("cannot write the statistics")
    }
}

fn spread(times: &[Duration], per_second: f64) -> Value {
    let mean = times.iter().sum::<Duration>() / times.len().max(1) as u32;
    let [mean, max] = [mean, times.iter().copied().max().unwrap_or_default()];
    json!({ "mean": mean.as_secs_f64() * per_second, "max": max.as_secs_f64() * per_second })
}

fn summary(wall: Duration, nodes: &[&[NodeStats]]) -> Value {
    let mut summary = counters(nodes);
    summary["wall_s"] = wall.as_secs_f64().into();
    let decisions = nodes.iter().copied().flatten().flat_map(|node| &node.decisions);
    summary["placements"] = decisions.map(placement).collect();
    summary["nodes"] = nodes.chunks(1).map(counters).collect();
    summary
}

fn placement(decision: &Decision) -> Value {
    json!({ "at_s": decision.at.as_secs_f64(), "nodes": decision.nodes, "reason": decision.reason })
}

/// The same figures describe one node or all.
fn counters(nodes: &[&[NodeStats]]) -> Value {
    let peak = |gauge: fn(&Usage) -> u64| -> u64 {
        nodes.iter().filter_map(|epochs| epochs.iter().map(|it| gauge(&it.usage)).max()).sum()
    };
    let nodes = nodes.concat();
    let total = |counter: fn(&NodeStats) -> u64| nodes.iter().map(counter).sum::<u64>();
    let mut waits: Vec<_> = nodes.iter().flat_map(|node| &node.fault_us).copied().collect();
    waits.sort_unstable();
    json!({
        "guest_cpu_s": nodes.iter().map(|node| node.usage.cpu).sum::<Duration>().as_secs_f64(),
        "peak_guest_bytes": peak(|usage| usage.peak_resident_bytes),
        "peak_runtime_bytes": peak(|usage| usage.peak_overhead.runtime_bytes),
        "peak_page_table_bytes": peak(|usage| usage.peak_overhead.page_table_bytes),
        "remote_faults": total(|node| node.remote_faults),
        "fault_us": {
            "p50": percentile(&waits, 50),
            "p99": percentile(&waits, 99),
            "max": percentile(&waits, 100),
        },
        "directory_requests": total(|node| node.directory_requests),
        "prefetch_requests": total(|node| node.prefetch_requests),
        "page_transfers": total(|node| node.page_transfers),
        "split_pages": total(|node| node.split_pages),
        "part_misses": total(|node| node.part_misses),
        "lines_lent": total(|node| node.lines_lent),
        "line_misses": total(|node| node.line_misses),
        "line_visits": total(|node| node.line_visits),
        "turns": total(|node| node.turns),
        "excerpts": total(|node| node.excerpts),
        "excerpt_blocks": total(|node| node.excerpt_blocks),
        "excerpt_bytes": total(|node| node.excerpt_bytes),
        "pages_kept": total(|node| node.pages_kept),
        "pages_closed": total(|node| node.pages_closed),
        "remote_additions": total(|node| node.remote_additions),
        "visits": total(|node| node.visits),
        "stays": total(|node| node.stays),
        "origin_calls": total(|node| node.origin_calls),
        "huge_first_touches": total(|node| node.huge_first_touches),
        "input_bytes_read_directly": total(|node| node.input_bytes_read_directly),
        "calls_on_loan": total(|node| node.calls_on_loan),
        "input_bytes_saved": total(|node| node.input_bytes_saved),
        "directory_entries": total(|node| node.directory_entries),
        "calls_on_lines": total(|node| node.calls_on_lines),
        "evicted_pages": total(|node| node.evicted_pages),
        "migrations": total(|node| node.migrations),
        "postponed_requests": total(|node| node.postponed),
    })
}

/// `histogram` is values in ascending order, each with its count. Zero if it is empty.
fn percentile(histogram: &[(u64, u64)], percent: u64) -> u64 {
    let rank = (histogram.iter().map(|(_, count)| count).sum::<u64>() * percent).div_ceil(100);
    let mut seen = 0;
    let reached = histogram.iter().find(|(_, count)| {
        seen += count;
        seen >= rank
    });
    reached.map_or(0, |&(value, _)| value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_of_all_faults_rather_than_of_each_node() {
        let node = |fault_us: &[_]| NodeStats { fault_us: fault_us.into(), ..NodeStats::default() };
        let nodes = [node(&[(900, 1), (5000, 1)]), node(&[(20, 60), (40, 38)]), node(&[])];
        let summary = summary(Duration::ZERO, &Vec::from_iter(nodes.chunks(1)));
        assert_eq!(summary["fault_us"], json!({ "p50": 20, "p99": 900, "max": 5000 }));
        assert_eq!(summary["nodes"][2]["fault_us"]["p50"], 0);
    }
}
