# `upgrade-fails-a-check-of-loaded-code`

**Found by** a model that tested upgrades and wrote none of it.

**Showed.** A program checks each loaded object against its file, as a licence check does, and as tests/guests/own_code.c does. An earlier release stops it, and this one resumes it. /proc/tessellate-allocator.so now reads as this release's allocator, while memory has the first one. The check fails, at each `resume`.

**Cause.** That name is served from the running binary, and is not in the checkpoint. Seen in the bytes; the code was not read. By the same token, a job that is cut while ld.so maps the allocator, as after an `execve`, may get parts of two builds.

**Fix.** The job's mapping is of a copy that checkpoints hold, and that name is now served from the copy.

**Cost.** None.

**Test.** `tests/bugs/cases/upgrade-fails-a-check-of-loaded-code`.
