//! What `-h` and `--help` show.

use crate::support::tessellate;

#[test]
fn switches_for_measuring_are_only_in_the_long_help() {
    let [short, long] = ["-h", "--help"].map(|flag| tessellate(["run", flag]).stdout);
    for switch in ["--migrate-every", "For measuring"] {
        assert!(long.contains(switch) && !short.contains(switch), "{switch} in {short}");
    }
    assert!(!long.contains("--no-huge-pages"), "{long}");
    assert!(short.contains("Checkpoints:") && short.contains("--hostfile"), "{short}");
}
