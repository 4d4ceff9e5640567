# `upgrade-sets-a-new-link-aside`

**Found by** a reading of the code.

**Showed.** `resume` of an earlier release's job with no checkpoint set aside a new link at a name that the job had removed, and read the old input.

**Cause.** That release logged no links of its own making, so `may_be_unlogged_work` took any link for its work, unless a script had run.

**Fix.** `resume` halts too, and names both ways on. So it also does if the link is the old job's own.

**Test.** `tests/bugs/cases/upgrade-sets-a-new-link-aside`.
