# Class: lost job
# Promise: docs/launching.md: a job in a Slurm allocation uses its nodes
# Shows: Slurm has `AuthType=auth/slurm`, and MUNGE runs only on the launcher's machine. No node can start.
# Limit: 90
needs_root; needs munge unmunge /usr/sbin/munged /usr/sbin/mungekey
mkdir "$dir/disk" "$dir/bin" "$dir/nodes-bin"
/usr/sbin/mungekey --keyfile "$dir/munge.key"
/usr/sbin/munged --foreground --force --key-file="$dir/munge.key" --socket="$dir/munge" --pid-file="$dir/munge.pid" --seed-file="$dir/seed" &
within 20 munge --no-input --socket "$dir/munge" || unsure "munged did not start"
printf 'AuthType=auth/slurm\nAuthInfo=socket=%s\n' "$dir/munge" >"$dir/slurm.conf"
printf '#!/bin/sh\necho n1 127.0.0.1; echo n2 127.0.0.1\n' >"$dir/bin/sinfo"
printf '#!/bin/bash\nwhile [ "$1" != "%s" ]; do shift; done\nPATH=%s exec "$@"\n' "$ts" "$dir/nodes-bin" >"$dir/bin/srun"
chmod +x "$dir"/bin/*
PATH=$dir/bin:$PATH SLURM_CONF=$dir/slurm.conf SLURM_JOB_ID=1 SLURM_JOB_NODELIST=n1,n2 SLURM_JOB_CPUS_PER_NODE='1(x2)' \
  timeout 40 "$ts" run --store "$dir/disk" --job-dir "$dir/job" -- /bin/true && holds "the job ran"
bug "the job ended with status $?"
