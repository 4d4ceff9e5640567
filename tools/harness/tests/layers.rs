//! Each large crate's modules form layers. The head of its `lib.rs` links to them from the lowest
//! up, and none may use a later one. All may use what `lib.rs` itself defines.

use std::fs;
use std::path::PathBuf;

use tessellate_harness::repository;

/// Each with the further names that all its modules may use. The origin's host keeps parts of its
/// files and processes for the next epoch, and they reach those through it.
const CRATES: [(&str, &[&str]); 9] = [
    ("executor", &[]),
    ("launcher", &[]),
    ("linux", &["context", "table", "Thread"]),
    ("origin", &["Host"]),
    ("paging", &[]),
    ("policy", &[]),
    ("rollback", &[]),
    ("sys", &[]),
    ("worker", &[]),
];

/// Modules that are one layer together, and so may use each other.
const CIRCLES: [(&str, &str); 4] = [
    ("linux", "files loader memory"),
    ("policy", "heat prefetch"),
    ("sys", "signals window split lines vcpu seccomp stubs sandbox interrupt"),
    ("sys", "process child inbox"),
];

/// A path below `src`, and its text.
type Source = (PathBuf, String);

fn sources(name: &str) -> Vec<Source> {
    let root = &repository().join(format!("crates/{name}/src"));
    let (mut unread, mut sources) = (vec![root.to_owned()], Vec::new());
    while let Some(path) = unread.pop() {
        if let Ok(entries) = fs::read_dir(&path) {
            unread.extend(entries.map(|entry| entry.unwrap().path()));
        } else {
            let text = fs::read_to_string(&path).unwrap();
            sources.push((path.strip_prefix(root).unwrap().into(), text));
        }
    }
    sources
}

fn without_comments(text: &str) -> String {
    text.split_inclusive('\n').filter(|it| !it.trim_start().starts_with("//")).collect()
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

fn are_in_a_circle(name: &str, modules: [&str; 2]) -> bool {
    let has_both =
        |circle: &str| modules.iter().all(|&module| circle.split(' ').any(|it| it == module));
    CIRCLES.iter().any(|&(owner, circle)| owner == name && has_both(circle))
}

fn breaches(name: &str, sources: &[Source], common: &[&str]) -> Vec<String> {
    let (_, root) = sources.iter().find(|(path, _)| path == "lib.rs").unwrap();
    let head: String = root.lines().take_while(|it| it.starts_with("//!")).collect();
    let (mut layers, root) = (named_after(&head, "[`"), without_comments(root));
    layers.retain(|it| !it.starts_with(char::is_uppercase));
    layers.push("tests");
    let layer = |name: &str| {
        let exports = |module| named_after(&root, &format!("use {module}::")).contains(&name);
        let own = layers.iter().position(|&it| it == name);
        own.or_else(|| layers.iter().position(exports))
    };
    let mut breaches = Vec::new();
    for (path, text) in sources.iter().filter(|(path, _)| path != "lib.rs") {
        let (path, code) = (path.to_str().unwrap(), without_comments(text));
        let Some(own) = layer(first_word(path)) else {
            breaches.push(format!("{path} is in no layer"));
            continue;
        };
        let way_up = "super::".repeat(path.trim_end_matches("/mod.rs").split('/').count());
        let used = [named_after(&code, "crate::"), named_after(&code, &way_up)].concat();
        let is_above = |other| other > own && !are_in_a_circle(name, [layers[own], layers[other]]);
        let higher =
            used.into_iter().filter(|it| layer(it).is_some_and(is_above) && !common.contains(it));
        breaches.extend(higher.map(|it| format!("{path} uses {it}")));
    }
    breaches
}

#[test]
fn each_module_uses_only_lower_ones() {
    for (name, common) in CRATES {
        let breaches = breaches(name, &sources(name), common);
        assert!(breaches.is_empty(), "in {name}: {breaches:#?}");
    }
}

#[test]
fn each_type_of_a_worker_has_its_methods_where_it_is_defined() {
    for name in ["executor", "paging", "worker"] {
        for (path, text) in sources(name) {
            let code = without_comments(&text);
            let defined = [named_after(&code, "struct "), named_after(&code, "enum ")].concat();
            for line in code.lines().filter(|it| it.starts_with("impl") && !it.contains(" for ")) {
                let extended = first_word(line.rsplit(' ').nth(1).unwrap());
                assert!(
                    defined.contains(&extended),
                    "in {name}: {path:?} adds methods to {extended}"
                );
            }
        }
    }
}

#[test]
fn each_way_up_is_noticed() {
    let sources = [
        ("lib.rs", "//! [`low`], [`high`]\npub use high::{A, B};"),
        ("high.rs", "use crate::low::C;"),
        ("low/mod.rs", "// crate::high\nuse crate::{B, helper};"),
        ("low/inner.rs", "use super::super::high;"),
        ("stray.rs", ""),
    ];
    assert_eq!(
        breaches("sample", &sources.map(|(path, text)| (path.into(), text.into())), &[]),
        ["low/mod.rs uses B", "low/inner.rs uses high", "stray.rs is in no layer"]
    );
}
