//! From format 5 to format 6.

use super::Step;

pub const STEPS: &[Step] = &[
    // The record.
    // The stores, and a checkpoint's pages.
    Step::Zeroes("Progress", &["moving"]),
    // Members and their places.
    Step::Zeroes("Nodes::Hosts", &["listed"]),
    Step::Zeroes("Venue", &["listed"]),
    Step::Zeroes("Holder", &["slurm_start"]),
    // Limits and budgets.
    Step::Zeroes("JobRecord", &["allowance"]),
    Step::Zeroes("Cluster", &["most_descriptors", "limits"]),
    // What a repeated command is held to.
    // The job's files.
    Step::Zeroes("SavedTable", &["views"]),
    // Streams.
    Step::Zeroes("SavedOutput", &["borders"]),
    // Processes and signals.
];
