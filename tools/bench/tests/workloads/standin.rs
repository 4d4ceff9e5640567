use tessellate_harness::{Outcome, Status, lacks};

use crate::shell;

/// Runs a script beside simulated reads and their assembly by one thread, `o.fa`.
fn after_assembly(script: &str) -> Outcome {
    shell(&format!(
        "simreads -o g -g 50k -l 250 -i 600 -e 10000
         standin -t 1 -o o.fa g_1.fq g_2.fq 2> log
         {script}"
    ))
}

fn assert_fails_with(outcome: Outcome, message: &str) {
    assert!(outcome.status == Status::Exited(1) && outcome.stderr.contains(message), "{outcome}");
}

#[test]
fn the_contigs_are_right_and_the_same_however_the_work_is_split() {
    if lacks(&["make"]) {
        return;
    }
    let outcome = after_assembly(
        "check-contigs g.ref.fa o.fa
         for threads in 2 7 1024; do standin -t $threads g_2.fq g_1.fq | cmp - o.fa; done
         simreads -p -o p -g 50k -l 250 -i 600 -e 10000 | standin -t 3 - | cmp - o.fa",
    );
    assert!(outcome.succeeded(), "{outcome}");
}

#[test]
fn a_deeper_search_finds_cheaper_alignments() {
    if lacks(&["make"]) {
        return;
    }
    let outcome = after_assembly(
        "for depth in 1 2 16; do standin -t 2 -d $depth -o o.fa g_?.fq 2>&1 | grep -Po 'cost=\\K.*'; done",
    );
    let costs: Vec<u64> = outcome.stdout.lines().map(|cost| cost.parse().unwrap()).collect();
    assert!(costs.len() == 3 && costs.is_sorted_by(|shallow, deep| shallow > deep), "{outcome}");
}

#[test]
fn the_checker_rejects_each_kind_of_bad_assembly() {
    if lacks(&["make"]) {
        return;
    }
    let cases = [
        ("awk 'NR % 20 == 0 { sub(/A/, \"C\") } 1' o.fa", "too many bases are wrong"),
        ("awk 'NR == 1 || !/>/' o.fa", "contigs fit nowhere"),
        ("awk '/>/ && ++seen > 3 { exit } 1' o.fa", "too much of the genome is missing"),
        ("cat o.fa o.fa", "contigs repeat each other"),
        ("awk 'NR > 1 { if (NR % 3 == 2) print \">c\"; print }' g.ref.fa", "too short"),
        ("true", "too much of the genome is missing"),
    ];
    for (spoil, message) in cases {
        let script = format!("{spoil} > bad.fa; check-contigs g.ref.fa bad.fa");
        assert_fails_with(after_assembly(&script), message);
    }
}

#[test]
fn bad_input_stops_the_assembler() {
    if lacks(&["make"]) {
        return;
    }
    let cases = [
        ("head -c 300000 g_1.fq", "malformed FASTQ record"),
        ("sed 2001d g_1.fq", "malformed FASTQ record"),
        ("cat g.ref.fa", "FASTQ"),
        ("true", "no reads"),
    ];
    for (spoil, message) in cases {
        assert_fails_with(
            after_assembly(&format!("{spoil} > bad.fq; standin -t 4 bad.fq")),
            message,
        );
    }
}
