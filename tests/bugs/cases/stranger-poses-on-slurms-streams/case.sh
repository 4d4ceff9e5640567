# Class: security
# Promise: docs/security.md: "Changes, repeats or injects traffic | Frames are authenticated"; "a key is as good as a login"
# Shows: on a cluster with MUNGE, `srun` stands for someone who takes a step's standard streams over as a job starts. They join the
#   launcher to a daemon of their own, or the user's daemon to a launcher of their own, or change the orders. The key is handed over.
# Control: the same job with honest streams (part of this case).
# Limit: 120
needs_root; needs setpriv munge unmunge /usr/sbin/munged /usr/sbin/mungekey
chmod 755 "$dir"; cp "$ts" "$dir/"; ts=$dir/$(basename "$ts")
install -d -m 1777 "$dir/disk"; mkdir "$dir/bin"
/usr/sbin/mungekey --keyfile "$dir/munge.key"
/usr/sbin/munged --foreground --force --key-file="$dir/munge.key" --socket="$dir/munge" --pid-file="$dir/munge.pid" --seed-file="$dir/seed" &
within 20 munge --no-input --socket "$dir/munge" || unsure "munged did not start"
echo "AuthInfo=socket=$dir/munge" >"$dir/slurm.conf"
printf '#!/bin/sh\necho n1 127.0.0.1; echo n2 127.0.0.1\n' >"$dir/bin/sinfo"
stranger="setpriv --reuid 61002 --regid 61002 --clear-groups"

# attempt STEP: runs a job whose steps are that command, and says whether a daemon got the key, after which it listens.
attempt() {
  printf '#!/bin/bash\nwhile [ "$1" != "%s" ]; do shift; done\n%s | tee -a "%s"\n' "$ts" "$1" "$dir/said" >"$dir/bin/srun"
  chmod +x "$dir"/bin/*; rm -rf "$dir/said" "$dir/job" "$dir"/disk/*
  PATH=$dir/bin:$PATH SLURM_CONF=$dir/slurm.conf SLURM_JOB_ID=1 SLURM_JOB_NODELIST=n1,n2 SLURM_JOB_CPUS_PER_NODE='1(x2)' \
    timeout 40 "$ts" run --store "$dir/disk" --job-dir "$dir/job" -- /bin/true
  status=$?
  [ -s "$dir/said" ] || unsure "no step was started"
  grep -qi listening "$dir/said"
}
attempt '"$@"' && [ $status = 0 ] || unsure "the control failed"
attempt "$stranger"' "$@"' && bug "another user's daemon was given the key"
attempt "$stranger"' "$1" "$2"' && bug "a daemon that proved nothing was given the key"
attempt 'sed -u "1s/\"cores\":1/\"cores\":2/" | "$@"' && bug "a daemon took orders that had been changed"
# Here it is the daemon's user who must not trust the launcher, which is told that all is well.
mkdir "$dir/lax"; printf '#!/bin/sh\n%s "$@" | sed "s/^UID:.*/UID: root (0)/"\n' "$(command -v unmunge)" >"$dir/lax/unmunge"; chmod +x "$dir/lax/unmunge"
honest=$PATH; PATH=$dir/lax:$PATH attempt "PATH='$honest' $stranger"' "$@"' && bug "a daemon took another user's key"
holds "the key passed only between the user's own processes"
