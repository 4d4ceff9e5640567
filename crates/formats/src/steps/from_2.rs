//! From format 2 to format 3.

use super::Step::{self, Add, Edit, Remove, Zeroes};
use crate::value::Value::{self, Bool, Zero};
use crate::value::{structure, variant};

pub const STEPS: &[Step] = &[
    // The record and the stores.
    Add("JobRecord", "lacks_facts", || Bool(true)),
    Add("JobRecord", "may_lack_store", || Bool(false)),
    Zeroes("JobRecord", &["failed_with"]),
    Remove("Ledger", &["altered"]),
    Add("Recipe", "script", || Zero),
    Add("Shortcuts", "visits", || variant("Auto", [])),
    Add("Shortcuts", "lines", || variant("Never", [])),
    Add("Venue", "spares", || Zero),
    Edit("Index", index),
    Add("Host", "domain", || Zero),
    Add("Host", "memory_bytes", || Zero),
    // The origin.
    Remove("SavedFeed", &["acted_at"]),
    Add("SavedFile", "is_own", || Bool(false)),
    Add("SavedFile", "was_read", || Bool(true)),
    Zeroes("OriginImage", &["libraries"]),
    Zeroes("Table", &["segments"]),
    // The job's inputs.
    Zeroes("SavedInput", &["hash", "name"]),
    Edit("Version", version),
    Edit("Finding::There", |it| *it.at("0") = Zero),
    Add("Finding::There", "1", || Zero),
    Edit("Listing", |it| *it = it.take("names")),
    Edit("SavedDescription", listing),
];

/// Each chunk had a block of its own.
fn index(index: &mut Value) {
    let block_of = |entry: &mut Value| {
        let (extent, chunk) = (entry.at("0").clone(), entry.at("1"));
        let (packing, mut block) = (chunk.take("packing"), chunk.take("block"));
        chunk.add("extent", extent);
        let slices = Value::List(vec![Value::List(vec![packing, block.at("len").clone()])]);
        structure([
            ("block", block),
            ("slices", slices),
            ("chunks", Value::List(vec![chunk.clone()])),
        ])
    };
    let blocks = index.take("chunks").list().iter_mut().map(block_of).collect();
    index.add("blocks", Value::List(blocks));
}

fn version(version: &mut Value) {
    let digest = match (version.take("hash").option(), version.take("is_provisional")) {
        (None, _) => variant("Unknown", []),
        (Some(hash), Bool(true)) => variant("Provisional", [hash.clone()]),
        (Some(hash), _) => variant("Hashed", [hash.clone()]),
    };
    version.add("digest", digest);
    version.add("changed", Zero);
}

/// No earlier place in a listing is known, so `seekdir` to one halts.
fn listing(description: &mut Value) {
    let (rest, yes) = (description.take("listing"), || Bool(true));
    let fields = [("has_begun", yes()), ("is_restored", yes()), ("rest", rest), ("passed", Zero)];
    description.add("listing", structure(fields));
}
