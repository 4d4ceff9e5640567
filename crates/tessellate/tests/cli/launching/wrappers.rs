//! A script runs natively, and each run of the binary inside is spread.

use std::os::unix::process::CommandExt;

use rustix::process::{Pid, Signal, geteuid, kill_process_group};
use serde_json::Value;

use super::{ACCOUNTS, Desk};
use tessellate_harness::lacks;

use crate::live::signal;
use crate::support::Owned;

const SPREAD: &str = "tessellate run -n 2 --cores-per-node 1 --placement spread --stats stats";
/// wtdbg2's layout depends on scheduling, even with one thread. Of 320 native runs, 308 gave the first.
const NATIVE_LAYOUTS: [&str; 2] =
    ["0dc518ca9ed581a319db58fa3208bac8", "7f4f8d7522c4b21f1d8ab1cc6b63da4c"];
const NOBODY: u32 = 65534;

#[track_caller]
fn succeed_without_root(desk: &Desk, line: &str) {
    let mut shell = desk.shell(line);
    if geteuid().is_root() {
        shell.uid(NOBODY).gid(NOBODY);
    }
    desk.assert_ends(Owned(shell.spawn().unwrap()), 0);
}

/// For each run, whether its threads needed each other's pages.
fn runs(desk: &Desk) -> Vec<bool> {
    let stats =
        (1..).map_while(|run| serde_json::from_str(&desk.read(&format!("stats.{run}"))).ok());
    stats.map(|stats: Value| stats["remote_faults"].as_u64().unwrap() > 0).collect()
}

/// Contigs may come in any order, and from either strand.
fn contigs(fasta: &str) -> Vec<String> {
    let complement = |base| "TGCA".as_bytes()["ACGT".find(base).unwrap()] as char;
    let canonical = |it: &str| it.to_owned().min(it.chars().rev().map(complement).collect());
    let mut all = Vec::from_iter(fasta.lines().filter(|it| !it.starts_with('>')).map(canonical));
    all.sort();
    all
}

#[test]
fn megahit_gives_its_native_answer() {
    if lacks(&["megahit"]) {
        return;
    }
    let desk = Desk::new();
    desk.simulate_reads("-g 10k -c 20");
    let megahit = "megahit -1 reads/g_1.fq -2 reads/g_2.fq -t 2 --k-list 21,41 -o";
    succeed_without_root(&desk, &format!("{megahit} native"));
    succeed_without_root(&desk, &format!("{SPREAD} --binary 'megahit_core*' -- {megahit} ours"));
    let native = contigs(&desk.read("native/final.contigs.fa"));
    assert!(native.concat().len() > 2000);
    assert_eq!(contigs(&desk.read("ours/final.contigs.fa")), native);
    assert!(runs(&desk).into_iter().filter(|&was_spread| was_spread).count() >= 4);
}

#[test]
fn wtdbg2_gives_its_native_answer() {
    if lacks(&["wtdbg2"]) {
        return;
    }
    let desk = Desk::new();
    desk.simulate_reads("-g 20000 -c 0 -C 15");
    let script = "wtdbg2 -x sq -g 20k -i reads/g.long.fa -t 1 -fo $1 && \
                  wtpoa-cns -t 2 -i $1.ctg.lay.gz -fo $1.fa";
    desk.write("both", script);
    succeed_without_root(&desk, "bash both native");
    let binaries = "--binary 'wtdbg2-*' --binary 'wtpoa-cns-*'";
    succeed_without_root(&desk, &format!("{SPREAD} {binaries} -- bash both ours"));
    desk.succeed("gunzip {native,ours}.alignments.gz && cmp {native,ours}.alignments");
    desk.succeed("for run in native ours; do zcat $run.ctg.lay.gz | md5sum > $run.md5; done");
    let (layout, native) = (desk.read("ours.md5"), desk.read("native.md5"));
    assert!(layout == native || NATIVE_LAYOUTS.contains(&&layout[..32]), "{layout}");
    desk.succeed("wtpoa-cns -t 2 -i ours.ctg.lay.gz -fo expected.fa");
    assert!(desk.read("expected.fa").len() > 10_000);
    assert_eq!(desk.read("ours.fa"), desk.read("expected.fa"));
    assert_eq!(runs(&desk), [true, true]);
}

#[test]
fn the_binary_keeps_its_name_arguments_pipes_directory_and_status() {
    let desk = Desk::new();
    let inner = r#"read line; echo "$0 $# $1 $line $X ${PWD##*/}"; exit 7"#;
    let script =
        format!("cd bin; echo in | X=x /bin/dash -c '{inner}' zero 'a b' $(seq 50000) > ../out");
    desk.write("script", &script);
    desk.assert_ends(desk.start(&format!("{SPREAD} --binary dash bash script")), 7);
    assert_eq!(desk.read("out"), "zero 50001 a b in x bin\n");
    assert_eq!(runs(&desk).len(), 1);

    desk.assert_ends(desk.start(&format!("{SPREAD} --binary dsah bash script")), 7);
    crate::support::assert_one_line(&desk.read("stderr"), &["dsah never ran", "bash, dash, seq"]);
}

fn start_accounts(desk: &Desk) -> Owned {
    desk.write("script", "accounts log; echo $? > status");
    let options = ACCOUNTS.replace("accounts log", "bash script");
    let script = desk
        .start(&format!("tessellate run -n 2 --job-dir .tessellate --binary accounts {options}"));
    desk.await_progress(2);
    script
}

#[test]
fn a_stopped_run_goes_on_when_the_script_comes_to_it_again() {
    let desk = Desk::new();
    let script = start_accounts(&desk);
    signal(script.0.id(), Signal::TERM);
    desk.assert_ends(script, 143);
    assert_eq!(desk.processes(), [0; 0]);
    let script = start_accounts(&desk);
    desk.close_accounts();
    desk.assert_ends(script, 0);
    assert_eq!(desk.read("status"), "0\n");
}

#[test]
fn a_run_is_stopped_before_the_script_that_reads_its_complaints() {
    for is_to_group in [false, true] {
        let desk = Desk::new();
        desk.write(
            "script",
            "dash -c 'while :; do echo x >&2; echo x >> log; done' 2>&1 >&- | cat",
        );
        let script =
            desk.start("tessellate run -n 2 --job-dir .tessellate --binary dash bash script");
        desk.await_progress(2);
        match is_to_group {
            true => kill_process_group(Pid::from_child(&script.0), Signal::TERM).unwrap(),
            false => signal(script.0.id(), Signal::TERM),
        }
        desk.assert_ends(script, 143);
        assert_eq!(desk.status()["checkpoints_committed"], 1);
    }
}

#[test]
fn no_signal_leaves_strays() {
    for sent in [Signal::INT, Signal::HUP, Signal::KILL] {
        for is_to_group in [false, true] {
            let desk = Desk::new();
            let script = start_accounts(&desk);
            match is_to_group {
                true => kill_process_group(Pid::from_child(&script.0), sent).unwrap(),
                false => signal(script.0.id(), sent),
            }
            desk.await_no_process();
        }
    }
}
