# Class: broken promise
# Promise: nothing counts as saved until its sync has succeeded.
# Shows: the sync of a store's directory fails. The segment stays there, and whatever a store lists counts as a copy.
# Seen: in 0.2.0.
build script; build failing -shared -fPIC
LD_PRELOAD=$dir/failing "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- "$dir/script" "await go" 2>"$dir/said" &
within 40 grep -q tick "$dir/said" || unsure "it did not start"
checkpoint 2>&1 | grep 'Input/output error' || unsure "no sync failed"
has_none() { [ -z "$(find "$dir"/job/node-* -name '0-1-*')" ]; }
within 20 has_none && holds "no segment stayed"
bug "segments stayed, though their directory could not be synced"
