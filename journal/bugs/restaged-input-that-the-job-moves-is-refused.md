# `restaged-input-that-the-job-moves-is-refused`

**Found by** a model that tested clients and repeated commands, and wrote none of that code.

**Showed.** REGRESSION. The script stages `in`, or a directory, and the tool moves that to its work place. After a stop the script stages the same bytes again. 10ef0cda went on and gave the native answer. Now it is refused each time: "in has been added since the job looked".

**Cause.** identity/src/check.rs `add_changes_to_names` judges by bytes only what is in `used_up`, which lacks directories and files not yet read. Only read.

**Fix.** What has such a name is compared with what the job had moved from there, file by file for a directory. If all is the same, it is removed again, as a new run would move it (`restore/restaged.rs`). A directory with a link, an empty directory or a file that the job had removed unread is still refused.

**Test.** `tests/bugs/cases/restaged-input-that-the-job-moves-is-refused`.
