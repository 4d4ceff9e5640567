//! The file that `--log` names: one JSON object to a line. Add fields freely, but rename none.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::OnceLock;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Value, json};

static LOG: OnceLock<File> = OnceLock::new();
static STAGE_BEGAN: Mutex<Option<Instant>> = Mutex::new(None);

/// It is appended to, so that a job that is resumed keeps one log.
pub fn open(path: &Path) -> Result<()> {
    let file = File::options().create(true).append(true).open(path);
    _ = LOG.set(file.with_context(|| cannot_write(path))?);
    *STAGE_BEGAN.lock() = Some(Instant::now());
    Ok(())
}

/// `fields` is an object. A full disk loses the line, and not the job.
pub fn log(event: impl Serialize, mut fields: Value) {
    let Some(mut file) = LOG.get() else { return };
    fields["time"] = humantime::format_rfc3339_millis(SystemTime::now()).to_string().into();
    fields["event"] = json!(event);
    let _ = file.write_all(format!("{fields}\n").as_bytes());
}

/// The launcher's time is all in stages, so that a start, a recovery or an exit says where its own went.
pub fn end_stage(stage: &str) {
    let took = STAGE_BEGAN.lock().replace(Instant::now()).map(|it| it.elapsed().as_secs_f64());
    log("stage", json!({ "stage": stage, "took_s": took }));
}

pub fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
