//! Decides when to take the record from another launcher. A wrong guess costs only time.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tessellate_record::{Entry, Error, Version};

use super::keeper::{BEAT, TERM};
use super::{JobRecord, Register, decode, holds_no_job};

/// A launcher whose record stays the same for this long is taken for dead.
const SILENCE: Duration = BEAT.saturating_mul(3);
const POLL: Duration = Duration::from_millis(200);

/// The launcher from which the record has just been taken.
pub struct Predecessor {
    is_known_dead: bool,
    leases_end: Instant,
}

impl Predecessor {
    pub fn new(is_known_dead: bool) -> Predecessor {
        Predecessor { is_known_dead, leases_end: Instant::now() + TERM }
    }

    /// Returns once neither it nor its threads can be running. A daemon that is within reach has
    /// ended a dead launcher's worker by itself.
    pub fn wait_out(&self, are_all_within_reach: bool) {
        if !(self.is_known_dead && are_all_within_reach) {
            thread::sleep(self.leases_end.saturating_duration_since(Instant::now()));
        }
    }
}

impl JobRecord {
    pub fn is_abandoned(&self) -> bool {
        self.holder.as_ref().is_none_or(|holder| holder.is_known_dead())
    }
}

pub fn read(register: &Register) -> Result<Option<(Version, JobRecord)>> {
    let (version, record) = look(register)?;
    Ok(record.map(|record| (version, record)))
}

/// The same, with the version that a new job would replace if there is none.
pub fn look(register: &Register) -> Result<(Version, Option<JobRecord>)> {
    let Some(Entry { version, bytes }) = register.read()? else { return Ok((Version::NONE, None)) };
    let record = (!holds_no_job(&bytes)).then(|| decode(&bytes)).transpose();
    Ok((version, record.context("cannot read the job's record")?))
}

/// For a record that cannot be understood: whether it goes unwritten for as long as a dead one's.
pub fn falls_silent(register: &Register) -> Result<bool> {
    let version = || match register.read() {
        Err(Error::Damaged) => Ok(None),
        found => found.map(|entry| entry.map(|it| it.version)),
    };
    let before = version()?;
    thread::sleep(SILENCE);
    Ok(version()? == before)
}

/// Returns the record once no launcher seems to hold it, or `None` as soon as one shows itself.
pub fn await_vacancy(
    register: &Register,
    (version, record): (Version, JobRecord),
) -> Result<Option<(Version, JobRecord)>> {
    let since = Instant::now();
    while !record.is_abandoned() && record.exit_status.is_none() && since.elapsed() < SILENCE {
        thread::sleep(POLL);
        match read(register)?.context("the job's record is gone")? {
            (now, _) if now == version => {}
            (now, record) => return Ok(record.is_abandoned().then_some((now, record))),
        }
    }
    Ok(Some((version, record)))
}
