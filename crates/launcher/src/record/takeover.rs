//! Decides when to take the record from another launcher. A wrong guess costs only time.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tessellate_record::{Entry, Error, Version};
use tessellate_types::Epoch;
use tessellate_wire::LEASE;

use super::keeper::{BEAT, TERM};
use super::{JobRecord, Register, decode, encode, holds_no_job};
use crate::Nodes;

/// A launcher whose record stays the same for this long is taken for dead.
const SILENCE: Duration = BEAT.saturating_mul(3);
const POLL: Duration = Duration::from_millis(200);
/// A worker's clock may run slower than ours.
const DRIFT: Duration = Duration::from_millis(100);
/// A read that takes this long shows that the record was out of reach, perhaps for its launcher too.
const OUTAGE: Duration = Duration::from_secs(1);

/// The launcher from which the record is being taken.
pub struct Predecessor {
    /// When it was known that neither it nor any before it could grant another lease.
    dead_by: Option<Instant>,
    /// Whether the daemons of the roll, if they answer, would have ended all its workers. A hired
    /// one is new, and has not.
    has_same_daemons: bool,
    /// Its last, if the stores can speak for all of its workers. It had waited out those of any other.
    epoch: Option<Epoch>,
}

impl Predecessor {
    pub fn of(record: &JobRecord, version: Version) -> Predecessor {
        // A record's copy may name a launcher that has had successors.
        let is_dead = version != Version::NONE && record.is_abandoned() && !record.may_have_rival;
        let were_hired = matches!(record.recipe.nodes, Nodes::Hired(_));
        let has_same_daemons = !record.may_lack_store && (record.holder.is_none() || !were_hired);
        Predecessor {
            dead_by: is_dead.then(Instant::now),
            has_same_daemons,
            epoch: (!record.may_lack_store).then_some(record.standing.epoch),
        }
    }

    /// Whether it or its threads may be running, for all that the daemons could say.
    pub fn may_live(&self) -> bool {
        self.dead_by.is_none() || !self.has_same_daemons
    }

    /// How long it or its threads may yet be running.
    pub fn time_left(
        &self,
        claimed_at: Instant,
        are_all_within_reach: bool,
        deserted: Option<Epoch>,
    ) -> Duration {
        let leases_end = match self.dead_by {
            Some(_) if self.has_same_daemons && are_all_within_reach => return Duration::ZERO,
            Some(_) if deserted.is_some() && deserted == self.epoch => return Duration::ZERO,
            Some(dead_by) => dead_by + LEASE + DRIFT,
            None => claimed_at + TERM,
        };
        leases_end.saturating_duration_since(Instant::now())
    }
}

impl JobRecord {
    pub fn is_superseded(&self) -> bool {
        self.exit_status.is_none() && self.holder.as_ref().is_some_and(|it| it.is_superseded())
    }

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
    let (mut since, mut was_slow) = (Instant::now(), false);
    while !record.is_abandoned() && record.exit_status.is_none() && since.elapsed() < SILENCE {
        let began = Instant::now();
        thread::sleep(POLL);
        let found = read(register)?.context("the job's record is gone")?;
        // A record that is always slow must not put the takeover off for ever.
        let is_slow = began.elapsed() > POLL + OUTAGE;
        if is_slow && !was_slow {
            since = Instant::now();
        }
        was_slow = is_slow;
        match found {
            (now, _) if now == version => {}
            (now, record) if record.is_superseded() => return depose(register, (now, record)),
            (now, record) => return Ok(record.is_abandoned().then_some((now, record))),
        }
    }
    Ok(Some((version, record)))
}

/// For a launcher that lives on, though its job has been requeued. It rewrites the record, so that is
/// taken from it at once, and not only when we are ready to claim it.
fn depose(
    register: &Register,
    (mut version, mut record): (Version, JobRecord),
) -> Result<Option<(Version, JobRecord)>> {
    while record.is_superseded() {
        record.holder = record.holder.map(|it| it.shadow());
        match register.swap(version, &encode(&record)) {
            Err(Error::Conflict) => {
                (version, record) = read(register)?.context("the job's record is gone")?;
            }
            swapped => return Ok(Some((swapped?, record))),
        }
    }
    await_vacancy(register, (version, record))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_lease_is_waited_for_if_its_workers_are_known_to_be_dead() {
        let (far_off, epoch) = (Instant::now() + Duration::from_secs(86_400), Some(Epoch(1)));
        let waits = |has_same_daemons, are_all_within_reach, deserted| {
            let dead = Predecessor { dead_by: Some(far_off), has_same_daemons, epoch };
            !dead.time_left(far_off, are_all_within_reach, deserted).is_zero()
        };
        assert!(!waits(true, true, None) && !waits(false, true, epoch));
        assert!(waits(true, false, None) && waits(false, true, None));
        assert!(waits(false, true, Some(Epoch(0))));
    }
}
