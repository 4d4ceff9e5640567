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

#[test]
fn a_heap_runs_under_a_limit_on_addresses_that_it_fits_in() {
    let fill = |bytes: u64| {
        let program = format!("perl -e '$_ = q(ab) x ($ARGV[0] / 2); print tr/b//' {bytes}");
        let job = format!("{TESSELLATE} run --nodes 2 --cores-per-node 1 --migrate-every 20ms");
        let script = format!("ulimit -v {}; {job} -- {program}", 16 << 20);
        Run::native("bash").args(["-c", &script]).finish().unwrap()
    };
    let (small, large) = (fill(40_000_000), fill(20 << 30));
    assert_eq!(small.stdout, "20000000", "{small}");
    assert!(!large.succeeded() && large.stderr.contains("ulimit -v"), "{large}");
}

#[test]
fn calls_are_trapped_without_syscall_user_dispatch() {
    // Only a trapped call shows the cores of all nodes. The pipeline has children of a child.
    let job = [TESSELLATE, "run", "--nodes", "3", "--cores-per-node", "1", "--", "sh", "-c"];
    let run = Run::native(guest("as_on_rhel_8")).args(job).args(["(echo a | cat); exec nproc"]);
    let outcome = run.finish().unwrap();
    assert_eq!(outcome.stdout, "a\n3\n", "{outcome}");
}
