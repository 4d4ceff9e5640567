//! Tells a disk that is dead, stuck or far too slow from one that only has much to do.
//!
//! In a *trial* a store says how much it has yet to write, and then writes a sample and reads it back. Only a
//! comparison condemns a slow one, since all of a job's disks may be slow.

use std::fs::File;
use std::io::{self, Read, Write};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{iter, thread};

use rustix::fs::fstatvfs;

use crate::disk::{Directory, Uncached, format};
use crate::request::Backlog;
use crate::{Cause, Client, Error};

const SAMPLE_BYTES: u64 = 8 << 20;
/// Enough for the first block of a part.
const READ_BACK_BYTES: usize = 4 << 20;
/// A disk with less room gets a sample of one block, so that a trial never fills it.
const ROOMY_BYTES: u64 = 16 * SAMPLE_BYTES;
/// A disk that writes this many bytes a second is never too slow, whatever the others do.
const FAST_ENOUGH: f64 = 20e6;
/// Nor is one that the middle one outdoes by no more than this factor.
const TOO_SLOW: f64 = 10.0;
const LONGEST_TRIAL: Duration = Duration::from_secs(600);
/// Time is counted in these, so that a pause of this process is only one.
const LOOK: Duration = Duration::from_millis(100);

/// Does `work` on a thread that is left behind if a disk holds it up for longer than `patience`.
pub fn unless_stuck<T: Send + 'static>(
    patience: Duration,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    let (done, outcome) = mpsc::channel();
    thread::Builder::new().name("disk".into()).spawn(move || drop(done.send(work())))?;
    let mut looks = 0..patience.div_duration_f64(LOOK) as u64;
    let outcome = looks.find_map(|_| outcome.recv_timeout(LOOK).ok());
    outcome.ok_or_else(|| io::Error::new(io::ErrorKind::TimedOut, "the disk is stuck"))
}

/// Returns how long it took to read it back.
pub fn write_sample(directory: &Directory) -> io::Result<Duration> {
    let mut sample = directory.draft()?.into_file();
    let disk = fstatvfs(&sample)?;
    let is_roomy = disk.f_bavail * disk.f_frsize >= ROOMY_BYTES;
    // Zeroes would flatter a disk that compresses.
    let mut bytes = vec![0; if is_roomy { SAMPLE_BYTES as usize } else { 4096 }];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    sample.write_all(&bytes)?;
    sample.sync_data()?;
    let (mut found, began) = (Vec::new(), Instant::now());
    Uncached::new(|| Ok(&sample)).read_to_end(&mut found)?;
    if found == bytes { Ok(began.elapsed()) } else { Err(spoiling()) }
}

/// For a segment that has just been synced: reads its first blocks back, past the cache. Scrubbing may not
/// come to it for hours, and a disk that spoils what it is given must not count as a copy meanwhile.
pub fn read_back(segment: &File) -> Result<(), Cause> {
    let mut left = READ_BACK_BYTES;
    let checked = format::check_while_copying(Uncached::new(|| Ok(segment)), |bytes| {
        left = left.checked_sub(bytes.len()).ok_or(None)?;
        Ok::<(), Option<Cause>>(())
    });
    match checked {
        Ok(()) | Err(None) => Ok(()),
        Err(Some(Cause::Damaged)) => Err(spoiling().into()),
        Err(Some(cause)) => Err(cause),
    }
}

pub fn spoiling() -> io::Error {
    io::Error::other("its disk spoils what it is given")
}

/// How far one store has come.
#[derive(Clone)]
enum State {
    /// Its daemon has yet to answer, which says nothing of its disk.
    Unheard,
    Writing {
        backlog: Backlog,
        time: Duration,
    },
    /// With the time that it took to write.
    Passed(Duration),
    Failed(Error),
}

impl Client {
    /// Tries all `stores` at once, and says what is wrong with each one whose disk is unfit.
    /// A slow one gets at least the client's patience. It returns with the first that are found.
    pub fn find_unfit(&self, stores: &[String]) -> Vec<Error> {
        let (tell, news) = mpsc::channel();
        for (index, store) in stores.iter().cloned().enumerate() {
            let (client, tell) = (self.clone(), tell.clone());
            // A store that is not tried stays unheard.
            let _ = thread::Builder::new().name("trial".into()).spawn(move || {
                let began = Instant::now();
                let hear = |backlog| {
                    let _ = tell.send((index, State::Writing { backlog, time: Duration::ZERO }));
                };
                let state = match client.try_disk(&store, LONGEST_TRIAL, hear) {
                    Ok(reading) => State::Passed(began.elapsed().saturating_sub(reading)),
                    Err(error) if error.is_of_disk() => State::Failed(error),
                    Err(_) => State::Unheard,
                };
                let _ = tell.send((index, state));
            });
        }
        drop(tell);
        let mut states = vec![State::Unheard; stores.len()];
        loop {
            let is_over = match news.recv_timeout(LOOK) {
                Ok((index, state)) => {
                    states[index] = state;
                    continue;
                }
                Err(why) => why == RecvTimeoutError::Disconnected,
            };
            for state in &mut states {
                if let State::Writing { time, .. } = state {
                    *time += LOOK;
                }
            }
            let verdict = |(store, state): (&String, &State)| match state {
                State::Failed(error) => Some(error.clone()),
                _ => is_slow(state, self.patience, &states).then(|| Cause::Stuck.at(store)),
            };
            let unfit = Vec::from_iter(iter::zip(stores, &states).filter_map(verdict));
            let is_late =
                |it: &State| matches!(it, State::Writing { time, .. } if *time >= self.patience);
            let are_most_late = states.iter().any(is_late) && middle_time(&states).is_none();
            if is_over || are_most_late || !unfit.is_empty() {
                return unfit;
            }
        }
    }
}

/// It is credited with the backlog that it has not had time for, and the others with none of theirs.
fn is_slow(state: &State, patience: Duration, all: &[State]) -> bool {
    let State::Writing { backlog, time } = *state else { return false };
    let Some(middle) = middle_time(all) else { return false };
    let least = (SAMPLE_BYTES as f64 / middle.as_secs_f64() / TOO_SLOW).min(FAST_ENOUGH);
    let credit = (backlog.most_bytes as f64 - least * backlog.age.as_secs_f64()).max(0.0);
    time >= patience && SAMPLE_BYTES as f64 + credit < least * time.as_secs_f64()
}

/// `None` until half of them have passed.
fn middle_time(all: &[State]) -> Option<Duration> {
    let mut times = Vec::from_iter(all.iter().filter_map(|it| match it {
        State::Passed(time) => Some(*time),
        _ => None,
    }));
    times.sort();
    times.get((all.len() - 1) / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a store that is still writing after 10 s is too slow beside others of these times.
    fn is_condemned(backlog_mib: u64, others_ms: &[Option<u64>]) -> bool {
        let time = Duration::from_secs(10);
        let writing = State::Writing {
            backlog: Backlog { most_bytes: backlog_mib << 20, age: Duration::ZERO },
            time,
        };
        let other = |ms: &Option<u64>| match ms {
            Some(ms) => State::Passed(Duration::from_millis(*ms)),
            None => writing.clone(),
        };
        let all = Vec::from_iter(others_ms.iter().map(other).chain([writing.clone()]));
        is_slow(&writing, time, &all)
    }

    #[test]
    fn a_disk_is_too_slow_only_beside_most_others() {
        assert!(is_condemned(0, &[Some(40), Some(50), Some(900)]));
        assert!(is_condemned(0, &[Some(40), Some(50), None]));
        assert!(!is_condemned(0, &[Some(40), None, None]));
        assert!(!is_condemned(0, &[Some(2000), Some(2000), Some(2000)]));
    }

    #[test]
    fn the_same_backlog_is_no_excuse_for_ever() {
        let is_condemned = |age_s| {
            let backlog = Backlog { most_bytes: 128 << 20, age: Duration::from_secs(age_s) };
            let slow = State::Writing { backlog, time: Duration::from_secs(10) };
            is_slow(
                &slow,
                Duration::ZERO,
                &[State::Passed(Duration::from_millis(200)), slow.clone()],
            )
        };
        assert!(!is_condemned(5) && is_condemned(30));
    }

    #[test]
    fn a_disk_that_has_much_to_write_gets_the_time_for_it() {
        assert!(is_condemned(0, &[Some(400), Some(400)]));
        assert!(!is_condemned(128, &[Some(400), Some(400)]));
        assert!(!is_condemned(256, &[Some(2), Some(2)]));
    }
}
