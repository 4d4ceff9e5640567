# `restaged-input-moved-after-a-checkpoint-is-refused`

**Found by** a model that tested reruns of scripts and wrote none of them.

**Showed.** A script copies its samples to todo/, and the program renames each into done/. The launcher is killed after a checkpoint and one more rename. The script is given again, and copies the same bytes. It is refused, each time: "todo/a has changed since the job left it".

**Cause.** The new file was compared only with a copy or a kept link, and one that was only renamed has neither.

**Fix.** It is compared with the file under its new name (`is_staged_again`).

**Test.** `tests/bugs/cases/restaged-input-moved-after-a-checkpoint-is-refused`.
