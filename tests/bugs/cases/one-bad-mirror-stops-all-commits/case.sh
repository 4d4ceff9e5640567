# Class: lost job
# Promise: docs/promises.md, `Finishes`.
# Shows: One of four mirrors answers and shows room, but takes no file, as with a quota or a failing disk. The very next checkpoint must commit on the others, since it may be that of a stop.
#   A recovery must get past two such mirrors.
# Limit: 120
. "$here/hosts.sh"
hosts a b c d
"${run[@]}" -- "$dir/waiter" "$dir/go" & job=$!
within 40 checkpoint || unsure "no checkpoint"
spoil() { within 10 rmdir "$(mirror $1)/drafts" && touch "$(mirror $1)/drafts" || unsure "cannot spoil a mirror"; }
spoil b
checkpoint && checkpoint || bug "no checkpoint commits"
spoil c
kill -9 "$(worker 0)"
has_recovered() { [ "$(status "s['state'], s['recoveries']")" = "running 1" ]; }
within 20 has_recovered && checkpoint || bug "no checkpoint commits after a recovery"
touch "$dir/go"; ends 30 $job && [ $status = 0 ] || bug "it did not finish"
holds "the other mirrors took its share"
