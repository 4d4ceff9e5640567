//! Holds the record, and with it the launcher's own lease.
//!
//! The lease runs from whenever we asked and found the record still ours. A successor first takes
//! the record and then waits for one whole term.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;
use std::{fmt, thread};

use anyhow::{Result, ensure};
use parking_lot::{Condvar, Mutex};
use tessellate_record::{Error, Version};
use tessellate_store::seal;
use tessellate_sys::uptime;
use tessellate_wire::LEASE;

use super::stamp::Stamp;
use super::{Holder, JobRecord, Register, Standing, decode, encode, recipe_within};
use crate::Site;

/// How often the record is rewritten, to show a standby that we live.
pub const BEAT: Duration = Duration::from_secs(2);
/// Long enough that each worker's lease fits inside it.
pub const TERM: Duration = LEASE.saturating_add(BEAT);

/// Another launcher has the job. This one must change nothing more.
#[derive(Debug)]
pub struct Deposed;

pub struct Keeper {
    /// Without one the record is only in memory, and there can be no successor.
    register: Option<Register>,
    holder: Holder,
    /// Locked for the whole of a swap.
    version: Mutex<Version>,
    record: Mutex<JobRecord>,
    /// When it ends, by [`uptime`]. `None` once we are deposed.
    lease: Mutex<Option<Duration>>,
    renewed: Condvar,
    is_trusted: AtomicBool,
    has_sealed: AtomicBool,
    /// Of the last swap that we saw succeed.
    highest_version: AtomicU64,
    pub stamp: Option<Stamp>,
    pub job_dir: Option<PathBuf>,
    /// The user says that the directory is up to date, although it is a copy.
    pub trusts_copy: bool,
}

impl Keeper {
    /// Replaces version `expected` with `record`, in our name.
    pub fn claim(
        register: Option<Register>,
        expected: Version,
        mut record: JobRecord,
        site: &Site,
    ) -> Result<Arc<Keeper>> {
        let (holder, is_contested) = (Holder::this(), register.is_some());
        record.holder = Some(holder.clone());
        let keeper = Arc::new(Keeper {
            stamp: Stamp::of(site, &record)?,
            job_dir: site.job_dir.clone(),
            trusts_copy: site.trust_copy,
            register,
            holder,
            version: Mutex::new(expected),
            record: Mutex::new(record),
            lease: Mutex::new(Some(if is_contested { Duration::ZERO } else { Duration::MAX })),
            renewed: Condvar::new(),
            is_trusted: AtomicBool::new(false),
            has_sealed: AtomicBool::new(false),
            highest_version: AtomicU64::new(0),
        });
        keeper.update(|_| ())?;
        if is_contested {
            let keeper = keeper.clone();
            thread::Builder::new().name("record".into()).spawn(move || keeper.keep_beating())?;
        }
        Ok(keeper)
    }

    pub fn is_durable(&self) -> bool {
        self.register.is_some()
    }

    /// Until this is called the revision stands still, so that no old record can outgrow its age.
    pub fn trust(&self) {
        self.is_trusted.store(true, Ordering::Relaxed);
    }

    pub fn is_trusted(&self) -> bool {
        self.is_trusted.load(Ordering::Relaxed)
    }

    /// The present revision, once all of the job's directory has come that far for good.
    pub fn settled_revision(&self) -> Option<u64> {
        // Two threads must not note theirs in the wrong order.
        let _no_swap = self.version.lock();
        self.check_directory().ok()?;
        let revision = self.record.lock().revision;
        let is_noted = self.stamp.iter().all(|stamp| stamp.write(revision).is_ok());
        (self.is_durable() && is_noted).then_some(revision)
    }

    /// If that fails, the last seal still tells a copy from the original.
    pub fn renew_seal(&self) {
        let job_dir = self.job_dir.as_deref().filter(|_| self.check_directory().is_ok());
        self.has_sealed
            .fetch_or(job_dir.is_some_and(|it| seal::renew(it).is_ok()), Ordering::Relaxed);
    }

    /// Gives the job up if its directory has gone back in time under us. That one's undo log lacks what
    /// the job has done since, and we must not make it look up to date.
    pub fn check_directory(&self) -> Result<(), Deposed> {
        let sealed = self.job_dir.as_deref().filter(|_| self.has_sealed.load(Ordering::Relaxed));
        if sealed.is_some_and(seal::is_broken) || self.stamp.iter().any(Stamp::has_gone_back) {
            *self.lease.lock() = None;
            return Err(Deposed);
        }
        Ok(())
    }

    pub fn record(&self) -> JobRecord {
        self.record.lock().clone()
    }

    pub fn update(&self, change: impl FnOnce(&mut JobRecord)) -> Result<JobRecord> {
        self.try_update(|record| {
            change(record);
            Ok(())
        })
    }

    /// A thread of an epoch that has ended may still try this, and is refused.
    pub fn swap(&self, next: Standing, checkpoints_added: u64) -> Result<JobRecord> {
        self.try_update(|record| {
            ensure!(record.standing.admits(&next), "{} is over", next.epoch);
            record.checkpoints_committed += checkpoints_added;
            record.standing = next;
            Ok(())
        })
    }

    /// From now on it changes nothing, so that this process can claim the record for another job.
    pub fn resign(&self) {
        let _no_swap = self.version.lock();
        *self.lease.lock() = None;
    }

    /// What is left of the lease, which may be nothing.
    pub fn lease_left(&self) -> Result<Duration, Deposed> {
        Ok(self.lease.lock().ok_or(Deposed)?.saturating_sub(uptime()))
    }

    /// Never returns once we are deposed.
    pub fn await_lease(&self) {
        let has_lapsed = |until: &mut Option<_>| until.is_none_or(|until| until <= uptime());
        self.renewed.wait_while(&mut self.lease.lock(), has_lapsed);
    }

    fn try_update(&self, change: impl FnOnce(&mut JobRecord) -> Result<()>) -> Result<JobRecord> {
        let mut version = self.version.lock();
        // Its version may come round again, in a record that is begun afresh.
        self.lease_left()?;
        let mut record = self.record();
        change(&mut record)?;
        record.revision += u64::from(self.is_trusted());
        record.stamped = record.stamped.max(self.stamp.as_ref().map_or(0, Stamp::written));
        while let Some(register) = &self.register {
            let asked_at = uptime();
            let bytes = encode(&record);
            match register.swap_around(*version, &bytes, recipe_within(&bytes, &record.recipe)) {
                Ok(next) => {
                    *version = next;
                    self.highest_version.store(next.0, Ordering::Relaxed);
                    self.renew(asked_at);
                    break;
                }
                // It may be our own swap, which had seemed to fail.
                Err(Error::Conflict) => *version = self.confirm(register)?,
                Err(error) => return Err(error.into()),
            }
        }
        *self.record.lock() = record.clone();
        Ok(record)
    }

    /// Checks that the record is still ours, and returns its version.
    fn confirm(&self, register: &Register) -> Result<Version> {
        let asked_at = uptime();
        // An older one is as old as the undo log, unless it is kept elsewhere.
        let least =
            if self.stamp.is_none() { self.highest_version.load(Ordering::Relaxed) } else { 0 };
        let ours = register.read()?.filter(|entry| entry.version.0 >= least).filter(|entry| {
            decode::<JobRecord>(&entry.bytes)
                .is_ok_and(|it| it.holder.as_ref() == Some(&self.holder))
        });
        let Some(entry) = ours else {
            *self.lease.lock() = None;
            return Err(Deposed.into());
        };
        self.renew(asked_at);
        Ok(entry.version)
    }

    fn renew(&self, asked_at: Duration) {
        self.lease.lock().iter_mut().for_each(|until| *until = (*until).max(asked_at + TERM));
        self.renewed.notify_all();
    }

    /// A full disk must not stop the job, so reading will do when writing fails.
    fn keep_beating(&self) {
        let register = self.register.as_ref().expect("there is something to rewrite");
        while self.lease_left().is_ok() {
            thread::sleep(BEAT);
            if self.update(|_| ()).is_err() {
                let _ = self.confirm(register);
            }
        }
    }
}

impl fmt::Display for Deposed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("another launcher has taken the job over, or its record is gone or out of date")
    }
}

impl std::error::Error for Deposed {}
