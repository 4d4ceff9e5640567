# Class: broken-promise
# Promise: `files`: a program cannot tell that it was recovered.
# Happens: A program has a file locked at its checkpoint, and then removes one of its two names. After a recovery the name is back, but `/proc/self/fd` calls the file deleted. That failed `state_of_every_kind_looks_the_same_after_a_restore` now and then.
# Cause: The program got back the description that had kept its lock, and that belongs to the removed name.
needs perl
cat >../tool <<'END'
sub meet { print STDERR "@_\n"; select undef, undef, undef, .02 until -e "../signs/@_" }
open $file, "+>", "first"; syswrite $file, "data"; link "first", "second"; flock $file, 2;
meet "one"; $shown = readlink "/proc/self/fd/" . fileno $file;
open $other, "<", "second"; $shown .= " unlocked" if flock $other, 6;
unlink "first"; meet "two"; print "$shown\n";
END
. "$here/turns.sh"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl ../tool >"$dir/out" 2>"$dir/err" & job=$!
save_at one; pass one; at two; kill_worker; pass two
ends 40 $job || unsure "the job did not end"
[ "$status $(cat "$dir/out")" = "0 $(pwd -P)/first" ] || bug "status $status: $(cat "$dir/out")"
holds "it has its name and its lock"
