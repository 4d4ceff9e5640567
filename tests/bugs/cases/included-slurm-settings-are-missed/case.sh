# Class: security
# Promise: docs/security.md: "Under Slurm, the launcher and each daemon prove their user to each other through MUNGE before the key passes"
# Shows: slurm.conf names MUNGE's socket in a file that it includes, or has a comment in Latin-1. MUNGE is silently not used, and another user's daemon gets the key.
#   If an included file has `AuthType=auth/slurm`, and MUNGE runs only on the launcher's machine, no node can start. b3363f6 ran that job.
# Limit: 180
needs_root; needs setpriv munge unmunge /usr/sbin/munged /usr/sbin/mungekey
chmod 755 "$dir"; cp "$ts" "$dir/"; ts=$dir/$(basename "$ts")
install -d -m 1777 "$dir/disk"; mkdir "$dir/bin"
/usr/sbin/mungekey --keyfile "$dir/munge.key"
/usr/sbin/munged --foreground --force --key-file="$dir/munge.key" --socket="$dir/munge" --pid-file="$dir/munge.pid" --seed-file="$dir/seed" &
within 20 munge --no-input --socket "$dir/munge" || unsure "munged did not start"
printf '#!/bin/sh\necho n1 127.0.0.1; echo n2 127.0.0.1\n' >"$dir/bin/sinfo"
socket="AuthInfo=socket=$dir/munge" stranger='setpriv --reuid 61002 --regid 61002 --clear-groups "$@"'

# attempt MAIN INCLUDED STEP: runs a job with those two files, and says whether a daemon got the key, after which it listens.
attempt() {
  printf '%s\nInclude %s\n' "$1" "$dir/more.conf" >"$dir/slurm.conf"; echo "$2" >"$dir/more.conf"
  printf '#!/bin/bash\nwhile [ "$1" != "%s" ]; do shift; done\n%s | tee -a "%s"\n' "$ts" "$3" "$dir/said" >"$dir/bin/srun"
  chmod +x "$dir"/bin/*; rm -rf "$dir/said" "$dir/job" "$dir"/disk/*
  PATH=$dir/bin:$PATH SLURM_CONF=$dir/slurm.conf SLURM_JOB_ID=1 SLURM_JOB_NODELIST=n1,n2 SLURM_JOB_CPUS_PER_NODE='1(x2)' \
    timeout 40 "$ts" run --store "$dir/disk" --job-dir "$dir/job" -- /bin/true
  grep -qi listening "$dir/said"
}
wrong=
attempt "$socket" '' '"$@"' || unsure "the control failed"
attempt '' "$socket" "$stranger" && wrong+=" With Include, a stranger got the key."
attempt "$socket"$'\n# Jos\351' '' "$stranger" && wrong+=" With Latin-1, a stranger got the key."
attempt "$socket" AuthType=auth/slurm 'PATH=/nonexistent "$@"' || wrong+=" With auth/slurm, no node started."
[ -z "$wrong" ] || bug "${wrong# }"
holds "MUNGE was used just where Slurm uses it"
