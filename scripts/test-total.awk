# Adds up what the stages of scripts/test printed.

/^test result: / { passed += $4; failed += $6; skipped += $8 }
/^RETURNED EARLY / { passed--; skipped++ }
/^SKIPPED / { skipped++ }

# scripts/test-bugs, scripts/test-night and scripts/test-promises, which have named those that they skipped.
/^(bugs|night|promises): [0-9]+ held/ { passed += $2; failed += $4 }

# scripts/bench: "4 of 5 workloads right".
/^[0-9]+ of [0-9]+ workloads right/ { passed += $1; failed += $3 - $1 }

# scripts/third-party: a suite, its cases, those that pass natively, and those that pass in each mode.
/^\| Suite / { in_table = 1 }
/^$/ { in_table = 0 }
in_table && $4 ~ /^[0-9]+$/ {
    for (mode = 8; mode < NF; mode += 2) {
        passed += $mode; failed += $6 - $mode; skipped += $4 - $6
    }
}

END {
    # A stage may have crashed before it could count.
    if (failed < failed_stages) failed = failed_stages
    printf "%d passed, %d failed, %d skipped\n", passed, failed, skipped
}
