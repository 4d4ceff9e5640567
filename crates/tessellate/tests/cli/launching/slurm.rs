//! A real Slurm, with several slurmd on loopback.

use std::fs;

use rustix::process::Signal;
use tessellate_harness::{SlurmCluster, repository};

use super::{ACCOUNTS, Desk};
use tessellate_harness::lacks;

use crate::live::{DAEMON, signal};
use crate::support::{Owned, eventually, guest, is_alive};

/// `words` are separated by spaces.
fn start(slurm: &SlurmCluster, desk: &Desk, words: &str) -> Owned {
    let mut words = words.split(' ');
    let mut command = slurm.command(words.next().unwrap());
    command.args(words);
    Owned(desk.prepare(command).spawn().unwrap())
}

/// Returns the job's id. Its script notes each exit status in `statuses`.
fn submit(slurm: &SlurmCluster, desk: &Desk, options: &str) -> String {
    let run = format!("tessellate run --script-checks-status {ACCOUNTS}");
    desk.write(
        "job",
        &format!("#!/bin/bash\ntrap : TERM\necho hello\n{run}\necho $? >> statuses\n"),
    );
    let mut sbatch = slurm.command("sbatch");
    sbatch.args(["--parsable", "--output=slurm.log"]).args(options.split(' ')).arg("job");
    let output = desk.prepare(sbatch).stdout(std::process::Stdio::piped()).output().unwrap();
    assert!(output.status.success(), "{}", desk.read("stderr"));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

#[track_caller]
fn await_statuses(desk: &Desk, expected: &[&str]) {
    let statuses = || Some(desk.read("statuses")).filter(|it| it.lines().count() == expected.len());
    assert_eq!(Vec::from_iter(eventually("the script to end", statuses).lines()), expected);
}

#[test]
fn a_job_outlives_a_node_a_warning_and_its_allocation() {
    if SlurmCluster::is_missing() {
        return;
    }
    let (mut slurm, desk) = (SlurmCluster::start(5), Desk::new());
    let job = submit(&slurm, &desk, "--no-kill --nodelist=n[1-3]");
    desk.await_progress(3);
    desk.checkpoint();
    desk.pids(2).into_iter().rev().for_each(|pid| signal(pid, Signal::KILL));
    slurm.lose(3);
    desk.await_progress(2);

    // As `--signal=USR1@600` sends it: to the steps, and not to the script.
    slurm.ask(&format!("scancel --signal=USR1 {job}"));
    await_statuses(&desk, &["143"]);
    assert_eq!(desk.status()["checkpoints_committed"], 2);
    desk.await_no_process();
    desk.succeed(&format!("cd /; tessellate status {job} | grep ^stopped"));
    assert!(desk.read("slurm.log").contains("running on 3 nodes (n[1-3])"));

    submit(&slurm, &desk, "--nodelist=n[4-5]");
    desk.await_progress(2);
    desk.close_accounts();
    await_statuses(&desk, &["143", "0"]);
}

#[test]
fn a_job_that_loses_every_daemon_starts_new_ones() {
    if SlurmCluster::is_missing() {
        return;
    }
    let (slurm, desk) = (SlurmCluster::start(3), Desk::new());
    let job = submit(&slurm, &desk, "--nodes=3");
    desk.await_progress(3);
    desk.checkpoint();
    let daemons = [0, 1, 2].map(|node| desk.pids(node)[DAEMON]);
    // So that the launcher finds them all gone at once.
    let launcher = desk.launcher();
    signal(launcher, Signal::STOP);
    daemons.into_iter().for_each(|pid| signal(pid, Signal::KILL));
    eventually("their end", || (!daemons.into_iter().any(is_alive)).then_some(()));
    signal(launcher, Signal::CONT);
    eventually("a recovery", || (desk.status()["recoveries"] == 1).then_some(()));
    desk.await_progress(3);

    slurm.ask(&format!("scancel --signal=USR1 {job}"));
    await_statuses(&desk, &["143"]);
    assert_eq!(desk.status()["checkpoints_committed"], 2);
    desk.await_no_process();
    submit(&slurm, &desk, "--nodes=2");
    desk.await_progress(2);
    desk.close_accounts();
    await_statuses(&desk, &["143", "0"]);
}

#[test]
fn a_requeued_job_goes_on_elsewhere_from_where_it_was() {
    if SlurmCluster::is_missing() {
        return;
    }
    let (slurm, desk) = (SlurmCluster::start(4), Desk::new());
    let job = submit(&slurm, &desk, "--nodes=2");
    desk.await_progress(2);
    let nodes = slurm.ask(&format!("squeue -h -j {job} -o %N"));
    slurm.ask(&format!("scontrol update NodeName={nodes} State=DRAIN Reason=wanted"));
    // Every process gets SIGTERM, as at a preemption or the time limit.
    slurm.ask(&format!("scontrol requeue {job}"));
    await_statuses(&desk, &["143"]);
    assert_eq!(desk.status()["checkpoints_committed"], 1);
    desk.await_progress(2);
    assert_ne!(slurm.ask(&format!("squeue -h -j {job} -o %N")), nodes);
    desk.close_accounts();
    await_statuses(&desk, &["143", "0"]);
}

#[test]
fn a_slow_last_checkpoint_outlasts_sigterm_to_every_process() {
    if SlurmCluster::is_missing() {
        return;
    }
    let (slurm, desk) = (SlurmCluster::start(2), Desk::new());
    for (by_slurm, statuses) in [(false, &["143"][..]), (true, &["143", "143"])] {
        let job = submit(&slurm, &desk, "--nodes=2");
        desk.await_progress(2);
        let disk = eventually("a store", || {
            let lock = format!("node-1/{}/lock", desk.status()["job"].as_str()?);
            let lock = desk.job_dir()?.join(lock);
            fs::create_dir_all(lock.parent()?).and_then(|()| fs::File::create(lock)).ok()
        });
        // The store waits for this, as it might for a slow disk.
        disk.lock().unwrap();
        match by_slurm {
            true => drop(slurm.ask(&format!("scancel {job}"))),
            false => desk.signal_every_process(Signal::TERM),
        }
        std::thread::sleep(std::time::Duration::from_secs(2));
        drop(disk);
        await_statuses(&desk, statuses);
        assert_eq!(desk.status()["checkpoints_committed"], statuses.len());
        desk.await_no_process();
    }
}

#[test]
fn a_warning_stops_a_script_that_takes_no_notice() {
    if SlurmCluster::is_missing() {
        return;
    }
    let (slurm, desk) = (SlurmCluster::start(2), Desk::new());
    desk.write("script", "accounts log; true");
    let options = ACCOUNTS.replace("accounts log", "bash script");
    let run = format!("salloc --nodes=2 tessellate run --binary accounts {options}");
    let allocation = start(&slurm, &desk, &run);
    desk.await_progress(2);
    slurm.ask("scancel --me --signal=USR1");
    desk.assert_ends(allocation, 143);
    let allocation = start(&slurm, &desk, &run);
    desk.await_progress(2);
    desk.close_accounts();
    desk.assert_ends(allocation, 0);
}

#[test]
fn the_allocation_decides_cores_and_memory() {
    if SlurmCluster::is_missing() {
        return;
    }
    let (slurm, desk) = (SlurmCluster::start(3), Desk::new());
    desk.install(&guest("machine"), "machine");
    let run = "salloc --nodes=3 --mem=200M tessellate run -- machine seen";
    desk.assert_ends(start(&slurm, &desk, run), 0);
    assert_eq!(desk.read("seen"), "3 cores, 300 MiB\n");

    let run = "srun --nodes=2 tessellate run -- true";
    desk.assert_ends(start(&slurm, &desk, run), 125);
    assert!(desk.read("stderr").contains("leave srun out"));
}

#[test]
fn no_signal_leaves_strays() {
    if SlurmCluster::is_missing() {
        return;
    }
    let (slurm, desk) = (SlurmCluster::start(2), Desk::new());
    // The allocation outlasts the launcher, so that Slurm does not clear up for it.
    let steps = "squeue -h -s -o %j | grep -q tessellate";
    let script =
        format!("tessellate run {ACCOUNTS}; s=$?; while {steps}; do sleep 0.1; done; exit $s");
    desk.write("job", &script);
    desk.assert_no_signal_leaves_strays(2, || start(&slurm, &desk, "salloc --nodes=2 bash job"));
}

#[test]
fn the_examples_give_the_native_answer() {
    if SlurmCluster::is_missing() || lacks(&["skesa", "snakemake"]) {
        return;
    }
    let (slurm, desk) = (SlurmCluster::start(2), Desk::new());
    desk.simulate_reads("-g 10k -c 20");
    desk.succeed("skesa --reads reads/g_1.fq,reads/g_2.fq --cores 2 --contigs_out native.fa");
    assert!(desk.read("native.fa").len() > 2000);
    for example in ["snakemake/Snakefile", "slurm/assemble.sbatch"] {
        let example = repository().join("examples").join(example);
        fs::copy(&example, desk.path(example.file_name().unwrap().to_str().unwrap())).unwrap();
    }
    desk.assert_ends(start(&slurm, &desk, "salloc --nodes=2 snakemake --cores 1 --retries 3"), 0);
    assert_eq!(desk.read("contigs/g.fa"), desk.read("native.fa"));
    let sbatch = "sbatch --wait assemble.sbatch reads/g_1.fq reads/g_2.fq batch.fa";
    desk.assert_ends(start(&slurm, &desk, sbatch), 0);
    assert_eq!(desk.read("batch.fa"), desk.read("native.fa"));
}

#[test]
fn the_doctor_examines_the_allocation() {
    if SlurmCluster::is_missing() {
        return;
    }
    let (slurm, desk) = (SlurmCluster::start(2), Desk::new());
    desk.write("script", "tessellate doctor --heap 1G > out");
    desk.assert_ends(start(&slurm, &desk, "salloc --nodes=2 --mem=200M bash script"), 1);
    let out = desk.read("out");
    assert_eq!(out.lines().filter(|line| line.contains(" us ")).count(), 2, "{out}");
    assert!(out.contains("fault: the nodes' memory holds a heap of 200 MiB"), "{out}");
    desk.await_no_process();
}

#[test]
fn a_heterogeneous_job_uses_every_component() {
    if SlurmCluster::is_missing() {
        return;
    }
    let (slurm, desk) = (SlurmCluster::start(3), Desk::new());
    submit(&slurm, &desk, "--nodelist=n1 : --nodelist=n[2-3]");
    desk.await_progress(3);
    desk.checkpoint();
    desk.close_accounts();
    await_statuses(&desk, &["0"]);
}
