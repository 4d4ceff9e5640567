//! Compressed input, as people type it.

use rustix::process::Signal;

use super::Desk;
use super::housekeeping::{PAUSE, RUN};
use crate::live::{WORKER, signal};
use crate::support::eventually;

/// Copies its input to `out`, and pauses half way.
fn copier(opening: &str) -> String {
    format!(
        "perl -e '{opening} open O, q(>out); while (<>) {{ print O; next if $. != 1e5; {PAUSE} }}'"
    )
}

fn desk_with_reads() -> Desk {
    let desk = Desk::new();
    desk.succeed("seq 200000 | gzip -1 > reads.gz; seq 200000 | sed 5s/5/6/ | gzip -1 > other.gz");
    desk
}

fn lose_a_node(desk: &Desk) {
    let before = desk.status()["recoveries"].clone();
    signal(desk.pids(0)[WORKER], Signal::KILL);
    eventually("a recovery", || {
        let status = desk.status();
        (status["recoveries"] != before && status["state"] == "running").then_some(())
    });
    eventually("the program to pause", || desk.path("begun").exists().then_some(()));
}

fn survives(line: impl Fn(&str) -> String) {
    let desk = desk_with_reads();
    let launcher = desk.start_until_pause(&line("reads.gz"));
    lose_a_node(&desk);
    desk.checkpoint();
    lose_a_node(&desk);
    desk.stop(launcher);
    assert!(desk.read("stderr").lines().last().unwrap().contains("from its first byte"));
    desk.assert_refuses(&line("other.gz"), &["was a pipe, and may not be the same"]);
    desk.succeed(&format!("{} && zcat reads.gz | cmp - out", line("reads.gz")));
}

#[test]
fn a_process_substitution_survives_lost_nodes_and_a_stop() {
    survives(|reads| format!("{RUN} -- {} <(zcat {reads})", copier("")));
}

#[test]
fn standard_input_survives_lost_nodes_and_a_stop() {
    survives(|reads| format!("{RUN} -- {} < <(zcat {reads})", copier("")));
}

#[test]
fn a_named_pipe_survives_lost_nodes_and_a_stop() {
    survives(|reads| {
        let pipe =
            format!("$(rm -f pipe; mkfifo pipe; (zcat {reads} > pipe) &> /dev/null & echo pipe)");
        format!("{RUN} -- {} {pipe}", copier(""))
    });
}

#[test]
fn resume_needs_the_stream_again() {
    let desk = desk_with_reads();
    desk.stop(desk.start_until_pause(&format!("{RUN} -- {} < <(zcat reads.gz)", copier(""))));
    let resume = "tessellate resume .tessellate/job";
    desk.assert_refuses(resume, &["standard input", "from its first byte"]);
    desk.succeed(&format!("zcat reads.gz | {resume} && zcat reads.gz | cmp - out"));
}

#[test]
fn a_decompressor_behind_the_programs_own_named_pipe_is_let_finish() {
    let desk = desk_with_reads();
    let opening =
        "use POSIX; mkfifo q(pipe), 0600; fork or exec q(zcat reads.gz > pipe); @ARGV = q(pipe);";
    let launcher =
        desk.start_until_pause(&format!("{RUN} --rerun-children -- {}", copier(opening)));
    lose_a_node(&desk);
    desk.succeed("until tessellate checkpoint .tessellate/job; do sleep .1; done");
    lose_a_node(&desk);
    desk.write("end", "");
    desk.assert_ends(launcher, 0);
    desk.succeed("zcat reads.gz | cmp - out");
}
