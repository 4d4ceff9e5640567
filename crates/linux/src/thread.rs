use serde::{Deserialize, Serialize};
use tessellate_types::{Registers, Tid};

/// All that the kernel would know about one thread, bar its vector registers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Thread {
    pub tid: Tid,
    pub registers: Registers,
}

/// The program that a job starts with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Program {
    /// The id of its process and of its first thread.
    pub pid: Tid,
    pub path: Vec<u8>,
    pub args: Vec<Vec<u8>>,
    pub env: Vec<Vec<u8>>,
}
