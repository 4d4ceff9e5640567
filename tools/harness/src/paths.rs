//! Where the sources, the runtime and the compiled guests are.

use std::env;
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, ensure};

/// The root of the checkout that this was compiled from.
pub fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("the crate is in tools/")
}

/// The runtime under test: `$TESSELLATE`, or else the one built with the same profile as the caller.
pub fn tessellate_binary() -> Result<PathBuf> {
    let binary = match env::var_os("TESSELLATE") {
        Some(chosen) => path::absolute(chosen)?,
        None => profile_directory()?.join("tessellate"),
    };
    ensure!(
        binary.is_file(),
        "{} is missing: build the workspace with the same profile, or set TESSELLATE",
        binary.display()
    );
    Ok(binary)
}

/// `target/debug` or `target/release`. Cargo puts tools there, and tests in `deps` below it.
pub(crate) fn profile_directory() -> Result<PathBuf> {
    let mut directory = env::current_exe().context("cannot find the running executable")?;
    directory.pop();
    if directory.ends_with("deps") {
        directory.pop();
    }
    Ok(directory)
}

/// Whether one of these programs is not installed. The test must then return, and `scripts/test`
/// counts it as skipped.
pub fn lacks(programs: &[&str]) -> bool {
    let search = std::env::var_os("PATH").unwrap_or_default();
    let is_installed = |name| std::env::split_paths(&search).any(|it| it.join(name).is_file());
    let missing = programs.iter().find(|&&name| !is_installed(name));
    missing.inspect(|name| eprintln!("skipped: {name} is not installed")).is_some()
}
