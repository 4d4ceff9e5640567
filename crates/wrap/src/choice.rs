use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result};
use glob::Pattern;

/// The binaries that the user has named.
pub struct Choice {
    patterns: Vec<Pattern>,
    /// Where those names lead, since the kernel tells us only that.
    files: Vec<PathBuf>,
}

impl Choice {
    /// Each is a file's name or its path, perhaps with `*` or `?`.
    pub fn new(names: &[String]) -> Result<Choice> {
        let pattern = |name: &String| {
            Pattern::new(name).with_context(|| format!("--binary takes a file's name, not {name}"))
        };
        let search = env::var_os("PATH").unwrap_or_default();
        let places = |name: &String| match name.contains('/') {
            true => vec![PathBuf::from(name)],
            false => env::split_paths(&search).map(|directory| directory.join(name)).collect(),
        };
        Ok(Choice {
            patterns: names.iter().map(pattern).collect::<Result<_>>()?,
            files: names.iter().flat_map(places).flat_map(fs::canonicalize).collect(),
        })
    }

    pub fn matches(&self, binary: &Path) -> bool {
        let name = Path::new(binary.file_name().unwrap_or_default());
        let fits = |pattern: &Pattern| {
            pattern.matches_path(if pattern.as_str().contains('/') { binary } else { name })
        };
        self.files.iter().any(|file| file == binary) || self.patterns.iter().any(fits)
    }
}
