//! Heaps, checkpoints and indexes that are large for their nodes.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::{NamedTempFile, TempDir};
use tessellate_harness::{Build, Run, Stats, Status, lacks, repository};

use crate::live::{DAEMON, LiveJob, signal};
use crate::policy;
use crate::support::{eventually, tessellate};

const HOARD_BYTES: u64 = 384 << 20;

/// Returns the statistics.
fn hoard(options: &str, meanwhile: impl FnOnce(&LiveJob)) -> Value {
    let stats = NamedTempFile::new().unwrap();
    let options = format!("--nodes 2 --checkpoint-every 1000h {options} --stats");
    let options = Vec::from_iter(options.split(' ').chain(stats.path().to_str()));
    let mut job = LiveJob::of("hoard", &options);
    meanwhile(&job);
    drop(job.launcher.0.stdin.take());
    assert_eq!((job.await_exit(), &*job.read("stdout")), (0, "ready\nagreed\n"));
    serde_json::from_slice(&fs::read(stats).unwrap()).unwrap()
}

#[test]
fn a_large_checkpoint_is_compressed_and_outlives_a_node() {
    let stats = hoard("--memory-per-node 1G", |job| {
        assert!(tessellate(["checkpoint", &job.job_dir]).succeeded());
        signal(job.pids[1][DAEMON], Signal::KILL);
        eventually("a recovery", || (job.status()["recoveries"] == 1).then_some(()));
    });
    let saved = stats["checkpoint_bytes"].as_u64().unwrap();
    assert!((HOARD_BYTES / 32..HOARD_BYTES * 3 / 4).contains(&saved), "{stats}");
    policy::expect(saved < HOARD_BYTES / 3, &stats);
    let overhead = stats["peak_runtime_bytes"].as_u64().unwrap();
    assert!((1 << 20..HOARD_BYTES).contains(&overhead), "{stats}");
}

#[test]
fn input_that_waits_for_the_link_is_compressed() {
    // Each reply holds the link for 0.1 s, so the next ones queue even if a busy host delays them.
    let stats = hoard("--link-rate 10M --no-file-loans", |_| ());
    assert!(stats["input_bytes_saved"].as_u64() > Some(0), "{stats}");
}

fn look_up(options: &str, arguments: &str) -> Stats {
    let program = Build::new(repository().join("workloads/lookups.c")).flags(["-lm"]);
    let options = format!("--nodes 4 --placement spread --memory-per-node 8M {options}");
    let run = Run::tessellate(options.split(' '), program.compile().unwrap());
    let outcome = run.args(arguments.split(' ')).finish().unwrap();
    assert!(outcome.succeeded(), "{outcome}");
    outcome.stats().unwrap()
}

#[test]
fn a_mapped_file_may_be_larger_than_all_nodes_together() {
    look_up("--checkpoint-every 100ms --migrate-every 20ms", "4 96 8000 1 index");
}

#[test]
fn ranked_eviction_keeps_the_popular_pages() {
    let transfers = |options| look_up(options, "4 16 20000 1").page_transfers;
    let ranked = transfers("--checkpoint-every never");
    let oldest = transfers("--checkpoint-every never --no-ranked-eviction");
    policy::expect(ranked * 2 < oldest, [ranked, oldest]);
}

/// Its threads would go on fetching and dropping a few pages of code, which is not progress.
#[test]
fn an_assembler_that_outgrows_the_cluster_is_stopped() {
    if lacks(&["make"]) {
        return;
    }
    let directory = TempDir::new().unwrap();
    let (here, workloads) = (directory.path().display(), repository().join("workloads"));
    let simreads = Build::new(workloads.join("simreads.c")).compile().unwrap();
    let prepare = format!(
        "make -C {}/standin OUT={here} && {} -o {here}/g -g 200k -l 250 -i 600 -e 10000",
        workloads.display(),
        simreads.display()
    );
    assert!(Run::native("sh").args(["-c", &prepare]).finish().unwrap().succeeded());

    let options = ["--nodes", "2", "--memory-per-node", "16M"];
    let arguments = format!("-t 4 -o {here}/contigs.fa {here}/g_1.fq {here}/g_2.fq");
    let run = Run::tessellate(options, directory.path().join("standin"));
    let outcome = run.args(arguments.split(' ')).finish().unwrap();
    assert_eq!(outcome.status, Status::Exited(125), "{outcome}");
    assert!(outcome.stderr.contains("raise --memory-per-node"), "{outcome}");
}
