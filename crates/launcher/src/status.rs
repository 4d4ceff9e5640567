//! What `tessellate status` says of a job.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use tessellate_report::{counted, host_list};
use tessellate_types::{Epoch, JobId, Size, Tid};

use crate::stopped::Stopped;

/// What `tessellate status` shows. Pipelines read its JSON: add fields freely, but rename none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub state: State,
    /// The job's id, in hexadecimal.
    pub job: String,
    pub epoch: Epoch,
    pub checkpoints_committed: u64,
    pub recoveries: u64,
    pub launcher_pid: u32,
    pub exit_status: Option<u8>,
    /// Why the job halted, or why a finished one's status was not given.
    pub error: Option<String>,
    /// If a signal such as `SIGSEGV` ended the program. Its state is still `finished`.
    #[serde(default)]
    pub crash: Option<Crashed>,
    /// What the job is waiting for, if it is stalled.
    pub stall: Option<String>,
    /// The children for which a checkpoint is waiting.
    #[serde(default)]
    pub checkpoint_awaits: Option<String>,
    pub nodes: Vec<NodeStatus>,
    /// The program and its arguments.
    #[serde(default)]
    pub command: Vec<String>,
    #[serde(default)]
    pub launcher_host: String,
    #[serde(default)]
    pub slurm_job: Option<String>,
    /// Stands for the command of the script that it is a run of, under `--binary`.
    #[serde(default)]
    pub script: Option<String>,
    /// When all this was so, in seconds since 1970.
    #[serde(default)]
    pub time_s: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Crashed {
    pub summary: String,
    /// The innermost frame is first.
    pub backtrace: Vec<String>,
    pub core: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Starting,
    Running,
    /// Between two epochs.
    Recovering,
    /// The program ended, whatever its status.
    Finished,
    /// By a signal, to go on later.
    Stopped,
    /// Tessellate could not go on, or the launcher was killed.
    Halted,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeStatus {
    #[serde(default)]
    pub host: String,
    pub address: String,
    /// The daemon's, then the worker's, on that node's machine.
    pub pids: Vec<u32>,
    pub threads: Vec<Tid>,
    pub guest_cpu_s: f64,
    pub guest_bytes: u64,
    /// What its store holds of the committed checkpoint.
    #[serde(default)]
    pub checkpoint_bytes: u64,
    /// Its disk has failed, so other nodes keep its memory.
    #[serde(default)]
    pub is_store_left_out: bool,
}

impl Status {
    pub fn is_of(&self, job: JobId) -> bool {
        self.job == format!("{:016x}", job.0)
    }

    /// Its state in one word, for people.
    pub fn word(&self) -> String {
        let has_crashed = self.state == State::Finished && self.crash.is_some();
        if has_crashed { "crashed".into() } else { self.state.to_string() }
    }

    pub fn age(&self) -> Duration {
        (UNIX_EPOCH + Duration::from_secs(self.time_s)).elapsed().unwrap_or_default()
    }
}

impl State {
    /// Whether the job has a launcher.
    pub fn is_active(self) -> bool {
        matches!(self, State::Starting | State::Running | State::Recovering)
    }

    pub fn after(error: Option<&anyhow::Error>) -> State {
        match error {
            None => State::Finished,
            Some(error) if error.is::<Stopped>() => State::Stopped,
            Some(_) => State::Halted,
        }
    }
}

impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}, {}", self.word(), self.epoch)?;
        if let Some(status) = self.exit_status {
            write!(f, ", exit status {status}")?;
        }
        if let Some(Crashed { summary, backtrace, .. }) = &self.crash {
            write!(f, "\n{summary}\n  {}", backtrace.join("\n  "))?;
        }
        if let Some(error) = &self.error {
            write!(f, "\n{error}")?;
        }
        if let Some(stall) = &self.stall {
            write!(f, "\nstalled: {stall}")?;
        }
        if let Some(children) = &self.checkpoint_awaits {
            write!(
                f,
                "\nno checkpoint can be taken until the program's child has ended: {children}"
            )?;
        }
        let checkpoints = counted(self.checkpoints_committed as usize, "checkpoint");
        write!(f, "\n{checkpoints}, {}", counted(self.recoveries as usize, "recovery"))?;
        if !self.state.is_active() {
            return write!(f, ", last on {}", host_list(self.nodes.iter().map(|it| &*it.host)));
        }
        write!(
            f,
            "\nnode  {:<21} {:>8} {:>10} {:>11}  threads",
            "host", "worker", "CPU time", "memory"
        )?;
        for (index, node) in self.nodes.iter().enumerate() {
            let NodeStatus { host, pids, threads, guest_cpu_s, guest_bytes, .. } = node;
            let (worker, memory) = (pids.last().unwrap_or(&0), Size(*guest_bytes));
            write!(
                f,
                "\n{index:>4}  {host:<21} {worker:>8} {guest_cpu_s:>8.1} s {memory:>11} {:>8}",
                threads.len()
            )?;
            if node.is_store_left_out {
                f.write_str("  its store is left out")?;
            }
        }
        Ok(())
    }
}
