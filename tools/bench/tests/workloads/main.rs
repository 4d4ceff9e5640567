//! Tests of the stand-in assembler, its checker and the benchmark. None needs the runtime.

mod benchmark;
mod standin;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use tessellate_harness::{Outcome, Run, repository};

/// Where workloads/Makefile has built its programs.
static PROGRAMS: LazyLock<PathBuf> = LazyLock::new(|| {
    let out = Path::new(env!("CARGO_TARGET_TMPDIR")).join("workloads");
    let mut make = Command::new("make");
    make.arg("-sC").arg(repository().join("workloads")).arg(format!("OUT={}", out.display()));
    assert!(make.arg("CFLAGS=-O2 -Werror").status().unwrap().success());
    out
});

/// Runs a script in an empty directory, with those programs and the benchmark at hand.
fn shell(script: &str) -> Outcome {
    Run::native("bash")
        .args(["-euo", "pipefail", "-c", &format!("PATH=$PROGRAMS:$PATH\n{script}")])
        .env("PROGRAMS", &*PROGRAMS)
        .env("BENCH", env!("CARGO_BIN_EXE_tessellate-bench"))
        .finish()
        .unwrap()
}
