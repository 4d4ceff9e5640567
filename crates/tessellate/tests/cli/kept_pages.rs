//! Nodes keep their pages through a recovery, but only those that are as the checkpoint has them.

use std::fs;
use std::io::Write;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::NamedTempFile;

use crate::bank::Machines;
use crate::live::{DAEMON, LiveJob, signal};
use crate::support::{eventually, is_alive, tessellate};

const TABLE_BYTES: u64 = 80 << 20;

/// `guests/shared-table.c` on four nodes.
struct Table {
    job: LiveJob,
    log: NamedTempFile,
    output: String,
}

impl Table {
    fn start(options: &[&str]) -> Table {
        let log = NamedTempFile::new().unwrap();
        let usual =
            ["--nodes", "4", "--checkpoint-every", "1000h", "--log", log.path().to_str().unwrap()];
        let job = LiveJob::of("shared-table", &[&usual, options].concat());
        Table { job, log, output: "ready\n".into() }
    }

    fn change_a_quarter(&mut self) {
        self.job.launcher.0.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        self.output += &format!("{}\n", self.output.lines().count());
        self.job.await_output(&self.output);
    }

    fn order(&self, verb: &str, words: &[&str]) {
        let outcome = tessellate([&[verb, &self.job.job_dir], words].concat());
        assert_eq!(outcome.stderr, "", "{outcome}");
    }

    /// The bytes that were read, kept by their owners and kept as copies, once threads run after that many loads.
    fn await_load(&self, count: usize) -> [u64; 3] {
        let loaded = eventually("a load", || {
            let log = fs::read_to_string(&self.log).unwrap();
            let events = log.lines().flat_map(serde_json::from_str::<Value>);
            events.filter(|it| it["event"] == "loaded").nth(count - 1)
        });
        eventually("threads", || (self.job.status()["state"] == "running").then_some(()));
        ["read_bytes", "kept_bytes", "copy_bytes"].map(|it| loaded[it].as_u64().unwrap())
    }

    /// Every piece of the table is written once more.
    fn finish(mut self) {
        (0..4).for_each(|_| self.change_a_quarter());
        drop(self.job.launcher.0.stdin.take());
        assert_eq!((self.job.await_exit(), self.job.read("stdout")), (0, self.output + "agreed\n"));
    }

    fn lose_node_after_a_change(&mut self) -> [u64; 3] {
        self.change_a_quarter();
        self.order("checkpoint", &[]);
        self.change_a_quarter();
        signal(self.job.pids[3][DAEMON], Signal::KILL);
        self.await_load(1)
    }
}

/// Zombies count too.
fn await_children(daemon: u32, most: usize) {
    let children = |thread: fs::DirEntry| fs::read_to_string(thread.path().join("children"));
    eventually("the trustee's end", || {
        let threads = fs::read_dir(format!("/proc/{daemon}/task")).into_iter().flatten().flatten();
        let count: usize = threads.flat_map(children).map(|it| it.split_whitespace().count()).sum();
        (count <= most).then_some(())
    });
}

#[test]
fn survivors_keep_their_pages_and_copies_unless_those_have_changed() {
    let mut table = Table::start(&[]);
    let [_, kept, copies] = table.lose_node_after_a_change();
    // A quarter has changed since the checkpoint. Each of the other pieces has an owner and two sharers.
    assert!(
        kept + copies > 2 * TABLE_BYTES && kept + copies < 3 * TABLE_BYTES * 7 / 8,
        "{kept} {copies}"
    );
    table.finish();
}

#[test]
fn a_drain_keeps_all_and_leaves_no_process_behind() {
    let mut table = Table::start(&[]);
    table.change_a_quarter();
    table.order("drain", &["3"]);
    let [_, kept, copies] = table.await_load(1);
    assert!(kept + copies > 3 * TABLE_BYTES * 7 / 8, "{kept} {copies}");
    for daemon in table.job.pids.iter().map(|it| it[DAEMON]).filter(|&it| is_alive(it)) {
        await_children(daemon, usize::from(daemon != table.job.pids[3][DAEMON]));
    }
    table.finish();
}

#[test]
fn nodes_below_a_silent_one_keep_their_pages() {
    // The tree is a chain, so an order reaches no other node but through the first.
    let mut table = Table::start(&["--fan-out", "1"]);
    table.change_a_quarter();
    table.order("checkpoint", &[]);
    table.job.pids[0].iter().for_each(|&pid| signal(pid, Signal::STOP));
    let [_, kept, copies] = table.await_load(1);
    table.job.pids[0].iter().filter(|&&it| is_alive(it)).for_each(|&it| signal(it, Signal::KILL));
    assert!(kept + copies > TABLE_BYTES, "{kept} {copies}");
    table.finish();
}

#[test]
fn standing_nodes_free_a_finished_jobs_memory_by_themselves() {
    let machines = Machines::start(2);
    let options = machines.hosts(0..2);
    let mut job = LiveJob::of("shared-table", &Vec::from_iter(options.split(' ')));
    job.assert_finishes();
    job.pids.iter().for_each(|it| await_children(it[DAEMON], 0));
}

#[test]
fn nodes_that_are_nearly_full_of_copies_keep_their_pages() {
    for memory in ["96M", "116M"] {
        let mut table = Table::start(&["--memory-per-node", memory]);
        let [read, kept, copies] = table.lose_node_after_a_change();
        assert!(kept + copies > TABLE_BYTES / 2, "{memory}: {read} {kept} {copies}");
        table.finish();
    }
}
