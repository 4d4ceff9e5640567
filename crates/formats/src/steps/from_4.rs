//! From format 4 to format 5.

use super::Step::{self, Edit, Zeroes};
use crate::value::Value::Bool;

pub const STEPS: &[Step] = &[
    // The record and the stores.
    Edit("JobRecord", |it| *it.at("lacks_facts") = Bool(true)),
    // What a repeated command is held to.
    Step::Remove("Inputs", &["waits", "awaited"]),
    Step::Zeroes("Inputs", &["former_places"]),
    Edit("Finding::TriedOnce", |it| *it = crate::value::variant("Lacking", [])),
    Edit("Finding::NotYet", |it| *it = crate::value::variant("Lacking", [])),
    Step::Remove("Thread", &["polls_until"]),
    // The job's files.
    Zeroes("SavedFile", &["has_hidden_user"]),
    // Standard error.
    Zeroes("ProcessImage", &["line"]),
    // Memory.
    Zeroes("Chunk", &["sum"]),
    Step::Add("Shortcuts", "bins", || crate::value::variant("Auto", [])),
    Step::Remove("MemoryTerms", &["has_pinned"]),
    // Processes and signals.
];
