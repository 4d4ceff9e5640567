//! The system calls that a visitor can make. They take effect only when it commits.

use tessellate_interpreter::Refused;
use tessellate_types::{Access, Addr, Registers, Span};

use crate::bytes::Bytes;
use crate::{Host, Obstacle};

/// As much as a visitor can lend.
const MOST_WRITTEN: u64 = 256 << 10;
const MOST_BUFFERS: u64 = 8;

pub struct Calls {
    may_sleep: bool,
    /// Each word, and how many of its sleepers are to wake.
    wakes: Vec<(Addr, u32)>,
    written: Option<(i32, Vec<u8>)>,
    /// It wakes one thread, and not for a mutex.
    pub signals: bool,
}

impl Calls {
    pub fn new(may_sleep: bool) -> Calls {
        Calls { may_sleep, wakes: Vec::new(), written: None, signals: false }
    }

    pub fn writes(&self) -> bool {
        self.written.is_some()
    }

    /// Returns the call's result, or `None` if the thread should go home and sleep in it.
    pub fn make(
        &mut self,
        registers: &Registers,
        bytes: &mut Bytes<impl Host>,
    ) -> Result<Option<u64>, Obstacle> {
        let &Registers { rax, rdi, rsi, rdx, r10: timeout, .. } = registers;
        let (word, is_inside) = (Addr(rdi), bytes.locks.is_inside);
        let awaits_mutex = bytes.locks.lost == Some(word) && rdx as u32 != 0 && timeout == 0;
        let (call, operation) = (rax as i64, rsi as i32 & libc::FUTEX_CMD_MASK);
        let waits = match call {
            libc::SYS_futex => matches!(operation, libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET),
            _ => [libc::SYS_sched_yield, libc::SYS_nanosleep, libc::SYS_clock_nanosleep]
                .contains(&call),
        };
        if waits {
            bytes.locks.on_wait();
        }
        match (call, rsi as i32 & !libc::FUTEX_PRIVATE_FLAG) {
            (libc::SYS_futex, libc::FUTEX_WAKE) => self.wake(word, rdx as i32, bytes).map(Some),
            (libc::SYS_futex, _) if waits && awaits_mutex && !self.may_sleep => {
                Err(Obstacle::Locked(word))
            }
            (libc::SYS_futex, _) => Ok(None),
            (libc::SYS_write, _) if is_inside => {
                self.write(rdi as i32, &[[rsi, rdx]], bytes).map(Some)
            }
            (libc::SYS_writev, _) if is_inside && rdx <= MOST_BUFFERS => {
                let mut list = vec![0; 16 * rdx as usize];
                read(bytes, Addr(rsi), &mut list)?;
                let words =
                    Vec::from_iter(list.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)));
                self.write(rdi as i32, words.as_chunks().0, bytes).map(Some)
            }
            _ => Err(Obstacle::Unsuitable),
        }
    }

    fn wake(
        &mut self,
        word: Addr,
        count: i32,
        bytes: &mut Bytes<impl Host>,
    ) -> Result<u64, Obstacle> {
        if !word.0.is_multiple_of(4) || bytes.is_lent(word) {
            return Err(Obstacle::Unsuitable);
        }
        bytes.claim(word, 4).map_err(|Refused| lack(bytes, word, 4, Access::Write))?;
        let woken: u32 = self.wakes.iter().filter(|it| it.0 == word).map(|it| it.1).sum();
        let asleep = bytes.host.sleepers(word) - woken;
        // Linux wakes one waiter before it looks at the count.
        let count = asleep.min(count.max(1) as u32);
        // A mutex's sleepers would wake each other a round trip apart. As visitors they cannot
        // collide, and a waiter may always be woken early.
        let is_mutex = bytes.locks.freed.contains(&word);
        self.wakes.push((word, if is_mutex { asleep } else { count }));
        self.signals |= count == 1 && !is_mutex;
        Ok(count.into())
    }

    /// Each buffer is a start and a length.
    fn write(
        &mut self,
        fd: i32,
        buffers: &[[u64; 2]],
        bytes: &mut Bytes<impl Host>,
    ) -> Result<u64, Obstacle> {
        let mut data = Vec::new();
        let earlier = self.written.as_ref().map_or(0, |(_, earlier)| earlier.len());
        for &[start, len] in buffers {
            let done = data.len();
            if len > MOST_WRITTEN - (earlier + done) as u64 {
                return Err(Obstacle::Unsuitable);
            }
            data.resize(done + len as usize, 0);
            read(bytes, Addr(start), &mut data[done..])?;
        }
        let len = data.len() as u64;
        match &mut self.written {
            // A call that writes nothing still has errors to find.
            _ if len == 0 => return Err(Obstacle::Unsuitable),
            Some((first, _)) if *first != fd => return Err(Obstacle::Unsuitable),
            Some((_, earlier)) => earlier.append(&mut data),
            None => self.written = Some((fd, data)),
        }
        bytes.host.hold_files();
        Ok(len)
    }

    /// If this fails, none has taken effect.
    pub fn commit(&self, host: &mut impl Host) -> Result<(), Obstacle> {
        self.written.iter().try_for_each(|(fd, data)| host.write(*fd, data))?;
        self.wakes.iter().filter(|it| it.1 > 0).for_each(|&(word, count)| host.wake(word, count));
        Ok(())
    }
}

fn read(bytes: &mut Bytes<impl Host>, from: Addr, into: &mut [u8]) -> Result<(), Obstacle> {
    bytes.read(from, into).map_err(|Refused| lack(bytes, from, into.len(), Access::Read))
}

/// For an access that has just been refused.
pub fn lack(bytes: &mut Bytes<impl Host>, start: Addr, len: usize, access: Access) -> Obstacle {
    match bytes.missing.take() {
        Some(missing) => Obstacle::Lacks(Span { start: missing, end: start + len as u64 }, access),
        None => Obstacle::Unsuitable,
    }
}
