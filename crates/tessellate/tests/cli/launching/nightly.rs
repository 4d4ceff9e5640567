//! Night after night, with nobody there.

use std::fs;
use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;
use tessellate_harness::{SlurmCluster, lacks, repository};

use super::Desk;
use crate::live::signal;
use crate::support::{Owned, eventually, guest, tessellate};

const RUN: &str = "env TESSELLATE_IGNORE=hold-racon tessellate run -n 2 --checkpoint-every 1000h";

/// It has `guests/step.c` under each tool's name.
fn desk() -> Desk {
    let desk = Desk::new();
    for name in ["hifiasm", "minimap2", "racon", "samtools"] {
        desk.succeed(&format!("cp '{}' bin/{name}", guest("step").display()));
    }
    desk
}

/// One wait may take in a whole night of several runs, and the rounds of Slurm's scheduler.
#[track_caller]
fn await_that(what: &str, is_so: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(began.elapsed() < Duration::from_secs(300), "waited five minutes for {what}");
        sleep(Duration::from_millis(50));
    }
}

#[track_caller]
fn await_text(desk: &Desk, name: &str, text: &str, count: usize) {
    await_that(&format!("{text} in {name}"), || desk.read(name).matches(text).count() >= count);
}

fn ask(desk: &Desk, words: &[&str]) -> String {
    let job = desk.path("job").display().to_string();
    let outcome = tessellate(words.iter().copied().chain([&*job]));
    assert!(outcome.succeeded(), "{outcome}");
    outcome.stdout
}

fn stop_while_holding(desk: &Desk, line: &str) {
    desk.write("hold-racon", "");
    let run = desk.start(line);
    await_text(desk, "stderr", "racon holds", 1);
    signal(run.0.id(), Signal::TERM);
    desk.assert_ends(run, 143);
    assert!(desk.read("stderr").contains("stopped at checkpoint 1"), "{}", desk.read("stderr"));
    fs::remove_file(desk.path("hold-racon")).unwrap();
}

#[test]
fn a_stopped_job_gives_way_only_if_asked_and_only_to_a_change() {
    let changes = [
        ("echo CCCC >first.fa", "first.fa has changed"),
        ("echo CCCC >new; touch -r first.fa new; mv new first.fa", "first.fa has changed"),
        ("ln -sf second.fa reads.fa", "reads.fa has changed"),
        ("export SAMPLE=2", "$SAMPLE has changed"),
        ("cp first.fa new; mv new first.fa", "going on from checkpoint 1"),
    ];
    for (change, said) in changes {
        let desk = desk();
        desk.succeed("echo AAAA >first.fa; echo GGGG >second.fa; ln -s first.fa reads.fa");
        let run = |option| format!("{RUN} --job-dir job {option} -- racon reads.fa >out");
        stop_while_holding(&desk, &run("--afresh-if-changed"));
        let is_change = said.contains("changed");
        if is_change {
            desk.assert_refuses(&format!("{change}; {}", run("")), &[]);
        }
        desk.succeed(&format!("{change}; racon reads.fa >native; {}", run("--afresh-if-changed")));
        let stderr = desk.read("stderr");
        assert!(stderr.contains(said) && stderr.contains("going on") != is_change, "{stderr}");
        assert_eq!(desk.read("out"), desk.read("native"));
    }
}

#[test]
fn an_input_that_is_missing_costs_no_checkpoint() {
    let desk = desk();
    desk.write("reads.fa", "AAAA");
    let run = format!("{RUN} --job-dir job --afresh-if-changed -- racon reads.fa >out");
    stop_while_holding(&desk, &run);
    desk.assert_refuses(&format!("mv reads.fa away; {run}"), &["reads.fa is missing"]);
    desk.succeed(&format!("mv away reads.fa; {run}"));
    assert!(desk.read("stderr").contains("going on from checkpoint 1"));
}

#[test]
fn runs_that_queue_take_turns_however_the_last_ends() {
    let desk = desk();
    desk.write("hold-racon", "");
    let start = |name: &str| desk.start(&format!("{RUN} --queue -- racon >{name} 2>{name}.log"));
    let first = start("first");
    await_text(&desk, "first.log", "racon holds", 1);
    let [second, third] = ["second", "third"].map(start);
    let waiting = format!("waiting for its turn, after process {} on", first.0.id());
    ["second.log", "third.log"].iter().for_each(|it| await_text(&desk, it, &waiting, 1));
    // The writer of its pipe might have been the one that has the turn.
    desk.succeed(&format!("echo A | {RUN} --queue -- minimap2 - >piped"));
    signal(third.0.id(), Signal::TERM);
    desk.assert_ends(third, 143);
    assert!(!desk.read("second.log").contains("holds"));
    signal(first.0.id(), Signal::KILL);
    await_text(&desk, "second.log", "racon holds", 1);
    fs::remove_file(desk.path("hold-racon")).unwrap();
    desk.assert_ends(second, 0);
}

#[test]
fn a_run_does_not_queue_behind_the_one_that_started_it() {
    let desk = desk();
    let run = "tessellate run --queue --";
    desk.succeed(&format!("{run} sh -c '{run} racon >inner; true'"));
    assert!(desk.read("inner").starts_with("S\tracon"));
}

#[test]
fn a_child_that_holds_checkpoints_up_is_named() {
    let desk = desk();
    desk.write("hold-racon", "");
    let run = desk.start("tessellate run -n 2 --checkpoint-every 100ms --job-dir job -- racon -z");
    await_text(&desk, "stderr", "racon holds", 1);
    let named = "no checkpoint can be taken until the program's child has ended: gzip\n";
    eventually("its name", || ask(&desk, &["status"]).contains(named).then_some(()));
    assert!(ask(&desk, &["top", "--once"]).contains("waiting for gzip"));
    let report = || Vec::from_iter(ask(&desk, &["report"]).split_whitespace()).join(" ");
    eventually("advice", || report().contains("a child was running (gzip)").then_some(()));
    fs::remove_file(desk.path("hold-racon")).unwrap();
    desk.assert_ends(run, 0);
    assert!(!ask(&desk, &["status"]).contains("gzip"));
}

#[test]
fn a_scripts_log_has_each_of_its_runs_lines_once() {
    let desk = desk();
    desk.write("crash", "");
    let script = "racon >out 2>racon.log; minimap2 >out; true";
    desk.succeed(&format!("{RUN} --binary racon --binary minimap2 -- sh -c '{script}'"));
    let log = desk.read("stderr");
    let lines = Vec::from_iter(log.lines().filter(|it| it.contains("the program crashed")));
    assert!(lines.len() == 2 && lines[0].starts_with("tessellate: racon: the"), "{log}");
    assert!(desk.read("racon.log").contains("tessellate: the program crashed"));
}

#[test]
fn the_reports_of_a_scripts_runs_make_one_plan() {
    let desk = desk();
    let runs = "--binary racon --binary minimap2 -- sh -c 'racon; minimap2'";
    desk.succeed(&format!("{RUN} --report trial.html {runs}"));
    desk.succeed("tessellate plan trial.1.html trial.2.html --other-steps 10h --machines 4 >plan");
    let plan = Vec::from_iter(desk.read("plan").split_whitespace()).join(" ");
    assert!(plan.starts_with("Use one machine") && plan.contains(" 40."), "{plan}");
    desk.assert_refuses("tessellate plan trial.3.html", &["trial.3.html"]);
}

struct Nights {
    slurm: SlurmCluster,
    desk: Desk,
}

impl Nights {
    /// Returns the id of the night's job.
    fn submit(&self) -> String {
        let mut submit = self.slurm.command("./submit");
        submit.args(["reads.fa", "--nodes=3"]);
        let mut submit = self.desk.prepare(submit);
        let submit =
            submit.env("TESSELLATE_IGNORE", "hold-hifiasm:hold-racon").stdout(Stdio::piped());
        let output = submit.output().unwrap();
        assert!(output.status.success(), "{}", self.desk.read("stderr"));
        let morning: u32 = String::from_utf8(output.stdout).unwrap().trim().parse().unwrap();
        (morning - 1).to_string()
    }

    fn await_morning(&self) {
        await_that("an empty queue", || self.slurm.ask("squeue -h").is_empty());
    }

    /// Its status, once it has a checkpoint.
    fn await_hold(&self, tool: &str, count: usize) -> Value {
        await_text(&self.desk, &format!("work/{tool}.log"), "holds", count);
        self.desk.checkpoint();
        self.desk.status()
    }

    fn release(&self, tool: &str) {
        fs::remove_file(self.desk.path(&format!("hold-{tool}"))).unwrap();
    }

    #[track_caller]
    fn assert_native_results(&self) {
        let script = "rm -rf native; mkdir native; cd native; cp ../reads.fa .; \
            make -f ../steps.mk READS=reads.fa; diff -r results ../results >&2";
        self.desk.assert_ends(Owned(self.desk.shell(script).spawn().unwrap()), 0);
    }
}

#[test]
fn the_nightly_example_needs_nobody() {
    if SlurmCluster::is_missing() || lacks(&["make"]) {
        return;
    }
    let mut nights = Nights { slurm: SlurmCluster::start(4), desk: desk() };
    let example = repository().join("examples/nightly");
    nights.desk.succeed(&format!("cp '{}'/* .; echo AAAA >reads.fa", example.display()));
    nights.desk.succeed(
        r#"printf '#!/bin/sh\n{ echo "$@"; cat; } >>alerts' >bin/mail; chmod +x bin/mail"#,
    );
    let log_of = |job: &str| format!("nightly-{job}.log");

    // A time limit.
    nights.desk.write("hold-racon", "");
    let job = nights.submit();
    nights.await_hold("racon", 1);
    nights.slurm.ask(&format!("scancel --signal=USR1 {job}"));
    await_text(&nights.desk, &log_of(&job), "racon: going on from checkpoint", 1);
    nights.release("racon");
    nights.await_morning();
    assert_eq!(nights.desk.read(&log_of(&job)).matches("hifiasm: running on 3 nodes").count(), 1);
    nights.assert_native_results();
    assert_eq!(nights.desk.read("alerts"), "");

    // A lost node, and then the night is cancelled.
    nights.desk.succeed("echo CCCC >reads.fa; touch hold-hifiasm");
    let job = nights.submit();
    let host = nights.await_hold("hifiasm", 1)["nodes"][2]["host"].as_str().unwrap().to_owned();
    nights.desk.pids(2).into_iter().rev().for_each(|pid| signal(pid, Signal::KILL));
    nights.slurm.lose(host[1..].parse().unwrap());
    await_text(&nights.desk, &log_of(&job), &format!("hifiasm: lost node 2 on {host} ("), 1);
    nights.slurm.ask(&format!("scancel {job}"));
    nights.await_morning();
    let alert = nights.desk.read("alerts");
    assert!(
        alert.contains(&format!("job {job}, did not finish")) && alert.contains("lost node 2"),
        "{alert}"
    );

    // New reads, with an old time.
    nights.release("hifiasm");
    nights.desk.succeed("echo GGGG >reads.fa; touch -d 2001-01-01 reads.fa");
    let job = nights.submit();
    nights.await_morning();
    let log = nights.desk.read(&log_of(&job));
    assert!(log.contains("reads.fa has changed, so that checkpoint no longer fits"), "{log}");
    nights.assert_native_results();
    assert_eq!(nights.desk.read("alerts"), alert);
    assert!(nights.desk.job_dir().is_none());
}
