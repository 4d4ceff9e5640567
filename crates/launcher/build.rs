//! Gives the build a version that changes with any of the runtime's sources. Messages do
//! not describe themselves, so another build could misread them without noticing.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::{fs, io};

fn main() -> io::Result<()> {
    let mut hasher = DefaultHasher::new();
    let sources = sorted_entries(Path::new(".."))?.into_iter().map(|member| member.join("src"));
    for path in sources.chain(["../../Cargo.lock".into()]).filter(|path| path.exists()) {
        println!("cargo::rerun-if-changed={}", path.display());
        hash_tree(&path, &mut hasher)?;
    }
    let (release, sources) = (env!("CARGO_PKG_VERSION"), hasher.finish() >> 16);
    println!("cargo::rustc-env=TESSELLATE_VERSION={release}+{sources:012x}");
    Ok(())
}

fn hash_tree(path: &Path, hasher: &mut DefaultHasher) -> io::Result<()> {
    if path.is_dir() {
        return sorted_entries(path)?.iter().try_for_each(|entry| hash_tree(entry, hasher));
    }
    fs::read(path).map(|content| content.hash(hasher))
}

fn sorted_entries(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut entries = entries.collect::<io::Result<Vec<_>>>()?;
    entries.sort();
    Ok(entries)
}
