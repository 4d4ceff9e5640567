//! Which memory model Tessellate promises for a given command line.

use crate::model::Model;

/// The model that a guest of `threads` threads must obey under `tessellate run OPTIONS`; no options
/// is a native run.
pub fn promised_model(options: &[String], threads: usize) -> Model {
    let value = |name| value_of(options, name);
    let nodes = match value("--hosts") {
        Some(hosts) => hosts.split(',').count(),
        None => value("--nodes").and_then(|count| count.parse().ok()).unwrap_or(1),
    };
    // Only `spread` says where threads go: the main one on node 0, and the k-th new one on node k
    // mod N.
    let apart = value("--placement") == Some("spread")
        && threads <= nodes
        && value("--migrate-every").is_none();
    if apart || value("--consistency") == Some("sequential") { Model::Sc } else { Model::Tso }
}

/// Finds `NAME VALUE` or `NAME=VALUE`.
fn value_of<'a>(options: &'a [String], name: &str) -> Option<&'a str> {
    options.iter().enumerate().find_map(|(index, word)| match word.strip_prefix(name)? {
        "" => options.get(index + 1).map(String::as_str),
        rest => rest.strip_prefix('='),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sequential_consistency_is_expected_exactly_where_it_is_promised() {
        for (options, threads, model) in [
            ("", 2, Model::Tso),
            ("--nodes 4 --placement spread", 4, Model::Sc),
            ("--nodes=4 --placement=spread --memory-per-node 4M", 4, Model::Sc),
            ("--nodes 3 --placement spread", 4, Model::Tso),
            ("--nodes 4", 4, Model::Tso),
            ("--nodes 4 --placement spread --migrate-every 2ms", 4, Model::Tso),
            ("--nodes 2 --migrate-every 2ms --consistency sequential", 4, Model::Sc),
            ("--nodes 2 --consistency native", 4, Model::Tso),
            ("--hosts a,b:7000,c --key k --placement spread", 3, Model::Sc),
            ("--hosts a,b:7000,c --key k --placement spread", 4, Model::Tso),
        ] {
            let words: Vec<_> = options.split_whitespace().map(String::from).collect();
            assert_eq!(promised_model(&words, threads), model, "{threads} threads with {options}");
        }
    }
}
