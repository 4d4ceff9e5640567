use std::fs;
use std::os::unix::fs::PermissionsExt;

use tempfile::TempDir;
use tessellate_record::{Directory, Error, Record, Version};

use crate::{check_basics, check_race};

fn with_versions(count: u64) -> (TempDir, Directory) {
    let root = TempDir::new().unwrap();
    let record = Directory::new(&root.path().join("record")).unwrap();
    for version in 0..count {
        record.swap(Version(version), b"GATTACA").unwrap();
    }
    (root, record)
}

#[test]
fn only_the_expected_version_is_replaced() {
    check_basics(&with_versions(0).1);
}

#[test]
fn each_version_has_one_winner() {
    // In memory where possible: without waits for the disk, far more steps interleave.
    let root = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
    check_race(|_| Directory::new(root.path()).unwrap(), 8, 3000);
    assert!(root.path().read_dir().unwrap().count() < 20);
}

#[test]
fn a_pruned_number_is_not_given_out_again() {
    let (_root, record) = with_versions(12);
    for stale in 0..12 {
        assert!(matches!(record.swap(Version(stale), b"sleeper"), Err(Error::Conflict)));
    }
}

#[test]
fn damage_is_reported_and_no_older_version_is_offered() {
    let (root, record) = with_versions(12);
    let (path, newest) = (root.path().join("record"), root.path().join("record/12"));
    let sound = fs::read(&newest).unwrap();
    for offset in 0..sound.len() {
        let mut damaged = sound.clone();
        damaged[offset] ^= 1;
        fs::write(&newest, damaged).unwrap();
        assert!(matches!(record.read(), Err(Error::Damaged)), "byte {offset}");
    }
    fs::copy(path.join("11"), &newest).unwrap();
    assert!(matches!(record.read(), Err(Error::Damaged)));
    (5..=12).for_each(|version| fs::remove_file(path.join(version.to_string())).unwrap());
    assert!(matches!(record.read(), Err(Error::Damaged)));
}

#[test]
fn only_the_owner_can_read_it() {
    let (root, _) = with_versions(1);
    for name in ["record", "record/1"] {
        assert_eq!(root.path().join(name).metadata().unwrap().permissions().mode() & 0o077, 0);
    }
}
