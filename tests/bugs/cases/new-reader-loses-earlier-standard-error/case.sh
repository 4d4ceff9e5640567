# Class: lost data
# Promise: docs/launching.md: a new reader gets the whole output.
# Shows: `tessellate run -- PROGRAM 2>&1 | tee log` is stopped, twice, and the same command is given. The new reader is said to get all from the first byte,
#   and the status is 0, but the log has lost every line that the program wrote to standard error before the stop.
build slow
export TESSELLATE_IGNORE=gate20:gate40
run() { "$ts" run --nodes 2 --job-dir "$dir/job" -- "$dir/slow" "$dir/gate20" "$dir/gate40" 2>&1 & echo $! >"$dir/pid"; wait $!; }
for at in 20 40; do
  run | tee "$dir/log" >/dev/null & pipeline=$!
  within 60 grep -qs "at $at" "$dir/log" || unsure "it did not get to $at"
  kill "$(cat "$dir/pid")"; ends 60 $pipeline || unsure "it did not stop"
  touch "$dir/gate$at"
done
run | tee "$dir/log" >/dev/null; [ "${PIPESTATUS[0]}" = 0 ] || bug "it did not go on: $(tail -n 1 "$dir/log")"
grep -q 'has a new reader' "$dir/log" || unsure "it began again"
[ "$(grep '^[0-9]*$' "$dir/log")" = "$(seq 60)" ] || bug "standard output is not whole"
said=$(grep '^at ' "$dir/log" | xargs)
[ "$said" = "at 10 at 20 at 30 at 40 at 50 at 60" ] || bug "status 0, and of six lines on standard error the log has: $said"
holds "the log is whole"
