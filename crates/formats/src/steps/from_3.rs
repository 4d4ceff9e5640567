//! From format 3 to format 4.

use super::Step::{self, Edit, Zeroes};
use crate::value::Value::{Bool, List, Zero};

pub const STEPS: &[Step] = &[
    // The record and the stores.
    Edit("JobRecord", |it| *it.at("lacks_facts") = Bool(true)),
    Zeroes("JobRecord", &["stamped"]),
    Zeroes("SavedPages", &["zero_bytes"]),
    // What a repeated command is held to.
    Zeroes("JobRecord", &["later_scratch"]),
    Zeroes("Recipe", &["umask"]),
    Zeroes("Ending'", &["sources"]),
    Edit("Searches", |it| {
        for listing in it.at("listings").list() {
            listing.list()[1]
                .list()
                .iter_mut()
                .for_each(|name| *name = List(vec![name.clone(), Zero]));
        }
    }),
    Zeroes("Inputs", &["waits", "first_names", "cleared", "turns", "attributes"]),
    Zeroes("Inputs", &["used_links"]),
    Zeroes("Input", &["was_read_by_child"]),
    Zeroes("Thread", &["polls_until"]),
    // The job's files.
    Zeroes("SavedFile", &["takes_turns", "is_watched", "has_others_lines"]),
    Zeroes("SavedFile", &["is_fed", "first_found"]),
    Zeroes("SavedFiles", &["left_standing", "taken_outputs"]),
    Edit("SavedFiles", |it| {
        it.at("parents").list().iter_mut().for_each(|name| *name = List(vec![name.clone(), Zero]));
    }),
    // Timers.
    Zeroes("Timer", &["is_span", "head_start"]),
    Zeroes("Schedule", &["is_span", "head_start"]),
    // Held output.
    Zeroes("SavedOutput", &["archived"]),
    Zeroes("SavedFeed", &["is_unseen", "given", "capacity"]),
    Step::Add("Note", "may_end_reader", || Bool(false)),
    Step::In("transcript", &Zeroes("Mark", &["name", "kept"])),
    // Memory.
    Zeroes("Mapping", &["marks"]),
    Zeroes("Process", &["terms"]),
    Zeroes("SharedSegment", &["kept_at"]),
    // Signals.
    Zeroes("Pending", &["aim", "shown_to", "was_ignored"]),
    Zeroes("ThreadSignals", &["awaited"]),
    Step::Add("Repeat", "welcome", || crate::value::variant("Unknown", [])),
    Zeroes("Sent", &["thread"]),
    // What the program has been told.
    Zeroes("Table", &["generates_code", "ran_ahead"]),
    Step::Outlives("vDSO"),
    Zeroes("Cluster", &["counter"]),
    Zeroes("Usage", &["spare_bytes"]),
    Zeroes("Cluster", &["allows_refusals"]),
    Zeroes("NodeImage", &["peak_bytes", "earlier_peak_bytes"]),
    Zeroes("RestoredListing", &["sound"]),
];
