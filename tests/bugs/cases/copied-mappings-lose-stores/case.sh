# Class: lost data
# Promise: as in the cases below
# Shows: their bugs were in mappings that are copies, but their own are small enough to be direct. Here they are made longer.
# Limit: 600
export wide=$here/wide.c
cc() { command cc "$@" "$wide" -Wl,--wrap=mmap; }
export -f cc
"$lib/reproduce" -j 2 "$ts" mapped-stores-lost-at-fatal-signal shared-mapping-is-torn-at-exit shared-page-reverts-others-bytes \
  robust-mutex-in-file-stays-locked mapped-record-is-mixed-with-others long-writes-to-mapped-file-are-mixed \
  idle-childs-mapped-stores-are-lost store-over-own-write-is-lost signal-loses-orphans-mapped-stores \
  growing-write-undoes-later-stores write-to-mapped-file-undoes-others-answer | tee "$dir/verdicts"
grep -q ^PRESENT "$dir/verdicts" && bug "$(grep -m 1 ^PRESENT "$dir/verdicts")"
[ "$(grep -c ^holds "$dir/verdicts")" = 11 ] || unsure "$(grep -m 1 -v ^holds "$dir/verdicts")"
holds "each held for a copy too"
