//! PBS, LSF and Grid Engine, as mocks. `scripts/campaign-sites` has a real Grid Engine.

use rustix::process::Signal;

use super::housekeeping::{PAUSE, RUN};
use super::{ACCOUNTS, Desk};
use crate::live::{DAEMON, signal};
use crate::support::eventually;

/// As PBS does, it gives its task no streams and no environment, and does not end it.
fn mock(desk: &Desk, name: &str, options: &str) {
    let count = options.split_whitespace().count();
    let script = format!(
        "#!/bin/bash\n[ \"${{*:1:{count}}}\" = '{options}' ] || exit 9\nshift {count}\n\
         echo $1 >> asked\nenv -i setsid -fw \"${{@:2}}\" < /dev/null >> slurm.log 2>&1\nexit\n"
    );
    desk.write("mock", &script);
    desk.succeed(&format!("install mock bin/{name}"));
}

#[test]
fn each_schedulers_nodes_are_started_by_its_own_launcher() {
    let sites = [
        ("PBS_JOBID=5.a PBS_NODEFILE=nodes NCPUS=1", "n1\nn2\n", "pbs_tmrsh", ""),
        ("PBS_JOBID=5.a PBS_NODEFILE=nodes PBS_VERSION=TORQUE-6", "n1\nn2\n", "pbsdsh", "-h"),
        ("LSB_JOBID=5 LSB_MCPU_HOSTS='n1 1 n2 1 '", "", "blaunch", "-n -no-shell"),
        (
            "JOB_ID=7 SGE_JOB_SPOOL_DIR=. PE_HOSTFILE=nodes",
            "n1 1 q@n1 UNDEFINED\nn2 1 q@n2 UNDEFINED\n",
            "qrsh",
            "-inherit -nostdin -noshell",
        ),
    ];
    for (variables, nodes, launcher, options) in sites {
        let desk = Desk::new();
        desk.write("nodes", nodes);
        let run = format!("{variables} tessellate run --interface lo -- nproc > cores");
        mock(&desk, launcher, "-other");
        desk.assert_refuses(&run, &["n1", launcher]);
        mock(&desk, launcher, options);
        desk.succeed(&format!("{run} && sort -u asked > hosts"));
        assert_eq!([desk.read("cores"), desk.read("hosts")], ["2\n", "n1\nn2\n"], "{launcher}");
        desk.await_no_process();
    }
}

#[test]
fn a_pbs_job_outlives_a_daemon_and_goes_on_in_the_next_submissions_log() {
    let desk = Desk::new();
    mock(&desk, "pbs_tmrsh", "");
    let submit = |id: u32, nodes| {
        desk.write("nodes", nodes);
        desk.write(&format!("asm.o{id}"), "the script's line\n");
        let variables = format!("PBS_JOBID={id}.head PBS_JOBNAME=asm PBS_NODEFILE=nodes");
        desk.start(&format!(
            "env {variables} tessellate run --interface lo {ACCOUNTS} >> asm.o{id}"
        ))
    };
    let launcher = submit(7, "n1\nn2\nn3\n");
    desk.await_progress(3);
    desk.checkpoint();
    signal(desk.pids(2)[DAEMON], Signal::KILL);
    eventually("a recovery", || (desk.status()["recoveries"] == 1).then_some(()));
    desk.signal_every_process(Signal::TERM);
    desk.assert_ends(launcher, 143);
    desk.await_no_process();

    let launcher = submit(8, "n4\nn5\n");
    desk.await_progress(2);
    desk.close_accounts();
    desk.assert_ends(launcher, 0);
    assert!(desk.read("asm.o8").starts_with("the script's line\n"));
}

#[test]
fn a_log_that_takes_the_place_of_the_last_gets_its_output() {
    let pbs = |id| (format!("PBS_JOBID={id}.head PBS_JOBNAME=asm"), format!("{id}.head.OU"));
    let lsf = |id| (format!("LSB_JOBID={id} LSB_OUTPUTFILE=out"), "out".to_owned());
    for [first, second] in [[17, 18].map(pbs), [17, 18].map(lsf)] {
        let desk = Desk::new();
        let submit = |(variables, log): &(String, String)| {
            desk.write(log, &format!("{variables}\n"));
            format!("env {variables} {RUN} -- perl -e '$| = 1; print 1; {PAUSE} print 2' >> {log}")
        };
        desk.stop(desk.start_until_pause(&submit(&first)));
        desk.succeed(&submit(&second));
        assert_eq!(desk.read(&second.1), format!("{}\n12", second.0));
    }
}
