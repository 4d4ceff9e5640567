//! The file that `--stats` names. Pipelines read it: add fields freely, but rename none.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tessellate_wire::{Decision, NodeStats};

pub struct StatsFile(File);

impl StatsFile {
    /// Done first, so that a bad path does not come to light after days of work. The file stays
    /// empty if the job halts.
    pub fn create(path: &Path) -> Result<StatsFile> {
        let file = File::create(path).with_context(|| format!("cannot write {}", path.display()));
        file.map(StatsFile)
    }

    pub fn write(mut self, wall: Duration, nodes: &[NodeStats]) -> Result<()> {
        let text = format!("{:#}\n", summary(wall, nodes));
        self.0.write_all(text.as_bytes()).context("cannot write the statistics")
    }
}

fn summary(wall: Duration, nodes: &[NodeStats]) -> Value {
    let mut summary = counters(nodes);
    summary["wall_s"] = wall.as_secs_f64().into();
    summary["checkpoints_committed"] = 0.into();
    summary["recoveries"] = 0.into();
    summary["placements"] = nodes.iter().flat_map(|node| &node.decisions).map(placement).collect();
    summary["nodes"] = nodes.chunks(1).map(counters).collect();
    summary
}

fn placement(decision: &Decision) -> Value {
    json!({ "at_s": decision.at.as_secs_f64(), "nodes": decision.nodes, "reason": decision.reason })
}

/// The same figures describe one node or all.
fn counters(nodes: &[NodeStats]) -> Value {
    let total = |counter: fn(&NodeStats) -> u64| nodes.iter().map(counter).sum::<u64>();
    let mut waits: Vec<_> = nodes.iter().flat_map(|node| &node.fault_us).copied().collect();
    waits.sort_unstable();
    json!({
        "guest_cpu_s": nodes.iter().map(|node| node.usage.cpu).sum::<Duration>().as_secs_f64(),
        "peak_guest_bytes": total(|node| node.usage.peak_resident_bytes),
        "remote_faults": total(|node| node.remote_faults),
        "fault_us": {
            "p50": percentile(&waits, 50),
            "p99": percentile(&waits, 99),
            "max": percentile(&waits, 100),
        },
        "directory_requests": total(|node| node.directory_requests),
        "page_transfers": total(|node| node.page_transfers),
        "evicted_pages": total(|node| node.evicted_pages),
        "migrations": total(|node| node.migrations),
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
        let summary = summary(Duration::ZERO, &nodes);
        assert_eq!(summary["fault_us"], json!({ "p50": 20, "p99": 900, "max": 5000 }));
        assert_eq!(summary["nodes"][2]["fault_us"]["p50"], 0);
    }
}
