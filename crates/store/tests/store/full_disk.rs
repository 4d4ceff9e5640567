//! A disk that is really full: a small tmpfs, in a mount namespace of the test's own.

use std::process::Command;
use std::{env, fs, iter};

use tempfile::TempDir;
use tessellate_store::{Author, Cause, Checkpoint};

use crate::site::{Site, client, data, failure, serve};

const INSIDE: &str = "TESSELLATE_TEST_MOUNT_POINT";

#[test]
fn a_full_disk_is_an_ordinary_error_and_collecting_cures_it() {
    if let Some(small) = env::var_os(INSIDE) {
        return fill(small.as_ref());
    }
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount"]);
        command
    };
    if !unshare().arg("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped: this machine allows no user namespaces");
    }
    let script = format!(r#"mount -t tmpfs -o size=8M none "${INSIDE}" && exec "$0" full_disk"#);
    let mount_point = TempDir::new().unwrap();
    let mut inner = unshare();
    inner.args(["sh", "-c", &script]).arg(env::current_exe().unwrap());
    let output = inner.env(INSIDE, mount_point.path()).output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains("1 passed"), "{report}");
}

fn fill(small: &std::path::Path) {
    let mut site = Site::of(2);
    site.stores[0] = serve(small);
    let (full, roomy, mebibyte) = (&*site.stores[0], &*site.stores[1], data(1, 1 << 20));
    site.put(0, 1, &mebibyte).unwrap();

    let mut writer = site.writer(2);
    let refused = iter::repeat_with(|| writer.append(&mebibyte)).find(Result::is_err);
    assert_eq!(refused, Some(failure(full, Cause::Full)));
    assert_eq!(writer.finish(), failure(full, Cause::Full));

    let mut writer = client(0).writer(Checkpoint(2), Author::Files, [roomy, full]).unwrap();
    let refused = iter::repeat_with(|| writer.append(&mebibyte)).find(Result::is_err);
    assert_eq!(refused, Some(failure(full, Cause::Full)));
    drop(writer);

    let mut writer = site.home(1, 0).writer(Checkpoint(2), 0, [roomy]).unwrap();
    let block = writer.append(&mebibyte.repeat(40)).unwrap();
    writer.finish().unwrap();
    assert_eq!(client(0).copy(block.segment, roomy, full), failure(full, Cause::Full));

    // None of those kept its room. Then something else takes the rest.
    site.put(0, 3, &mebibyte.repeat(5)).unwrap();
    fs::write(small.join("ballast"), mebibyte.repeat(8)).unwrap_err();
    assert_eq!(client(1).fence(full), failure(full, Cause::Full));
    client(1).collect(full, Checkpoint(3), &[].into()).unwrap();
    site.put(1, 4, &mebibyte).unwrap();
}
