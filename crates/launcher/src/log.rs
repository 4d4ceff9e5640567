//! The file that `--log` names: one JSON object to a line. Add fields freely, but rename none.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::OnceLock;
use std::time::SystemTime;

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::{Value, json};

static LOG: OnceLock<File> = OnceLock::new();

/// It is appended to, so that a job that is resumed keeps one log.
pub fn open(path: &Path) -> Result<()> {
    let file = File::options().create(true).append(true).open(path);
    _ = LOG.set(file.with_context(|| cannot_write(path))?);
    Ok(())
}

/// `fields` is an object. A full disk loses the line, and not the job.
pub fn log(event: impl Serialize, mut fields: Value) {
    let Some(mut file) = LOG.get() else { return };
    fields["time"] = humantime::format_rfc3339_millis(SystemTime::now()).to_string().into();
    fields["event"] = json!(event);
    let _ = file.write_all(format!("{fields}\n").as_bytes());
}

pub fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
