# `relinked-sample-gets-the-old-ones-answer`

**Found by** a model that tested reruns of scripts and wrote none of them.

**Showed.** A script stages its sample by `ln -sf`. The program rewrites that name as `sed -i` does, and is stopped. The script is given again for another sample. It should be refused, as it is with `cp`. It gives 0 and the first sample's answer. So it is if the program renames the link, or has `gzip -f`, `mv` or `rm` take it, or removes it after its checkpoint.

**Cause.** A link was forgotten once the job had removed or replaced it, and only regular files counted as staged again.

**Fix.** A checkpoint keeps each link that the job has moved, or followed and then taken away (`used_links`). The same command is refused if another's link at that name leads elsewhere. So it is for one that the job took after the cut.

**Cost.** That refusal, and a record for each such link in every checkpoint.

**Test.** `tests/bugs/cases/relinked-sample-gets-the-old-ones-answer`.
