//! Runs `patterns.c` natively, with the library preloaded, and with glibc's allocator to compare.

use std::fs;
use std::process::{Command, Output};

use tessellate_allocator::LIBRARY;

fn run(pattern: &str, is_preloaded: bool) -> Output {
    let dir = tempfile::tempdir().unwrap();
    let (program, library) = (dir.path().join("patterns"), dir.path().join("allocator.so"));
    fs::write(&library, LIBRARY).unwrap();
    let flags = ["-O2", "-fno-builtin", "-pthread", "tests/patterns.c", "-o"];
    assert!(Command::new("cc").args(flags).arg(&program).status().unwrap().success());
    let preload = is_preloaded.then_some(("LD_PRELOAD", library));
    Command::new(program).arg(pattern).envs(preload).output().unwrap()
}

fn peak_mib(pattern: &str, is_preloaded: bool) -> f64 {
    let output = run(pattern, is_preloaded);
    assert!(output.status.success(), "{pattern}: {output:?}");
    String::from_utf8(output.stdout).unwrap().trim().parse::<f64>().unwrap() / 1024.0
}

#[test]
fn blocks_of_every_kind_keep_their_content_between_threads() {
    peak_mib("trading", true);
}

#[test]
fn a_child_can_allocate_whatever_its_parents_threads_were_doing() {
    peak_mib("forking", true);
}

#[test]
fn thousands_of_threads_and_240_gb_fit() {
    peak_mib("many_threads", true);
    peak_mib("sparse_heap", true);
}

#[test]
fn the_smallest_stack_is_enough() {
    peak_mib("smallest_stack", true);
}

#[test]
fn a_remote_free_touches_nothing_of_the_owners() {
    peak_mib("remote_frees", true);
}

#[test]
fn a_thread_gets_no_page_with_an_earlier_threads_blocks() {
    peak_mib("successive_threads", true);
}

#[test]
fn the_blocks_of_a_task_lie_together_and_their_room_is_used_again() {
    let peak = peak_mib("handing_out", true);
    assert!(peak < 32.0, "{peak} MiB");
}

#[test]
fn passing_blocks_and_passing_threads_do_not_make_the_heap_grow() {
    for pattern in ["producer_and_consumer", "short_lived_threads"] {
        let peak = peak_mib(pattern, true);
        assert!(peak < 32.0, "{pattern}: {peak} MiB");
    }
}

/// Ten rounds of 0.6 GB.
#[test]
fn blocks_come_back_from_hundreds_of_threads() {
    let peak = peak_mib("all_to_all", true);
    assert!(peak < 1500.0, "{peak} MiB");
}

#[test]
fn large_heaps_are_within_15_percent_of_glibcs() {
    for pattern in ["large_heap", "sleeping_owner", "growing_vectors", "phases"] {
        let (ours, glibc) = (peak_mib(pattern, true), peak_mib(pattern, false));
        assert!(ours < 1.15 * glibc, "{pattern}: {ours} MiB against {glibc}");
    }
}

#[test]
fn freed_blocks_do_not_pile_up_behind_a_thread_that_has_lost_its_core() {
    let glibc = peak_mib("dozing_helper", false);
    for _ in 0..3 {
        let ours = peak_mib("dozing_helper", true);
        assert!(ours < 1.15 * glibc, "{ours} MiB against {glibc}");
    }
}

#[test]
fn blocks_in_the_gaps_between_other_sizes_keep_their_content() {
    peak_mib("sifting", true);
}

#[test]
fn a_double_free_ends_the_program() {
    let output = run("double_free", true);
    assert!(!output.status.success() && output.stderr.starts_with(b"free(): double free"));
}
