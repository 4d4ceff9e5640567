# `fresh-start-brings-back-the-scripts-old-front`

**Found by** a model that tested reruns of scripts and wrote none of them.

**Showed.** The script is `{ step; tessellate run -- tool; } >report`, or `script >report`. The launcher is killed before any checkpoint. The step then gives another result, of any length. The job "starts afresh" behind the old result, and gives 0. A warning says only that others may have written.

**Cause.** `regard_front` did nothing for a job with no checkpoint.

**Fix.** It now treats a fresh start alike: a front of the old length stays, and any other is refused.

**Cost.** That refusal. After `remove` the script begins anew.

**Test.** `tests/bugs/cases/fresh-start-brings-back-the-scripts-old-front`.
