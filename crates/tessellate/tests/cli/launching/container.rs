//! A program that is only in an image, which has neither `srun` nor `ssh`.

use rustix::process::Signal;
use tessellate_harness::{SlurmCluster, Sshd, lacks};

use super::{ACCOUNTS, Desk};
use crate::live::{DAEMON, signal};

/// The image has the program, a shell, and the libraries that those and Tessellate need.
const MAKE_IMAGE: &str = "mkdir -p image/{opt,proc,dev,tmp} && cp -L bin/accounts /bin/sh image/opt && \
    rm bin/accounts && cp --parents $(ldd bin/tessellate image/opt/* | grep -o '/[^ ]*\\.so[^ ]*') image";
const ENTER: &str = "--container \"bwrap --unshare-user --bind image / --proc /proc --dev /dev \
    --bind $PWD $PWD --setenv PATH /opt\"";

fn with_image() -> Option<Desk> {
    let desk = Desk::new();
    let can_enter =
        || desk.shell("bwrap --unshare-user --bind / / true").status().unwrap().success();
    if lacks(&["bwrap"]) || !can_enter() {
        eprintln!("skipped: it needs bubblewrap and user namespaces");
        return None;
    }
    desk.succeed(MAKE_IMAGE);
    Some(desk)
}

#[test]
fn over_ssh_it_survives_a_node_and_a_stop() {
    let Some(desk) = with_image().filter(|_| !Sshd::is_missing()) else { return };
    let sshd = Sshd::start();
    let run = format!("tessellate run {ENTER} --ssh '{}' --hostfile hosts", sshd.ssh);
    desk.assert_refuses(&format!("{run} accounts"), &["host file hosts", "No such file"]);
    desk.write("hosts", "a[1-3] slots=1\n");
    let launcher = desk.start(&format!("{run} {ACCOUNTS}"));
    desk.await_progress(3);
    desk.checkpoint();
    signal(desk.pids(0)[DAEMON], Signal::KILL);
    desk.await_progress(2);
    // Only the daemons hear of it, as with a warning from Slurm.
    (0..2).for_each(|node| signal(desk.pids(node)[DAEMON], Signal::TERM));
    desk.assert_ends(launcher, 143);
    desk.await_no_process();

    let launcher = desk.start(&format!("{run} {ACCOUNTS}"));
    desk.await_progress(3);
    desk.close_accounts();
    desk.assert_ends(launcher, 0);
    assert!(!desk.path(".tessellate").exists());
}

#[test]
fn under_slurm_a_script_in_the_image_has_each_run_spread() {
    let Some(desk) = with_image().filter(|_| !SlurmCluster::is_missing()) else { return };
    let slurm = SlurmCluster::start(2);
    desk.succeed("cp image/opt/sh image/opt/inner");
    let script = "inner -c \"echo one\"; inner -c \"echo two\"";
    desk.write("job", &format!("tessellate run {ENTER} --binary inner -- sh -c '{script}' > out"));
    let mut allocation = desk.prepare(slurm.command("salloc"));
    assert!(allocation.args(["--nodes=2", "bash", "job"]).status().unwrap().success());
    assert_eq!(desk.read("out"), "one\ntwo\n");
    assert_eq!(desk.read("stderr").matches("running on 2 nodes").count(), 2);
    desk.await_no_process();
}
