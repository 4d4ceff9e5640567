//! Reads the values of options.

use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tessellate_launcher::Pace;
pub use tessellate_launcher::standing_address as address;
use tessellate_types::JobId;

/// In powers of 1,024, as memory is counted.
pub fn size(text: &str) -> Result<u64> {
    let bytes = parse_size::Config::new().with_binary().parse_size(text);
    bytes.ok().filter(|&bytes| bytes > 0).context("expected a size like 512M or 8G")
}

/// Less is a forgotten unit. A node needs room for the pages that are pinned or being handed over.
pub fn memory(text: &str) -> Result<u64> {
    Some(size(text)?)
        .filter(|&bytes| bytes >= 1 << 20)
        .context("expected at least 1M, with its unit, like 64G")
}

/// In powers of 1,000, as networks are.
pub fn rate(text: &str) -> Result<NonZeroU64> {
    let bytes = parse_size::parse_size(text).ok();
    bytes.and_then(NonZeroU64::new).context("expected bytes a second, like 200M")
}

pub fn time(text: &str) -> Result<Duration> {
    ensure!(!text.contains('M'), "M would be months: write m for minutes");
    humantime::parse_duration(text).context("expected a time like 20ms, 5s or 10m")
}

pub fn interval(text: &str) -> Result<Duration> {
    Some(time(text)?).filter(|time| !time.is_zero()).context("it cannot be zero")
}

/// Time-outs are multiples of it, which must not overflow.
pub fn patience(text: &str) -> Result<Duration> {
    const YEAR: Duration = Duration::from_secs(366 * 24 * 3600);
    Some(interval(text)?).filter(|time| *time <= YEAR).context("it cannot be over a year")
}

/// `None` for never.
#[derive(Clone, Copy)]
pub struct Schedule(pub Option<Pace>);

pub fn schedule(text: &str) -> Result<Schedule> {
    Ok(Schedule(match text {
        "never" => None,
        "auto" => Some(Pace::Automatic),
        _ => Some(Pace::Fixed(interval(text)?)),
    }))
}

#[derive(Clone)]
pub struct Signals(pub Vec<i32>);

pub fn signals(text: &str) -> Result<Signals> {
    let number = |name: &str| match name.trim_start_matches("SIG") {
        "HUP" => Some(libc::SIGHUP),
        "INT" => Some(libc::SIGINT),
        "TERM" => Some(libc::SIGTERM),
        "USR1" => Some(libc::SIGUSR1),
        "USR2" => Some(libc::SIGUSR2),
        _ => None,
    };
    let numbers = text.split(',').filter(|_| text != "none").map(number).collect::<Option<_>>();
    numbers.map(Signals).context("expected some of TERM, USR1, USR2, INT and HUP, or none")
}

pub fn job(text: &str) -> Result<JobId> {
    u64::from_str_radix(text, 16).map(JobId).context("expected a job's id, in hexadecimal")
}

/// A port alone is for this machine only, since whoever can connect can read.
pub fn listening_address(text: &str) -> Result<String> {
    if let Ok(port) = text.parse::<u16>() {
        return Ok(format!("127.0.0.1:{port}"));
    }
    ensure!(text.contains(':'), "expected a port, or an address like 0.0.0.0:9464");
    Ok(text.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_binary_and_rates_decimal() {
        assert_eq!(size("512M").unwrap(), 512 << 20);
        assert_eq!(size("1.5G").unwrap(), 3 << 29);
        assert_eq!(rate("200M").unwrap().get(), 200_000_000);
        assert!(size("0").is_err() && size("lots").is_err());
    }

    #[test]
    fn times_have_units() {
        assert_eq!(time("10m").unwrap(), Duration::from_secs(600));
        assert_eq!(time("250us").unwrap(), Duration::from_micros(250));
        assert!(time("20").is_err() && time("15M").is_err() && interval("0s").is_err());
    }

    #[test]
    fn the_port_is_optional() {
        assert_eq!(address("alpha").unwrap(), "alpha:7740");
        assert_eq!(address("alpha:80").unwrap(), "alpha:80");
        assert_eq!(address("::1").unwrap(), "[::1]:7740");
        assert_eq!(address("[::1]:80").unwrap(), "[::1]:80");
        assert!(address("alpha:http").is_err() && address("").is_err());
        assert_eq!(listening_address("9464").unwrap(), "127.0.0.1:9464");
    }
}
