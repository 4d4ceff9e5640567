//! What `--help` and `--help-all` show.

use crate::support::tessellate;

#[test]
fn the_help_of_run_fits_two_screens_and_the_rest_is_one_option_away() {
    let [short, all] = ["--help", "--help-all"].map(|flag| tessellate(["run", flag]).stdout);
    assert!(short.lines().count() <= 48 && short.lines().all(|it| it.len() <= 80), "{short}");
    for switch in ["--migrate-every", "For measuring"] {
        assert!(all.contains(switch) && !short.contains(switch), "{switch} in {short}");
    }
    assert!(!all.contains("--no-huge-pages"), "{all}");
    assert!(short.contains("--help-all") && short.contains("--hostfile"), "{short}");
}
