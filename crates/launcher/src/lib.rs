//! The launcher: starts a job on its nodes, keeps it going through failures, and reports its end.
//!
//! It is on the path of no fault and no futex. It hosts the guest's origin, carries calls to it
//! and pokes from it, and knows where each thread is.
//!
//! - `run` starts a job and `resume` takes one over. Either way it comes to hold the `record`.
//!   `remove` discards one. First they ask whose is whatever `earlier` jobs have left.
//! - An `adoptee` is a native process that a job starts from, in place of a program.
//! - The `driver` runs one `epoch` after another, each on members chosen from the `pool`.
//! - The `steward` changes those as nodes come and go. A job that lacks too many keeps a `vigil`.
//! - A `deputy` takes the job over, on one of the nodes, if the launcher's machine is lost.
//! - `commit` begins each epoch at the stores, and makes its checkpoints count.
//! - `signals` go to the program, or stop the job until its command is run again.
//! - `control` serves the other commands, from the `board` that outlasts the epochs.
//! - `watch` keeps what the nodes report of their threads, for reports, metrics and the log.

mod adoptee;
mod board;
mod clock;
mod commit;
mod control;
mod deputy;
mod driver;
mod earlier;
mod epoch;
mod options;
mod outlets;
mod pace;
mod parameters;
mod pool;
mod record;
mod remove;
mod resume;
mod run;
mod signal_log;
mod signals;
mod slowness;
mod state_files;
mod stats;
mod steward;
mod vigil;
mod watch;

pub use adoptee::Adoptee;
pub use commit::room_in_mirrors;
pub use control::{
    DEFAULT_JOB_DIRS, NodeStatus, State, Status, check_job_dir, checkpoint, drain, is_job,
    is_own_job, join, known_jobs, last_status, live, migrate, place, report, status,
};
pub use deputy::serve_deputy;
pub use earlier::refuse_other_format;
pub use options::{Nodes, Recipe, Site, standing_address};
pub use pace::Pace;
pub use parameters::may_be_parameter;
pub use pool::hidden_on_loopback;
pub use remove::remove;
pub use resume::{Resumption, Source, resume};
pub use run::run;
pub use signals::{STOPPED, Stopped};
pub use watch::Watching;

/// The release, and a hash of the sources. Launcher and nodes must have the same one.
pub const VERSION: &str = env!("TESSELLATE_VERSION");

fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into()
}

fn warn_user(text: &str) {
    tell_user(format_args!("warning: {text}"));
}

/// Writes one line on standard error, which may be closed or shared with the guest.
pub fn tell_user(text: impl std::fmt::Display) {
    tessellate_hostfs::terminal::tell(&text.to_string());
    watch::log("message", serde_json::json!({ "text": text.to_string() }));
}
