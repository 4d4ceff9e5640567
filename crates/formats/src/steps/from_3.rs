//! From format 3 to format 4.

use super::Step::{self, Edit, Zeroes};
use crate::value::Value::Bool;

pub const STEPS: &[Step] = &[
    // The record and the stores.
    Edit("JobRecord", |it| *it.at("lacks_facts") = Bool(true)),
    Zeroes("JobRecord", &["stamped"]),
    // What a repeated command is held to.
    Zeroes("Recipe", &["umask"]),
    Zeroes("Ending'", &["sources"]),
    Zeroes("Inputs", &["waits"]),
    // Timers.
    Zeroes("Timer", &["is_span"]),
    Zeroes("Schedule", &["is_span"]),
    // Held output.
    Step::Add("Note", "may_end_reader", || Bool(false)),
    Step::In("transcript", &Zeroes("Mark", &["name"])),
];
