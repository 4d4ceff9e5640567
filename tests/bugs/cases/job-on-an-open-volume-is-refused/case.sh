# Class: lost job
# Promise: docs/promises.md, Finishes
# Shows: a container's volume is root's and has mode 777, which its user cannot change. `run` refused every job directory on it.
# Limit: 60
chmod 755 "$dir"; install -d -m 777 "$dir/volume"; cd "$dir/volume"
timeout 30 "$ts" run --nodes 2 --job-dir mine/job -- /bin/mkdir made 2>"$dir/said" && [ -d made ] || bug "$(cat "$dir/said")"
holds "the job ran"
