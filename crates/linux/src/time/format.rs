use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_types::Addr;

use crate::{Errno, Machine};

/// How the guest writes a time: two words, of seconds and of a fraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TimeFormat {
    Timespec,
    Timeval,
}

impl TimeFormat {
    fn unit_ns(self) -> i64 {
        match self {
            TimeFormat::Timespec => 1,
            TimeFormat::Timeval => 1000,
        }
    }

    pub fn encode(self, time: Duration) -> [i64; 2] {
        let seconds = time.as_secs().try_into().unwrap_or(i64::MAX);
        [seconds, i64::from(time.subsec_nanos()) / self.unit_ns()]
    }

    /// `EINVAL` if it is negative, or the fraction is a second or more.
    pub fn decode(self, [seconds, fraction]: [i64; 2]) -> Result<Duration, Errno> {
        if seconds < 0 || !(0..1_000_000_000 / self.unit_ns()).contains(&fraction) {
            return Err(Errno::EINVAL);
        }
        Ok(Duration::new(seconds as u64, (fraction * self.unit_ns()) as u32))
    }

    pub fn read(self, machine: &mut dyn Machine, from: Addr) -> Result<Duration, Errno> {
        self.decode(machine.read_value(from)?)
    }

    pub fn write(self, machine: &mut dyn Machine, to: Addr, time: Duration) -> Result<(), Errno> {
        machine.write_value(to, &self.encode(time))
    }
}
