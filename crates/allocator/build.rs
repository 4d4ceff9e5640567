//! Compiles this crate a second time, as the shared library that the guest loads.

use std::env;
use std::path::PathBuf;
use std::process::Command;

/// The runtime's own flags are left out, since the guest may be linked quite differently. The library
/// names no other, so its few imports have no versions and any glibc can supply them.
const FLAGS: &str = "--edition=2024 --crate-type=cdylib --crate-name=allocator --cfg=guest \
    -Copt-level=3 -Clto -Ccodegen-units=1 -Cpanic=abort -Cstrip=debuginfo -Cforce-unwind-tables \
    -Ctarget-feature=-crt-static -Clink-arg=-nostdlib -Clink-arg=-Wl,-Bsymbolic,-zseparate-code \
    -Clink-arg=-Wl,-soname,tessellate-allocator.so";

fn main() {
    println!("cargo::rerun-if-changed=src");
    println!("cargo::rustc-check-cfg=cfg(guest)");
    let given = |name| env::var_os(name).expect("Cargo sets it");
    let mut rustc = Command::new(given("RUSTC"));
    rustc.args(FLAGS.split(' ')).arg("--target").arg(given("TARGET")).arg("src/lib.rs");
    rustc.arg("-o").arg(PathBuf::from(given("OUT_DIR")).join("allocator.so"));
    assert!(rustc.status().expect("rustc runs").success(), "the guest's library did not build");
}
