//! The shape of the crate: its modules form layers, and each type's methods are in one place.

use std::fs;
use std::path::{Path, PathBuf};

/// Each may use only those before it.
const LAYERS: &str = "messages stats tracing cores link mailbox lease lulls memory directory discard eviction \
    huge splitter mappings threads usage sections origin sampler placement prefetch cohorts faults lines visits futex guest checkpoint \
    node dispatch fuzz lib";

/// Each file's path below `src`, and its code without comments.
fn sources() -> Vec<(PathBuf, String)> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let (mut unread, mut sources) = (vec![root.clone()], Vec::new());
    while let Some(path) = unread.pop() {
        if let Ok(entries) = fs::read_dir(&path) {
            unread.extend(entries.map(|entry| entry.unwrap().path()));
        } else {
            let text = fs::read_to_string(&path).unwrap();
            let code = Vec::from_iter(text.lines().filter(|it| !it.trim_start().starts_with("//")));
            sources.push((path.strip_prefix(&root).unwrap().into(), code.join("\n")));
        }
    }
    sources
}

fn module_of(path: &Path) -> &str {
    path.iter().next().unwrap().to_str().unwrap().trim_end_matches(".rs")
}

fn first_word(text: &str) -> &str {
    text.trim_start().split(|it: char| !it.is_alphanumeric() && it != '_').next().unwrap()
}

/// The first word of each path that follows `prefix`, alone or in braces.
fn named_after<'a>(code: &'a str, prefix: &str) -> Vec<&'a str> {
    let paths = code.split(prefix).skip(1).flat_map(|rest| match rest.strip_prefix('{') {
        Some(list) => list.split('}').next().unwrap().split(',').collect(),
        None => vec![rest],
    });
    paths.map(first_word).filter(|word| !word.is_empty()).collect()
}

#[test]
fn each_module_uses_only_lower_ones() {
    let layer = |module: &str| LAYERS.split(' ').position(|it| it == module);
    for (path, code) in sources() {
        let own = layer(module_of(&path)).unwrap_or_else(|| panic!("{path:?} is in no layer"));
        let is_top = path.ends_with("mod.rs") || path.iter().count() == 1;
        let way_up = if is_top { "super::" } else { "super::super::" };
        for used in [named_after(&code, "crate::"), named_after(&code, way_up)].concat() {
            assert!(layer(used).is_some_and(|it| it <= own), "{path:?} uses {used}");
        }
    }
}

#[test]
fn each_type_has_its_methods_where_it_is_defined() {
    for (path, code) in sources() {
        let defined = [named_after(&code, "struct "), named_after(&code, "enum ")].concat();
        for line in code.lines().filter(|line| line.starts_with("impl") && !line.contains(" for "))
        {
            let name = first_word(line.rsplit(' ').nth(1).unwrap());
            assert!(defined.contains(&name), "{path:?} adds methods to {name}");
        }
    }
}
