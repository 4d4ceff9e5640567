# Class: wrong answer
# Promise: docs/launching.md: status 0 is not given while one of the script's runs lies stopped
# Shows: everything is killed at once, as when a machine is lost, so `make` cannot delete its half-made target. The same command takes that for done, never comes to
#   the run that has a checkpoint, and ends with status 0 and half an answer.
# Control: another script in that directory, and this one once the run is finished, give 0 (part of this case).
needs make
printf 'answer: lines\n\twc -l <lines >answer\nlines:\n\tperl step\n' >Makefile
echo 'open F, ">lines"; F->autoflush; for (1..60) { print F "$_\n"; select undef, undef, undef, 0.01 while $_ == 30 && !-e "../go" }' >step
spread=("$ts" run --nodes 2 --job-dir "$dir/job" --binary perl --)
"${spread[@]}" make & script=$!
within 30 grep -q 30 lines && job=$(echo "$dir"/job/perl-*) && cp "$job/status.json" "$dir/note" && "$ts" checkpoint "$job" || unsure "no checkpoint"
kill -9 $script; wait $script
within 30 eval '"$ts" status "$job" | grep -q ^halted' || unsure "the run did not end"
# As if the kill had come before the launcher's next note.
cat "$dir/note" >"$job/status.json"
touch ../go
"${spread[@]}" make 2>"$dir/said" && bug "status 0, and $(cat answer) of 60 lines were counted"
grep "tessellate resume $job" "$dir/said" || bug "the run is not named: $(cat "$dir/said")"
"${spread[@]}" perl -e 1 || bug "another script is held to that run"
"$ts" resume "$job" && rm answer && "${spread[@]}" make && [ "$(cat answer)" = 60 ] || bug "the advice does not lead to the answer"
holds "no status 0 until the run was finished"
