//! `scripts/seeded-bugs` is too slow to run on every change, so this keeps its list from rotting.

use std::fs;
use std::path::Path;

#[test]
fn every_seeded_bug_fits_the_source() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let bugs: toml::Table = include_str!("../seeded-bugs.toml").parse().unwrap();
    assert!(!bugs.is_empty());
    let is_stale = |bug: &toml::Value| {
        let [file, old, new] = ["file", "old", "new"].map(|key| bug[key].as_str().unwrap());
        let source = fs::read_to_string(root.join(file)).unwrap_or_default();
        source.matches(old).count() != 1 || old == new
    };
    let stale: Vec<_> = bugs.iter().filter(|(_, bug)| is_stale(bug)).map(|it| it.0).collect();
    assert!(stale.is_empty(), "the text to replace is not there exactly once: {stale:?}");
}
