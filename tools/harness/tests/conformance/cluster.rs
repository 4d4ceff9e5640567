//! Where Tessellate must differ from Linux, and proof that the modes do what they are named for.

use anyhow::{Result, ensure};
use libtest_mimic::Trial;
use tessellate_harness::{Mode, Outcome, Run, Stats, Status};

use crate::guest::Guest;
use crate::{forcing, recovery, trial};

pub fn trials() -> Vec<Trial> {
    let mut trials = vec![
        trial("cluster::looks_like_one_machine".into(), looks_like_one_machine),
        trial(
            "cluster::sequential_has_a_cpu_for_each_node".into(),
            sequential_has_a_cpu_for_each_node,
        ),
        trial("cluster::spread_uses_every_node".into(), spread_uses_every_node),
        trial("cluster::churn_moves_threads".into(), churn_moves_threads),
        trial("cluster::churn_keeps_to_the_budget".into(), churn_keeps_to_the_budget),
        trial("cluster::shortcuts_are_forced".into(), shortcuts_are_forced),
        trial("cluster::recovery_restores_all_state".into(), || recovery::restores("restored.c")),
        trial("cluster::recovery_restores_a_child".into(), || recovery::restores("watchdog.c")),
        trial("cluster::everyday_programs_are_quiet".into(), everyday_programs_are_quiet),
        trial("cluster::halts_at_a_childs_lock".into(), halts_at_a_childs_lock),
        trial("cluster::small_blocks_are_set_apart".into(), small_blocks_are_set_apart),
    ];
    for call in ["futex", "io_uring_setup", "userfaultfd"] {
        trials.push(trial(format!("cluster::refuses::{call}"), move || refuses_by_name(call)));
    }
    for (case, warning) in WARNINGS {
        trials.push(trial(format!("cluster::warns::{case}"), move || warns(case, warning)));
    }
    for (name, file, options) in RACES {
        trials.push(trial(format!("cluster::{name}"), move || passes_under(file, options)));
    }
    trials
}

/// Guests that meet what they were written for only under these options, and in none of the modes.
const RACES: [(&str, &str, &str); 3] = [
    ("gathered_pages_stay_forbidden", "heap_edge.c", "--placement restless"),
    ("evicted_pages_stay_forbidden", "heap_edge.c", "--placement spread --memory-per-node 4M"),
    (
        "a_checkpoint_waits_for_munmap",
        "unmap_and_reuse.c",
        "--placement spread --checkpoint-every 1ms --link-delay 1ms",
    ),
];

/// The cases of `warned.c`, and what each must be told, if anything.
const WARNINGS: [(&str, Option<&str>); 13] = [
    ("map_then_child", None),
    ("child_then_map", None),
    ("harmless_mappings", None),
    ("lower_memory", None),
    ("lower_file_size", None),
    ("lower_processes", Some("RLIMIT_NPROC is not enforced")),
    ("lower_in_child", Some("RLIMIT_NPROC is not enforced")),
    ("harmless_limits", None),
    ("leave_child", Some("children that outlive the program")),
    ("kill_group", Some("kill")),
    ("event_descriptors", Some("signalfd")),
    ("keyed_semaphores", Some("sharing semaphores with other programs")),
    ("leave_forked_child", Some("children that outlive the program")),
];

fn small_blocks_are_set_apart() -> Result<()> {
    let guest = Guest::named("allocator_neighbours.c")?;
    let mut options = Mode::Spread.options(&guest.memory);
    let ours = succeed(&guest, &options, &[])?;
    ensure!(ours.stdout.matches("apart").count() == 6, "{ours}");
    options.push("--no-allocator");
    let plain = succeed(&guest, &options, &[])?;
    ensure!(plain.stdout.matches("share").count() == 6, "{plain}");
    Ok(())
}

fn passes_under(file: &str, options: &str) -> Result<()> {
    let options = Vec::from_iter(["--nodes", "4"].into_iter().chain(options.split(' ')));
    succeed(&Guest::named(file)?, &options, &[]).map(drop)
}

fn warns(case: &str, warning: Option<&str>) -> Result<()> {
    let guest = Guest::named("warned.c")?;
    let outcome = succeed(&guest, &Mode::Spread.options(&guest.memory), &[case])?;
    let is_right = warning.map_or(outcome.stderr.is_empty(), |text| outcome.stderr.contains(text));
    ensure!(is_right, "expected {warning:?}: {outcome}");
    Ok(())
}

fn succeed(guest: &Guest, options: &[&str], args: &[&str]) -> Result<Outcome> {
    let outcome = guest.run()?.args(args).under_tessellate(options).finish()?;
    ensure!(outcome.succeeded(), "{outcome}");
    Ok(outcome)
}

fn stats_of(file: &str, mode: Mode) -> Result<Stats> {
    let guest = Guest::named(file)?;
    succeed(&guest, &mode.options(&guest.memory), &[])?.stats()
}

fn looks_like_one_machine() -> Result<()> {
    let options = "--nodes 3 --cores-per-node 2 --memory-per-node 100M --placement spread";
    let outcome = succeed(&Guest::named("machine.c")?, &Vec::from_iter(options.split(' ')), &[])?;
    let answers = |start| outcome.stdout.lines().filter(|line| line.starts_with(start)).count();
    ensure!(answers("cpus 6 ") == 7, "not every source shows 6 CPUs: {outcome}");
    ensure!(answers("mib 300 ") == 4, "not every source shows 300 MiB: {outcome}");
    Ok(())
}

fn sequential_has_a_cpu_for_each_node() -> Result<()> {
    let options = ["--nodes", "3", "--cores-per-node", "2", "--consistency", "sequential"];
    let outcome = succeed(&Guest::named("machine.c")?, &options, &[])?;
    let answers = outcome.stdout.lines().filter(|line| line.starts_with("cpus 3 ")).count();
    ensure!(answers == 7, "not every source shows 3 CPUs: {outcome}");
    Ok(())
}

fn refuses_by_name(call: &str) -> Result<()> {
    let guest = Guest::named("refused.c")?;
    let outcome = succeed(&guest, &Mode::Spread.options(&guest.memory), &[call])?;
    ensure!(outcome.stdout == "failed\n", "the call was let through: {outcome}");
    ensure!(outcome.stderr.contains(call), "the call was not named: {outcome}");
    Ok(())
}

fn halts_at_a_childs_lock() -> Result<()> {
    let run = Guest::named("refused.c")?
        .run()?
        .args(["fcntl"])
        .under_tessellate(Mode::Spread.options(""));
    let allowed = run.clone().env("TESSELLATE_ALLOW_REFUSALS", "1");
    for (run, status, stdout) in [(run, 125, ""), (allowed, 0, "failed\n")] {
        let outcome = run.finish()?;
        ensure!(outcome.status == Status::Exited(status) && outcome.stdout == stdout, "{outcome}");
        ensure!(outcome.stderr.contains("fcntl"), "the call was not named: {outcome}");
    }
    Ok(())
}

/// Each of these tries something that fails here, and does without.
fn everyday_programs_are_quiet() -> Result<()> {
    let script = r#"test "$(echo "$(echo a | tr a b)")" = b && exec cp -a /etc/skel copy"#;
    let bash = Run::native("/bin/bash").args(["-c", script]);
    for run in [bash, Guest::named("fork_heap.c")?.run()?] {
        let outcome = run.under_tessellate(Mode::Spread.options("")).finish()?;
        ensure!(outcome.succeeded() && outcome.stderr.is_empty(), "{outcome}");
    }
    Ok(())
}

fn spread_uses_every_node() -> Result<()> {
    let stats = stats_of("registers.c", Mode::Spread)?;
    let busy = stats.nodes.iter().filter(|node| node.guest_cpu_s > 0.0).count();
    ensure!(busy == 4 && stats.remote_faults > 0 && stats.migrations == 0, "{stats:#?}");
    Ok(())
}

/// The guest sleeps for 375 ms alone, which is time for over 180 moves.
fn churn_moves_threads() -> Result<()> {
    let stats = stats_of("registers.c", Mode::Churn)?;
    ensure!(stats.migrations >= 40, "{stats:#?}");
    Ok(())
}

fn shortcuts_are_forced() -> Result<()> {
    let (mut visits, mut stays, mut lines) = (0, 0, 0);
    for file in ["barrier.c", "condvar.c", "mutex.c"] {
        let stats = |option| succeed(&Guest::named(file)?, &forcing(option), &[])?.stats();
        let visiting = stats("--visits")?;
        (visits, stays) = (visits + visiting.visits, stays + visiting.stays);
        lines += stats("--lines")?.lines_lent;
    }
    ensure!(visits > 0 && stays > 0 && lines > 0, "{visits} visits, {stays} stays, {lines} lines");
    Ok(())
}

/// One thread of the guest reads 6 MiB.
fn churn_keeps_to_the_budget() -> Result<()> {
    let stats = stats_of("heap.c", Mode::Churn)?;
    let fullest = stats.nodes.iter().map(|node| node.peak_guest_bytes).max();
    ensure!(fullest.is_some_and(|bytes| (1 << 20..=4 << 20).contains(&bytes)), "{stats:#?}");
    Ok(())
}
