//! The benchmark against a script that poses as the runtime, and goes wrong on request.

use serde_json::Value;
use tessellate_harness::{Outcome, Status, lacks};

use crate::shell;

const STATS: &str = r#"{"wall_s": 1, "remote_faults": 1200, "fault_us": {"p50": 50, "p99": 90},
    "page_transfers": 7, "migrations": 0, "checkpoints_committed": 0, "recoveries": 0,
    "nodes": [{"guest_cpu_s": 1, "peak_guest_bytes": 5}, {"guest_cpu_s": 3, "peak_guest_bytes": 9}]}"#;

/// The impostor runs the program natively, and then `afterwards`.
fn benchmark(afterwards: &str) -> Outcome {
    benchmark_with(afterwards, "bench --scratch .")
}

/// In `script`, `bench` is the benchmark.
fn benchmark_with(afterwards: &str, script: &str) -> Outcome {
    shell(&format!(
        r#"cat > impostor <<'END'
#!/bin/bash
while [ "$1" != -- ]; do shift; done
"${{@:2}}"
echo '{STATS}' > stats.json
{afterwards}
END
        chmod +x impostor
        bench() {{
            "$BENCH" standin-lean --seed 1 --repeats 2 --programs "$PROGRAMS" \
                --tessellate impostor --json result.json --tsv result.tsv "$@"
        }}
        {script}"#
    ))
}

#[test]
fn right_answers_give_figures() {
    if lacks(&["make", "python3", "time"]) {
        return;
    }
    let outcome = benchmark("");
    assert!(outcome.succeeded(), "{outcome}");
    let json = std::fs::read(outcome.directory().join("result.json")).unwrap();
    let result: Value = serde_json::from_slice(&json).unwrap();
    assert_eq!(result["summaries"][0]["tessellate"][0]["misses_per_cpu_s"], 300.0);
    assert_eq!(result["trials"][0]["tessellate"][0][1]["stats"]["page_transfers"], 7);

    let table = std::fs::read_to_string(outcome.directory().join("result.tsv")).unwrap();
    let lines: Vec<Vec<_>> = table.lines().map(|line| line.split('\t').collect()).collect();
    let [header, native, cluster] = &lines[..] else { panic!("{table}") };
    assert_eq!((native[0], header[6], native[6].split(' ').count()), ("native", "runs", 2));
    assert_eq!(cluster[7..], ["50 50", "90 90", "7 7"]);
}

#[test]
fn any_bad_run_fails_the_benchmark_and_gives_no_figures() {
    if lacks(&["make", "python3", "time"]) {
        return;
    }
    let cases = [
        ("sed -i '2s/A/C/' o.fa", "wrong answer"),
        ("[[ $PWD != *-2 ]] || sed -i '2s/A/C/' o.fa", "wrong answer"),
        ("rm o.fa", "missing or empty"),
        ("rm stats.json", "no statistics"),
        ("exit 125", "status 125"),
    ];
    for (afterwards, message) in cases {
        let outcome = benchmark(afterwards);
        assert_eq!(outcome.status, Status::Exited(1), "{outcome}");
        assert!(
            outcome.stdout.contains(message) && !outcome.stdout.contains("median"),
            "{outcome}"
        );
    }
}

#[test]
fn a_kept_native_run_is_not_made_again_and_still_judges_answers() {
    if lacks(&["make", "python3", "time"]) {
        return;
    }
    let script = "bench --reuse kept && SPOIL=1 bench --reuse kept";
    let outcome = benchmark_with("[ -z $SPOIL ] || sed -i '2s/A/C/' o.fa", script);
    assert_eq!(outcome.stderr.matches(": native-").count(), 1, "{outcome}");
    assert!(
        outcome.stdout.contains("1 of 1") && outcome.stdout.contains("wrong answer"),
        "{outcome}"
    );
}
