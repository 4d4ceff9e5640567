# `moved-link-hides-a-new-sample`

**Found by** a model that tested reruns of scripts and wrote none of them.

**Showed.** A script links its sample into an inbox. The program takes it from there by `rename`, and is stopped. The script is given again, and links another sample. It should be refused, as it is with `cp`. It gives 0 and the first sample's answer. With the same sample the new link stays in the inbox, where Linux leaves none.

**Cause.** Only moves of regular files were noted.

**Fix.** As for [`relinked-sample-gets-the-old-ones-answer`](relinked-sample-gets-the-old-ones-answer.md). A new link to the same place is removed again, as a new run would remove it.

**Cost.** That refusal, and a record for each such link in every checkpoint.

**Test.** `tests/bugs/cases/moved-link-hides-a-new-sample`.
