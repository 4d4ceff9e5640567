//! A limit or an error of the host's is named, and the program sees only what Linux would show it.

use tessellate_harness::Run;

use crate::support::{TESSELLATE, assert_one_line, assert_refused, guest};

#[test]
fn a_mapped_file_that_cannot_be_read_halts_the_job() {
    // It looks like a regular file, and every read of it fails.
    let run = Run::tessellate(["--nodes", "2"], guest("host_limits"));
    let outcome = run.args(["/sys/class/net/lo/speed"]).finish().unwrap();
    assert_refused(&outcome, 125, &["mapped", "Invalid argument"]);
}

#[test]
fn one_thread_too_many_is_refused() {
    // Timers are counted for each user, so the job gets a user of its own.
    let alone = || Run::native("unshare").args(["--map-root-user", "prlimit", "--sigpending=200"]);
    if !alone().args(["true"]).finish().is_ok_and(|it| it.succeeded()) {
        return eprintln!("skipped: this machine allows no user namespaces");
    }
    for placement in ["auto", "spread"] {
        let run = alone().args([TESSELLATE, "run", "--nodes", "2", "--placement", placement]);
        let outcome = run.args([guest("host_limits")]).finish().unwrap();
        assert!(outcome.succeeded(), "{outcome}");
        assert_eq!(outcome.stdout, "75 threads: Resource temporarily unavailable\n");
        assert_one_line(&outcome.stderr, &["75 threads", "ulimit -i"]);
    }
}

#[test]
fn a_descriptor_above_the_limit_is_inherited() {
    let job = format!("{TESSELLATE} run --nodes 2 -- readlink /proc/self/fd/300");
    let script = format!("exec 300</dev/zero; ulimit -n 200; {job}");
    let outcome = Run::native("bash").args(["-c", &script]).finish().unwrap();
    assert_eq!(outcome.stdout, "/dev/zero\n", "{outcome}");
}

#[test]
fn too_few_descriptors_are_named() {
    for (limit, nodes) in [(24, 4), (64, 1), (128, 100)] {
        let script = format!("ulimit -n {limit}; {TESSELLATE} run --nodes {nodes} -- true");
        let outcome = Run::native("bash").args(["-c", &script]).finish().unwrap();
        assert_refused(&outcome, 125, &["raise `ulimit -Hn`"]);
    }
}
