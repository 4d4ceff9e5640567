# Class: lost data
# Promise: docs/failures.md: "When `drain` succeeds, the machine may be switched off."
# Shows: Of three hosts, only one has a mirror. Without it the job has one copy and can never commit, so its drain must be refused.
# Limit: 120
. "$here/../one-bad-mirror-stops-all-commits/hosts.sh"
hosts a b c
for bad in {/var,}/tmp/"tessellate-$UID-$me"@{a,b}; do mkdir -m 700 "$bad"; touch "$bad/drafts"; done
"${run[@]}" -- "$dir/waiter" "$dir/go" & job=$!
within 40 checkpoint || unsure "no checkpoint"
"$ts" drain "$dir/job" 2
checkpoint || bug "the drain left the job without checkpoints"
"$ts" drain "$dir/job" 0 && checkpoint || bug "a node without a mirror could not be drained"
touch "$dir/go"; ends 30 $job && [ $status = 0 ] || bug "it did not finish"
holds "the drain was refused"
