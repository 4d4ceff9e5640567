# The launcher's own message was set aside

Our messages were looked for only after the job's last byte. In a file that the shell has emptied they begin at the start, so that is tried too (`rollback/src/log/appends.rs`).
