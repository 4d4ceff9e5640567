//! The launcher: starts a job on its nodes, keeps it going through failures, and reports its end.
//!
//! It is on the path of no fault and no futex. It hosts the guest's origin, carries calls to it
//! and pokes from it, and knows where each thread is.
//!
//! Each module uses only those that come before it here, and a test checks that.
//!
//! - The [`log`], the [`job_dir`] and the user's [`state_files`] are where a job leaves word that it has [`stopped`], and of its [`status`].
//! - Runs can [`queue`] for an allocation. The [`signal_log`] outlasts rollbacks.
//! - An [`adoptee`] is a native process that a job starts from. [`options`] and [`parameters`] say what else it is.
//! - One launcher at a time holds the [`record`]. A [`client`] reaches it, and a [`deputy`] follows a lost one.
//! - The [`pool`] has the nodes, which an [`order`] may change. A [`witness`] shows a directory to be old.
//! - [`commit`] begins each epoch at the stores, and makes its checkpoints count. The [`clock`] goes on from those.
//! - [`stats`] and [`watch`] keep what the nodes report, which they do to the [`live`] epoch.
//! - The [`board`] outlasts the epochs. The [`monitor`] shows it, and [`inspect`] the program. [`signals`] and [`control`] put orders on it. So does a [`handover`], or a program that is [`stuck`]. [`outage`] limits the wait for the record.
//! - The [`steward`] changes the members as nodes come and go. A job that lacks too many waits, with [`backoff`].
//! - Each node's share of memory comes from the [`budgets`].
//! - The job's [`course`] passes through one [`epoch`] after another, and may be kept for a [`retry`]. The [`driver`] runs those.
//! - [`outlets`] is what any launcher does once it has the record. First it asks whether it may [`discard`] whatever [`earlier`] jobs have left.
//! - [`remove`] discards a job, [`resume`] takes one over, and [`run`] starts one, unless it is found among its [`namesakes`].

mod adoptee;
mod backoff;
mod board;
mod budgets;
mod client;
mod clock;
mod commit;
mod control;
mod course;
mod deputy;
mod discard;
mod driver;
mod earlier;
mod epoch;
mod handover;
mod inspect;
mod job_dir;
mod live;
mod log;
mod monitor;
mod namesakes;
mod options;
mod order;
mod outage;
mod outlets;
mod parameters;
mod pool;
mod queue;
mod record;
mod remove;
mod resume;
mod retry;
mod run;
mod signal_log;
mod signals;
mod state_files;
mod stats;
mod status;
mod steward;
mod stopped;
mod stuck;
mod watch;
mod witness;

pub use adoptee::Adoptee;
pub use client::{
    can_list_jobs, checkpoint, drain, is_own_job, join, known_jobs, last_status, live, migrate,
    place, report, stacks, status,
};
pub use commit::{needs_script_run_again, room_in_mirrors};
pub use deputy::{await_standby, serve_deputy};
pub use earlier::{is_kept_for_retry, refuse_other_format};
pub use job_dir::{DEFAULT_JOB_DIRS, DEPUTY_LOG, check_job_dir, is_job};
pub use namesakes::{find_again, program_of_unknown_script, without_pids};
pub use options::{LONGEST_WAIT, Nodes, Recipe, Site, Watching, standing_address, without_scratch};
pub use parameters::{may_be_parameter, without_jobserver};
pub use pool::hidden_on_loopback;
pub use remove::remove;
pub use resume::{Resumption, Source, resume};
pub use run::run;
pub use signals::STOPPED;
pub use status::{NodeStatus, State, Status};
pub use stopped::Stopped;
pub use tessellate_policy::pace::Pace;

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
    tessellate_overseer::has_said(&text.to_string());
    log::log("message", serde_json::json!({ "text": text.to_string() }));
}
