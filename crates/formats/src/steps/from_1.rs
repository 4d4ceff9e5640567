//! From format 1 to format 2. The origin converts the rest of such a job's undo directory.

use super::Step::{self, Add, Edit, In, Zeroes};
use crate::value::Value::{self, Bool, List, Number, Zero};
use crate::value::{some, structure, text, variant};

/// Says that a fact was not noted, where an empty value would be a claim: as the name of one of a
/// file's ACLs, or as the scheduler's number for the job.
pub const UNKNOWN: &str = "unknown";

pub const STEPS: &[Step] = &[
    // The record and the stores.
    Zeroes("JobRecord", &["has_lost_reader", "originals"]),
    Edit("JobRecord", |it| {
        let may_have_taken_over = *it.at("standing.epoch.0") != Number(0);
        it.add("may_have_rival", Bool(may_have_taken_over));
    }),
    Add("JobRecord", "outputs", unknown_outputs),
    Add("Ending'", "outputs", unknown_outputs),
    Zeroes("Recipe", &["instance", "output", "original", "kill_idle_children"]),
    Zeroes("Venue", &["is_job_dir_replicated", "former_hosts"]),
    In("checkpoint", &Zeroes("Record", &["mirrors"])),
    Zeroes("Ledger", &["altered"]),
    // Each epoch asks its own nodes.
    Add("Cluster", "most_children", || Number(u32::MAX.into())),
    // Threads and processes.
    Zeroes("Thread", &["has_seen_rseq"]),
    Zeroes("Progress", &["part", "is_cut_short"]),
    Zeroes("Process", &["affinities", "repeats", "last_repeat", "awaited"]),
    Add("Role::Played", "swept", || Number(32)),
    Add("Role::Played", "parent_blocks", || structure([("0", Number(u64::MAX.into()))])),
    Zeroes("Child", &["real_parent", "death_signal"]),
    Edit("Child", |it| {
        let maker = it.at("parent").option().cloned();
        it.add("maker", maker.unwrap_or(Zero));
    }),
    Zeroes("Semaphores", &["left_behind"]),
    Zeroes("Table", &["left_locks", "vigil"]),
    // These were for real processes, which went with their launcher.
    Edit("Table", |it| it.at("outbox").list().retain(|it| !it.is("Reap") && !it.is("Kill"))),
    Edit("ProcessImage", process_image),
    // Descriptors and streams. Without a baseline, whatever differs in a mapped page is written.
    Zeroes("SavedDescriptors", &["direct", "baselines", "served"]),
    Edit("SavedDescriptors", |it| {
        for file in it.at("mapped").list() {
            let (was_copied, has_lock_bytes) = (Bool(true), Bool(false));
            file.at("1").list().extend([was_copied, has_lock_bytes]);
        }
    }),
    Zeroes("OriginImage", &["feeds"]),
    Zeroes("SavedOutput", &["opening"]),
    Zeroes("Note", &["log"]),
    // Files.
    Edit("Attributes", attributes),
    Zeroes("SavedFile", &["is_appended", "is_shared", "can_be_linked"]),
    Edit("SavedFile", |it| {
        let has_name = it.at("last_name").option().is_none();
        it.add("links", Number(has_name.into()));
    }),
    Edit("Identity", input),
    Zeroes("SavedFiles", &["parents", "at_home", "absences"]),
    Edit("SavedFiles", inputs),
];

fn unknown_outputs() -> Value {
    structure([("listed", Zero), ("is_incomplete", Bool(true))])
}

fn process_image(image: &mut Value) {
    let mut mapped = image.at("descriptors.mapped").list().iter_mut();
    let has_writer = mapped.any(|file| file.at("1.1").option().is_some());
    image.at("table").add("saves_at_end", Bool(has_writer));
    image.add("written_by_children", Zero);
}

fn attributes(attributes: &mut Value) {
    let mut owner = attributes.take("owner");
    attributes.add("user", owner.at("0").clone());
    attributes.add("group", owner.at("1").clone());
    attributes.add("links", Number(1));
    attributes.add("acls", List(vec![List(vec![text(UNKNOWN), Zero])]));
    // They differ only if a restore gave it another inode. Then the next gives it a third.
    let identity = attributes.at("identity").clone();
    attributes.add("real", identity);
}

fn input(input: &mut Value) {
    let (stamp, hash) = (input.take("stamp"), input.take("hash"));
    input.add("version", structure([("stamp", stamp), ("hash", hash), ("is_provisional", Zero)]));
    input.add("usage", variant("Read", []));
}

fn inputs(files: &mut Value) {
    let unseen = some(text("it was begun by a release that did not note them all"));
    let mut inputs = structure([("files", files.take("inputs")), ("unseen", unseen)]);
    let of_files = ["links", "former_files", "former_links", "used_up", "searches", "awaited"];
    for name in of_files.into_iter().chain(["children", "named_pipe"]) {
        inputs.add(name, Zero);
    }
    inputs.add("submission", some(variant("Unix", [text(UNKNOWN)])));
    files.add("inputs", inputs);
}
