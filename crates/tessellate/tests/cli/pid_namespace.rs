//! In a container, the launcher's process group and session may lie outside, and read as zero.

use std::process::Command;

use crate::support::TESSELLATE;

#[test]
fn a_job_runs_though_its_process_group_is_outside_the_namespace() {
    let inside = |words: &[&str]| {
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--pid", "--fork", "--mount-proc"]).args(words).output()
    };
    if !inside(&["true"]).is_ok_and(|it| it.status.success()) {
        return eprintln!("skipped: this machine allows no such namespaces");
    }
    let run = |program: &[&str]| {
        let output = inside(&[&[TESSELLATE, "run", "--"], program].concat()).unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    };
    assert_eq!(run(&["cut", "-d ", "-f5,6", "/proc/self/stat"]), b"0 0\n");
    // Long enough for the launcher to ask whether it may draw a progress line.
    run(&["sleep", "3"]);
}
