# `same-command-removes-anothers-mkdir-lock`

**Found by** a model that read the code. It was a known issue without a case.

**Showed.** After its checkpoint the job takes and releases a `mkdir` lock, and its launcher is killed. Another process takes the lock. The same command removes it, and takes its turn beside the holder.

**Cause.** Any directory at a released name was taken for one that the command's script had made again.

**Fix.** A checkpoint notes which names the job has cleared of a directory or short file that it had not made. Only those may be the script's (`may_be_scripts`). Any other is treated as `resume` treats it.

**Cost.** The same command now has the halts of `resume` while another holds such a lock.

**Test.** `tests/bugs/cases/same-command-removes-anothers-mkdir-lock`.
