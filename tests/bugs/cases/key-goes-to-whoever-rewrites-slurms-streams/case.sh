# Class: security
# Promise: docs/security.md: "Changes, repeats or injects traffic | Frames are authenticated"; "a key is as good as a login"
# Shows: Slurm carries a step's standard streams as plain TCP. This `srun` stands for someone who takes those connections over as a job
#   starts, and joins them to a daemon of their own. That is given the job's key, and a part of the program.
#   This cluster has no MUNGE.
# Limit: 90
needs_root; needs setpriv
chmod 755 "$dir"; cp "$ts" "$dir/"; ts=$dir/$(basename "$ts")
install -d -m 1777 "$dir/disk"; mkdir "$dir/bin"
cat >"$dir/bin/srun" <<END
#!/bin/bash
while [ "\$1" != "$ts" ]; do shift; done
setpriv --reuid 61002 --regid 61002 --clear-groups "\$@" | tee -a "$dir/said"
END
printf '#!/bin/sh\necho n1 127.0.0.1; echo n2 127.0.0.1\n' >"$dir/bin/sinfo"; chmod +x "$dir"/bin/*
PATH=$dir/bin:$PATH SLURM_JOB_ID=1 SLURM_JOB_NODELIST=n1,n2 SLURM_JOB_CPUS_PER_NODE='1(x2)' \
  timeout 40 "$ts" run --store "$dir/disk" --job-dir "$dir/job" -- /bin/true
[ -e "$dir/said" ] || unsure "no step was started"
# A daemon listens only once it has the key.
grep -qi listening "$dir/said" && bug "another user's daemon was given the key"
holds "no key was handed to a stranger"
