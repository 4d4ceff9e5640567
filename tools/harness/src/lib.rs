//! Builds guest programs and runs them, natively and under Tessellate.
//!
//! ```no_run
//! use tessellate_harness::{Build, Run, Status, repository};
//!
//! let program = Build::new(repository().join("tests/guests/mutex.c")).compile()?;
//! let native = Run::native(&program).finish()?;
//! let spread = Run::tessellate(["--nodes", "4", "--placement", "spread"], &program).finish()?;
//! assert_eq!(spread.status, Status::Exited(0), "{spread}");
//! assert_eq!(spread.stdout, native.stdout);
//! assert!(spread.stats()?.remote_faults > 0);
//! # anyhow::Ok(())
//! ```
//!
//! The harness knows the runtime only by its command line, as a user does. Only [`Format`] is for
//! the tests inside a crate.

mod build;
mod etcd;
mod format;
pub mod handover;
mod mode;
mod outcome;
mod paths;
mod proxy;
mod run;
mod servers;
mod stats;

pub use build::{Build, Linkage};
pub use etcd::EtcdCluster;
pub use format::Format;
pub use mode::Mode;
pub use outcome::{Outcome, Status, ensure_no_panic};
pub use paths::{lacks, repository, tessellate_binary};
pub use proxy::Proxy;
pub use run::Run;
pub use servers::{SlurmCluster, Sshd};
pub use stats::{FaultLatency, NodeStats, Stats};
